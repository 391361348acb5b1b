// Follows the status of the members of a group.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "discovery/access_reloader.h"
#include "net/access_file.h"
#include "net/connection.h"
#include "net/periodic_timer.h"
#include "protocol/group.pb.h"

namespace handoff {

struct Leader {
  Address address;
  uint64_t term = 0;
};

struct MemberWatcherOptions {
  std::optional<size_t> own_index;  // Set by a member. It also gets the others' progress.
  // Runs from the io_context, after a status has arrived or a connection has failed.
  std::function<void(size_t index)> on_change;
  bool is_worker = false;  // Acknowledges each status, so that the members know which of them reach the workers.
};

// Keeps a connection to each member, and takes changed addresses from the access file. Not thread-safe.
class MemberWatcher {
 public:
  // Requires access.is_group().
  MemberWatcher(asio::io_context& io_context, const TlsContext& tls, Access access, MemberWatcherOptions options);
  MemberWatcher(const MemberWatcher&) = delete;

  const Access& get_access() const { return access_; }
  // Null while the member is unreachable.
  const pb::MemberStatus* get_status(size_t index) const;
  // The cause of the last failure, until the next status. OK during the first attempt.
  const absl::Status& get_error(size_t index) const { return watches_[index].error; }
  // The member that announces the highest term.
  std::optional<Leader> get_leader() const;

 private:
  struct Watch {
    std::shared_ptr<Connection> connection;
    std::optional<pb::MemberStatus> status;
    absl::Status error;
    TimeUs silence_us = 0;
  };

  void check_connections();
  void connect(size_t index);
  void handle_frame(size_t index, std::string_view frame);
  void disconnect(size_t index, const absl::Status& cause);

  asio::io_context& io_context_;
  const TlsContext tls_;
  Access access_;
  const MemberWatcherOptions options_;
  std::array<Watch, kGroupSize> watches_;
  AccessReloader reloader_;
  TimeUs next_reload_us_ = 0;
  PeriodicTimer timer_;
};

// `status` is null for an unreachable member.
pb::SchedulerStatus describe_member(const Address& address, const pb::MemberStatus* status);

// Waits up to `timeout_us` for a leader, and fails earlier if no member can be reached. Returns a single scheduler at
// once, with term=0. If there is no leader, `can_elect` receives whether enough members answer to elect one.
absl::StatusOr<Leader> find_leader(const TlsContext& tls, const Access& access, TimeUs timeout_us,
                                   bool* can_elect = nullptr);
// Blocks, and returns one row per member. Fails only if they reject the secret. Requires access.is_group().
absl::StatusOr<std::vector<pb::SchedulerStatus>> query_members(const TlsContext& tls, const Access& access);
// Blocks, and returns the index with which the member at access.schedulers[index] runs, or nullopt if it does not
// answer. Requires access.is_group().
std::optional<size_t> query_member_index(const TlsContext& tls, const Access& access, size_t index);

}  // namespace handoff
