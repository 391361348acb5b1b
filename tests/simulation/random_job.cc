#include "simulation/random_job.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "base/check.h"
#include "job/job_file.h"

namespace handoff::simulation {
namespace {

struct NamedObject {
  std::string quoted_name;
  uint64_t size_bytes = 0;
};

class JobGenerator {
 public:
  JobGenerator(Random& random, uint32_t max_cpus, Focus focus, JobFeatures features)
      : random_(random),
        max_cpus_(max_cpus),
        focus_(focus),
        has_imports_(features.has_imports),
        has_optional_outputs_(features.has_optional_outputs) {}

  RandomJob generate_job() {
    std::vector<NamedObject> shared_objects = add_header();
    for (int count = random_.draw_choice({0, 0, 1, 2}); count > 0; --count) add_task({}, shared_objects, false);
    const uint64_t shared_bytes = job_.total_bytes;

    int component_count = focus_ == Focus::kRollback ? 1 : 12;
    int max_task_count = focus_ == Focus::kRollback ? 40 : 5;
    if (focus_ == Focus::kNone) {
      component_count = random_.draw_choice({1, 1, 1, 2, 4, 12});
      max_task_count = std::max(3, random_.draw_choice({4, 10, 25, 60}) / component_count);
    }
    std::vector<NamedObject> last_objects;
    for (int component = 0; component < component_count; ++component) {
      const uint64_t previous_bytes = job_.total_bytes;
      const std::vector<NamedObject> objects = add_component(random_.draw_integer(1, max_task_count), shared_objects);
      job_.working_set_bytes = std::max(job_.working_set_bytes, shared_bytes + job_.total_bytes - previous_bytes);
      if (!objects.empty()) last_objects.push_back(objects.back());
    }
    if (random_.draw_bool(0.25)) {
      std::vector<NamedObject> barrier_outputs;
      add_task(last_objects, barrier_outputs, true);
      job_.working_set_bytes = job_.total_bytes;
    }

    lines_[0] += fmt::format(R"("files":{{{}}}}})", fmt::join(file_entries_, ","));
    for (size_t index = 1; index < lines_.size(); ++index) {
      std::swap(lines_[index], lines_[random_.draw_integer(1, index)]);
    }
    job_.scenario.source = fmt::format("{}\n", fmt::join(lines_, "\n"));
    const auto compiled = compile_json_lines(job_.scenario.source, options_);
    HANDOFF_CHECK(compiled.ok(), "{}\n{}", compiled.status().ToString(), job_.scenario.source);
    job_.scenario.graph = compiled->graph;
    return job_;
  }

 private:
  // Half of the jobs do not use a given feature at all.
  double draw_feature_probability(double max_probability) {
    return random_.draw_bool(0.5) ? 0 : max_probability * random_.draw_fraction();
  }

  uint64_t draw_object_size() {
    const uint64_t size_bytes = random_.draw_bool(0.02) ? 0 : random_.draw_log_uniform(max_bytes_ / 50, max_bytes_);
    job_.total_bytes += size_bytes;
    return size_bytes;
  }

  NamedObject add_file(const std::string& name) {
    const std::string source = has_imports_ ? "s3://sources/" + name : name;
    const NamedObject file = {fmt::format("\"files/{}\"", name), draw_object_size()};
    options_.known_contents[source] = {file.size_bytes, has_imports_ ? Checksum() : Checksum{random_.draw_bits(), 1}};
    file_entries_.push_back(fmt::format(R"("{}":"{}")", name, source));
    return file;
  }

  // Returns the shared files. generate_job appends all files to the line.
  std::vector<NamedObject> add_header() {
    std::vector<NamedObject> files;
    for (int index = random_.draw_choice({0, 0, 0, 1, 3}); index > 0; --index)
      files.push_back(add_file(fmt::format("f{}", index)));
    const std::string failure_limit = random_.draw_bool(0.05) ? R"(,"max_failed_tasks":1)" : "";
    lines_.push_back(fmt::format(R"({{"name":"random","priority":{}{},)", random_.draw_integer(0, 1), failure_limit));
    return files;
  }

  std::vector<NamedObject> add_component(int task_count, const std::vector<NamedObject>& shared_objects) {
    std::vector<NamedObject> objects;
    const int64_t window_size = random_.draw_choice({1, 3, 8, 1000});  // Small windows make deep graphs.
    const int max_input_count = random_.draw_choice({1, 2, 4, 8});
    const double root_probability = random_.draw_choice({0.0, 0.2, 0.5});
    for (int task = 0; task < task_count; ++task) {
      std::vector<NamedObject> inputs;
      if (!shared_objects.empty() && random_.draw_bool(shared_input_probability_)) {
        inputs.push_back(random_.draw_element(shared_objects));
      }
      if (!objects.empty() && !random_.draw_bool(root_probability)) {
        const int64_t count = objects.size();
        for (int input = random_.draw_integer(1, max_input_count); input > 0; --input) {
          inputs.push_back(objects[random_.draw_integer(std::max<int64_t>(0, count - window_size), count - 1)]);
        }
      }
      for (int count = has_imports_ ? random_.draw_choice({0, 0, task == 0 ? 2 : 0, 1}) : 0; count > 0; --count)
        inputs.push_back(objects.emplace_back(add_file(fmt::format("i{}", file_entries_.size()))));
      add_task(inputs, objects, task + 1 == task_count);
    }
    return objects;
  }

  // Appends the task's outputs to `objects`.
  void add_task(const std::vector<NamedObject>& inputs, std::vector<NamedObject>& objects, bool is_last) {
    const std::string name = fmt::format("t{}", lines_.size());
    std::map<std::string, uint64_t> input_sizes;
    for (const NamedObject& input : inputs) {
      // An entry with several outputs skips its task only if all are absent.
      const bool is_gather = has_optional_outputs_ && random_.draw_bool(0.4);
      const auto gather = gathers_.find(input.quoted_name);
      const NamedObject& entry = is_gather && gather != gathers_.end() ? gather->second : input;
      input_sizes[entry.quoted_name] = entry.size_bytes;
    }
    std::vector<std::string> input_names, optional_names, output_names, result_names, size_arguments;
    uint64_t input_bytes = 0, output_bytes = 0;
    for (const auto& [quoted_name, size_bytes] : input_sizes) {
      (retry_random_.draw_bool(optional_probability_) ? optional_names : input_names).push_back(quoted_name);
      input_bytes += size_bytes;
    }
    const int output_count = random_.draw_bool(0.03) ? 0 : random_.draw_choice({1, 1, 2, 3, 5});
    for (int output = 0; output < output_count; ++output) {
      objects.push_back({fmt::format("\"{}/o{}\"", name, output), draw_object_size()});
      output_bytes += objects.back().size_bytes;
      output_names.push_back(fmt::format("\"o{}\"", output));
      size_arguments.push_back(fmt::format(",\"o{}:{}\"", output, objects.back().size_bytes));
      if (random_.draw_bool(is_last ? 0.9 : result_probability_)) result_names.push_back(output_names.back());
    }
    for (const NamedObject& output : std::span(objects).last(output_count))
      gathers_[output.quoted_name] = {fmt::format("\"{}/*\"", name), output_bytes};
    job_.largest_task_bytes = std::max(job_.largest_task_bytes, input_bytes + output_bytes);

    const auto draw_count = [&](double probability, int max_count) {
      return max_count > 0 && random_.draw_bool(probability) ? random_.draw_integer(1, max_count) : 0;
    };
    const int64_t sleep_ms = random_.draw_log_uniform(1 + max_sleep_ms_ / 30, max_sleep_ms_);
    const int64_t fail_attempts = draw_count(failure_probability_, 2);
    int64_t random_outputs = draw_count(nondeterminism_probability_, output_count);
    const int64_t put_count = draw_count(put_probability_, output_count);
    job_.total_sleep_us += sleep_ms * kMillisecond * (1 + fail_attempts);
    std::string keys;
    const bool has_one_retry = random_.draw_bool(0.1);
    bool has_random_presence = false;
    if (has_optional_outputs_ && output_count > 0 && random_.draw_bool(0.4)) {
      has_random_presence = random_.draw_bool(0.5);
      if (has_random_presence) random_outputs = output_count;
      const auto first_optional = output_names.begin() + random_.draw_choice({0, 0, output_count / 2});
      keys += fmt::format(R"(,"optional_outputs":[{}])", fmt::join(first_optional, output_names.end(), ","));
      output_names.erase(first_optional, output_names.end());
      size_arguments.insert(size_arguments.begin(),
                            fmt::format(R"(,"--absent-percent","{}")", random_.draw_choice({10, 30, 50})));
    }
    if (has_one_retry) keys += R"(,"retries":1)";
    if (!optional_names.empty()) keys += fmt::format(R"(,"optional_inputs":[{}])", fmt::join(optional_names, ","));
    if (retry_random_.draw_bool(delay_probability_))
      keys += fmt::format(R"(,"retry_delay":{})", retry_random_.draw_log_uniform(1, 5000) / 1000.0);
    if (random_.draw_bool(wide_probability_)) keys += fmt::format(R"(,"cpus":{})", random_.draw_integer(1, max_cpus_));
    int64_t memory_gib = 0;
    if (random_.draw_bool(wide_probability_)) {
      keys += R"(,"memory":"3GiB")";
    } else if (retry_random_.draw_bool(memory_list_probability_)) {
      keys += has_one_retry ? R"(,"memory":["1GiB","3GiB"])" : R"(,"memory":["1GiB","2GiB","3GiB"])";
      memory_gib = retry_random_.draw_integer(1, 4);
    }
    if (output_bytes > 0 && random_.draw_bool(hint_probability_)) keys += fmt::format(R"(,"disk":{})", output_bytes);
    if (random_.draw_bool(never_probability_)) {
      keys += R"(,"rerun":"never")";
    } else if (random_.draw_bool(has_random_presence ? 0.5 : equivalent_probability_)) {
      keys += R"(,"rerun":"equivalent")";
    }
    lines_.push_back(fmt::format(
        R"({{"name":"{0}","inputs":[{1}],"outputs":[{2}],"results":[{3}]{4},"command":["task","{0}","--sleep-ms","{5}",)"
        R"("--fail-attempts","{6}","--random-outputs","{7}","--put-count","{8}","--memory-gib","{9}"{10}]}})",
        name, fmt::join(input_names, ","), fmt::join(output_names, ","), fmt::join(result_names, ","), keys, sleep_ms,
        fail_attempts, random_outputs, put_count, memory_gib, fmt::join(size_arguments, "")));
  }

  Random& random_;
  const uint32_t max_cpus_;
  const Focus focus_;
  const bool has_imports_;
  const bool has_optional_outputs_;
  const int64_t max_bytes_ = random_.draw_choice({10'000, 2'000'000, 20'000'000});
  const int64_t max_sleep_ms_ = random_.draw_choice({20, 500, 3000, 10000});
  const double shared_input_probability_ = random_.draw_choice({0.2, 1.0});
  const double hint_probability_ =
      focus_ == Focus::kRedundancy ? 1 : random_.draw_choice({0.0, focus_ == Focus::kAdmission ? 1.0 : 0.0, 0.5, 1.0});
  const double result_probability_ = draw_feature_probability(0.5);
  const double failure_probability_ = draw_feature_probability(0.3);
  const double nondeterminism_probability_ =
      focus_ == Focus::kRollback ? 0.1 + 0.5 * random_.draw_fraction() : draw_feature_probability(1);
  const double put_probability_ = draw_feature_probability(0.6);
  const double wide_probability_ = draw_feature_probability(0.5);
  const double never_probability_ =
      focus_ == Focus::kRedundancy ? 0.3 : draw_feature_probability(focus_ == Focus::kRollback ? 0.05 : 0.3);
  const double equivalent_probability_ = draw_feature_probability(0.6);
  // The keys that act after a failure have their own stream, so they do not affect the rest of a seed's scenario.
  Random retry_random_{Random(random_).draw_bits()};
  const double optional_probability_ = retry_random_.draw_choice({0.0, 0.0, 0.5, 1.0});
  const double delay_probability_ = retry_random_.draw_choice({0.0, 0.0, 0.5});
  const double memory_list_probability_ = retry_random_.draw_bool(optional_probability_ > 0 ? 0.5 : 0.1) ? 0.3 : 0;
  CompileOptions options_;
  std::vector<std::string> lines_;
  std::vector<std::string> file_entries_;
  std::map<std::string, NamedObject> gathers_;  // By output, the entry for all outputs of its task.
  RandomJob job_;
};

}  // namespace

RandomJob generate_random_job(Random& random, uint32_t max_cpus, Focus focus, JobFeatures features) {
  return JobGenerator(random, max_cpus, focus, features).generate_job();
}

}  // namespace handoff::simulation
