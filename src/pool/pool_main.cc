#include "pool/pool_main.h"

#include <absl/strings/str_join.h>

#include <regex>
#include <thread>

#include "base/checksum.h"
#include "base/file.h"
#include "base/log.h"
#include "base/random.h"
#include "base/units.h"
#include "base/utf8.h"
#include "client/scheduler_client.h"
#include "pool/command_backend.h"
#include "pool/pool_state.h"
#include "pool/slurm_backend.h"
#include "pool/slurm_options.h"

namespace handoff {
namespace {

// The scheduler's time for a request grows with the pool's workers, and so does the interval.
constexpr TimeUs kPollIntervalUs = 200 * kMillisecond;
constexpr TimeUs kPollIntervalPerWorkerUs = 2 * kMillisecond;
constexpr TimeUs kMaxPollIntervalUs = 5 * kSecond;
// The allocations are listed less often the longer nothing has changed, up to this multiple of the backend's minimum.
constexpr int kMaxListIntervalFactor = 30;

// The same arguments give the same name for one cluster, which is how a pool finds its allocations after a restart.
std::string make_pool_name(const PoolOptions& options, uint64_t cluster_id) {
  const std::string separator(1, '\0');
  const std::string text = fmt::format("{}\n{}\n{}", cluster_id, absl::StrJoin(options.arguments, separator),
                                       absl::StrJoin(options.worker_arguments, separator));
  return fmt::format("{}-{:08x}", options.backend == PoolOptions::Backend::kSlurm ? "slurm" : "command",
                     static_cast<uint32_t>(hash_bytes(text).low));
}

absl::StatusOr<std::filesystem::path> choose_directory(const PoolOptions& options) {
  if (!options.directory.empty()) return std::filesystem::absolute(options.directory);
  if (const char* path = std::getenv("XDG_STATE_HOME"); path != nullptr && path[0] == '/')
    return std::filesystem::path(path) / "handoff/pools";
  if (const char* path = std::getenv("HOME"); path != nullptr && path[0] == '/')
    return std::filesystem::path(path) / ".local/state/handoff/pools";
  return absl::InvalidArgumentError("HOME is not set, so the pool needs --directory");
}

// Returns the --drain-timeout in the pool's arguments, which may be shell text, or else the workers' default.
TimeUs predict_drain_timeout(const PoolOptions& options) {
  const bool is_slurm = options.backend == PoolOptions::Backend::kSlurm;
  // The Slurm script passes half of KillWait, whose default is 30 s.
  const TimeUs default_us = is_slurm ? 15 * kSecond : 60 * kSecond;
  const std::string text = absl::StrJoin(is_slurm ? options.worker_arguments : options.arguments, " ");
  std::smatch match;
  if (!std::regex_search(text, match, std::regex("--drain-timeout[= ]([0-9a-z.]{1,32})"))) return default_us;
  return parse_duration(match.str(1)).value_or(default_us);
}

class PoolLoop {
 public:
  PoolLoop(const PoolOptions& options, const std::string& name, SchedulerClient& client, PoolBackend& backend)
      : options_(options),
        client_(client),
        backend_(backend),
        state_({options.max_workers, options.start_timeout_us, predict_drain_timeout(options)},
               options.backend == PoolOptions::Backend::kSlurm
                   ? predict_worker_shape(options.arguments, options.worker_arguments)
                   : std::nullopt) {
    request_.mutable_pool()->set_name(name);
    request_.mutable_pool()->set_instance(generate_random_id());
    request_.mutable_pool()->set_takes_over(true);
  }

  absl::Status run(const std::stop_token& stop) {
    // An earlier process stops its starts at this request, so the list that follows has all of them.
    HANDOFF_RETURN_IF_ERROR(ignore_unavailable(fetch_demand(stop).status()));
    while (!stop.stop_requested()) {
      HANDOFF_RETURN_IF_ERROR(ignore_unavailable(take_turn(stop)));
      if (options_.max_workers == 0 && has_decided_ && state_.get_allocation_count() == 0) return absl::OkStatus();
      const TimeUs interval_us =
          kPollIntervalUs + kPollIntervalPerWorkerUs * static_cast<TimeUs>(state_.get_allocation_count());
      std::this_thread::sleep_for(std::chrono::microseconds(std::min(interval_us, kMaxPollIntervalUs)));
    }
    return shut_down(stop);
  }

 private:
  // call_until_answered returns kUnavailable only once the pool is to stop.
  static absl::Status ignore_unavailable(const absl::Status& status) {
    return absl::IsUnavailable(status) ? absl::OkStatus() : status;
  }

  std::string describe_problem() const {
    if (!list_problem_.empty() && !state_.is_failing()) return list_problem_;
    const std::string failure = state_.is_failing() ? start_problem_ : "";
    for (const auto& [reason, id] : pending_ids_) {
      // A pool that has filled its quota is working, and a problem would pass its tasks to pools with GPUs.
      const bool is_quota =
          (reason.starts_with("QOS") || reason.starts_with("Assoc")) && reason.find("PerJob") == reason.npos;
      if (!is_quota || state_.count_active_workers() == 0)
        return failure + (failure.empty() ? "" : "; ") + describe_pending_allocation(id, reason);
    }
    return failure;
  }

  static std::string describe_pending_allocation(const std::string& id, const std::string& reason) {
    return fmt::format("allocation {} is pending with Reason={}", id, reason);
  }

  void update_pending_reasons(std::span<const Allocation> allocations) {
    std::map<std::string, std::string> pending_ids;
    for (const Allocation& allocation : allocations) {
      const std::string& reason = allocation.pending_reason;
      if (!reason.empty() && pending_ids.try_emplace(reason, allocation.id).second && !pending_ids_.contains(reason))
        log_warning("{}", describe_pending_allocation(allocation.id, reason));
    }
    pending_ids_ = std::move(pending_ids);
  }

  absl::StatusOr<pb::PoolDemand> fetch_demand(const std::stop_token& stop) {
    pb::PoolRequest& request = *request_.mutable_pool();
    state_.fill_request(&request);
    request.set_problem(replace_invalid_utf8(describe_problem()));
    if (!request.drained_allocations().empty())
      log_info("draining the workers of {}", absl::StrJoin(request.drained_allocations(), ", "));
    HANDOFF_ASSIGN_OR_RETURN(const pb::ClientReply reply, client_.call_until_answered(request_, stop));
    request.set_takes_over(false);
    return reply.pool_demand();
  }

  void update_allocations() {
    const absl::StatusOr<std::vector<Allocation>> allocations = backend_.list_allocations();
    listed_at_ = get_time_us();
    const std::string problem(get_message(allocations.status()));
    if (std::exchange(list_problem_, problem) != problem && !problem.empty()) log_warning("{}", problem);
    if (!allocations.ok()) return;
    if (!std::exchange(has_listed_, true) && !allocations->empty())
      log_info("continuing with {} allocations of an earlier process", allocations->size());
    update_pending_reasons(*allocations);
    state_.handle_allocations(listed_at_, *allocations);
  }

  absl::Status take_turn(const std::stop_token& stop) {
    const TimeUs min_interval_us = backend_.get_min_list_interval();
    const TimeUs interval_us =
        std::clamp((listed_at_ - changed_at_) / 4, min_interval_us, kMaxListIntervalFactor * min_interval_us);
    if (get_time_us() - listed_at_ >= interval_us || stop.stop_requested()) update_allocations();
    HANDOFF_ASSIGN_OR_RETURN(const pb::PoolDemand demand, fetch_demand(stop));
    if (!has_listed_ || demand.is_recovering()) return absl::OkStatus();
    has_decided_ = true;
    const PoolActions actions = state_.handle_demand(get_time_us(), demand);
    if (actions.has_changed_workers || actions.start_count > 0 || !actions.cancelled_ids.empty())
      changed_at_ = get_time_us();
    // Allocations tend to fail together and for one cause, and a description costs a query.
    if (!actions.failures.empty()) {
      const auto& [id, cause] = actions.failures.back();
      report_problem(fmt::format("allocation {} {}: {}", id, cause, backend_.describe_failure(id)));
    }
    for (const std::string& id : actions.ended_ids) {
      log_info("allocation {} has ended", id);
      backend_.forget_allocation(id);
    }
    cancel_allocations(actions.cancelled_ids);
    start_allocations(actions.start_count, stop);
    return absl::OkStatus();
  }

  void report_problem(std::string problem) {
    start_problem_ = std::move(problem);
    log_warning("{}. The next start is in {} at the earliest", start_problem_,
                format_duration(std::max<TimeUs>(0, state_.get_next_start_time() - get_time_us())));
  }

  void cancel_allocations(const std::vector<std::string>& ids) {
    if (ids.empty()) return;
    log_info("cancelling {}", absl::StrJoin(ids, ", "));
    if (const absl::Status status = backend_.cancel_allocations(ids); !status.ok())
      log_warning("{}", get_message(status));
  }

  void start_allocations(uint32_t count, const std::stop_token& stop) {
    // With a slow backend, the demand is measured again before the remaining starts.
    const TimeUs deadline = get_time_us() + kSecond;
    for (; count > 0 && !stop.stop_requested() && get_time_us() < deadline; --count) {
      const absl::StatusOr<std::string> id = backend_.start_allocation();
      if (!id.ok()) {
        state_.handle_failed_start(get_time_us());
        return report_problem(std::string(get_message(id.status())));
      }
      state_.handle_start(get_time_us(), *id);
      log_info("requested allocation {}", *id);
    }
  }

  absl::Status shut_down(const std::stop_token& stop) {
    state_.handle_stop();
    has_decided_ = false;
    HANDOFF_RETURN_IF_ERROR(ignore_unavailable(take_turn(stop)));
    if (has_decided_) {
      HANDOFF_RETURN_IF_ERROR(fetch_demand(stop).status());  // It carries the drains.
    } else {
      // Without the scheduler, only the queued allocations are known to have no worker.
      HANDOFF_ASSIGN_OR_RETURN(const std::vector<Allocation> allocations, backend_.list_allocations());
      std::vector<std::string> ids;
      for (const Allocation& allocation : allocations) {
        if (allocation.state == Allocation::State::kQueued) ids.push_back(allocation.id);
      }
      cancel_allocations(ids);
    }
    if (const size_t count = state_.count_active_workers(); count > 0) {
      log_info("{} workers keep running. The same command continues with them, and with --max-workers 0 it drains them",
               count);
    }
    return absl::OkStatus();
  }

  const PoolOptions& options_;
  SchedulerClient& client_;
  PoolBackend& backend_;
  PoolState state_;
  pb::ClientRequest request_;
  std::string start_problem_;
  std::string list_problem_;
  std::map<std::string, std::string> pending_ids_;  // One for each Allocation::pending_reason.
  TimeUs listed_at_ = 0;
  TimeUs changed_at_ = get_time_us();
  bool has_listed_ = false;
  bool has_decided_ = false;
};

}  // namespace

absl::Status run_pool(const PoolOptions& options, const std::stop_token& stop) {
  const bool is_slurm = options.backend == PoolOptions::Backend::kSlurm;
  HANDOFF_ASSIGN_OR_RETURN(const std::filesystem::path directory, choose_directory(options));
  HANDOFF_ASSIGN_OR_RETURN(const Access access, read_access_file(options.access_path));
  SchedulerClient client(access, {.on_notice = [](std::string_view text) { log_warning("{}", text); }});
  pb::ClientRequest request;
  request.mutable_workers();  // Any reply has the cluster id.
  const absl::Status status = client.call_until_answered(request, stop).status();
  if (stop.stop_requested()) return absl::OkStatus();
  HANDOFF_RETURN_IF_ERROR(status);

  const std::string name = make_pool_name(options, client.get_cluster_id());
  const BackendOptions backend_options = {name, directory / name, std::filesystem::absolute(options.access_path),
                                          options.arguments, options.worker_arguments};
  HANDOFF_RETURN_IF_ERROR(make_private_directories(backend_options.directory));
  log_info("pool {} keeps up to {} workers, and its files in {}", name, options.max_workers,
           backend_options.directory.string());
  const auto backend = is_slurm ? make_slurm_backend(backend_options) : make_command_backend(backend_options);
  return PoolLoop(options, name, client, *backend).run(stop);
}

}  // namespace handoff
