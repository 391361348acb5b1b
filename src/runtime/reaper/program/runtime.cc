#include "runtime/reaper/program/runtime.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstring>

#include "runtime/reaper/system.h"

namespace handoff::reaper {

void exit_process(int exit_code) {
  while (true) call_kernel(SYS_exit_group, exit_code);
}

void exit_with_error(std::string_view operation, long result) {
  Path line;
  line.append_text("handoff: the reaper cannot ").append_text(operation);
  line.append_text(": errno=").append_number(-result).append_text("\n");
  call_kernel(SYS_write, STDERR_FILENO, line.c_str(), line.size);
  exit_process(125);
}

void* allocate_bytes(size_t size_bytes, bool is_shared) {
  const long address = call_kernel(SYS_mmap, 0, size_bytes, PROT_READ | PROT_WRITE,
                                   MAP_ANONYMOUS | (is_shared ? MAP_SHARED : MAP_PRIVATE), -1, 0);
  if (address < 0) exit_with_error("allocate memory", address);
  return reinterpret_cast<void*>(address);
}

const char* join_text(std::initializer_list<std::string_view> parts) {
  size_t size_bytes = 1;
  for (const std::string_view part : parts) size_bytes += part.size();
  char* const text = static_cast<char*>(allocate_bytes(size_bytes));
  char* end = text;
  for (const std::string_view part : parts) {
    for (const char character : part) *end++ = character;
  }
  return text;
}

// The kernel starts a program with argc, the arguments and the variables on its stack.
extern "C" [[noreturn]] [[gnu::used]] void start_program(const long* stack) {
  const auto* const arguments = reinterpret_cast<const char* const*>(stack + 1);
  run_reaper(arguments, arguments + stack[0] + 1);
}

}  // namespace handoff::reaper

#if defined(__x86_64__)
asm(".text\n.globl _start\n_start: mov %rsp, %rdi\ncall start_program");
#else
asm(".text\n.globl _start\n_start: mov x0, sp\nbl start_program");
#endif

// The compiler and std::string_view call these. C++ declares memchr with overloads, so its definition has another name.
extern "C" {

void* memset(void* target, int byte, size_t size_bytes) noexcept {
  for (size_t index = 0; index < size_bytes; ++index) static_cast<char*>(target)[index] = static_cast<char>(byte);
  return target;
}

void* memcpy(void* target, const void* source, size_t size_bytes) noexcept {
  for (size_t index = 0; index < size_bytes; ++index)
    static_cast<char*>(target)[index] = static_cast<const char*>(source)[index];
  return target;
}

int memcmp(const void* left, const void* right, size_t size_bytes) noexcept {
  int difference = 0;
  for (size_t index = 0; index < size_bytes && difference == 0; ++index)
    difference = static_cast<const uint8_t*>(left)[index] - static_cast<const uint8_t*>(right)[index];
  return difference;
}

size_t strlen(const char* text) noexcept {
  size_t length = 0;
  while (text[length] != '\0') ++length;
  return length;
}

const char* find_byte(const char* bytes, int byte, size_t size_bytes) asm("memchr");
const char* find_byte(const char* bytes, int byte, size_t size_bytes) {
  for (size_t index = 0; index < size_bytes; ++index) {
    if (bytes[index] == static_cast<char>(byte)) return bytes + index;
  }
  return nullptr;
}
}
