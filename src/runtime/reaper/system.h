// System calls and strings for the code that the worker shares with the reaper program, which has no C library and no
// heap.
#pragma once

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <ctime>
#include <string_view>

namespace handoff::reaper {

// Returns the result of the system call, or -errno. Omitted arguments are 0.
template <typename... Arguments>
long call_kernel(long number, Arguments... arguments) {
  const std::array<long, 6> values = {(long)arguments...};
#if defined(__x86_64__)
  register long r10 asm("r10") = values[3];
  register long r8 asm("r8") = values[4];
  register long r9 asm("r9") = values[5];
  asm volatile("syscall"
               : "+a"(number)
               : "D"(values[0]), "S"(values[1]), "d"(values[2]), "r"(r10), "r"(r8), "r"(r9)
               : "rcx", "r11", "memory");
  return number;
#elif defined(__aarch64__)
  register long x8 asm("x8") = number;
  register long x0 asm("x0") = values[0];
  register long x1 asm("x1") = values[1];
  register long x2 asm("x2") = values[2];
  register long x3 asm("x3") = values[3];
  register long x4 asm("x4") = values[4];
  register long x5 asm("x5") = values[5];
  asm volatile("svc 0" : "+r"(x0) : "r"(x8), "r"(x1), "r"(x2), "r"(x3), "r"(x4), "r"(x5) : "memory");
  return x0;
#else
#error "call_kernel and the reaper's _start exist only for x86-64 and AArch64"
#endif
}

inline int64_t read_monotonic_time_us() {
  timespec time{};
  call_kernel(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1'000'000 + time.tv_nsec / 1000;
}

// A null-terminated string. Text beyond its capacity is dropped.
template <size_t kCapacity>
struct FixedString {
  FixedString() { bytes[0] = '\0'; }

  FixedString& append_text(std::string_view text) {
    for (size_t index = 0; index < text.size() && !is_full(); ++index) bytes[size++] = text[index];
    bytes[size] = '\0';
    return *this;
  }
  FixedString& append_number(long number) {
    if (number >= 10) append_number(number / 10);
    const char digit = static_cast<char>('0' + number % 10);
    return append_text({&digit, 1});
  }
  // `result` is that of a system call that has written at most kCapacity bytes to `bytes`.
  void set_size(long result) { bytes[size = std::max(result, 0L)] = '\0'; }

  bool is_full() const { return size == kCapacity; }
  const char* c_str() const { return bytes; }
  std::string_view get_view() const { return {bytes, size}; }

  size_t size = 0;
  char bytes[kCapacity + 1];
};

using Path = FixedString<4096>;

// An open file, which is closed at the end of its scope. After a failed open, every call on it fails.
class File {
 public:
  File(long directory, const char* path, int flags)
      : descriptor_(call_kernel(SYS_openat, directory, path, flags | O_CLOEXEC, 0644)) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    if (is_open()) call_kernel(SYS_close, descriptor_);
  }

  bool is_open() const { return descriptor_ >= 0; }
  // Returns -errno after a failed open.
  long get_descriptor() const { return descriptor_; }

  // Replaces `text` with the next bytes of the file, or with "" at its end or after an error.
  template <size_t kCapacity>
  void read_text(FixedString<kCapacity>& text) const {
    text.set_size(call_kernel(SYS_read, descriptor_, +text.bytes, kCapacity));
  }

  // Calls function(name) for each entry of this directory except "." and "..". Returns false after an error.
  template <typename Function>
  bool visit_entries(const Function& function) const {
    alignas(dirent64) char buffer[2048];
    while (true) {
      const long size_bytes = call_kernel(SYS_getdents64, descriptor_, +buffer, sizeof(buffer));
      if (size_bytes <= 0) return size_bytes == 0;
      for (const char* next = buffer; next < buffer + size_bytes;) {
        const char* const name = next + offsetof(dirent64, d_name);
        if (std::string_view(name) != "." && std::string_view(name) != "..") function(name);
        next += *reinterpret_cast<const uint16_t*>(next + offsetof(dirent64, d_reclen));
      }
    }
  }

 private:
  const long descriptor_;
};

// Calls fstatat(2). Returns 0 or -errno.
inline long read_file_status(long directory, const char* path, struct stat& status, int flags = 0) {
  return call_kernel(SYS_newfstatat, directory, path, &status, flags);
}

}  // namespace handoff::reaper
