#include "job/job_description.h"

#include <fmt/format.h>
#include <rapidjson/stringbuffer.h>
#include <rapidjson/writer.h>

#include <vector>

#include "protocol/task_spec.h"
#include "storage/container_image.h"
#include "storage/url.h"

namespace handoff {
namespace {

// Of each list in an example sandbox, and of the arrays in the text form.
constexpr size_t kMaxListedCount = 12;
constexpr size_t kMaxListedArrayCount = 100;

struct ArraySummary {
  std::string_view name;
  uint32_t task_count = 0;
  uint32_t output_count = 0;
  uint32_t result_count = 0;
  uint32_t skippable_task_count = 0;
  TaskIndex example_task = 0;  // The first of those with the most inputs.
};

struct Sandbox {
  std::vector<std::string> variables;
  std::vector<std::string> inputs;
  std::vector<std::string> external_inputs;
  std::vector<std::string> outputs;
  std::vector<std::string> optional_outputs;
  std::vector<std::string> results;
  std::optional<pb::VersionedSource> image;
};

struct JobSummary {
  std::vector<ArraySummary> arrays;  // Without the files.
  uint32_t task_count = 0;
  uint32_t file_count = 0;
  uint32_t output_count = 0;
  uint32_t result_count = 0;
};

JobSummary summarize_job(const JobGraph& graph) {
  JobSummary job{.arrays = std::vector<ArraySummary>(graph.get_array_count())};
  for (TaskIndex task = 0; task < graph.get_task_count(); ++task) {
    const TaskSettings& settings = graph.get_settings(task);
    if (settings.is_upload || settings.is_import) {
      job.file_count += !settings.is_kept;
      continue;
    }
    ArraySummary& array = job.arrays[settings.array];
    array.name = graph.get_array(settings.array).name;
    if (array.task_count++ == 0 || graph.get_inputs(task).size() > graph.get_inputs(array.example_task).size()) {
      array.example_task = task;
    }
    array.skippable_task_count += graph.may_be_skipped(task) ? 1 : 0;
    array.output_count += graph.get_output_count(task);
    for (const ObjectIndex object : graph.get_outputs(task)) array.result_count += graph.is_result(object);
  }
  std::erase_if(job.arrays, [](const ArraySummary& array) { return array.task_count == 0; });
  for (const ArraySummary& array : job.arrays) {
    job.task_count += array.task_count;
    job.output_count += array.output_count;
    job.result_count += array.result_count;
  }
  return job;
}

Sandbox describe_sandbox(const JobGraph& graph, TaskIndex task) {
  pb::TaskSpec spec;
  google::protobuf::RepeatedField<uint32_t> input_objects;
  graph.build_task_spec(task, &spec, &input_objects);
  Sandbox sandbox{.variables = {spec.environment().begin(), spec.environment().end()},
                  .image = graph.find_container(task)};
  for (const std::string& path : spec.input_paths()) sandbox.inputs.push_back("in/" + path);
  for (const pb::ExternalInput& input : spec.external_inputs()) {
    const pb::VersionedSource& source = input.source();
    sandbox.external_inputs.push_back(
        fmt::format("{} -> {}{}", is_url(source.location()) ? "external/" + input.name() : get_link_path(input),
                    describe_url(source.location()), source.version() == kAbsentVersion ? " (absent)" : ""));
  }
  ObjectIndex object = graph.get_first_output(task);
  for (const std::string& name : spec.output_names()) {
    (graph.is_optional_output(object) ? sandbox.optional_outputs : sandbox.outputs).push_back("out/" + name);
    if (graph.is_result(object)) sandbox.results.push_back(graph.get_object_name(object));
    ++object;
  }
  return sandbox;
}

void append_lines(std::string_view label, const std::vector<std::string>& lines, std::string* text,
                  std::string_view suffix = "") {
  for (size_t index = 0; index < std::min(lines.size(), kMaxListedCount); ++index) {
    *text += fmt::format("    {:<7}{}{}\n", label, lines[index], suffix);
  }
  if (lines.size() > kMaxListedCount)
    *text += fmt::format("    {:<7}... and {} more\n", label, lines.size() - kMaxListedCount);
}

std::string format_count(uint32_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace

std::string describe_job(const JobGraph& graph) {
  const JobSummary job = summarize_job(graph);
  std::string text = fmt::format("job {}: {}, {}, {}, {}\n", graph.get_name(), format_count(job.task_count, "task"),
                                 format_count(job.file_count, "input file"), format_count(job.output_count, "output"),
                                 format_count(job.result_count, "result"));
  for (const ArraySummary& array : std::span(job.arrays).first(std::min(job.arrays.size(), kMaxListedArrayCount))) {
    text += fmt::format(
        "\n{}: {}{}, {}, {}\n  sandbox of {}\n", array.name, format_count(array.task_count, "task"),
        array.skippable_task_count > 0 ? fmt::format(" ({} may be skipped)", array.skippable_task_count) : "",
        format_count(array.output_count, "output"), format_count(array.result_count, "result"),
        graph.get_task_name(array.example_task));
    const Sandbox sandbox = describe_sandbox(graph, array.example_task);
    if (sandbox.image) append_lines("image", {describe_image(*sandbox.image)}, &text);
    append_lines("env", sandbox.variables, &text);
    append_lines("input", sandbox.inputs, &text);
    append_lines("input", sandbox.external_inputs, &text);
    append_lines("output", sandbox.outputs, &text);
    append_lines("output", sandbox.optional_outputs, &text, " (optional)");
    append_lines("result", sandbox.results, &text);
  }
  if (job.arrays.size() > kMaxListedArrayCount)
    text += fmt::format("\n... and {} more arrays\n", job.arrays.size() - kMaxListedArrayCount);
  return text;
}

std::string describe_job_as_json(const JobGraph& graph) {
  rapidjson::StringBuffer buffer;
  rapidjson::Writer writer(buffer);
  const auto write_string = [&](const char* key, std::string_view text) {
    writer.Key(key);
    writer.String(text.data(), text.size());
  };
  const auto write_count = [&](const char* key, uint32_t count) {
    writer.Key(key);
    writer.Uint(count);
  };
  const auto write_counts = [&](const auto& summary) {
    write_count("task_count", summary.task_count);
    write_count("output_count", summary.output_count);
    write_count("result_count", summary.result_count);
  };
  const auto write_list = [&](const char* key, const std::vector<std::string>& texts) {
    writer.Key(key);
    writer.StartArray();
    for (const std::string& text : texts) writer.String(text.data(), text.size());
    writer.EndArray();
  };
  const JobSummary job = summarize_job(graph);
  writer.StartObject();
  write_string("name", graph.get_name());
  write_counts(job);
  write_count("file_count", job.file_count);
  writer.Key("arrays");
  writer.StartArray();
  for (const ArraySummary& array : job.arrays) {
    const Sandbox sandbox = describe_sandbox(graph, array.example_task);
    writer.StartObject();
    write_string("name", array.name);
    write_counts(array);
    if (array.skippable_task_count > 0) write_count("skippable_task_count", array.skippable_task_count);
    writer.Key("example");
    writer.StartObject();
    write_string("task", graph.get_task_name(array.example_task));
    if (sandbox.image) {
      write_string("container", sandbox.image->location());
      write_string("container_version", sandbox.image->version());
    }
    write_list("env", sandbox.variables);
    write_list("inputs", sandbox.inputs);
    if (!sandbox.external_inputs.empty()) write_list("external_inputs", sandbox.external_inputs);
    write_list("outputs", sandbox.outputs);
    if (!sandbox.optional_outputs.empty()) write_list("optional_outputs", sandbox.optional_outputs);
    write_list("results", sandbox.results);
    writer.EndObject();
    writer.EndObject();
  }
  writer.EndArray();
  writer.EndObject();
  return std::string(buffer.GetString(), buffer.GetSize()) + "\n";
}

}  // namespace handoff
