#include "transfer/data_port.h"

#include <signal.h>

#include <asio/post.hpp>
#include <thread>

#include "net/listener.h"
#include "transfer/port_session.h"

namespace handoff {
namespace {

class ThreadedDataPort final : public DataPort {
 public:
  ThreadedDataPort(const TlsContext& tls, const DataPortOptions& options, DataPortCallbacks callbacks)
      : state_(io_context_, tls, options, std::move(callbacks)) {}

  ~ThreadedDataPort() override { io_context_.stop(); }

  absl::Status start_serving(const TlsContext& tls) {
    HANDOFF_ASSIGN_OR_RETURN(
        listener_, Listener::listen(io_context_, tls, state_.options.listen_address,
                                    std::bind_front(&ThreadedDataPort::add_session, this),
                                    {.connection = make_data_connection_options(state_.options.allow_plaintext)}));
    schedule_check();
    thread_ = std::jthread([this] {
      // sendfile has no MSG_NOSIGNAL, and the process's other signals are not this thread's to handle.
      sigset_t signals;
      sigfillset(&signals);
      pthread_sigmask(SIG_BLOCK, &signals, nullptr);
      pthread_setname_np(pthread_self(), "data-port");
      io_context_.run();
    });
    return absl::OkStatus();
  }

  const Address& get_address() const override { return listener_->get_address(); }

  TransferCounters get_counters() const override { return {state_.bytes_sent, state_.downloads.get_bytes_received()}; }

  void set_serving_deadline(TimeUs deadline_us) override {
    const bool was_serving = state_.serving_deadline_us.exchange(deadline_us) > get_time_us();
    if (!was_serving) asio::post(io_context_, [this] { state_.replicas.wake_all_waiters(); });
  }

  void add_replica(const ObjectId& id, const ObjectContent& content, std::filesystem::path path) override {
    asio::post(io_context_, [this, id, content, path = path.string()]() mutable {
      state_.downloads.cancel_download(id);
      const ServedReplica* const previous = state_.replicas.find_replica(id);
      state_.replicas.put_replica(id, {.content = content,
                                       .path = std::move(path),
                                       .is_complete = true,
                                       .corruption_count = previous == nullptr ? 0 : previous->corruption_count});
    });
  }

  void start_download(Download download) override {
    asio::post(io_context_, [this, download = std::move(download)]() mutable {
      state_.downloads.start_download(std::move(download));
    });
  }

  void remove_replicas(std::vector<ObjectId> ids, std::function<void()> on_removed) override {
    asio::post(io_context_, [this, ids = std::move(ids), on_removed = std::move(on_removed)] {
      for (const ObjectId& id : ids) {
        state_.downloads.cancel_download(id);
        state_.replicas.erase_replica(id);
      }
      if (on_removed) on_removed();
    });
  }

  void add_logs(const AttemptId& id, std::filesystem::path stdout_path, std::filesystem::path stderr_path) override {
    asio::post(io_context_, [this, id, paths = std::array{std::move(stdout_path), std::move(stderr_path)}]() mutable {
      state_.log_paths[id] = std::move(paths);
    });
  }

  void remove_logs(const AttemptId& id) override {
    asio::post(io_context_, [this, id] { state_.log_paths.erase(id); });
  }

 private:
  void add_session(std::shared_ptr<Connection> connection) {
    if (connection->get_role() != PeerRole::kData) return;
    const auto session = std::make_shared<PortSession>(io_context_, state_, std::move(connection),
                                                       [this](PortSession* closed) { sessions_.erase(closed); });
    sessions_.emplace(session.get(), session);
  }

  void schedule_check() {
    const TimeUs interval_us = state_.options.progress_interval_us;
    timer_.expires_after(std::chrono::microseconds(interval_us));
    timer_.async_wait([this, interval_us](const asio::error_code& error) {
      if (error) return;
      schedule_check();
      state_.downloads.report_progress();
      state_.replicas.wake_all_waiters();
      for (const auto& [key, session] : sessions_) session->check_streams(interval_us);
    });
  }

  asio::io_context io_context_{1};
  asio::steady_timer timer_{io_context_};
  PortState state_;
  std::shared_ptr<Listener> listener_;
  std::map<PortSession*, std::shared_ptr<PortSession>> sessions_;
  std::jthread thread_;  // Last, so that it is joined before the other members are destroyed.
};

}  // namespace

absl::StatusOr<std::unique_ptr<DataPort>> DataPort::start(const TlsContext& tls, const DataPortOptions& options,
                                                          DataPortCallbacks callbacks) {
  auto port = std::make_unique<ThreadedDataPort>(tls, options, std::move(callbacks));
  HANDOFF_RETURN_IF_ERROR(port->start_serving(tls));
  return port;
}

}  // namespace handoff
