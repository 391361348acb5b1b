#include "job/job_keys.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <span>

#include "base/units.h"
#include "job/imports.h"
#include "job/job_error.h"
#include "job/job_graph.h"
#include "job/job_limits.h"
#include "job/names.h"

namespace handoff {
namespace {

using rapidjson::Value;
using namespace std::string_view_literals;

constexpr std::string_view kShellArguments = "bash\0-euo\0pipefail\0-c\0"sv;

std::string_view get_view(const Value& value) { return {value.GetString(), value.GetStringLength()}; }

std::string_view parse_string(const Value& value, const KeyPath& path) {
  if (!value.IsString())
    reject_key(path, "{}\"{}\" must be a string", path.element ? "each element of " : "", path.key);
  const std::string_view text = get_view(value);
  if (text.find('\0') != text.npos) reject_key(path, "\"{}\" contains a NUL character", path.key);
  if (text.size() > kMaxArgumentBytes)
    check_limit(text.size(), kMaxArgumentBytes, fmt::format("bytes in a string of \"{}\"", path.key), path);
  return text;
}

// A single string is a list of one.
template <typename Function>
void for_each_string(const Value& value, std::string_view key, const Function& function) {
  if (value.IsString()) return function(parse_string(value, {key}));
  if (!value.IsArray()) reject_key({key}, "\"{}\" must be a string or a list of strings", key);
  for (size_t index = 0; index < value.Size(); ++index) function(parse_string(value[index], {key, index}));
}

void parse_strings(const Value& value, std::string_view key, std::vector<std::string_view>* strings) {
  for_each_string(value, key, [&](std::string_view text) { strings->push_back(text); });
}

int64_t parse_integer(const Value& value, std::string_view key, int64_t minimum, int64_t maximum) {
  double number = value.IsNumber() ? value.GetDouble() : NAN;
  if (int64_t integer; value.IsString() && absl::SimpleAtoi({value.GetString(), value.GetStringLength()}, &integer))
    number = integer;
  if (!(number >= minimum && number <= maximum && number == std::floor(number))) {
    reject_key({key}, "\"{}\" must be an integer from {} to {}", key, minimum, maximum);
  }
  return number;
}

bool parse_boolean(const Value& value, std::string_view key) {
  if (!value.IsBool()) reject_key({key}, "\"{}\" must be true or false", key);
  return value.GetBool();
}

// Parses a string with a unit, or a number in the default unit of `parse`.
template <typename Parse>
uint64_t parse_quantity(const Value& value, std::string_view key, const Parse& parse) {
  if (!value.IsString() && !value.IsNumber()) reject_key({key}, "\"{}\" must be a number or a string with a unit", key);
  const auto quantity =
      parse(value.IsNumber() ? fmt::format("{}", value.GetDouble()) : parse_string(value, {key}).data());
  if (!quantity.ok()) reject_key({key}, "\"{}\": {}", key, get_message(quantity.status()));
  return *quantity;
}

// Returns the members of an object by name.
std::map<std::string_view, const Value*> parse_members(const Value& value, std::string_view key) {
  if (!value.IsObject()) reject_key({key}, "\"{}\" must map names to values", key);
  std::map<std::string_view, const Value*> members;
  for (const auto& member : value.GetObject()) {
    const std::string_view name = parse_string(member.name, {key});
    if (!members.emplace(name, &member.value).second) reject_key({key}, "\"{}\" has {} twice", key, quote_text(name));
  }
  return members;
}

void parse_environment(const Value& value, std::string_view key, std::string* environment) {
  for (const auto& [name, member] : parse_members(value, key)) {
    if (name.empty() || name.find('=') != name.npos || name.starts_with("HANDOFF_")) {
      reject_key({key, {}, name}, "\"env\" name {} is empty, contains \"=\" or has the reserved prefix HANDOFF_",
                 quote_text(name));
    }
    if (name == "PWD") reject_key({key, {}, name}, "\"env\" cannot set PWD, which is the task's working directory");
    if (!member->IsString() && !member->IsInt64()) {
      reject_key({key, {}, name}, "\"env\" value of {} must be a string; put it in quotes", quote_text(name));
    }
    const std::string text =
        member->IsInt64() ? std::to_string(member->GetInt64()) : parse_string(*member, {key}).data();
    append_element(fmt::format("{}={}", name, text), environment);
  }
}

void parse_command(const Value& value, std::string_view key, TaskKeys* keys) {
  if (value.IsString()) keys->command.arguments += kShellArguments;
  for_each_string(value, key, [&](std::string_view text) { append_element(text, &keys->command.arguments); });
  if (value.IsString() ? trim_text(get_view(value)).empty() : value.Empty() || get_view(value[0]).empty()) {
    reject_key({key}, "\"command\" is empty");
  }
}

// Appends the command to `script`. A comment on the last line would include it, and the task would succeed without
// running it. That comment also includes the "exit", so Bash reaches the error. Other scripts keep their fingerprints.
std::string format_wrapper_script(std::string_view script) {
  const std::string_view last_line = script.substr(script.rfind('\n') + 1);
  constexpr std::string_view kCommentCheck =
      "; exit\necho 'handoff: \"wrapper\" ends with a comment, so the command did not run' >&2; exit 2";
  return fmt::format("{} \"$@\"{}", script, last_line.find('#') == last_line.npos ? "" : kCommentCheck);
}

// Returns an empty string for `false`.
std::string parse_container(const Value& value, std::string_view key) {
  if (value.IsFalse()) return "";
  if (!value.IsString() || value.GetStringLength() == 0)
    reject_key({key}, "\"container\" must be docker://NAME, the path of an image, or false");
  return std::string(parse_string(value, {key}));
}

// A string is shell text, to which the command is appended as arguments. "$0" is the name "wrapper".
void parse_wrapper(const Value& value, std::string_view key, TaskKeys* keys) {
  std::string arguments;
  if (!value.IsString()) {
    for_each_string(value, key, [&](std::string_view text) { append_element(text, &arguments); });
  } else if (const std::string_view script = trim_text(parse_string(value, {key})); !script.empty()) {
    arguments = kShellArguments;
    append_element(format_wrapper_script(script), &arguments);
    append_element(key, &arguments);
  }
  keys->command.settings.has_wrapper = !arguments.empty();
  const auto word_count = std::ranges::count(arguments, '\0');
  if (word_count > UINT16_MAX)
    reject_key({key}, "\"wrapper\" has {} arguments, and the limit is {}", word_count, UINT16_MAX);
  keys->command.settings.wrapper_length = word_count;
  keys->command.arguments.insert(0, arguments);
}

RerunMode parse_rerun(const Value& value, std::string_view key) {
  static const std::vector<std::string_view> kNames = {"consistent", "equivalent", "never"};
  const std::string_view text = parse_string(value, {key});
  const auto name = std::ranges::find(kNames, text);
  if (name == kNames.end())
    reject_key({key}, "unknown \"rerun\" mode {}{}", quote_text(text), suggest_name(text, kNames));
  return static_cast<RerunMode>(name - kNames.begin());
}

uint64_t parse_memory_size(const Value& value, std::string_view key, TaskKeys* keys) {
  constexpr uint64_t kMinPlausibleBytes = 1 << 20;
  const uint64_t size_bytes = parse_quantity(value, key, parse_size);
  const bool has_unit = value.IsString() && std::ranges::any_of(get_view(value), absl::ascii_isalpha);
  if (!has_unit && size_bytes > 0 && size_bytes < kMinPlausibleBytes) {
    keys->warnings.push_back(
        {fmt::format("memory={0} means {0} bytes, in which no program runs; add a unit, as in \"{0}M\" or \"{0}G\"",
                     size_bytes),
         "",
         {key}});
  }
  return size_bytes;
}

uint64_t parse_milliseconds(const Value& value, std::string_view key) {
  return (parse_quantity(value, key, parse_duration) + kMillisecond - 1) / kMillisecond;
}

void parse_memory(const Value& value, std::string_view key, TaskKeys* keys) {
  constexpr uint64_t kMaxValueCount = 100;
  if (value.IsArray() && value.Empty()) reject_key({key}, "\"memory\" is an empty list");
  uint64_t previous_bytes = parse_memory_size(value.IsArray() ? value[0] : value, key, keys);
  keys->command.settings.memory_bytes = previous_bytes;
  if (!value.IsArray()) return;
  check_limit(value.Size(), kMaxValueCount, "values of \"memory\"", {key});
  for (size_t index = 1; index < value.Size(); ++index) {
    const uint64_t size_bytes = parse_memory_size(value[index], key, keys);
    if (previous_bytes == 0 || size_bytes < previous_bytes) {
      reject_key({key}, "the values of \"memory\" must be positive and ascending, but {} follows {}",
                 format_size(size_bytes), format_size(previous_bytes));
    }
    append_element(std::to_string(previous_bytes = size_bytes), &keys->command.retry_memory);
  }
}

void parse_resources(const Value& value, std::string_view key, TaskKeys* keys) {
  const auto is_name_character = [](char c) { return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '_'; };
  for (const auto& [name, member] : parse_members(value, key)) {
    if (find_component_problem(name) || !absl::ascii_islower(name[0]) ||
        !std::ranges::all_of(name, is_name_character)) {
      reject_key({key}, "\"resources\" name {} must be a lower-case letter followed by lower-case letters, digits or _",
                 quote_text(name));
    }
    if (name == "cpus" || name == "memory" || name == "disk")
      reject_key({key}, "{} is a key of its own and does not belong in \"resources\"", quote_text(name));
    if (const int64_t count = parse_integer(*member, key, 0, 65536); count > 0)
      append_element(fmt::format("{}={}", name, count), &keys->command.resources);
  }
}

void parse_retry_delay(const Value& value, std::string_view key, TaskKeys* keys) {
  const uint64_t delay_ms = parse_milliseconds(value, key);
  if (delay_ms > kMaxRetryDelayMs) reject_key({key}, "\"retry_delay\" exceeds the limit of 24h");
  keys->command.settings.retry_delay_ms = delay_ms;
}

void parse_background(const Value& value, std::string_view key, TaskKeys* keys) {
  const std::string_view text = parse_string(value, {key});
  if (text != "wait" && text != "unchecked" && text != "kill")
    reject_key({key}, R"("background" must be "wait", "unchecked" or "kill", not {})", quote_text(text));
  keys->command.settings.background = text == "wait"   ? BackgroundMode::kWait
                                      : text == "kill" ? BackgroundMode::kKill
                                                       : BackgroundMode::kUnchecked;
}

void parse_background_timeout(const Value& value, std::string_view key, TaskKeys* keys) {
  keys->command.settings.background_timeout_ms = parse_milliseconds(value, key);
  if (keys->command.settings.background_timeout_ms == 0)
    reject_key({key}, "\"background_timeout\" must be positive; background = \"kill\" waits for no process");
}

// Every value of `memory` after the first takes a retry.
void set_retries(TaskKeys* keys) {
  const uint32_t step_count = std::ranges::count(keys->command.retry_memory, '\0');
  TaskTemplate& settings = keys->command.settings;
  settings.retries = keys->retries.value_or(std::max(TaskTemplate().retries, step_count));
  if (settings.retries < step_count) {
    reject_key({"retries"}, "retries={} never reaches the last of the {} values of \"memory\"", settings.retries,
               step_count + 1);
  }
  if (settings.retries == 0 && settings.retry_delay_ms > 0)
    keys->warnings.push_back({"\"retry_delay\" has no effect with retries=0", "", {"retry_delay"}});
}

void warn_of_wildcards(std::string_view key, const std::vector<std::string_view>& outputs, TaskKeys* keys) {
  for (size_t index = 0; index < outputs.size(); ++index) {
    if (outputs[index].find('*') == std::string_view::npos) continue;
    keys->warnings.push_back({fmt::format("output {} is a literal name, because \"{}\" has no wildcards; write the "
                                          "files into a directory and declare that directory",
                                          quote_text(outputs[index]), key),
                              "",
                              {key, index}});
  }
}

bool has_placeholder(const Value& value) {
  if (value.IsArray()) return std::ranges::any_of(value.GetArray(), has_placeholder);
  if (!value.IsObject()) return value.IsString() && get_view(value).find('{') != std::string_view::npos;
  return std::any_of(value.MemberBegin(), value.MemberEnd(),
                     [](auto& member) { return has_placeholder(member.value); });
}

template <typename Keys>
struct KeyParser {
  std::string_view key;
  void (*parse)(const Value& value, std::string_view key, Keys* keys);
  std::optional<JobFormat> only_format;
  bool allows_placeholders = false;  // In TOML.
};

// A null value is the same as an absent key.
template <typename Keys, size_t kCount>
void parse_keys(const Value& object, const KeyParser<Keys> (&parsers)[kCount], JobFormat format, Keys* keys) {
  const auto is_allowed = [&](const KeyParser<Keys>& parser) { return parser.only_format.value_or(format) == format; };
  std::array<bool, kCount> is_parsed = {};
  for (const auto& member : object.GetObject()) {
    const std::string_view key = get_view(member.name);
    const KeyParser<Keys>* parser = std::ranges::find(parsers, key, &KeyParser<Keys>::key);
    if (parser == std::end(parsers) || !is_allowed(*parser)) {
      std::vector<std::string_view> known_keys;
      for (const KeyParser<Keys>& known : parsers) {
        if (is_allowed(known)) known_keys.push_back(known.key);
      }
      reject_key({key}, "unknown key {}{}", quote_text(key), suggest_name(key, known_keys));
    }
    if (std::exchange(is_parsed[parser - parsers], true)) reject_key({key}, "duplicate key \"{}\"", key);
    if constexpr (std::is_same_v<Keys, TaskKeys>) {
      if (parser->allows_placeholders && format == JobFormat::kToml && has_placeholder(member.value)) {
        keys->column_resources.emplace_back(key, &member.value);
        continue;
      }
    }
    if (!member.value.IsNull()) parser->parse(member.value, key, keys);
  }
}

// The bodies of the parsers see `value`, `key` and `keys`.
#define HANDOFF_KEY_PARSER(...)                                                                                 \
  []([[maybe_unused]] const Value& value, [[maybe_unused]] std::string_view key, [[maybe_unused]] auto* keys) { \
    __VA_ARGS__;                                                                                                \
  }

const KeyParser<TaskKeys> kTaskParsers[] = {
    {"name", HANDOFF_KEY_PARSER(keys->name = parse_string(value, {key})), JobFormat::kJsonLines},
    {"command", parse_command},
    {"inputs", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->inputs))},
    {"optional_inputs", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->optional_inputs))},
    {"outputs", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->outputs))},
    {"optional_outputs", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->optional_outputs))},
    {"results", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->results))},
    {"for", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->axes)), JobFormat::kToml},
    {"where", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->conditions)), JobFormat::kToml},
    {"columns", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->columns.emplace())), JobFormat::kToml},
    {"array", HANDOFF_KEY_PARSER(keys->array = parse_string(value, {key})), JobFormat::kJsonLines},
    {"cpus", HANDOFF_KEY_PARSER(keys->command.settings.cpus = parse_integer(value, key, 1, 65536)), {}, true},
    {"memory", parse_memory, {}, true},
    {"disk",
     HANDOFF_KEY_PARSER(keys->command.settings.disk_hint_bytes = parse_quantity(value, key, parse_size)),
     {},
     true},
    {"timeout", HANDOFF_KEY_PARSER(keys->command.settings.timeout_ms = parse_milliseconds(value, key)), {}, true},
    {"resources", parse_resources, {}, true},
    {"retries", HANDOFF_KEY_PARSER(keys->retries = parse_integer(value, key, 0, 10000))},
    {"retry_delay", parse_retry_delay},
    {"background", parse_background},
    {"background_timeout", parse_background_timeout},
    {"env", HANDOFF_KEY_PARSER(parse_environment(value, key, &keys->command.environment))},
    {"rerun", HANDOFF_KEY_PARSER(keys->command.settings.rerun = static_cast<uint8_t>(parse_rerun(value, key)))},
    {"wrapper", parse_wrapper},
    {"container", HANDOFF_KEY_PARSER(keys->command.container = parse_container(value, key))},
    {"keep_logs", HANDOFF_KEY_PARSER(keys->command.settings.keep_logs = parse_boolean(value, key))},
    {"copy_inputs", HANDOFF_KEY_PARSER(keys->command.settings.copy_inputs = parse_boolean(value, key))},
    {"constant_directory",
     HANDOFF_KEY_PARSER(keys->command.settings.constant_directory = parse_boolean(value, key) ? 1 : kFlagDisabled)},
    {"speculate", HANDOFF_KEY_PARSER(keys->command.settings.speculate = parse_boolean(value, key) ? 1 : kFlagDisabled)},
    {"max_concurrent", HANDOFF_KEY_PARSER(keys->max_concurrent = parse_integer(value, key, 0, INT32_MAX))},
};

void parse_files(const Value& value, std::string_view key, FileEntries* entries) {
  parse_members(value, key);  // It sorts them by name, but `files/*` needs their declared order.
  for (const auto& [name_value, path] : value.GetObject()) {
    const std::string_view name = get_view(name_value);
    if (!path.IsString()) {
      reject_key({key, {}, name}, "file {} must be a path or a URL; in TOML, a name that contains a dot needs quotes",
                 quote_text(name));
    }
    entries->emplace_back(name, parse_string(path, {key}));
  }
}

// A single value is a list of one.
void parse_declared_values(const Value& value, std::string_view key, TableKeys* keys) {
  for (const auto& [column, list] : parse_members(value, key)) {
    std::set<std::string>& values = keys->values[normalize_axis_name(column)];
    for (const Value& element : list->IsArray() ? std::span(list->Begin(), list->End()) : std::span(list, 1)) {
      values.emplace(element.IsInt64() ? std::to_string(element.GetInt64()) : parse_string(element, {key, 0}));
    }
  }
}

const KeyParser<TableKeys> kTableParsers[] = {
    {"path", HANDOFF_KEY_PARSER(keys->path = parse_string(value, {key}))},
    {"columns", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->columns))},
    {"header", HANDOFF_KEY_PARSER(keys->has_header = parse_boolean(value, key))},
    {"section", HANDOFF_KEY_PARSER(keys->section = parse_string(value, {key}))},
    {"partial", HANDOFF_KEY_PARSER(keys->is_partial = parse_boolean(value, key))},
    {"values", parse_declared_values},
};

TableKeys parse_table(const Value& value) {
  if (value.IsString()) return {parse_string(value, {"tables"})};
  TableKeys table;
  if (value.IsObject()) parse_keys(value, kTableParsers, JobFormat::kToml, &table);
  if (table.path.empty() || (value.HasMember("columns") && table.columns.empty()))
    reject_job("each element of \"tables\" must be a path or {{ path = \"FILE\", columns = [\"NAME\", ...] }}");
  if (table.has_header == !table.columns.empty()) {
    reject_job("header = {} {} \"columns\", which names the columns of a table without a header", *table.has_header,
               *table.has_header ? "excludes" : "requires");
  }
  return table;
}

void parse_tables(const Value& value, std::string_view key, JobKeys* keys) {
  for (const Value& table : value.IsArray() ? std::span(value.Begin(), value.End()) : std::span(&value, 1))
    keys->tables.push_back(attribute_errors({key, keys->tables.size()}, [&] { return parse_table(table); }));
}

void parse_hold_duration(const Value& value, std::string_view key, JobKeys* keys) {
  keys->hold_on_failure_ms = parse_milliseconds(value, key);
  if (keys->hold_on_failure_ms > kMaxHoldMs) reject_key({key}, "\"hold_on_failure\" must be at most 365 days");
}

void parse_store(const Value& value, std::string_view key, JobKeys* keys) {
  if (!value.IsString() && !value.IsFalse()) reject_key({key}, "\"store\" must be a URL or false");
  keys->store_url = value.IsFalse() ? "" : parse_store_url(parse_string(value, {key}));
}

const KeyParser<JobKeys> kJobParsers[] = {
    {"name", HANDOFF_KEY_PARSER(keys->name = parse_string(value, {key}))},
    {"priority", HANDOFF_KEY_PARSER(keys->priority = parse_integer(value, key, -kMaxPriority, kMaxPriority))},
    {"max_failed_tasks", HANDOFF_KEY_PARSER(keys->max_failed_tasks = parse_integer(value, key, 0, INT32_MAX))},
    {"hold_on_failure", parse_hold_duration},
    {"store", parse_store},
    {"container", HANDOFF_KEY_PARSER(keys->container = parse_container(value, key))},
    {"speculate", HANDOFF_KEY_PARSER(keys->speculate = parse_boolean(value, key))},
    {"constant_directory", HANDOFF_KEY_PARSER(keys->constant_directory = parse_boolean(value, key))},
    {"files", HANDOFF_KEY_PARSER(parse_files(value, key, &keys->files))},
    {"external", HANDOFF_KEY_PARSER(parse_files(value, key, &keys->external); keys->has_external_table = true)},
    {"env", HANDOFF_KEY_PARSER(parse_environment(value, key, &keys->environment))},
    {"tables", parse_tables, JobFormat::kToml},
    // The TOML compiler reads these two itself.
    {"axes", HANDOFF_KEY_PARSER(), JobFormat::kToml},
    {"tasks", HANDOFF_KEY_PARSER(), JobFormat::kToml},
};

#undef HANDOFF_KEY_PARSER

}  // namespace

void parse_task_keys(const Value& object, JobFormat format, TaskKeys* keys) {
  keys->name = keys->array = std::nullopt;
  for (auto* strings : {&keys->axes, &keys->conditions, &keys->inputs, &keys->optional_inputs, &keys->outputs,
                        &keys->optional_outputs, &keys->results})
    strings->clear();
  TaskCommand& command = keys->command;
  for (std::string* list : {&command.arguments, &command.environment, &command.retry_memory, &command.resources})
    list->clear();
  command.container.reset();
  keys->columns.reset();
  keys->retries.reset();
  keys->column_resources.clear();
  keys->warnings.clear();
  keys->max_concurrent = 0;
  keys->command.settings = {};
  parse_keys(object, kTaskParsers, format, keys);
  const auto member = object.FindMember("command");
  if (member == object.MemberEnd() || member->value.IsNull()) reject_job("the required key \"command\" is missing");
  set_retries(keys);
  if (command.settings.speculate == 1 && command.settings.rerun == static_cast<uint8_t>(RerunMode::kNever))
    reject_key({"speculate"}, R"(speculate = true may run a task twice, which rerun = "never" forbids)");
  // Each of these keys decides which mounts the command sees.
  if (command.settings.constant_directory == 1 && command.settings.has_wrapper != 0)
    reject_key({"constant_directory"},
               R"(constant_directory = true excludes "wrapper"; move the wrapper into "command")");
  warn_of_wildcards("outputs", keys->outputs, keys);
  warn_of_wildcards("optional_outputs", keys->optional_outputs, keys);
}

void parse_resource_key(std::string_view key, const Value& value, TaskKeys* keys) {
  std::ranges::find(kTaskParsers, key, &KeyParser<TaskKeys>::key)->parse(value, key, keys);
  if (key == "memory") set_retries(keys);
}

std::string merge_environments(std::string_view job_environment, std::string_view task_environment) {
  std::map<std::string_view, std::string_view> variables;
  for (std::string_view list : {job_environment, task_environment}) {
    while (!list.empty()) {
      const std::string_view variable = take_element(&list);
      variables[variable.substr(0, variable.find('='))] = variable;
    }
  }
  std::string merged;
  for (const auto& [name, variable] : variables) append_element(variable, &merged);
  return merged;
}

JobKeys parse_job_keys(const Value& object, JobFormat format) {
  JobKeys keys;
  parse_keys(object, kJobParsers, format, &keys);
  return keys;
}

bool is_job_line(const Value& object) {
  return !object.HasMember("command") &&
         (object.HasMember("files") || object.HasMember("external") || object.HasMember("env") ||
          object.HasMember("priority") || object.HasMember("max_failed_tasks") || object.HasMember("hold_on_failure") ||
          object.HasMember("store") || object.HasMember("container") || object.HasMember("speculate") ||
          object.HasMember("constant_directory"));
}

}  // namespace handoff
