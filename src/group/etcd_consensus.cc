#include "group/etcd_consensus.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <limits>

#include "base/child_process.h"
#include "base/file.h"
#include "group/etcd_program.h"
#include "group/free_space.h"
#include "net/access_file.h"

namespace handoff {
namespace {

constexpr char kLogKey[] = "log";
constexpr std::string_view kClientSocketName = "client:0";
constexpr TimeUs kPollIntervalUs = 50 * kMillisecond;
constexpr TimeUs kCallTimeoutUs = 5 * kSecond;
constexpr size_t kQuotedLogBytes = 600;
// etcd keeps the last 5,000 entries of its Raft log in memory, and up to --snapshot-count more, whatever their size.
constexpr size_t kRetainedRaftEntryCount = 5500;
constexpr size_t kMaxUnpaddedBytes = 32 << 20;
// Each costs the leader's etcd about 0.3 ms of CPU time.
constexpr size_t kMaxPaddingEntriesPerPoll = 25;

// etcd requires the form HOST:PORT, and takes it as a path relative to its working directory. So the same URL leads to
// etcd itself on one member and to a tunnel on the others, and etcd knows no network address.
std::string get_peer_socket_name(size_t index) { return fmt::format("127.0.0.1:{}", index + 1); }

std::string get_peer_url(size_t index) { return "unix://" + get_peer_socket_name(index); }

}  // namespace

EtcdConsensus::EtcdConsensus(asio::io_context& io_context, EtcdOptions options)
    : io_context_(io_context),
      options_(std::move(options)),
      directory_(options_.state_directory / "group-etcd"),
      log_path_(options_.state_directory / kEtcdLogName),
      channel_(std::make_shared<GrpcChannel>(io_context)),
      poll_timer_(io_context, kPollIntervalUs, [this] { poll_process(); }) {
  state_.failure = add_context(start_process(), "cannot start etcd");
}

EtcdConsensus::~EtcdConsensus() {
  channel_->close();
  tunnels_.reset();
  if (process_id_ != 0) {
    kill(process_id_, SIGKILL);
    TEMP_FAILURE_RETRY(waitpid(process_id_, nullptr, 0));
  }
  remove_recursively(directory_).IgnoreError();  // start_process tries again.
}

absl::Status EtcdConsensus::start_process() {
  HANDOFF_RETURN_IF_ERROR(remove_recursively(directory_));
  if (mkdir(directory_.c_str(), 0700) != 0) return make_errno_status(errno, directory_.string());
  HANDOFF_ASSIGN_OR_RETURN(directory_descriptor_, open_file(directory_, O_RDONLY | O_DIRECTORY));
  tunnels_.emplace(io_context_, options_.generation.id(), options_.connect_to_peer);
  for (size_t index = 0; index < kGroupSize; ++index) {
    if (index == options_.member_index) continue;
    HANDOFF_RETURN_IF_ERROR(tunnels_->listen(index, get_socket_path(get_peer_socket_name(index))));
  }
  HANDOFF_RETURN_IF_ERROR(write_file(log_path_, "", 0600));
  const ChildOptions child{
      .log_path = log_path_, .working_directory = directory_, .environment = make_etcd_environment()};
  HANDOFF_ASSIGN_OR_RETURN(process_id_, spawn_program(options_.program, make_arguments(), child));
  return absl::OkStatus();
}

std::vector<std::string> EtcdConsensus::make_arguments() const {
  std::vector<std::string> members;
  for (size_t index = 0; index < kGroupSize; ++index)
    members.push_back(fmt::format("m{}={}", index, get_peer_url(index)));
  std::vector<std::string> arguments = make_common_etcd_arguments();
  arguments.insert(arguments.end(),
                   {
                       fmt::format("--name=m{}", options_.member_index),
                       "--data-dir=data",
                       "--listen-peer-urls=" + get_peer_url(options_.member_index),
                       "--initial-advertise-peer-urls=" + get_peer_url(options_.member_index),
                       fmt::format("--listen-client-urls=unix://{}", kClientSocketName),
                       fmt::format("--advertise-client-urls=unix://{}", kClientSocketName),
                       "--initial-cluster=" + absl::StrJoin(members, ","),
                       fmt::format("--initial-cluster-token={:016x}", options_.generation.id()),
                       fmt::format("--initial-cluster-state={}", options_.is_founder ? "new" : "existing"),
                   });
  return arguments;
}

// The path of the state directory may exceed the 107 bytes of a socket address.
std::string EtcdConsensus::get_socket_path(std::string_view name) const {
  return fmt::format("{}/{}", get_descriptor_path(directory_descriptor_.get()), name);
}

void EtcdConsensus::accept_tunnel(std::shared_ptr<Connection> connection) {
  if (!tunnels_) return;
  tunnels_->accept_tunnel(std::move(connection), get_socket_path(get_peer_socket_name(options_.member_index)));
}

void EtcdConsensus::poll_process() {
  if (!state_.failure.ok()) return;
  if (int wait_status = 0; waitpid(process_id_, &wait_status, WNOHANG) != 0) {
    process_id_ = 0;
    // On a full disk, etcd cannot log the cause either.
    const uint64_t free_bytes = measure_member_space(options_.state_directory).free_bytes.value_or(UINT64_MAX);
    if (WIFEXITED(wait_status) && WEXITSTATUS(wait_status) != 0 && free_bytes < kEtcdReserveBytes) {
      state_.failure = make_errno_status(ENOSPC, fmt::format("etcd has exited, and {} has free_bytes={}",
                                                             options_.state_directory.string(), free_bytes));
      return;
    }
    const std::string log = read_file(log_path_).value_or("");
    state_.failure = absl::AbortedError(fmt::format("etcd has exited; {} has: {}", log_path_.string(),
                                                    log.substr(log.size() - std::min(log.size(), kQuotedLogBytes))));
    return;
  }
  state_.downloaded_bytes = tunnels_->get_downloaded_bytes();
  channel_->expire_calls();
  if (is_polling_) return;
  pad_raft_log();
  if (!channel_->is_open()) {
    if (channel_->has_calls()) return;
    channel_ = GrpcChannel::connect(io_context_, get_socket_path(kClientSocketName));
    watch_call_.reset();
  }
  is_polling_ = true;
  call<etcd::StatusResponse>("Maintenance/Status", etcd::Empty(), [this, start_us = get_time_us()](auto status) {
    is_polling_ = false;
    state_.is_voter = status.ok() && !status->is_learner();
    state_.is_leader = status.ok() && status->leader() == status->header().member_id();
    if (status.ok()) state_.election_count = status->raft_term();
    state_.observed_at_us = start_us;
  });
}

// Small Raft entries that change nothing push the large ones out of etcd's memory. Only the leader proposes them.
void EtcdConsensus::pad_raft_log() {
  if (unpadded_bytes_ > kMaxUnpaddedBytes) {
    unpadded_bytes_ = 0;
    padding_entry_count_ = kRetainedRaftEntryCount;
  }
  const size_t count = std::min(padding_entry_count_, kMaxPaddingEntriesPerPoll);
  padding_entry_count_ -= count;
  etcd::DeleteRequest request;
  request.set_key("absent");
  for (size_t index = 0; index < count && state_.is_leader; ++index) {
    call_for_status("KV/DeleteRange", request, [](const absl::Status&) {});
  }
}

template <typename Response>
void EtcdConsensus::call(const std::string& method, const google::protobuf::MessageLite& request,
                         std::function<void(absl::StatusOr<Response>)> on_done) {
  const auto response = std::make_shared<std::optional<Response>>();
  const auto parse_response = [response](const std::string& message) {
    if (!response->emplace().ParseFromString(message)) response->reset();
  };
  const auto finish_call = [response, method, on_done = std::move(on_done)](const absl::Status& status) {
    if (!status.ok()) return on_done(add_context(status, "etcd " + method));
    if (!*response) return on_done(absl::InternalError(fmt::format("etcd {}: the response is invalid", method)));
    on_done(std::move(**response));
  };
  channel_->start_call("/etcdserverpb." + method, request, get_time_us() + kCallTimeoutUs,
                       {parse_response, finish_call});
}

void EtcdConsensus::call_for_status(const std::string& method, const google::protobuf::MessageLite& request,
                                    Callback on_done) {
  call<etcd::Empty>(method, request,
                    [on_done = std::move(on_done)](const auto& response) { on_done(response.status()); });
}

void EtcdConsensus::call_with_member_id(const std::string& method, size_t index, const Callback& on_done) {
  call<etcd::MemberListResponse>("Cluster/MemberList", etcd::Empty(), [=, this](auto list) {
    if (!list.ok()) return on_done(list.status());
    const auto member = std::ranges::find(list->members(), get_peer_url(index), &etcd::Member::peer_url);
    if (member == list->members().end()) return on_done(absl::NotFoundError("etcd has no such member"));
    etcd::MemberId request;
    request.set_id(member->id());
    call_for_status(method, request, on_done);
  });
}

void EtcdConsensus::append_entry(Revision revision, std::string entry, Callback on_done) {
  constexpr int kCompareLess = 2;
  constexpr int kCompareModRevision = 2;
  etcd::TxnRequest request;
  request.mutable_compare()->set_result(kCompareLess);
  request.mutable_compare()->set_target(kCompareModRevision);
  request.mutable_compare()->set_key(kLogKey);
  request.mutable_compare()->set_mod_revision(static_cast<int64_t>(revision));
  request.mutable_success()->mutable_put()->set_key(kLogKey);
  request.mutable_success()->mutable_put()->set_value(std::move(entry));
  call<etcd::TxnResponse>("KV/Txn", request, [revision, on_done = std::move(on_done)](auto response) {
    if (!response.ok()) return on_done(response.status());
    const bool is_committed = response->succeeded() && std::cmp_equal(response->header().revision(), revision);
    on_done(is_committed ? absl::OkStatus() : absl::AbortedError("another member has written to the log"));
  });
}

void EtcdConsensus::watch_log(Revision first_revision, WatchCallbacks callbacks) {
  if (watch_call_) channel_->cancel_call(*watch_call_);
  etcd::WatchRequest request;
  request.mutable_create()->set_key(kLogKey);
  request.mutable_create()->set_start_revision(static_cast<int64_t>(first_revision));
  const auto handle_message = [this, callbacks](const std::string& message) {
    etcd::WatchResponse response;
    if (!response.ParseFromString(message) || response.canceled() || response.compact_revision() != 0) {
      channel_->cancel_call(*watch_call_);
      return callbacks.on_end(response.compact_revision() != 0);
    }
    if (response.created()) callbacks.on_start(response.header().revision());
    for (const auto& event : response.events()) {
      unpadded_bytes_ += event.key_value().value().size();
      callbacks.on_entry(event.key_value().mod_revision(), event.key_value().value());
    }
  };
  watch_call_ = channel_->start_call("/etcdserverpb.Watch/Watch", request, std::numeric_limits<TimeUs>::max(),
                                     {handle_message, [callbacks](const absl::Status&) { callbacks.on_end(false); }});
}

void EtcdConsensus::compact_log(Revision revision) {
  etcd::CompactionRequest request;
  request.set_revision(static_cast<int64_t>(revision));
  call_for_status("KV/Compact", request, [](const absl::Status&) {});
}

void EtcdConsensus::admit_member(size_t index, Callback on_done) {
  call_with_member_id("Cluster/MemberRemove", index, [=, this](const absl::Status& status) {
    if (!status.ok() && !absl::IsNotFound(status)) return on_done(status);
    etcd::MemberAddRequest request;
    request.set_peer_url(get_peer_url(index));
    request.set_is_learner(true);
    call_for_status("Cluster/MemberAdd", request, on_done);
  });
}

void EtcdConsensus::promote_member(size_t index) {
  call_with_member_id("Cluster/MemberPromote", index, [](const absl::Status&) {});
}

void EtcdConsensus::transfer_leadership(size_t index) {
  call_with_member_id("Maintenance/MoveLeader", index, [](const absl::Status&) {});
}

}  // namespace handoff
