#include "net/async_resolver.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

namespace handoff {
namespace {

struct Waiter {
  asio::executor_work_guard<asio::io_context::executor_type> work;
  std::function<void(Endpoints)> on_resolved;
};

// The lookups in progress for one io_context. Their threads may outlive it.
struct Lookups {
  std::mutex mutex;
  std::map<std::string, std::vector<Waiter>> waiters;  // By address.
  std::deque<Address> queue;                           // The lookups that no thread has started.
  std::condition_variable changed;
  size_t thread_count = 0;
  size_t busy_thread_count = 0;
  bool is_shut_down = false;
};

// The caller holds `lookups.mutex`.
void finish_lookup(Lookups& lookups, const Address& address, const Endpoints& endpoints) {
  const auto node = lookups.waiters.extract(format_address(address));
  if (!node) return;
  for (Waiter& waiter : node.mapped()) {
    asio::post(waiter.work.get_executor(),
               [endpoints, on_resolved = std::exchange(waiter.on_resolved, nullptr)] { on_resolved(endpoints); });
  }
}

// One idle thread stays until the shutdown, because a worker's tasks may exhaust the limit on threads.
void run_lookups(Lookups& lookups) {
  std::unique_lock lock(lookups.mutex);
  while (true) {
    lookups.changed.wait(lock, [&] {
      return lookups.is_shut_down || !lookups.queue.empty() || lookups.thread_count > lookups.busy_thread_count + 1;
    });
    if (lookups.is_shut_down || lookups.queue.empty()) break;
    const Address address = std::move(lookups.queue.front());
    lookups.queue.pop_front();
    ++lookups.busy_thread_count;
    lock.unlock();
    asio::io_context io_context;
    const HostLookup lookup = look_up_host(io_context, address);
    lock.lock();
    --lookups.busy_thread_count;
    if (!lookups.is_shut_down) finish_lookup(lookups, address, get_endpoints(address, lookup));
  }
  --lookups.thread_count;
}

// Asio's own resolver runs the lookups of an io_context one after another.
class LookupService : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit LookupService(asio::io_context& io_context) : asio::io_context::service(io_context) {}

  void start_lookup(const Address& address, std::function<void(Endpoints)> on_resolved) {
    const std::lock_guard lock(lookups_->mutex);
    std::vector<Waiter>& waiters = lookups_->waiters[format_address(address)];
    waiters.push_back({asio::make_work_guard(get_io_context()), std::move(on_resolved)});
    if (waiters.size() > 1) return;
    if (lookups_->thread_count <= lookups_->busy_thread_count + lookups_->queue.size()) {
      try {
        std::thread([lookups = lookups_] { run_lookups(*lookups); }).detach();
        ++lookups_->thread_count;
      } catch (const std::system_error& error) {
        if (lookups_->thread_count == 0) {
          return finish_lookup(
              *lookups_, address,
              make_errno_status(error.code().value(), "cannot start a thread to resolve " + address.host));
        }
      }
    }
    lookups_->queue.push_back(address);
    lookups_->changed.notify_one();
  }

 private:
  void shutdown() override {
    const std::lock_guard lock(lookups_->mutex);
    lookups_->waiters.clear();
    lookups_->is_shut_down = true;
    lookups_->changed.notify_all();
  }

  const std::shared_ptr<Lookups> lookups_ = std::make_shared<Lookups>();
};

}  // namespace

void resolve_address_async(asio::io_context& io_context, const Address& address,
                           std::function<void(Endpoints)> on_resolved) {
  asio::error_code parse_error;
  const Endpoint endpoint(asio::ip::make_address(address.host, parse_error), address.port);
  if (parse_error) return asio::use_service<LookupService>(io_context).start_lookup(address, std::move(on_resolved));
  asio::post(io_context, [endpoint, on_resolved = std::move(on_resolved)] { on_resolved(std::vector{endpoint}); });
}

}  // namespace handoff
