#include "runtime/disk_probe.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/file_descriptor.h"
#include "base/sleep.h"

namespace handoff::worker {

std::jthread start_disk_probe(EventLoop& loop, std::filesystem::path path) {
  return std::jthread([&loop, path = std::move(path)](const std::stop_token& stop_token) {
    constexpr TimeUs kIntervalUs = 5 * kSecond;
    while (sleep_unless_stopped(stop_token, kIntervalUs)) {
      loop.post_event(DiskProbed{.is_pending = true});
      // Errors are ignored: the operations of attempts and downloads report them.
      const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
      if (::write(file.get(), "\n", 1) == 1) ::fdatasync(file.get());
      loop.post_event(DiskProbed{.is_pending = false});
    }
  });
}

}  // namespace handoff::worker
