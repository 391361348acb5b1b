#include "runtime/write_filter.h"

#include <fmt/format.h>
#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>
#include <thread>
#include <vector>

#include "base/file.h"
#include "worker/context.h"

namespace handoff::worker {
namespace {

#if defined(__x86_64__)
constexpr uint32_t kArchitecture = AUDIT_ARCH_X86_64;
#elif defined(__aarch64__)
constexpr uint32_t kArchitecture = AUDIT_ARCH_AARCH64;
#else
constexpr uint32_t kArchitecture = 0;
#endif

constexpr uint32_t kFilteredCalls[] = {SYS_write,    SYS_pwrite64, SYS_writev,          SYS_pwritev,  SYS_pwritev2,
                                       SYS_sendfile, SYS_splice,   SYS_copy_file_range, SYS_fallocate};
// Linux 6.6 has these, and the headers of Debian 12 do not. The flag keeps the caller and the worker on one CPU.
constexpr unsigned long kSetListenerFlags = SECCOMP_IOW(4, __u64);
constexpr unsigned long kSynchronousWakeup = 1;
constexpr uint64_t kMaxTransferBytes = 0x7ffff000;  // Of one call, by write(2).
constexpr uint64_t kMaxPipeBytes = 1 << 20;         // The default of /proc/sys/fs/pipe-max-size.

constexpr auto kFilter = [] {
  constexpr uint8_t kCallCount = std::size(kFilteredCalls);
  std::array<sock_filter, kCallCount + 5> filter{};
  size_t size = 0;
  filter[size++] = BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch));
  filter[size++] = BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kArchitecture, 0, kCallCount + 1);
  filter[size++] = BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr));
  for (uint8_t remaining_count = kCallCount; const uint32_t call : kFilteredCalls) {
    filter[size++] = BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, remaining_count--, 0);
  }
  filter[size++] = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  filter[size++] = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF);
  return filter;
}();

// Leaves `values` unchanged after an error.
template <typename Value>
void read_memory(pid_t thread, uint64_t address, std::span<Value> values) {
  const iovec local{values.data(), values.size_bytes()};
  const iovec remote{reinterpret_cast<void*>(address), values.size_bytes()};
  ::process_vm_readv(thread, &local, 1, &remote, 1, 0);
}

std::string get_descriptor_path(pid_t thread, uint64_t descriptor) {
  return fmt::format("/proc/{}/fd/{}", thread, static_cast<int>(descriptor));
}

struct FilePosition {
  uint64_t offset = 0;
  bool is_appending = false;
};

// The offset is that at `offset_address`, or that of the descriptor if the address is 0.
FilePosition read_position(pid_t thread, uint64_t descriptor, uint64_t offset_address) {
  const std::string text =
      read_file(fmt::format("/proc/{}/fdinfo/{}", thread, static_cast<int>(descriptor))).value_or("");
  unsigned long offset = 0;
  unsigned flags = O_APPEND;
  std::sscanf(text.c_str(), "pos: %lu flags: %o", &offset, &flags);
  if (offset_address != 0) read_memory(thread, offset_address, std::span(&offset, 1));
  return {offset, (flags & O_APPEND) != 0};
}

uint64_t count_vector_bytes(pid_t thread, uint64_t address, uint64_t buffer_count) {
  std::vector<iovec> buffers(std::min<uint64_t>(buffer_count, IOV_MAX));
  read_memory(thread, address, std::span(buffers));
  uint64_t total_bytes = 0;
  for (const iovec& buffer : buffers) total_bytes += std::min<uint64_t>(buffer.iov_len, kMaxTransferBytes);
  return total_bytes;
}

// Programs such as cp(1) request far more bytes than the source has.
uint64_t count_source_bytes(pid_t thread, uint64_t descriptor, uint64_t offset_address, uint64_t requested_bytes) {
  struct stat status;
  if (::stat(get_descriptor_path(thread, descriptor).c_str(), &status) != 0) return 0;
  if (!S_ISREG(status.st_mode)) return std::min(requested_bytes, kMaxPipeBytes);
  return std::min(requested_bytes,
                  subtract_saturating(status.st_size, read_position(thread, descriptor, offset_address).offset));
}

bool has_source_first(int number) { return number == SYS_splice || number == SYS_copy_file_range; }

uint64_t count_written_bytes(const WriteCall& call) {
  const auto& [thread, number, arguments] = call;
  if (number == SYS_fallocate) {
    const bool frees_bytes = (arguments[1] & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_COLLAPSE_RANGE)) != 0;
    return frees_bytes ? 0 : std::min<uint64_t>(arguments[3], INT64_MAX / 4);
  }
  if (const std::optional<uint64_t> size_bytes = call.get_plain_size()) return *size_bytes;
  return std::min(kMaxTransferBytes,
                  number == SYS_sendfile     ? count_source_bytes(thread, arguments[1], arguments[2], arguments[3])
                  : has_source_first(number) ? count_source_bytes(thread, arguments[0], arguments[1], arguments[4])
                                             : count_vector_bytes(thread, arguments[1], arguments[2]));
}

FilePosition read_target_position(const WriteCall& call) {
  const auto& [thread, number, arguments] = call;
  if (number == SYS_fallocate) return {arguments[2]};
  if (has_source_first(number)) return read_position(thread, arguments[2], arguments[3]);
  FilePosition position = read_position(thread, arguments[0], 0);
  const bool has_offset = number == SYS_pwrite64 || number == SYS_pwritev || number == SYS_pwritev2;
  if (has_offset && arguments[3] != UINT64_MAX) position.offset = arguments[3];
  position.is_appending |= number == SYS_pwritev2 && (arguments[5] & RWF_APPEND) != 0;
  return position;
}

void answer_call(int listener, const WriteHandler& handle_write) {
  seccomp_notif request{};
  // It fails if a signal has interrupted the call since the poll.
  if (::ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request) != 0) return;
  WriteCall call{static_cast<pid_t>(request.pid), request.data.nr};
  std::ranges::copy(request.data.args, call.arguments.begin());
  seccomp_notif_resp response = handle_write(call)
                                    ? seccomp_notif_resp{.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE}
                                    : seccomp_notif_resp{.id = request.id, .error = -ENOSPC};
  TEMP_FAILURE_RETRY(::ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response));
}

}  // namespace

std::optional<uint64_t> WriteCall::get_plain_size() const {
  if (number != SYS_write && number != SYS_pwrite64) return std::nullopt;
  return std::min(arguments[2], kMaxTransferBytes);
}

std::string WriteCall::read_target_path() const {
  std::error_code error;
  return std::filesystem::read_symlink(get_descriptor_path(thread, arguments[has_source_first(number) ? 2 : 0]), error);
}

uint64_t WriteCall::compute_growth(uint64_t size_bytes, uint64_t allocated_bytes) const {
  const uint64_t written_bytes = count_written_bytes(*this);
  const FilePosition position = read_target_position(*this);
  if (position.is_appending || position.offset >= size_bytes) return written_bytes;
  // Any hole of the file may be in the written range.
  return std::min(written_bytes,
                  subtract_saturating(std::max(position.offset + written_bytes, size_bytes), allocated_bytes));
}

bool is_write_filter_supported() {
  bool is_supported = false;
  // The filter ends with the thread.
  std::jthread([&] { is_supported = kArchitecture != 0 && FileDescriptor(install_write_filter()).is_open(); }).join();
  return is_supported;
}

__attribute__((no_sanitize("address", "thread"))) int install_write_filter() {
  static constexpr sock_fprog kProgram{kFilter.size(), const_cast<sock_filter*>(kFilter.data())};
  // SPEC_ALLOW keeps the kernel from enabling its Spectre mitigations for the task. With WAIT_KILLABLE_RECV, only a
  // fatal signal interrupts a call that the worker has received.
  constexpr unsigned kFlags =
      SECCOMP_FILTER_FLAG_NEW_LISTENER | SECCOMP_FILTER_FLAG_SPEC_ALLOW | SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV;
  long listener = ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &kProgram);
  if (listener < 0 && errno == EACCES && ::syscall(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0) {
    listener = ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, kFlags, &kProgram);
  }
  return static_cast<int>(listener);
}

int serve_write_filter(int listener, pid_t process, const WriteHandler& handle_write) {
  const FileDescriptor process_descriptor(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
  if (!process_descriptor.is_open()) return errno;
  ::ioctl(listener, kSetListenerFlags, kSynchronousWakeup);
  while (true) {
    pollfd descriptors[] = {{process_descriptor.get(), POLLIN, 0}, {listener, POLLIN, 0}};
    if (TEMP_FAILURE_RETRY(::poll(descriptors, std::size(descriptors), -1)) < 0) return errno;
    if (descriptors[0].revents != 0 || (descriptors[1].revents & POLLHUP) != 0) return 0;
    if ((descriptors[1].revents & POLLIN) != 0) answer_call(listener, handle_write);
  }
}

}  // namespace handoff::worker
