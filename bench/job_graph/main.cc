// Times the steps of a submit that depend on the size of the graph. Usage: job_graph_benchmark JOB_FILE
#include <fmt/format.h>
#include <sys/resource.h>

#include "base/check.h"
#include "base/clock.h"
#include "base/status.h"
#include "job/job_file.h"

namespace handoff {
namespace {

template <typename Function>
auto time_step(std::string_view name, const Function& function) {
  const TimeUs start_us = get_time_us();
  auto result = function();
  fmt::print("{} {:.3f} s\n", name, static_cast<double>(get_time_us() - start_us) / kSecond);
  return result;
}

void run_benchmark(const std::string& path) {
  const std::string bytes = [&] {
    const auto job = time_step("load", [&] { return load_job_file(path); });
    HANDOFF_CHECK(job.ok(), "{}", get_message(job.status()));
    return time_step("serialize", [&] { return job->graph->serialize(); });
  }();
  const auto graph = time_step("parse", [&] { return JobGraph::parse(bytes).value(); });
  const size_t input_count = time_step("build_task_spec of every task", [&] {
    pb::TaskSpec spec;
    google::protobuf::RepeatedField<uint32_t> input_objects;
    for (TaskIndex task = 0; task < graph->get_task_count(); ++task)
      graph->build_task_spec(task, &spec, &input_objects);
    return input_objects.size();
  });
  time_step("find_task", [&] { return graph->find_task(graph->get_task_name(graph->get_task_count() - 1)); });
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{} tasks, {} objects, {} inputs, {} MB serialized, {} MB peak memory\n", graph->get_task_count(),
             graph->get_object_count(), input_count, bytes.size() / 1'000'000, usage.ru_maxrss * 1024 / 1'000'000);
}

}  // namespace
}  // namespace handoff

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: job_graph_benchmark JOB_FILE\n");
    return 2;
  }
  handoff::run_benchmark(arguments[1]);
}
