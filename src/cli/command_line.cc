// Declares every command and option. This is the only file that includes CLI11, which is slow to compile.
#include "cli/command_line.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <span>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/notices.h"
#include "cli/printer.h"
#include "client/url_store.h"
#include "job/job_error.h"
#include "job/job_limits.h"
#include "job/names.h"
#include "pool/pool_main.h"
#include "runtime/worker_main.h"
#include "server/server.h"
#include "storage/url.h"

namespace handoff {
namespace {

constexpr char kComparisonGroup[] = "Switches for comparison (the defaults are the best general choice)";
constexpr char kJobExitCodes[] = "Exit code: 0 finished, 1 failed or cancelled, 2 invalid job.";
constexpr char kTaskDescription[] = "The task name, such as align/S1/L001";
constexpr uint32_t kMaxLocalWorkers = 4096;
constexpr uint32_t kMaxPoolWorkers = 100000;

// Adds an option whose text `parse` converts to `value`.
template <typename Value>
CLI::Option* add_parsed_option(CLI::App* command, const std::string& name, Value& value, const std::string& description,
                               absl::StatusOr<Value> (*parse)(std::string_view)) {
  const auto store_value = [&value, name, parse](const std::string& text) {
    const absl::StatusOr<Value> parsed = parse(text);
    if (!parsed.ok()) throw CLI::ValidationError(name, std::string(parsed.status().message()));
    value = *parsed;
  };
  return command->add_option_function<std::string>(name, store_value, description);
}

CLI::Option* add_size(CLI::App* command, const std::string& name, uint64_t& value, const std::string& description) {
  return add_parsed_option(command, name, value, description, &parse_size)
      ->option_text(value == 0 ? "SIZE" : "SIZE=" + format_size(value));
}

CLI::Option* add_duration(CLI::App* command, const std::string& name, TimeUs& value, const std::string& description) {
  return add_parsed_option(command, name, value, description, &parse_duration)
      ->option_text(value == 0 ? "DURATION" : "DURATION=" + format_duration(value));
}

CLI::Option* add_text(CLI::App* command, const std::string& name, const std::string& type_name, auto& value,
                      const std::string& description) {
  return command
      ->add_option_function<std::string>(
          name, [&value](const std::string& text) { value = text; }, description)
      ->type_name(type_name);
}

// For text that is sent to the scheduler, which accepts only UTF-8.
std::string find_name_problem(const std::string& text) {
  const char* problem = text.empty() ? nullptr : find_text_problem(text);
  return problem == nullptr ? "" : fmt::format("{} {}", quote_text(text), problem);
}

// Returns why `text` cannot be the path of a directory, or an empty string.
std::string find_directory_problem(const std::string& text) {
  // An empty path, as from an unset shell variable, must not mean that no results are collected.
  if (text.empty()) return "the path is empty";
  // Path libraries, such as Python's, reduce the two slashes after a URL's scheme to one.
  const size_t slash = text.find('/');
  if (slash == std::string::npos || !text.substr(0, slash).ends_with(':')) return "";
  return fmt::format(
      "{0} is a URL, and DIR must be on this machine; copy the files from there afterwards, or write "
      "./{0} for a directory with that name",
      text);
}

std::string normalize_results_location(const std::string& text) {
  if (is_url(text)) {
    const absl::StatusOr<std::string> url = normalize_results_url(text);
    if (!url.ok()) throw CLI::ValidationError(std::string(get_message(url.status())));
    return *url;
  }
  if (text.starts_with("s3:/") || text.starts_with("file:/"))
    throw CLI::ValidationError(text +
                               " lacks a slash after its scheme; in Python, pass a URL as a str and not as a Path");
  if (const std::string problem = find_directory_problem(text); !problem.empty()) throw CLI::ValidationError(problem);
  return text;
}

CLI::Option* add_directory(CLI::App* command, const std::string& name, std::filesystem::path& value,
                           const std::string& description) {
  return add_text(command, name, "DIR", value, description)->check(find_directory_problem);
}

template <typename Value>
CLI::Option* add_choice(CLI::App* command, const std::string& name, Value& value,
                        const std::map<std::string, Value>& choices, const std::string& description) {
  return command
      ->add_option_function<std::string>(
          name, [&value, choices](const std::string& text) { value = choices.at(text); }, description)
      ->check(CLI::IsMember(choices));
}

std::string describe_unknown_argument(const std::string& argument) {
  constexpr std::string_view kTaskOptions[] = {"--cpus", "--disk", "--memory", "--retries", "--timeout"};
  const std::string name = argument.substr(0, argument.find('='));
  if (std::ranges::count(kTaskOptions, name) == 0)
    return fmt::format("unknown command or argument {}; --help lists the valid ones", argument);
  return fmt::format(
      "this command has no option {0}; for tasks, `{1}` is a key of the job file, which --set tasks.ARRAY.{1}=VALUE "
      "overrides",
      name, name.substr(2));
}

// Returns the arguments for CLI11, which takes them in reverse order. It would read `[a,b]` in a list as two elements,
// so the arguments of the program after `--array ... --`, and all after `pool ... --`, go to `program_arguments`
// instead.
std::vector<std::string> prepare_arguments(const std::vector<std::string>& arguments,
                                           std::vector<std::string>* program_arguments) {
  std::vector<std::string> prepared;
  const auto separator = std::ranges::find(arguments, "--");
  for (const std::string& argument : std::span(arguments.begin(), separator)) {
    // CLI11 would take the next argument for the empty value of `--name=`.
    if (argument.starts_with("--") && argument.find('=') == argument.size() - 1) {
      prepared.insert(prepared.end(), {argument.substr(0, argument.size() - 1), ""});
    } else {
      prepared.push_back(argument);
    }
  }
  const bool is_array = std::ranges::any_of(
      prepared, [](const std::string& argument) { return argument == "--array" || argument.starts_with("--array="); });
  const auto is_pool_command = [](const std::string& word, const std::string& next_word) {
    return word == "pool" && (next_word == "slurm" || next_word == "command");
  };
  auto end = is_array && arguments.end() - separator > 2 ? separator + 2 : arguments.end();
  if (separator != arguments.end() && std::ranges::adjacent_find(prepared, is_pool_command) != prepared.end()) {
    end = separator + 1;
  } else {
    prepared.insert(prepared.end(), separator, end);
  }
  program_arguments->assign(end, arguments.end());
  std::ranges::reverse(prepared);
  return prepared;
}

// CLI11 would read 010 as an octal number.
std::string normalize_decimal(const std::string& text) {
  int64_t value = 0;
  if (!absl::SimpleAtoi(text, &value)) throw CLI::ValidationError(text + " is not a decimal integer");
  return std::to_string(value);
}

void add_value_checks(CLI::App* command) {
  // With an unset variable, `--results $DIRECTORY --dry-run` would otherwise run the job.
  const auto find_problem = [command](const std::string& value) -> std::string {
    if (!value.starts_with("--") || command->get_option_no_throw(value.substr(0, value.find('='))) == nullptr)
      return "";
    return fmt::format("the value is missing before the option {}", value);
  };
  for (CLI::Option* option : command->get_options()) {
    if (option->nonpositional() && !option->get_name().ends_with("-option")) option->check(find_problem);
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT") || type_name.starts_with("UINT")) option->transform(normalize_decimal);
  }
  std::ranges::for_each(command->get_subcommands(std::function<bool(CLI::App*)>()), add_value_checks);
}

class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(1);
    app_.set_version_flag("--version", "handoff " HANDOFF_VERSION);
    app_.add_flag_callback(
        "--notices", [] { throw CLI::CallForVersion(std::string(get_library_notices()), 0); },
        "Print the copyright notices and licenses of the libraries in this program");
    app_.footer("Run `handoff COMMAND --help` for the options of a command.");
    add_common_options(&app_);
    add_job_commands();
    add_inspection_commands();
    add_storage_commands();
    add_cluster_commands();
    add_scheduler_command();
    add_worker_command();
    add_pool_commands();
    add_value_checks(&app_);
  }

  int run(int argument_count, char** arguments) {
    try {
      app_.parse(prepare_arguments({arguments + 1, arguments + argument_count}, &job_.job));
    } catch (const CLI::ParseError& error) {
      // CLI11 reports a missing subcommand in preference to the arguments that it did not recognize.
      std::vector<std::string> unknown_arguments = app_.remaining(/*recurse=*/true);
      // Those of the subcommand come first: the value of an unknown option leaves the words after `--` to the top
      // level.
      std::ranges::rotate(unknown_arguments, unknown_arguments.begin() + std::ssize(app_.remaining()));
      std::erase(unknown_arguments, "--");
      if (error.get_exit_code() != 0 && !unknown_arguments.empty()) {
        print_notice(describe_unknown_argument(unknown_arguments[0]));
        if (std::count(arguments, arguments + argument_count, std::string_view("--array")) > 0)
          print_notice("with --array, put -- before the command");
        return kExitInvalid;
      }
      return app_.exit(error) == 0 ? kExitSuccess : kExitInvalid;
    }
    if (const char* path = std::getenv("HANDOFF_ACCESS"); path != nullptr && common_.access_path.empty()) {
      common_.access_path = path;
    }
    // The variable also reaches the workers of a local cluster, and a collector.
    if (!storage_path_.empty()) ::setenv("HANDOFF_STORAGE", std::filesystem::absolute(storage_path_).c_str(), 1);
    const CLI::App* command = &app_;
    while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
    const CommandResult result = actions_.at(command)();
    if (!result.ok()) print_notice(get_message(result.status()));
    return result.value_or(kExitFailure);
  }

 private:
  void add_common_options(CLI::App* command) {
    add_text(command, "--access", "FILE", common_.access_path, "The access file (default: $HANDOFF_ACCESS)");
    add_text(command, "--storage", "FILE", storage_path_,
             "Endpoints and credentials of S3 buckets (default: $HANDOFF_STORAGE, or the AWS_* variables)")
        ->check(CLI::ExistingFile.description(""));
    command->add_flag_callback(
        "--json", [this] { common_.print_json = true; }, "Print the output as JSON");
  }

  CLI::App* add_command(CLI::App* parent, const std::string& name, const std::string& description,
                        std::function<CommandResult()> action) {
    CLI::App* command = parent->add_subcommand(name, description)->footer("")->require_subcommand(0, 1);
    add_common_options(command);
    actions_[command] = std::move(action);
    return command;
  }

  CLI::App* add_command_on_job(const std::string& name, const std::string& description,
                               std::function<CommandResult()> action) {
    CLI::App* command = add_command(&app_, name, description, std::move(action));
    command->add_option("ID", job_id_, "The job id")->required();
    return command;
  }

  CLI::Option* add_set_option(CLI::App* command) {
    return command
        ->add_option("--set", job_.overrides,
                     R"(Override a key of the job file with a TOML value, as in 'env.REF="hg38"'. Repeatable)")
        ->type_name("KEY=VALUE")
        ->allow_extra_args(false);
  }

  void add_job_argument(CLI::App* command, const std::string& description) {
    const auto store_word = [this](const std::string& word) { job_.job.insert(job_.job.begin(), word); };
    command->add_option_function<std::string>("JOB", store_word, description)->required();
  }

  void add_job_source(CLI::App* command) {
    add_job_argument(command, "The job file (TOML or .jsonl), or with --array: -- COMMAND...");
    CLI::Option* only =
        command
            ->add_option("--only", job_.selected_arrays,
                         "Deliver only the results of this array, and run only what they need. Repeatable")
            ->type_name("ARRAY")
            ->allow_extra_args(false);
    add_text(command, "--array", "RANGES", job_.array,
             "Run COMMAND once per index, such as 1-1000 or 0-90:10,95, with $HANDOFF_TASK_INDEX set")
        ->excludes(add_set_option(command), only);
  }

  struct ChoiceOption {
    std::string name;
    std::string description;
  };

  // Adds two options that need `resume`, and store their names and patterns in `choices`.
  static void add_choice_options(CLI::App* command, CLI::Option* resume, const ChoiceOption& keep,
                                 const ChoiceOption& rerun, VariableChoices* choices) {
    const std::string conflict = fmt::format(" is in both {} and {}", keep.name, rerun.name);
    const auto add_option = [&](const ChoiceOption& option, VariableChoice choice) {
      const auto store_names = [=](const std::vector<std::string>& names) {
        for (const std::string& name : names) {
          if (option.name.ends_with("-env") && name.find('=') != std::string::npos && !name.starts_with('/'))
            throw CLI::ValidationError(option.name, name + " is not a name or a pattern");
          if (!name.empty() && choices->try_emplace(name, choice).first->second != choice)
            throw CLI::ValidationError(name + conflict);
        }
      };
      command->add_option_function<std::vector<std::string>>(option.name, store_names, option.description)
          ->type_name("NAMES")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->needs(resume);
    };
    add_option(keep, VariableChoice::kIgnore);
    add_option(rerun, VariableChoice::kRerun);
  }

  CLI::Option* add_discard_option(CLI::App* command) {
    return command->add_flag("--discard-replaced", job_.discards_replaced,
                             "Delete what a result replaces, instead of moving it to DIR/.handoff/replaced");
  }

  void add_submit_options(CLI::App* command, const std::string& results_description) {
    add_job_source(command);
    CLI::Option* results = add_text(command, "--results", "DIR|URL", job_.results_directory, results_description)
                               ->transform(normalize_results_location);
    CLI::Option* resume =
        command->add_flag("--resume", job_.resume, "Run only what missing or outdated results in DIR need")
            ->needs(results);
    command
        ->add_flag("--dry-run", job_.is_dry_run, "Print the tasks that --resume would run and why, and change nothing")
        ->needs(resume);
    command->add_flag("--verify", job_.verifies_results, "Read every result, instead of trusting its size and version")
        ->needs(resume);
    add_discard_option(command)->needs(results);
    add_choice_options(
        command, resume,
        {"--ignore-env",
         "Keep results although these variables of the workers have changed, as in NODE,SITE_*. DIR remembers names"},
        {"--rerun-env", "Recompute results if these variables of the workers have changed. DIR remembers names"},
        &job_.variable_choices);
    add_choice_options(
        command, resume,
        {"--keep-external", "Keep results although their tasks list these entries of [external] for the first time"},
        {"--rerun-external", "Recompute results whose tasks list these entries of [external] for the first time"},
        &job_.entry_choices);
    command->add_option("--priority", job_.priority, "Jobs with a higher priority run first (default: the job's, or 0)")
        ->check(CLI::Range(-kMaxPriority, kMaxPriority).description(""));
    command->add_option("--max-failed-tasks", job_.max_failed_tasks,
                        "Fail the job once this many tasks have failed; 0 is no limit (default: the job's, or 0)");
  }

  void add_local_option(CLI::App* command) {
    command->add_option("--local", job_.local_worker_count, "Use a temporary cluster of N workers on this machine")
        ->check(CLI::Range(1U, kMaxLocalWorkers))
        ->option_text("N");
  }

  void add_job_commands() {
    CLI::App* run = add_command(&app_, "run", "Submit a job, show its progress and collect its results",
                                [this] { return run_run_command(common_, job_); });
    add_submit_options(
        run, "A directory, or an s3:// or file:// URL that the workers write to; required if the job has results");
    add_local_option(run);
    run->footer(std::string("Ctrl-C detaches from the job, or cancels it with --local.\n") + kJobExitCodes);

    add_submit_options(add_command(&app_, "submit", "Submit a job, upload its files and print its id",
                                   [this] { return run_submit_command(common_, job_); }),
                       "Leave a collector running that writes the results to DIR, or let the workers write them to an "
                       "s3:// or file:// URL");
    add_job_source(add_command(&app_, "validate", "Check a job and print its arrays and an example sandbox",
                               [this] { return run_validate_command(common_, job_); }));

    CLI::App* collect = add_command_on_job("collect", "Fetch a job's results as they appear, until the job ends",
                                           [this] { return run_collect_command(common_, job_id_, job_, overwrite_); });
    add_directory(collect, "--results", job_.results_directory, "Results go to DIR/TASK/OUTPUT")->required();
    collect->add_flag("--overwrite", overwrite_, "Replace files in DIR that this job did not deliver");
    add_discard_option(collect);
    collect->footer(kJobExitCodes);

    add_command_on_job("wait", "Wait until a job ends", [this] {
      return run_wait_command(common_, job_id_);
    })->footer(kJobExitCodes);
    add_command_on_job("cancel", "Stop a job and delete its objects, including uncollected results",
                       [this] { return run_cancel_command(common_, job_id_); });

    CLI::App* put = add_command(&app_, "put", "Inside a task: store an output before the command ends",
                                [this] { return run_put(name_, put_file_); });
    put->add_option("NAME", name_, "A declared output of the task")->required();
    put->add_option("FILE", put_file_, "A file, a directory, or - for stdin")->required();
  }

  void add_storage_commands() {
    CLI::App* group = app_.add_subcommand("storage", "Read one object at a URL")->require_subcommand(1);
    const auto add_operation = [&](const std::string& name, StorageOperation operation,
                                   const std::string& description) {
      add_command(group, name, description, [this, operation] { return run_storage_command(operation, name_); })
          ->add_option("URL", name_, "An s3://, file:// or https:// URL")
          ->required();
    };
    add_operation("read", StorageOperation::kRead, "Copy the object to stdout");
    add_operation("size", StorageOperation::kSize, "Print the object's size in bytes");
  }

  void add_listing(Listing listing, const std::string& name, const std::string& description,
                   const std::vector<std::string>& states) {
    const auto action = [this, listing] { return run_list_command(common_, listing, job_id_, list_); };
    CLI::App* command = listing == Listing::kJobs || listing == Listing::kWorkers
                            ? add_command(&app_, name, description, action)
                            : add_command_on_job(name, description, action);
    const bool is_events = listing == Listing::kEvents;
    add_text(command, is_events ? "--kind" : "--state", "TEXT", list_.state, "List only these rows")
        ->check(CLI::IsMember(states));
    add_text(
        command, "--prefix", "TEXT", list_.name_prefix,
        is_events ? "List only events of tasks whose names start with TEXT" : "List only names that start with TEXT")
        ->check(find_name_problem);
    command->add_option("--limit", list_.limit,
                        "The most rows to list; 0 is no limit (default: 1000, or 0 with --json)");
    command->add_option("--offset", list_.offset, "Continue a listing, with the value that it printed on stderr");
  }

  void add_inspection_commands() {
    add_command_on_job("status", "Show a job's state, counters, errors and what it waits for",
                       [this] { return run_status_command(common_, job_id_); });
    add_listing(Listing::kJobs, "jobs", "List the jobs",
                {"running", "collecting", "held", "finished", "failed", "cancelled"});
    add_listing(Listing::kTasks, "tasks", "List a job's tasks",
                {"waiting", "ready", "running", "finished", "skipped", "failed", "cancelled"});
    add_listing(Listing::kObjects, "objects", "List a job's objects, their holders and who still needs them",
                {"pending", "stored", "absent", "lost", "deleted"});
    add_listing(Listing::kEvents, "events", "List a job's failures, lost workers and reruns",
                {"submitted", "attempt_failed", "task_failed", "worker_lost", "rerun", "output_changed", "mirroring",
                 "disks_full", "single_copy", "held", "takeover", "ended"});
    add_listing(Listing::kWorkers, "workers", "List the workers",
                {"connecting", "active", "draining", "suspended", "unreachable", "disconnected", "lost", "drained"});

    add_command(&app_, "schedulers", "List the schedulers and their states",
                [this] { return run_schedulers_command(common_); });

    CLI::App* logs =
        add_command_on_job("logs", "Follow a running task's output, or show how its last attempt ended",
                           [this] { return run_logs_command(common_, job_id_, name_, attempt_, follow_); });
    logs->add_option("--attempt", attempt_, "Show this attempt instead of the last one")
        ->check(CLI::PositiveNumber.description(""));
    logs->add_flag("--follow,!--no-follow", follow_, "With --no-follow, print a running task's output so far and exit");
    CLI::App* explain = add_command_on_job("explain", "Say why a task is waiting, has failed or was rerun",
                                           [this] { return run_explain_command(common_, job_id_, name_); });
    for (CLI::App* command : {logs, explain})
      command->add_option("TASK", name_, kTaskDescription)->required()->check(find_name_problem);
    add_command_on_job("usage", "Compare run time, CPU time, peak memory and output size with what the job requested",
                       [this] { return run_usage_command(common_, job_id_); });
    add_reproduce_command();
  }

  void add_reproduce_command() {
    CLI::App* command =
        add_command(&app_, "reproduce", "Put one task's inputs and a script with its command in a directory",
                    [this] { return run_reproduce_command(common_, job_, reproduce_); });
    add_job_argument(command, "The job file");
    command->add_option("TASK", reproduce_.task, kTaskDescription)->required();
    add_set_option(command);
    add_directory(command, "--directory", reproduce_.directory, "A new directory; DIR/run runs the task")->required();
    add_directory(command, "--results", job_.results_directory,
                  "Copy current results from DIR instead of recomputing them")
        ->check(CLI::ExistingDirectory.description(""));
    command
        ->add_option("--compare", reproduce_.failed_job,
                     "Compare the inputs with those of the failed attempt in job ID")
        ->option_text("ID");
    add_local_option(command);
  }

  void add_cluster_commands() {
    CLI::App* access = app_.add_subcommand("access", "Manage access files")->require_subcommand(1);
    CLI::App* create = add_command(access, "create", "Make an access file, to copy to each machine", [this] {
      return run_access_create_command(common_, scheduler_addresses_, output_path_, secret_source_);
    });
    create
        ->add_option("--scheduler", scheduler_addresses_,
                     "The scheduler, as every machine reaches it; three times for a group")
        ->type_name("HOST:PORT")
        ->allow_extra_args(false)
        ->required();
    add_text(create, "--secret-from", "FILE", secret_source_,
             "Keep the secret of this access file, which may be --output");
    add_text(create, "--output", "FILE", output_path_, "The new file")->required();

    CLI::App* cluster =
        app_.add_subcommand("cluster", "Start or stop a cluster on this machine")->require_subcommand(1);
    CLI::App* start = add_command(cluster, "start", "Start a scheduler and workers, and return once they are active",
                                  [this] { return run_cluster_start_command(common_, cluster_); });
    start->footer(
        "The access file is DIR/access. If --access or $HANDOFF_ACCESS names a file, it is used or created too.");
    start->add_option("--workers", cluster_.worker_count, "The number of worker processes")
        ->check(CLI::Range(0U, kMaxLocalWorkers))
        ->required();
    add_text(start, "--directory", "DIR", cluster_.directory, "For the state, the data and the logs")->required();
    start
        ->add_option("--schedulers", cluster_.scheduler_count, "3 for a group with failover (default: as before, or 1)")
        ->check(CLI::IsMember({1, 3}));
    start->add_option("--cpus", cluster_.cpus, "CPUs per worker (default: an equal share of this machine's)");
    for (const std::string name : {"--disk-limit", "--memory"}) {
      const auto add_argument = [this, name](const std::string& size) {
        cluster_.worker_arguments.push_back(name + "=" + size);
      };
      start->add_option_function<std::string>(name, add_argument, "Per worker, as for `handoff worker`")
          ->type_name("SIZE");
    }
    start->add_option("--scheduler-option", scheduler_options_, "Passed on, as in --scheduler-option=--lease=5s")
        ->allow_extra_args(false);
    start->add_option("--worker-option", worker_options_, "Passed on, as in --worker-option=--no-sync")
        ->allow_extra_args(false);
    start->final_callback([this] {
      cluster_.scheduler_arguments = scheduler_options_;
      cluster_.worker_arguments.insert(cluster_.worker_arguments.end(), worker_options_.begin(), worker_options_.end());
    });

    CLI::App* stop = add_command(cluster, "stop", "Stop the processes of `cluster start`",
                                 [this] { return run_cluster_stop_command(common_, cluster_.directory); });
    add_text(stop, "--directory", "DIR", cluster_.directory, "The cluster's directory (default: by the access file)");
  }

  void add_scheduler_command() {
    CLI::App* command = add_command(&app_, "scheduler", "Run the scheduler", [this]() -> CommandResult {
      HANDOFF_ASSIGN_OR_RETURN(server_.access_path, get_access_path(common_));
      HANDOFF_RETURN_IF_ERROR(run_scheduler(server_));
      return kExitSuccess;
    });
    SchedulerOptions& options = server_.scheduler;
    add_text(command, "--state-directory", "DIR", server_.state_directory, "The journal, restored if it exists")
        ->required();
    add_text(command, "--listen", "HOST:PORT", server_.listen_address,
             "Default: the port of the access file. In a group: this member's address in that file");
    add_text(command, "--http", "HOST:PORT|off", server_.http_address,
             "The dashboard and /metrics (default: loopback); the URL is in DIR/dashboard-url");
    add_duration(command, "--lease", options.lease_us, "A worker without contact for this long freezes its tasks")
        ->check([](const std::string& text) {
          return parse_duration(text).value_or(kSecond) < 100 * kMillisecond ? "must be at least 100ms" : "";
        });
    add_duration(command, "--missing-input-timeout", options.missing_input_timeout_us,
                 "How long to wait for a lost holder of an object that cannot be recomputed");
    command
        ->add_option("--max-worker-losses", options.max_worker_losses,
                     "Fail a task after it has lost this many workers")
        ->capture_default_str();
    add_duration(command, "--digest-interval", options.digest_interval_us,
                 "How often each worker's replicas are compared with the scheduler's list");
    add_size(command, "--snapshot-interval", options.snapshot_interval_bytes, "Journal bytes between snapshots");
    add_text(command, "--confirm-journal", "CODE", options.confirmation_code,
             "Continue a journal that a worker has marked as outdated; the error prints CODE");
    add_choice(
        command, "--protect", options.protection_mode,
        {{"machine", ProtectionMode::kMachine}, {"worker", ProtectionMode::kWorker}, {"none", ProtectionMode::kNone}},
        "What the two copies of a rerun=never output must not share (default: machine, or the zone where workers state "
        "two)")
        ->take_last();
    command->add_flag("--fixed-workers", options.has_fixed_workers)->group("");  // For `run --local`.

    command->option_defaults()->group(kComparisonGroup);
    add_choice(command, "--replication", options.replication,
               {{"cost-aware", ReplicationPolicy::kCostAware},
                {"none", ReplicationPolicy::kNone},
                {"all", ReplicationPolicy::kAll}},
               "Which intermediate objects get a second copy (default: cost-aware)");
    add_duration(command, "--fsync-delay", server_.fsync_delay_us, "Emulate a slow journal disk");
    command->add_flag("--sync-each-record", server_.sync_each_record, "Sync the journal without group commit");
  }

  void add_worker_command() {
    CLI::App* command = add_command(&app_, "worker", "Run a worker, or drain one", [this]() -> CommandResult {
      if (worker_.directory.empty()) {
        print_notice("--directory is required");
        return kExitInvalid;
      }
      HANDOFF_ASSIGN_OR_RETURN(worker_.access_path, get_access_path(common_));
      return run_worker(worker_);
    });
    CLI::App* drain = add_command(command, "drain", "Have a worker hand its objects to its peers and exit", [this] {
      return run_drain_command(common_, name_, has_kill_after_ ? std::optional(kill_after_us_) : std::nullopt, wait_);
    });
    drain->add_option("NAME", name_, "The worker's --name")->required()->check(find_name_problem);
    add_duration(drain, "--kill-after", kill_after_us_,
                 "Move the tasks that still run after this long (default: never)")
        ->each([this](const std::string&) { has_kill_after_ = true; });
    drain->add_flag("--wait", wait_, "Return only once the worker is drained");

    add_text(command, "--directory", "DIR", worker_.directory, "Required. Job data lies under DIR/jobs");
    add_text(command, "--name", "TEXT", worker_.name, "Default: the host name")->check(find_name_problem);
    add_text(command, "--zone", "NAME", worker_.zone, "Its rack or site (default: learned from transfer rates)")
        ->check(find_name_problem);
    command->add_option("--cpus", worker_.cpus, "CPUs for tasks (default: all that the process may use)");
    add_size(command, "--memory", worker_.memory_bytes, "Memory for tasks (default: all that the process may use)");
    command->add_option("--resource", worker_.resources, "Units of a counted resource, such as gpu=2. Repeatable")
        ->type_name("NAME=COUNT")
        ->allow_extra_args(false);
    add_size(command, "--disk-limit", worker_.disk_limit_bytes, "For DIR/jobs (default: 90% of the available space)");
    add_text(command, "--listen", "HOST:PORT", worker_.listen_address, "The data port (default: any free port)");
    add_text(command, "--advertise", "HOST:PORT", worker_.advertise_address,
             "The data port as peers and clients reach it (default: as the scheduler does)");
    add_duration(command, "--idle-timeout", worker_.idle_timeout_us, "Drain and exit after this long without a task");
    add_duration(command, "--time-limit", worker_.time_limit_us, "Drain in time to exit this long after the start");
    command->add_flag("--follow-time-limit", worker_.follows_time_limit,
                      "Read the remaining time from each line of stdin, as the Slurm script writes it");
    add_duration(command, "--drain-timeout", worker_.drain_timeout_us,
                 "The longest that a drain, as on SIGTERM, takes");
    command->add_flag("--ephemeral", worker_.is_ephemeral, "You delete DIR at the exit, so no job waits for a restart");
    command->add_flag("--reset", worker_.reset, "Delete DIR's replicas and forget its cluster before starting");

    command->option_defaults()->group(kComparisonGroup);
    command->add_flag("--no-sync", worker_.skip_sync, "Do not sync outputs; a power loss can then lose saved objects");
    command->add_flag("--plaintext-data", worker_.plaintext_data, "Send objects to other workers unencrypted");
  }

  CLI::App* add_pool_command(CLI::App* parent, const std::string& name, PoolOptions::Backend backend,
                             const std::string& description) {
    CLI::App* command = add_command(parent, name, description, [this, backend]() -> CommandResult {
      pool_.backend = backend;
      pool_.arguments = job_.job;
      return run_pool_command(common_, pool_);
    });
    command->add_option("--max-workers", pool_.max_workers, "The most workers that take tasks; 0 drains all and exits")
        ->check(CLI::Range(0U, kMaxPoolWorkers).description(""))
        ->required();
    add_duration(command, "--start-timeout", pool_.start_timeout_us,
                 "Cancel an allocation that has run for this long without a worker")
        ->check(
            [](const std::string& text) { return parse_duration(text).value_or(1) <= 0 ? "must be positive" : ""; });
    add_directory(command, "--directory", pool_.directory,
                  "For the pool's files (default: ~/.local/state/handoff/pools)");
    return command;
  }

  void add_pool_commands() {
    CLI::App* pool = app_.add_subcommand("pool", "Start and stop workers as the jobs need them")->require_subcommand(1);
    add_pool_command(pool, "slurm", PoolOptions::Backend::kSlurm, "Submit a Slurm job for each worker")
        ->footer("The options of sbatch follow --, as in: -- --cpus-per-task 16 --mem 64G --time 8:00:00")
        ->add_option("--worker-option", pool_.worker_arguments, "Passed on, as in --worker-option=--disk-limit=200GiB")
        ->allow_extra_args(false);
    add_pool_command(pool, "command", PoolOptions::Backend::kCommand, "Run a command for each worker")
        ->footer(
            "The command follows --. Each run of it is one worker until it exits, and must pass the variable "
            "HANDOFF_ALLOCATION on to that worker.");
  }

  CLI::App app_{"Runs graphs of tasks on a cluster and hands their files from worker to worker.", "handoff"};
  std::map<const CLI::App*, std::function<CommandResult()>> actions_;

  CommonArguments common_;
  JobArguments job_;
  ListArguments list_;
  LocalClusterOptions cluster_;
  ServerOptions server_;
  WorkerOptions worker_;
  PoolOptions pool_;
  ReproduceArguments reproduce_;
  uint32_t job_id_ = 0;
  uint32_t attempt_ = 0;
  std::string name_;  // Of a task, an output or a worker.
  std::string put_file_;
  std::vector<std::string> scheduler_addresses_;
  std::filesystem::path storage_path_;
  std::filesystem::path secret_source_;
  std::filesystem::path output_path_;
  std::vector<std::string> scheduler_options_;
  std::vector<std::string> worker_options_;
  TimeUs kill_after_us_ = 0;
  bool has_kill_after_ = false;
  bool overwrite_ = false;
  bool follow_ = true;
  bool wait_ = false;
};

}  // namespace

int run_command_line(int argument_count, char** arguments) { return CommandLine().run(argument_count, arguments); }

}  // namespace handoff
