#include "transfer/data_port.h"

#include <signal.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <sstream>
#include <thread>

#include "net/listener.h"
#include "net/periodic_timer.h"
#include "transfer/port_session.h"
#include "transfer/rate_probe.h"

namespace handoff {
namespace {

// Each direction may use this fraction of the descriptors. File leases may use a half.
constexpr size_t kConnectionBudgetDivisor = 8;

// Returns how long this thread has run or waited for a CPU since its previous call.
uint64_t take_runnable_us() {
  thread_local uint64_t total_us = 0;
  uint64_t running_ns = 0;
  uint64_t waiting_ns = 0;
  std::istringstream(read_file("/proc/thread-self/schedstat").value_or("")) >> running_ns >> waiting_ns;
  const uint64_t previous_us = std::exchange(total_us, std::max(total_us, (running_ns + waiting_ns) / 1000));
  return total_us - previous_us;
}

class ThreadedDataPort final : public DataPort {
 public:
  ThreadedDataPort(const DataPortOptions& options, DataPortCallbacks callbacks)
      : state_(options, std::move(callbacks)), sessions_(options.network_thread_count) {}

  ~ThreadedDataPort() override {
    for (asio::io_context& io_context : state_.network_contexts) io_context.stop();
    state_.disk_context.stop();
    threads_.clear();
    extra_threads_.clear();
    timers_.clear();
    listener_.reset();
    sessions_.clear();
    state_.connection_sets.clear();
    // Handlers of the first thread may own connections that have moved to the others.
    while (!state_.network_contexts.empty()) state_.network_contexts.pop_front();
  }

  absl::Status start_serving(const TlsContext& tls) {
    DataPortOptions options = state_.options;
    while (state_.network_contexts.size() < options.network_thread_count) state_.network_contexts.emplace_back(1);
    asio::io_context& first_context = state_.network_contexts.front();
    HANDOFF_ASSIGN_OR_RETURN(listener_,
                             Listener::listen(first_context, tls, options.listen_address,
                                              std::bind_front(&ThreadedDataPort::assign_connection, this),
                                              {.connection = make_data_connection_options(options.allow_plaintext)}));
    const TimeUs interval_us = options.progress_interval_us;
    timers_.emplace_back(first_context, interval_us, [this] {
      state_.disk_scheduler.add_interval();
      replace_blocked_threads();
      const std::lock_guard lock(state_.mutex);
      downloads_.report_progress();
      state_.swarms.expire_swarms(get_time_us());
      state_.replicas.wake_all_waiters();  // Frees those of streams that have ended.
    });
    options.max_idle_connection_count /= options.network_thread_count;
    const size_t budget = std::min(options.connection_budget, get_descriptor_limit() / kConnectionBudgetDivisor);
    options.connection_budget = session_budget_ = std::max<size_t>(budget / options.network_thread_count, 1);
    for (asio::io_context& io_context : state_.network_contexts) {
      state_.connection_sets.push_back({io_context, std::make_unique<PeerPool>(io_context, tls, options)});
    }
    for (size_t index = 0; asio::io_context & io_context : state_.network_contexts) {
      timers_.emplace_back(io_context, interval_us, [this, &sessions = sessions_[index++], interval_us] {
        runnable_us_ += take_runnable_us();
        for (const auto& [key, session] : sessions) session->check_streams(interval_us);
        close_surplus_sessions(sessions);
      });
    }
    for (asio::io_context& io_context : state_.network_contexts)
      threads_.push_back(start_thread(io_context, "data-port"));
    for (size_t count = 0; count < state_.disk_scheduler.get_limits().thread_count; ++count) {
      threads_.push_back(start_thread(state_.disk_context, "data-disk"));
    }
    return absl::OkStatus();
  }

  const Address& get_address() const override { return listener_->get_address(); }

  TransferCounters get_counters() const override { return {state_.bytes_sent, state_.bytes_received, runnable_us_}; }

  void set_serving_deadline(TimeUs deadline_us) override {
    if (state_.serving_deadline_us.exchange(deadline_us) > get_time_us()) return;
    const std::lock_guard lock(state_.mutex);
    state_.replicas.wake_all_waiters();
  }

  void set_cache_bypass(bool bypasses_cache) override { state_.bypasses_cache = bypasses_cache; }

  void add_replica(const ObjectId& id, const ObjectContent& content, std::filesystem::path path) override {
    const std::lock_guard lock(state_.mutex);
    downloads_.remove_download(id);
    const ServedReplica* const previous = state_.replicas.find_replica(id);
    state_.replicas.put_replica(id, {.content = content,
                                     .location = std::make_shared<FileLocation>(path),
                                     .readable_bytes = content.size_bytes,
                                     .is_complete = true,
                                     .corruption_count = previous == nullptr ? 0 : previous->corruption_count});
  }

  void start_download(Download download) override {
    const std::lock_guard lock(state_.mutex);
    downloads_.start_download(std::move(download));
  }

  void offer_sources(const ObjectId& id, const std::vector<std::string>& addresses) override {
    const std::lock_guard lock(state_.mutex);
    downloads_.offer_sources(id, [&](RangeFetcher& fetcher) { fetcher.add_sources(addresses); });
  }

  void join_swarm(const ObjectId& id, const std::string& origin_address, const std::string& own_address) override {
    const std::lock_guard lock(state_.mutex);
    downloads_.offer_sources(id, [&](RangeFetcher& fetcher) { fetcher.join_swarm(origin_address, own_address); });
  }

  void start_probe(const pb::Probe& probe, std::function<void(const pb::ProbeFinished&)> on_done) override {
    ConnectionSet& connections = state_.connection_sets[probe.source() % state_.connection_sets.size()];
    asio::post(connections.io_context,
               [&connections, probe, on_done = std::move(on_done)] { measure_rate(connections, probe, on_done); });
  }

  void remove_replicas(std::vector<ObjectId> ids, std::function<void()> on_removed) override {
    // The thread that releases the last reference runs the callback.
    const std::shared_ptr<void> token(nullptr, [on_removed = std::move(on_removed)](void*) {
      if (on_removed) on_removed();
    });
    const std::lock_guard lock(state_.mutex);
    for (const ObjectId& id : ids) {
      downloads_.remove_download(id, token);
      state_.replicas.erase_replica(id);
    }
  }

  void add_logs(const AttemptId& id, std::filesystem::path stdout_path, std::filesystem::path stderr_path) override {
    const std::lock_guard lock(state_.mutex);
    state_.log_paths[id] = {std::move(stdout_path), std::move(stderr_path)};
  }

  void remove_logs(const AttemptId& id) override {
    const std::lock_guard lock(state_.mutex);
    state_.log_paths.erase(id);
  }

 private:
  using Sessions = std::map<PortSession*, std::shared_ptr<PortSession>>;

  static std::jthread start_thread(asio::io_context& io_context, const char* name) {
    return std::jthread([&io_context, name] {
      // sendfile has no MSG_NOSIGNAL, and the process's other signals are not this thread's to handle.
      sigset_t signals;
      sigfillset(&signals);
      pthread_sigmask(SIG_BLOCK, &signals, nullptr);
      pthread_setname_np(pthread_self(), name);
      const auto work_guard = asio::make_work_guard(io_context);
      io_context.run();
    });
  }

  void replace_blocked_threads() {
    while (state_.disk_scheduler.needs_extra_thread()) {
      try {
        extra_threads_.push_back(start_thread(state_.disk_context, "data-disk"));
      } catch (const std::system_error&) {
        return;  // The next interval tries again.
      }
      state_.disk_scheduler.add_extra_thread();
    }
  }

  // Consecutive connections go to different threads, so those that one peer opens together run in parallel.
  void assign_connection(std::shared_ptr<Connection> connection) {
    if (connection->get_role() != PeerRole::kData) return;
    const size_t index = accepted_count_++ % sessions_.size();
    if (index == 0) return add_session(index, std::move(connection));
    connection->move_to(state_.network_contexts[index], std::bind_front(&ThreadedDataPort::add_session, this, index));
  }

  void add_session(size_t thread_index, std::shared_ptr<Connection> connection) {
    auto& sessions = sessions_[thread_index];
    const auto session =
        std::make_shared<PortSession>(state_.network_contexts[thread_index], state_, downloads_, std::move(connection),
                                      [&sessions](PortSession* closed) { sessions.erase(closed); });
    sessions.emplace(session.get(), session);
    close_surplus_sessions(sessions);
  }

  // Closes the sessions that have been idle for the longest time, while the thread has more than its budget.
  void close_surplus_sessions(Sessions& sessions) const {
    while (sessions.size() > session_budget_) {
      const auto oldest =
          std::ranges::min_element(sessions, {}, [](const auto& entry) { return entry.second->get_idle_start(); });
      if (oldest->second->get_idle_start() > get_time_us()) return;
      oldest->second->close_idle_session();
    }
  }

  PortState state_;
  DownloadManager downloads_{state_};
  std::vector<PeriodicTimer> timers_;
  std::shared_ptr<Listener> listener_;
  size_t accepted_count_ = 0;
  std::vector<Sessions> sessions_;  // By network thread.
  size_t session_budget_ = 0;       // Of each network thread.
  std::vector<std::jthread> threads_;
  std::vector<std::jthread> extra_threads_;  // The first network thread adds them.
  std::atomic<uint64_t> runnable_us_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<DataPort>> DataPort::start(const TlsContext& tls, const DataPortOptions& options,
                                                          DataPortCallbacks callbacks) {
  auto port = std::make_unique<ThreadedDataPort>(options, std::move(callbacks));
  HANDOFF_RETURN_IF_ERROR(port->start_serving(tls));
  return port;
}

}  // namespace handoff
