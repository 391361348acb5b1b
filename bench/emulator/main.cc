// Runs many emulated workers, and an emulated collector, against a real scheduler.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <deque>
#include <iostream>
#include <optional>
#include <thread>

#include "base/check.h"
#include "base/file.h"
#include "collector.h"
#include "emulated_worker.h"

namespace handoff {
namespace {

constexpr char kDescription[] =
    "Runs emulated workers until the end of stdin. Each line of stdin is answered with one line of JSON statistics; "
    "the line `COMMAND INDEX...` first applies `join`, `kill`, `silence` or `drain` to those workers.";

void apply_command(const std::string& command, std::optional<EmulatedWorker>& worker, asio::io_context& io_context,
                   ConnectQueue& connect_queue, Fleet& fleet, uint32_t index) {
  HANDOFF_CHECK(worker.has_value() != (command == "join"), "command={} does not apply to index={}", command, index);
  if (command == "kill") return worker->kill();
  if (command == "silence") return worker->silence();
  if (command == "drain") return worker->start_drain();
  HANDOFF_CHECK(command == "join", "command={} is unknown", command);
  worker.emplace(io_context, connect_queue, fleet, index);
}

int run_fleet(Fleet& fleet, uint32_t thread_count) {
  std::deque<asio::io_context> io_contexts;
  std::deque<ConnectQueue> connect_queues;
  while (io_contexts.size() < thread_count) connect_queues.emplace_back(io_contexts.emplace_back(1));
  std::vector<std::optional<EmulatedWorker>> workers(fleet.members.size());
  for (uint32_t index = 0; index < fleet.options.worker_count; ++index) {
    workers[index].emplace(io_contexts[index % thread_count], connect_queues[index % thread_count], fleet, index);
  }
  std::vector<std::jthread> threads;
  if (fleet.options.has_collector) threads.emplace_back(run_emulated_collector, std::cref(fleet));
  for (asio::io_context& io_context : io_contexts) {
    threads.emplace_back([&io_context](std::stop_token stop_token) {
      const auto work_guard = asio::make_work_guard(io_context);
      const std::stop_callback on_stop(stop_token, [&] { io_context.stop(); });
      io_context.run();
    });
  }

  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream words(line);
    if (std::string command; words >> command) {
      for (uint32_t index; words >> index;) {
        asio::io_context& io_context = io_contexts[index % thread_count];
        asio::post(io_context, [&, command, index] {
          apply_command(command, workers.at(index), io_context, connect_queues[index % thread_count], fleet, index);
        });
      }
    }
    std::cout << fleet.take_report() << "\n" << std::flush;
  }
  return 0;
}

int run_emulator(int argument_count, char** arguments) {
  FleetOptions options;
  std::string access_path;
  uint32_t thread_count = std::clamp(std::thread::hardware_concurrency() / 2, 1U, 8U);
  CLI::App app(kDescription);
  app.option_defaults()->always_capture_default();
  app.add_option("--access", access_path, "The access file")->envname("HANDOFF_ACCESS")->required();
  app.add_option("--workers", options.worker_count, "Number of workers");
  app.add_option("--spare-workers", options.spare_worker_count, "Further workers, which wait for `join`");
  app.add_option("--threads", thread_count, "Number of threads that run them")->check(CLI::PositiveNumber);
  app.add_option("--cpus", options.cpus, "CPUs of each worker");
  app.add_option("--disk-limit", options.disk_limit_bytes, "Of each worker")->transform(CLI::AsSizeValue(true));
  app.add_option("--link-rate", options.link_bytes_per_second, "Bytes per second that a worker receives; 0: unlimited")
      ->transform(CLI::AsSizeValue(true));
  app.add_option("--output-bytes", options.default_output_bytes, "Size of an output without an OUTPUT:BYTES argument");
  app.add_option("--task-ms", options.task_ms, "Mean run time of a task, on top of its --sleep-ms argument");
  app.add_flag("!--no-collector", options.has_collector, "Do not poll the jobs for results");
  CLI11_PARSE(app, argument_count, arguments);

  const absl::StatusOr<Access> access = read_access_file(access_path);
  if (!access.ok()) {
    fmt::print(stderr, "{}\n", get_message(access.status()));
    return 1;
  }
  raise_descriptor_limit();
  Fleet fleet(options, *access);
  return run_fleet(fleet, thread_count);
}

}  // namespace
}  // namespace handoff

int main(int argument_count, char** arguments) { return handoff::run_emulator(argument_count, arguments); }
