// Helpers for tests of job files and graphs.
#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "../base/test_support.h"
#include "job/job_file.h"

namespace handoff {

using Strings = std::vector<std::string>;

inline Strings to_strings(const google::protobuf::RepeatedPtrField<std::string>& field) {
  return {field.begin(), field.end()};
}

inline pb::TaskSpec build_spec(const JobGraph& graph, TaskIndex task) {
  pb::TaskSpec spec;
  google::protobuf::RepeatedField<uint32_t> input_objects;
  graph.build_task_spec(task, &spec, &input_objects);
  return spec;
}

inline Strings get_input_names(const JobGraph& graph, TaskIndex task) {
  Strings names;
  for (const ObjectIndex object : graph.get_inputs(task)) names.push_back(graph.get_object_name(object));
  return names;
}

// Compiles jobs in a temporary directory. The accessors read the graph after a round trip through its stored format.
class JobTest : public testing::Test {
 protected:
  void write_text(const std::string& name, std::string_view text) {
    ASSERT_OK(make_directories((directory_ / name).parent_path()));
    ASSERT_OK(write_file(directory_ / name, text));
  }

  void load_job(const std::string& name, std::string_view text) {
    write_text(name, text);
    job_ = get_value(load_job_file(directory_ / name));
    graph_ = get_value(JobGraph::parse(job_.graph->serialize()));
  }

  // Returns the error message, without the temporary directory at its start.
  std::string get_error(const std::string& name, std::string_view text) {
    write_text(name, text);
    const absl::Status status = load_job_file(directory_ / name).status();
    EXPECT_EQ(status.code(), absl::StatusCode::kInvalidArgument);
    const std::string prefix = directory_ / "";
    const std::string message(get_message(status));
    return message.starts_with(prefix) ? message.substr(prefix.size()) : message;
  }

  struct ErrorCase {
    std::string text;
    std::string location;
    std::string cause;
  };

  void expect_errors(const std::string& name, const std::vector<ErrorCase>& error_cases) {
    for (const auto& [text, location, cause] : error_cases) {
      SCOPED_TRACE(text.substr(0, 300));
      EXPECT_THAT(get_error(name, text),
                  testing::AllOf(testing::StartsWith(location + ": "), testing::HasSubstr(cause)));
    }
  }

  TaskIndex get_task(std::string_view name) const { return graph_->find_task(name).value(); }
  pb::TaskSpec get_spec(std::string_view name) const { return build_spec(*graph_, get_task(name)); }
  Strings get_input_paths(std::string_view name) const { return to_strings(get_spec(name).input_paths()); }
  Strings get_environment(std::string_view name) const { return to_strings(get_spec(name).environment()); }

  Strings get_task_names() const {
    Strings names;
    for (TaskIndex task = 0; task < graph_->get_task_count(); ++task) names.push_back(graph_->get_task_name(task));
    return names;
  }

  Strings get_result_names() const {
    Strings names;
    for (ObjectIndex object = 0; object < graph_->get_object_count(); ++object) {
      if (graph_->is_result(object)) names.push_back(graph_->get_object_name(object));
    }
    return names;
  }

  TemporaryDirectory directory_;
  CompiledJob job_;
  std::shared_ptr<const JobGraph> graph_;
};

}  // namespace handoff
