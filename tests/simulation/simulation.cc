#include "simulation/simulation.h"

#include <algorithm>
#include <deque>

#include "scheduler/core/absences.h"
#include "simulation/clients.h"
#include "simulation/fault_injector.h"
#include "simulation/promise_checker.h"
#include "simulation/scheduler_host.h"
#include "simulation/worker_host.h"

namespace handoff::simulation {
namespace {

class Simulation {
 public:
  explicit Simulation(const Scenario& scenario) : scenario_(scenario), world_(scenario) {
    if (scenario.is_checked) world_.observer = std::make_unique<PromiseChecker>(world_);
    if (const std::optional<uint32_t> worker = scenario.worker_hidden_from_clients)
      world_.network.block_path(kClientNode, world_.workers[*worker]->node, INT64_MAX / 2);
    scheduler_.schedule_start(0);
    for (const auto& machine : world_.workers) machine->schedule_start(machine->settings.start_time);
    for (uint32_t index = 0; index < scenario.jobs.size(); ++index) {
      const std::optional<uint32_t> predecessor = scenario.jobs[index].predecessor_index;
      clients_.emplace_back(world_, index, predecessor ? &clients_[*predecessor] : nullptr);
    }
  }

  SimulationResult run_scenario() {
    try {
      run_jobs();
      if (scenario_.is_checked) check_final_state();
    } catch (const Violation& violation) {
      result_.violation = fmt::format("{} (at {:.6f} s)", violation.what(), world_.get_time() / 1e6);
    }
    result_.history_hash = world_.history_hash;
    result_.step_count = world_.events.get_step_count();
    result_.timeline = std::move(world_.timeline);
    result_.scheduler_cpu = scheduler_.get_cpu_time();
    result_.journal_bytes = scheduler_.get_journal_bytes();
    if (scheduler_.get_scheduler()) result_.metrics = scheduler_.get_scheduler()->get_metrics();
    for (const auto& machine : world_.workers) {
      result_.workers.push_back({machine->statistics, world_.network.get_sent_bytes(machine->node),
                                 world_.network.get_received_bytes(machine->node), machine->cores.get_busy_us() / 1e6});
    }
    result_.cross_zone_bytes = world_.network.get_cross_zone_bytes();
    return result_;
  }

 private:
  void run_until(TimeUs time) {
    // More steps than this at one instant are a livelock.
    constexpr uint64_t kMaxStepCountPerInstant = 5'000'000;
    for (uint64_t step_count = 0; world_.get_time() < time;) {
      const TimeUs previous_time = world_.get_time();
      world_.events.run_step();
      step_count = world_.get_time() == previous_time ? step_count + 1 : 0;
      SIMULATION_EXPECT(step_count < kMaxStepCountPerInstant, "time does not advance");
    }
  }

  // Returns the bytes of the replicas on the running workers.
  uint64_t count_stored_bytes() const {
    uint64_t stored_bytes = 0;
    for (const auto& machine : world_.workers) {
      if (const WorkerHost* host = machine->get_host()) stored_bytes += host->store.get_stored_bytes();
    }
    return stored_bytes;
  }

  // Cancels a job that waits for larger disks to keep its outputs of rerun=never, as its user could. Returns whether
  // there was one.
  bool cancel_waiting_job() {
    if (!scheduler_.get_scheduler()) return false;
    for (const JobClient& client : clients_) {
      const JobId job = client.get_job_id();
      const pb::ClientReply reply = send_query([&](auto& request) { request.mutable_status()->set_job(job); });
      const auto is_space_note = [](const std::string& note) {
        return note.find("to keep its outputs with rerun=never") != std::string::npos;
      };
      if (job == 0 || std::ranges::none_of(reply.job_status().notes(), is_space_note)) continue;
      SIMULATION_TRACE(world_, "state", "{}", describe_state(job));
      world_.observer->observe_space_wait(job);
      pb::ClientRequest request;
      request.set_protocol_version(kProtocolVersion);
      request.mutable_cancel()->set_job(job);
      scheduler_.handle_local_request(request);
      return true;
    }
    return false;
  }

  void run_jobs() {
    TimeUs deadline = scenario_.deadline;
    for (size_t index = 0; index < clients_.size(); ++index) {
      const JobClient& client = clients_[index];
      const auto get_job_deadline = [&] {
        return deadline +
               get_absence_timeout(scenario_.scheduler_options) * world_.observer->count_allowed_absence_timeouts();
      };
      while (!client.get_final_status()) {
        if (world_.get_time() >= get_job_deadline() && cancel_waiting_job()) deadline += scenario_.deadline;
        SIMULATION_EXPECT(world_.get_time() < get_job_deadline(), "job={} does not end: {}", client.get_job_id(),
                          describe_state(client.get_job_id()));
        run_until(world_.get_time() + std::max(kMillisecond, world_.get_time() / 2000));
        result_.peak_cluster_bytes = std::max(result_.peak_cluster_bytes, count_stored_bytes());
        result_.time_use.add_sample(world_);
        print_status_if_due(client.get_job_id());
      }
      // The job may have ended during the longer wait for an earlier one.
      SIMULATION_EXPECT(index == 0 || client.get_end_time() < get_job_deadline(), "job={} ends only at time_us={}",
                        client.get_job_id(), client.get_end_time());
      result_.job_statuses.push_back(*client.get_final_status());
      result_.makespan_us = std::max(result_.makespan_us, client.get_end_time());
    }
  }

  // Requires a running scheduler.
  pb::ClientReply send_query(const std::function<void(pb::ClientRequest&)>& fill_request) const {
    pb::ClientRequest request;
    request.set_protocol_version(kProtocolVersion);
    fill_request(request);
    return scheduler_.get_scheduler()->answer_query(request);
  }

  void print_status_if_due(JobId job) {
    if (scenario_.status_interval_us == 0 || world_.get_time() < next_status_time_ || !scheduler_.get_scheduler())
      return;
    next_status_time_ = world_.get_time() + scenario_.status_interval_us;
    const pb::JobStatus status =
        send_query([&](auto& request) { request.mutable_status()->set_job(job); }).job_status();
    result_.sampled_statuses.push_back(status);
    const pb::ClientReply reply = send_query([](auto& request) { request.mutable_workers(); });
    for (const pb::WorkerStatus& worker : reply.workers()) {
      if (!worker.zone().empty()) result_.sampled_zones.insert(worker.zone());
    }
    fmt::print("time_s={:.1f} eta_s={:.1f}{} {} rerun_count={} moved_gb={:.1f} stored_gb={:.1f} {}\n",
               world_.get_time() / 1e6, status.eta_seconds(), status.is_eta_lower_bound() ? "+" : "",
               status.task_counts().ShortDebugString(), status.rerun_count(), status.bytes_transferred() / 1e9,
               count_stored_bytes() / 1e9, fmt::join(status.notes(), "; "));
    std::fflush(stdout);
  }

  std::string describe_state(JobId job) const {
    if (!scheduler_.get_scheduler()) return "no scheduler runs";
    const auto trace_rows = [&](const auto& rows) {
      for (const auto& row : rows) SIMULATION_TRACE(world_, "state", "{}", row.ShortDebugString());
    };
    trace_rows(send_query([](auto& request) { request.mutable_workers(); }).workers());
    trace_rows(send_query([&](auto& request) { request.mutable_tasks()->set_job(job); }).tasks());
    trace_rows(send_query([&](auto& request) { request.mutable_objects()->set_job(job); }).objects());
    const pb::JobStatus status =
        send_query([&](auto& request) { request.mutable_status()->set_job(job); }).job_status();
    return fmt::format("{} {}", status.task_counts().ShortDebugString(), fmt::join(status.notes(), "; "));
  }

  // PromiseChecker verifies the cleanup meanwhile.
  void check_final_state() {
    TimeUs quiet_time = world_.get_time();
    for (const Fault& fault : scenario_.faults) quiet_time = std::max(quiet_time, get_fault_end_time(scenario_, fault));
    run_until(quiet_time);
    do {
      run_until(world_.get_time() + PromiseChecker::kCleanupTimeoutUs + 2 * kSecond);
    } while (!std::ranges::all_of(world_.workers, &WorkerMachine::has_settled));
    scheduler_.check_invariants();
    for (const auto& machine : world_.workers) {
      SIMULATION_EXPECT(machine->disk.files.empty() && !machine->get_host()->runner.has_sandboxes(),
                        "promise 4: {} holds files at the end", machine->name);
    }
    const SchedulerMetrics& metrics = scheduler_.get_scheduler()->get_metrics();
    SIMULATION_EXPECT(metrics.digest_mismatch_count == 0, "digest_mismatch_count={}", metrics.digest_mismatch_count);
  }

  const Scenario& scenario_;
  World world_;
  SchedulerHost scheduler_{world_};
  std::deque<JobClient> clients_;
  FaultInjector injector_{world_, scheduler_, clients_};
  SimulationResult result_;
  TimeUs next_status_time_ = 0;
};

}  // namespace

SimulationResult run_simulation(const Scenario& scenario) { return Simulation(scenario).run_scenario(); }

}  // namespace handoff::simulation
