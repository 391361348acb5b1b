#include "base/random.h"

#include <absl/strings/escaping.h>
#include <sys/random.h>
#include <unistd.h>

#include <cerrno>

#include "base/check.h"

namespace handoff {
namespace {

void fill_random(void* bytes, size_t byte_count) {
  for (size_t done = 0; done < byte_count;) {
    const ssize_t count = TEMP_FAILURE_RETRY(::getrandom(static_cast<char*>(bytes) + done, byte_count - done, 0));
    HANDOFF_CHECK(count > 0, "getrandom failed with errno={}", errno);
    done += count;
  }
}

}  // namespace

uint64_t generate_random_id() {
  uint64_t id = 0;
  while (id == 0) fill_random(&id, sizeof(id));
  return id;
}

std::string generate_random_hex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  fill_random(bytes.data(), byte_count);
  return absl::BytesToHexString(bytes);
}

}  // namespace handoff
