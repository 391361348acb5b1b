// UBSan tests whether a vtable is readable by writing it to a new pipe. In a process without a free descriptor, as in
// the tests of that condition, it therefore reports a valid object as "invalid vptr". This omits only those checks.
#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <csetjmp>

namespace {

thread_local std::jmp_buf* running_check = nullptr;

}  // namespace

// The linker's --wrap dictates the names. The sanitizer's runtime holds no lock when it calls pipe.
// NOLINTBEGIN
extern "C" void __real___ubsan_handle_dynamic_type_cache_miss_abort(void* data, void* object, void* hash);

extern "C" void __wrap___ubsan_handle_dynamic_type_cache_miss_abort(void* data, void* object, void* hash) {
  const int error_number = errno;
  std::jmp_buf check;
  if (setjmp(check) == 0) {
    running_check = &check;
    __real___ubsan_handle_dynamic_type_cache_miss_abort(data, object, hash);
  }
  running_check = nullptr;
  errno = error_number;
}

extern "C" int pipe(int descriptors[2]) noexcept {
  const int result = ::pipe2(descriptors, 0);
  if (result != 0 && running_check != nullptr) std::longjmp(*running_check, 1);
  return result;
}
// NOLINTEND
