#include "net/async_resolver.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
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
};

void finish_lookup(Lookups& lookups, const Address& address, const Endpoints& endpoints) {
  const std::lock_guard lock(lookups.mutex);
  const auto node = lookups.waiters.extract(format_address(address));
  if (!node) return;
  for (Waiter& waiter : node.mapped()) {
    asio::post(waiter.work.get_executor(),
               [endpoints, on_resolved = std::exchange(waiter.on_resolved, nullptr)] { on_resolved(endpoints); });
  }
}

// Asio's own resolver runs the lookups of an io_context one after another.
class LookupService : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit LookupService(asio::io_context& io_context) : asio::io_context::service(io_context) {}

  void start_lookup(const Address& address, std::function<void(Endpoints)> on_resolved) {
    {
      const std::lock_guard lock(lookups_->mutex);
      std::vector<Waiter>& waiters = lookups_->waiters[format_address(address)];
      waiters.push_back({asio::make_work_guard(get_io_context()), std::move(on_resolved)});
      if (waiters.size() > 1) return;
    }
    try {
      std::thread([lookups = lookups_, address] {
        asio::io_context io_context;
        finish_lookup(*lookups, address, resolve_address(io_context, address));
      }).detach();
    } catch (const std::system_error& error) {
      finish_lookup(*lookups_, address,
                    make_errno_status(error.code().value(), "cannot start a thread to resolve " + address.host));
    }
  }

 private:
  void shutdown() override {
    const std::lock_guard lock(lookups_->mutex);
    lookups_->waiters.clear();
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
