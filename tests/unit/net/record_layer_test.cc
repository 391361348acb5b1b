// Compares the record layer and the cipher with OpenSSL's.
#include "net/record_layer.h"

#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include "../base/test_support.h"
#include "net/tls_session.h"

namespace handoff {
namespace {

TEST(AesGcmTest, ImplementationsAgreeAndRejectChangedMessages) {
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937 random(seed);
    const std::string key = generate_bytes(AesGcm::kKeyBytes, seed);
    const AesGcm::Nonce nonce = {static_cast<unsigned char>(seed), 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
    const std::string text = generate_bytes(seed < 1000 ? seed : random() % 17'000, seed);
    const size_t split_index = random() % (text.size() + 1);
    const std::array parts = {std::string_view(text).substr(0, split_index),
                              std::string_view(text).substr(split_index)};
    std::vector<std::string> messages;
    for (const bool prefers_openssl : {false, true}) {
      const auto cipher = AesGcm::create(as_unsigned(key), prefers_openssl);
      std::string message(text.size() + AesGcm::kTagBytes, 0), output(text.size(), 0);
      cipher->encrypt_message(nonce, "12345", parts, message.data());
      messages.push_back(message);
      ASSERT_TRUE(cipher->decrypt_message(nonce, "12345", message, output.data()));
      ASSERT_EQ(output, text);
      ASSERT_FALSE(cipher->decrypt_message(nonce, "12346", message, output.data()));
      message[random() % message.size()] ^= 1 << random() % 8;
      ASSERT_FALSE(cipher->decrypt_message(nonce, "12345", message, output.data()));
    }
    ASSERT_EQ(messages[0], messages[1]);
  }
}

// Connects a plain OpenSSL client to a TlsSession.
class RecordLayerTest : public testing::Test {
 protected:
  void SetUp() override {
    SSL_set_bio(client_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_psk_client_callback(
        client_.get(), [](SSL*, const char*, char* identity, unsigned identity_capacity, unsigned char* key, unsigned) {
          const std::string_view label = "handoff TLS pre-shared key 1";
          std::snprintf(identity, identity_capacity, "handoff/1/data");
          unsigned key_bytes = 0;
          HMAC(EVP_sha256(), "secret", 6, as_unsigned(label), label.size(), key, &key_bytes);
          return key_bytes;
        });
    for (int flight = 0; flight < 2; ++flight) {
      SSL_connect(client_.get());
      ASSERT_OK(server_.process_input(take_client_output(), plaintext_));
      deliver_server_output();
    }
    ASSERT_TRUE(server_.is_established());
  }

  std::string take_client_output() {
    std::string bytes(BIO_pending(SSL_get_wbio(client_.get())), 0);
    BIO_read(SSL_get_wbio(client_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  void deliver_server_output() {
    BIO_write(SSL_get_rbio(client_.get()), output_.get_bytes().data(), static_cast<int>(output_.size()));
    output_.consume_bytes(output_.size());
  }

  std::string encrypt_on_client(const std::string& text) {
    EXPECT_EQ(SSL_write(client_.get(), text.data(), static_cast<int>(text.size())), text.size());
    return take_client_output();
  }

  const TlsContext tls_{"secret"};
  const std::shared_ptr<SSL_CTX> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  const std::shared_ptr<SSL> client_{SSL_new(context_.get()), SSL_free};
  ByteQueue output_;
  ByteQueue plaintext_;
  TlsSession server_{tls_, std::nullopt, false, &output_};
};

TEST_F(RecordLayerTest, OpenSslReadsRecordsAcrossAKeyUpdate) {
  std::string expected = generate_bytes(100'000, 1);
  server_.encrypt_bytes(expected);
  for (size_t index = 0; index < RecordLayer::kMaxRecordsPerKey; ++index) {
    expected += static_cast<char>(index);
    server_.encrypt_bytes({&expected.back(), 1});
  }
  // Each record has 22 bytes of overhead. The first 100,000 bytes take 7 records, and the KeyUpdate has 5 bytes.
  EXPECT_EQ(output_.size(), expected.size() + 22 * (7 + RecordLayer::kMaxRecordsPerKey + 1) + 5);
  deliver_server_output();
  std::string received(expected.size(), 0);
  for (size_t offset = 0, count = 0; offset < received.size(); offset += count) {
    ASSERT_TRUE(SSL_read_ex(client_.get(), received.data() + offset, received.size() - offset, &count));
  }
  EXPECT_TRUE(received == expected);
}

TEST_F(RecordLayerTest, ReadsOpenSslRecordsWithPaddingAndKeyUpdates) {
  std::mt19937 random(1);
  for (int index = 0; index < 200; ++index) {
    if (index % 7 == 0) SSL_key_update(client_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_set_block_padding(client_.get(), index % 2 * 512);
    const std::string text = generate_bytes(random() % 40'000, index) + std::string(1 + index % 3, 0);
    const std::string records = encrypt_on_client(text);
    for (size_t offset = 0, size_bytes = 0; offset < records.size(); offset += size_bytes) {
      size_bytes = 1 + random() % (2 << random() % 15);
      ASSERT_OK(server_.process_input(std::string_view(records).substr(offset, size_bytes), plaintext_));
    }
    ASSERT_TRUE(plaintext_.get_bytes() == text) << "index=" << index;
    plaintext_.consume_bytes(text.size());
  }
}

TEST_F(RecordLayerTest, RejectsARepeatedRecord) {
  const std::string record = encrypt_on_client("once");
  EXPECT_FALSE(server_.process_input(record + record, plaintext_).ok());
  EXPECT_EQ(plaintext_.get_bytes(), "once");
}

TEST_F(RecordLayerTest, RejectsARecordAfterAGap) {
  encrypt_on_client("first");
  EXPECT_FALSE(server_.process_input(encrypt_on_client("second"), plaintext_).ok());
  EXPECT_TRUE(plaintext_.empty());
}

TEST_F(RecordLayerTest, RejectsARecordWithoutATag) {
  EXPECT_FALSE(server_.process_input({"\x17\3\3\0\0", 5}, plaintext_).ok());
}

TEST_F(RecordLayerTest, RejectsAnOversizedRecordAtItsHeader) {
  ASSERT_OK(server_.process_input("\x17\3\3\x40", plaintext_));
  EXPECT_EQ(server_.process_input("\x12", plaintext_),
            absl::UnavailableError("TLS error: a record has size_bytes=16407, above the limit of 16406"));
}

TEST_F(RecordLayerTest, ReportsAnAlert) {
  SSL_shutdown(client_.get());
  EXPECT_EQ(server_.process_input(take_client_output(), plaintext_),
            absl::UnavailableError("TLS error: unexpected record with content_type=21"));
}

}  // namespace
}  // namespace handoff
