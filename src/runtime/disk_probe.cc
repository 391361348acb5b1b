#include "runtime/disk_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "base/file_descriptor.h"

namespace handoff::worker {

std::jthread start_disk_probe(EventLoop& loop, std::filesystem::path path) {
  return std::jthread([&loop, path = std::move(path)](const std::stop_token& stop_token) {
    constexpr std::chrono::seconds kInterval(5);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_requested;
    while (!stop_requested.wait_for(lock, stop_token, kInterval, [&] { return stop_token.stop_requested(); })) {
      loop.post_event(DiskProbed{.is_pending = true});
      // Errors are ignored: the operations of attempts and downloads report them.
      const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
      if (::write(file.get(), "\n", 1) == 1) ::fdatasync(file.get());
      loop.post_event(DiskProbed{.is_pending = false});
    }
  });
}

}  // namespace handoff::worker
