// Consensus from an etcd child process, which listens only on Unix sockets in a private directory.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>

#include "base/file_descriptor.h"
#include "group/consensus.h"
#include "group/etcd.pb.h"
#include "group/grpc_channel.h"
#include "group/peer_tunnel.h"
#include "net/periodic_timer.h"
#include "protocol/group.pb.h"

namespace handoff {

inline constexpr char kEtcdLogName[] = "group-etcd.log";

struct EtcdOptions {
  std::filesystem::path program;
  std::filesystem::path state_directory;  // Gets `group-etcd/`, which the destructor removes, and its log.
  size_t member_index = 0;
  pb::Generation generation;
  bool is_founder = false;
  PeerConnector connect_to_peer;
};

// The log is the history of one key. The process ends with the thread that constructs this object.
class EtcdConsensus final : public Consensus {
 public:
  EtcdConsensus(asio::io_context& io_context, EtcdOptions options);
  ~EtcdConsensus() override;

  // Connects a peer's tunnel to etcd.
  void accept_tunnel(std::shared_ptr<Connection> connection);

  State get_state() const override { return state_; }
  void append_entry(Revision revision, std::string entry, Callback on_done) override;
  void watch_log(Revision first_revision, WatchCallbacks callbacks) override;
  void compact_log(Revision revision) override;
  void admit_member(size_t index, Callback on_done) override;
  void promote_member(size_t index) override;
  void transfer_leadership(size_t index) override;

 private:
  absl::Status start_process();
  std::vector<std::string> make_arguments() const;
  std::string get_socket_path(std::string_view name) const;
  void poll_process();
  void pad_raft_log();

  template <typename Response>
  void call(const std::string& method, const google::protobuf::MessageLite& request,
            std::function<void(absl::StatusOr<Response>)> on_done);
  void call_for_status(const std::string& method, const google::protobuf::MessageLite& request, Callback on_done);
  // Calls `method` with the id of that member's participant. kNotFound: it has none.
  void call_with_member_id(const std::string& method, size_t index, const Callback& on_done);

  asio::io_context& io_context_;
  const EtcdOptions options_;
  const std::filesystem::path directory_;
  const std::filesystem::path log_path_;
  FileDescriptor directory_descriptor_;
  std::optional<PeerTunnels> tunnels_;
  pid_t process_id_ = 0;
  std::shared_ptr<GrpcChannel> channel_;
  std::optional<int32_t> watch_call_;
  State state_;
  size_t unpadded_bytes_ = 0;       // Of the entries since the padding last began.
  size_t padding_entry_count_ = 0;  // That pad_raft_log has yet to propose.
  bool is_polling_ = false;
  PeriodicTimer poll_timer_;
};

}  // namespace handoff
