// Lookups beside one whose name server does not answer. The linker routes getaddrinfo through this file.
#include "net/async_resolver.h"

#include <gtest/gtest.h>
#include <netdb.h>
#include <unistd.h>

#include <atomic>
#include <optional>
#include <set>
#include <thread>

namespace handoff {
namespace {

constexpr const char* kSilentHost = "silent.invalid";
constexpr const char* kHealthyHost = "healthy.invalid";
constexpr auto kTimeout = std::chrono::seconds(20);

std::atomic<bool> is_server_silent = false;
std::atomic<int> silent_lookup_count = 0;
std::atomic<pid_t> last_lookup_thread_id = 0;

class AsyncResolverTest : public testing::Test {
 protected:
  void SetUp() override {
    is_server_silent = true;
    silent_lookup_count = 0;
  }
  void TearDown() override { is_server_silent = false; }
};

TEST_F(AsyncResolverTest, SilentLookupDelaysNoOtherAndIsShared) {
  asio::io_context io_context;
  int failure_count = 0;
  for (int index = 0; index < 5; ++index) {
    resolve_address_async(io_context, {kSilentHost, 1},
                          [&](const Endpoints& result) { failure_count += !result.ok(); });
  }
  std::optional<Endpoints> healthy;
  resolve_address_async(io_context, {kHealthyHost, 2}, [&](const Endpoints& result) { healthy = result; });
  io_context.run_one_for(kTimeout);
  is_server_silent = false;
  ASSERT_TRUE(healthy && healthy->ok());
  EXPECT_EQ((*healthy)->at(0), Endpoint(asio::ip::address_v4::loopback(), 2));
  EXPECT_EQ(failure_count, 0);
  io_context.run();
  EXPECT_EQ(failure_count, 5);
  EXPECT_EQ(silent_lookup_count, 1);
}

// A worker must be able to reconnect after its tasks have reached RLIMIT_NPROC.
TEST_F(AsyncResolverTest, LaterLookupsNeedNoNewThread) {
  asio::io_context io_context;
  std::set<pid_t> thread_ids;
  for (int index = 0; index < 3; ++index) {
    resolve_address_async(io_context, {kHealthyHost, 2}, [&](const Endpoints& result) { EXPECT_TRUE(result.ok()); });
    io_context.restart();
    ASSERT_EQ(io_context.run(), 1);
    thread_ids.insert(last_lookup_thread_id);
  }
  EXPECT_EQ(thread_ids.size(), 1);
}

TEST_F(AsyncResolverTest, DestructionDropsTheCallbackOfASilentLookup) {
  const auto resource = std::make_shared<int>();
  {
    asio::io_context io_context;
    resolve_address_async(io_context, {kSilentHost, 1}, [resource](const Endpoints&) { ADD_FAILURE(); });
    while (silent_lookup_count == 0) std::this_thread::yield();
  }
  EXPECT_EQ(resource.use_count(), 1);
}

}  // namespace
}  // namespace handoff

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __real_getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** result);

extern "C" int __wrap_getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** result) {
  const std::string_view name = host != nullptr ? host : "";
  if (name == handoff::kHealthyHost) handoff::last_lookup_thread_id = ::gettid();
  if (name != handoff::kSilentHost)
    return __real_getaddrinfo(name == handoff::kHealthyHost ? "127.0.0.1" : host, service, hints, result);
  ++handoff::silent_lookup_count;
  while (handoff::is_server_silent) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return EAI_AGAIN;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
