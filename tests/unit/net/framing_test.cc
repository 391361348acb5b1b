#include "net/framing.h"

#include <deque>

#include "../base/test_support.h"
#include "net/tls_session.h"

namespace handoff {
namespace {

struct TlsEnd {
  TlsEnd(std::optional<PeerRole> role, bool allow_plaintext = false)
      : session(TlsContext("secret"), role, allow_plaintext, &output) {}

  // Moves up to `max_bytes` of the peer's output into this end.
  absl::Status receive_from(TlsEnd& peer, size_t max_bytes = SIZE_MAX) {
    const std::string_view bytes = peer.output.get_bytes().substr(0, max_bytes);
    peer.output.consume_bytes(bytes.size());
    return session.process_input(bytes, plaintext);
  }

  ByteQueue output;
  ByteQueue plaintext;
  TlsSession session;
};

void run_handshake(TlsEnd& client, TlsEnd& server) {
  for (int flight = 0; flight < 2; ++flight) {
    ASSERT_OK(client.receive_from(server));
    ASSERT_OK(server.receive_from(client));
  }
  ASSERT_TRUE(client.session.is_established() && server.session.is_established());
}

TEST(FramingFuzzTest, FramesSurviveAnySegmentation) {
  for (int seed = 0; seed < 50; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    const auto draw_size = [&] { return random() % (2 << (random() % 17)); };
    TlsEnd client(PeerRole::kWorker), server(std::nullopt);
    run_handshake(client, server);
    std::deque<std::string> expected_frames;
    for (int step = 0; step < 100 || !client.output.empty(); ++step) {
      if (step < 100 && random() % 2 == 0) {
        const std::string& payload = expected_frames.emplace_back(generate_bytes(draw_size(), random()));
        ByteQueue frame;
        std::ranges::copy(payload, append_frame(frame, payload.size()).begin());
        client.session.encrypt_bytes(frame.get_bytes());
      }
      ASSERT_OK(server.receive_from(client, draw_size()));
      while (const auto frame = get_value(take_frame(server.plaintext, 1 << 20))) {
        ASSERT_TRUE(!expected_frames.empty() && *frame == expected_frames.front());
        expected_frames.pop_front();
      }
      server.plaintext.release_if_empty();
    }
    EXPECT_TRUE(expected_frames.empty());
  }
}

TEST(FramingFuzzTest, RandomHeadersNeverYieldOversizedFrame) {
  constexpr size_t kMaxPayloadBytes = 300;
  for (int seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    std::string bytes(random() % 600, '\0');
    for (char& byte : bytes) byte = random() % 8 == 0 ? random() % (1 << (random() % 9)) : 0;
    ByteQueue queue;
    queue.append_bytes(bytes);
    size_t parsed_bytes = 0;
    for (auto frame = take_frame(queue, kMaxPayloadBytes); frame.ok() && *frame;
         frame = take_frame(queue, kMaxPayloadBytes)) {
      ASSERT_LE((*frame)->size(), kMaxPayloadBytes) << "seed=" << seed;
      parsed_bytes += kFrameHeaderBytes + (*frame)->size();
    }
    ASSERT_EQ(parsed_bytes + queue.size(), bytes.size()) << "seed=" << seed;
  }
}

TEST(TlsSessionTest, RecordsAreEncryptedAndAnyChangedByteIsRejected) {
  const std::string message = "personal data";
  for (size_t index = 0, record_bytes = 1; index < record_bytes; ++index) {
    TlsEnd client(PeerRole::kWorker), server(std::nullopt);
    run_handshake(client, server);
    client.session.encrypt_bytes(message);
    std::string record(client.output.get_bytes());
    record_bytes = record.size();
    EXPECT_EQ(record.find(message), std::string::npos);
    record[index] ^= 1;
    server.session.process_input(record, server.plaintext).IgnoreError();  // A larger length is only incomplete.
    EXPECT_TRUE(server.plaintext.empty()) << "index=" << index;
  }
}

TEST(TlsSessionTest, ReplacesKeyAfterMaxRecordsWithoutReplyFromPeer) {
  TlsEnd client(PeerRole::kWorker), server(std::nullopt);
  run_handshake(client, server);
  size_t first_record_bytes = 0;
  std::vector<size_t> key_update_indexes;
  for (size_t index = 0; index < RecordLayer::kMaxRecordsPerKey + 10; ++index) {
    client.session.encrypt_bytes("x");
    if (index == 0) first_record_bytes = client.output.size();
    if (client.output.size() > first_record_bytes) key_update_indexes.push_back(index);
    ASSERT_OK(server.receive_from(client));
    ASSERT_EQ(server.plaintext.size(), index + 1);
  }
  EXPECT_EQ(key_update_indexes, std::vector{RecordLayer::kMaxRecordsPerKey});
  EXPECT_TRUE(server.output.empty());
}

TEST(TlsSessionTest, RecordedHandshakeCannotBeReplayed) {
  TlsEnd client(PeerRole::kWorker), server(std::nullopt), second_server(std::nullopt);
  std::string recording;
  for (int flight = 0; flight < 2; ++flight) {
    ASSERT_OK(client.receive_from(server));
    recording += client.output.get_bytes();
    ASSERT_OK(server.receive_from(client));
  }
  EXPECT_FALSE(second_server.session.process_input(recording, second_server.plaintext).ok());
  EXPECT_FALSE(second_server.session.is_established());
}

TEST(TlsSessionTest, PlaintextNeedsBothSidesAndCoversOnlyReplies) {
  for (const int switches : {0, 1, 2, 3}) {
    TlsEnd client(PeerRole::kData, switches & 1), server(std::nullopt, switches & 2);
    run_handshake(client, server);
    EXPECT_EQ(server.session.sends_plaintext(), switches == 3);
    EXPECT_EQ(client.session.receives_plaintext(), switches == 3);
    EXPECT_FALSE(client.session.sends_plaintext() || server.session.receives_plaintext());
  }
}

}  // namespace
}  // namespace handoff
