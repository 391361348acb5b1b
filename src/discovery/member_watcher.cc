#include "discovery/member_watcher.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include "base/timeout.h"
#include "base/units.h"
#include "protocol/ids.h"

namespace handoff {
namespace {

constexpr TimeUs kCheckIntervalUs = 200 * kMillisecond;
// A member sends its status every second.
constexpr TimeUs kSilenceTimeoutUs = 3 * kSecond;
constexpr TimeUs kQueryTimeoutUs = 2 * kSecond;

size_t count_members(const std::function<bool(size_t index)>& predicate) {
  size_t count = 0;
  for (size_t index = 0; index < kGroupSize; ++index) count += predicate(index);
  return count;
}

// A watcher with an io_context of its own.
struct BlockingWatcher {
  BlockingWatcher(const TlsContext& tls, const Access& access) : watcher(io_context, tls, access, {}) {}

  void wait_until(const std::function<bool()>& is_done, TimeUs timeout_us) {
    for (SlicedTimeout timeout(timeout_us); !is_done() && !timeout.has_expired();) {
      io_context.run_one_for(timeout.get_slice());
    }
  }

  size_t count_answers() const {
    return count_members([this](size_t index) { return watcher.get_status(index) != nullptr; });
  }
  size_t count_errors() const {
    return count_members([this](size_t index) { return !watcher.get_error(index).ok(); });
  }
  // Not OK if a member has rejected the secret and none has accepted it.
  absl::Status check_secret() const {
    for (size_t index = 0; index < kGroupSize && count_answers() == 0; ++index) {
      if (absl::IsUnauthenticated(watcher.get_error(index))) return watcher.get_error(index);
    }
    return absl::OkStatus();
  }

  asio::io_context io_context{1};
  MemberWatcher watcher;
};

}  // namespace

MemberWatcher::MemberWatcher(asio::io_context& io_context, const TlsContext& tls, Access access,
                             MemberWatcherOptions options)
    : io_context_(io_context),
      tls_(tls),
      access_(std::move(access)),
      options_(std::move(options)),
      next_reload_us_(get_time_us() + kAccessReloadIntervalUs),
      timer_(io_context, kCheckIntervalUs, [this] { check_connections(); }) {
  check_connections();
}

const pb::MemberStatus* MemberWatcher::get_status(size_t index) const {
  const std::optional<pb::MemberStatus>& status = watches_[index].status;
  return status ? &*status : nullptr;
}

std::optional<Leader> MemberWatcher::get_leader() const {
  Leader leader;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* status = get_status(index);
    if (status != nullptr && status->term() > leader.term) leader = {access_.schedulers[index], status->term()};
  }
  return leader.term != 0 ? std::optional(leader) : std::nullopt;
}

void MemberWatcher::check_connections() {
  const bool is_member_missing = count_members([this](size_t index) { return !get_error(index).ok(); }) > 0;
  if (is_member_missing && (options_.own_index || !get_leader()) && get_time_us() >= next_reload_us_) {
    next_reload_us_ = get_time_us() + kAccessReloadIntervalUs;
    Access access = reloader_.reload(access_);
    // A member's index is its identity, so a member ignores a file that changes its own address, or that moves the
    // address of a connected member to another index.
    const auto is_displaced = [&](size_t index) {
      const Address& address = access_.schedulers[index];
      return access.schedulers[index] != address &&
             (index == options_.own_index ||
              (get_status(index) != nullptr && std::ranges::count(access.schedulers, address) > 0));
    };
    if (access.is_group() && (!options_.own_index || count_members(is_displaced) == 0)) {
      const Access previous = std::exchange(access_, std::move(access));
      for (size_t index = 0; index < kGroupSize; ++index) {
        if (previous.schedulers[index] != access_.schedulers[index]) watches_[index] = {};
      }
    }
  }
  for (size_t index = 0; index < kGroupSize; ++index) {
    if (index == options_.own_index) continue;
    // Checks are counted instead of time, so that a pause of this process does not look like silence.
    watches_[index].silence_us += kCheckIntervalUs;
    if (!watches_[index].connection) {
      connect(index);
    } else if (watches_[index].silence_us > kSilenceTimeoutUs) {
      disconnect(index, absl::UnavailableError("no response within " + format_duration(kSilenceTimeoutUs)));
    }
  }
}

void MemberWatcher::connect(size_t index) {
  Watch& watch = watches_[index];
  watch.silence_us = 0;
  watch.connection =
      Connection::connect(io_context_, tls_, access_.schedulers[index], PeerRole::kMember,
                          {.on_frame = [this, index](std::string_view frame) { handle_frame(index, frame); },
                           .on_closed = [this, index](const absl::Status& cause) { disconnect(index, cause); }});
  pb::MemberRequest request;
  options_.own_index ? request.set_watch_progress(true) : request.set_watch(true);
  watch.connection->queue_message(request);
}

void MemberWatcher::handle_frame(size_t index, std::string_view frame) {
  pb::MemberStatus status;
  if (!status.ParseFromArray(frame.data(), static_cast<int>(frame.size()))) {
    return disconnect(index, absl::UnavailableError("the member's status cannot be parsed"));
  }
  // One member under two addresses would otherwise count twice towards a majority.
  if (options_.own_index && status.member_index() != index) {
    return disconnect(index, absl::UnavailableError(
                                 fmt::format("it is at index={} in its own access file and at index={} in this one",
                                             status.member_index(), index)));
  }
  // A member of another release may be unable to read the journal, and so must not count as one that can lead.
  if (options_.own_index && status.protocol_version() != kProtocolVersion) {
    return disconnect(
        index, absl::UnavailableError(fmt::format(
                   "it runs another release, with protocol_version={} instead of {}; upgrade all members together",
                   status.protocol_version(), kProtocolVersion)));
  }
  watches_[index] = {std::move(watches_[index].connection), std::move(status)};
  if (options_.is_worker) watches_[index].connection->send_frame({});
  if (options_.on_change) options_.on_change(index);
}

void MemberWatcher::disconnect(size_t index, const absl::Status& cause) {
  watches_[index] = {.error = add_context(cause, format_address(access_.schedulers[index]))};
  if (options_.on_change) options_.on_change(index);
}

pb::SchedulerStatus describe_member(const Address& address, const pb::MemberStatus* status) {
  pb::SchedulerStatus row;
  row.set_address(format_address(address));
  row.set_state("unreachable");
  if (status == nullptr) return row;
  const bool can_take_over = status->is_current() && status->is_voter() && !status->is_stalled() &&
                             !status->is_cut_off() && !status->lacks_graphs();
  row.set_state(status->term() != 0 ? "leader" : can_take_over ? "follower" : "catching-up");
  if (status->protocol_version() != kProtocolVersion) row.set_state("incompatible");
  row.set_journal_position(status->journal().position());
  row.set_dashboard_url(status->dashboard_url());
  return row;
}

absl::StatusOr<Leader> find_leader(const TlsContext& tls, const Access& access, TimeUs timeout_us, bool* can_elect) {
  if (!access.is_group()) return Leader{access.schedulers.front()};
  BlockingWatcher blocking(tls, access);
  const MemberWatcher& watcher = blocking.watcher;
  blocking.wait_until([&] { return watcher.get_leader() || blocking.count_errors() == kGroupSize; }, timeout_us);
  if (std::optional<Leader> leader = watcher.get_leader()) return *std::move(leader);
  HANDOFF_RETURN_IF_ERROR(blocking.check_secret());
  // An election takes a majority of a generation, and founding one takes every member.
  const size_t generation_count = count_members([&](size_t index) {
    return watcher.get_status(index) != nullptr && watcher.get_status(index)->has_generation();
  });
  if (can_elect != nullptr) *can_elect = 2 * generation_count > kGroupSize || blocking.count_answers() == kGroupSize;
  std::vector<std::string> states;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::SchedulerStatus row = describe_member(watcher.get_access().schedulers[index], watcher.get_status(index));
    states.push_back(watcher.get_error(index).ok() ? fmt::format("{}: {}", row.address(), row.state())
                                                   : std::string(get_message(watcher.get_error(index))));
  }
  return absl::UnavailableError(fmt::format("the group has no leader ({})", absl::StrJoin(states, "; ")));
}

absl::StatusOr<std::vector<pb::SchedulerStatus>> query_members(const TlsContext& tls, const Access& access) {
  BlockingWatcher blocking(tls, access);
  const MemberWatcher& watcher = blocking.watcher;
  blocking.wait_until([&] { return blocking.count_answers() + blocking.count_errors() == kGroupSize; },
                      kQueryTimeoutUs);
  HANDOFF_RETURN_IF_ERROR(blocking.check_secret());
  std::vector<pb::SchedulerStatus> rows;
  const uint64_t highest_term = watcher.get_leader().value_or(Leader{}).term;
  for (size_t index = 0; index < kGroupSize; ++index) {
    const pb::MemberStatus* status = watcher.get_status(index);
    rows.push_back(describe_member(watcher.get_access().schedulers[index], status));
    // A deposed leader announces its term for a moment longer.
    if (status != nullptr && status->term() != 0 && status->term() < highest_term) rows.back().set_state("follower");
  }
  return rows;
}

std::optional<size_t> query_member_index(const TlsContext& tls, const Access& access, size_t index) {
  BlockingWatcher blocking(tls, access);
  const MemberWatcher& watcher = blocking.watcher;
  blocking.wait_until([&] { return watcher.get_status(index) != nullptr || !watcher.get_error(index).ok(); },
                      kQueryTimeoutUs);
  if (watcher.get_status(index) == nullptr) return std::nullopt;
  return watcher.get_status(index)->member_index();
}

}  // namespace handoff
