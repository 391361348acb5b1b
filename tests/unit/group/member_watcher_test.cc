#include "discovery/member_watcher.h"

#include <gmock/gmock.h>

#include "../base/test_support.h"
#include "net/listener.h"
#include "protocol/ids.h"

namespace handoff {
namespace {

TEST(MemberWatcherTest, MemberIgnoresAMemberOfAnotherRelease) {
  for (const uint32_t version : {0U, kProtocolVersion}) {
    asio::io_context io_context;
    const TlsContext tls("secret");
    pb::MemberStatus status;
    status.set_member_index(1);
    status.set_is_current(true);
    status.set_is_voter(true);
    status.set_protocol_version(version);
    std::vector<std::shared_ptr<Connection>> connections;
    const auto send_status = [&](std::shared_ptr<Connection> connection) {
      connection->set_callbacks({.on_frame = [&, peer = connection.get()](std::string_view) {
        peer->send_frame(status.SerializeAsString());
      }});
      connections.push_back(std::move(connection));
    };
    const auto listener = get_value(Listener::listen(io_context, tls, {"127.0.0.1", 0}, send_status));
    const Address& address = listener->get_address();
    const MemberWatcher watcher(io_context, tls, {.schedulers = {address, address, address}}, {.own_index = 0});
    const auto is_refused = [&] {
      return get_message(watcher.get_error(1)).find("another release") != std::string::npos;
    };
    while (watcher.get_status(1) == nullptr && !is_refused()) io_context.run_one();
    EXPECT_EQ(is_refused(), version != kProtocolVersion);
    EXPECT_EQ(describe_member(address, &status).state(), version == kProtocolVersion ? "follower" : "incompatible");
  }
}

}  // namespace
}  // namespace handoff
