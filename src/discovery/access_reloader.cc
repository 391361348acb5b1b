#include "discovery/access_reloader.h"

#include <system_error>
#include <thread>

#include "base/log.h"

namespace handoff {

Access reload_rejected_access(const Access& access) {
  if (std::error_code error; !is_regular_file(access.path, error)) return access;
  return read_access_file(access.path).value_or(access);
}

Access AccessReloader::reload(const Access& access, bool was_rejected) {
  constexpr auto kReadTimeout = std::chrono::milliseconds(20);
  const bool starts_read = !result_.valid();
  if (starts_read) {
    std::packaged_task<Access()> read(
        [=] { return was_rejected ? reload_rejected_access(access) : reload_access(access); });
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
