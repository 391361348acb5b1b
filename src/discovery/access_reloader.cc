#include "discovery/access_reloader.h"

#include <system_error>
#include <thread>

#include "base/log.h"

namespace handoff {

Access AccessReloader::reload(const Access& access) {
  constexpr auto kReadTimeout = std::chrono::milliseconds(20);
  const bool starts_read = !result_.valid();
  if (starts_read) {
    std::packaged_task<Access()> read([access] { return reload_access(access); });
    std::future<Access> result = read.get_future();
    try {
      std::thread(std::move(read)).detach();
    } catch (const std::system_error& error) {
      log_warning("cannot start a thread to read the access file {}: {}", access.path.string(), error.what());
      return access;
    }
    result_ = std::move(result);
  }
  const auto timeout = starts_read ? kReadTimeout : std::chrono::milliseconds(0);
  return result_.wait_for(timeout) == std::future_status::ready ? result_.get() : access;
}

}  // namespace handoff
