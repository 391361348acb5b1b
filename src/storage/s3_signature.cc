#include "storage/s3_signature.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "storage/http_socket.h"

namespace handoff {
namespace {

std::string compute_digest(const EVP_MD* algorithm, std::string_view bytes) {
  initialize_openssl();
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  auto* const output = reinterpret_cast<unsigned char*>(digest.data());
  HANDOFF_CHECK(EVP_Digest(bytes.data(), bytes.size(), output, nullptr, algorithm, nullptr) == 1, "EVP_Digest failed");
  return digest;
}

std::string compute_hmac(std::string_view key, std::string_view text) {
  std::string digest(EVP_MD_get_size(EVP_sha256()), '\0');
  HANDOFF_CHECK(HMAC(EVP_sha256(), key.data(), key.size(), reinterpret_cast<const unsigned char*>(text.data()),
                     text.size(), reinterpret_cast<unsigned char*>(digest.data()), nullptr) != nullptr,
                "HMAC failed");
  return digest;
}

}  // namespace

void sign_s3_request(const S3Credentials& credentials, std::string_view region, absl::Time time, HttpRequest* request) {
  const std::string timestamp = absl::FormatTime("%Y%m%dT%H%M%SZ", time, absl::UTCTimeZone());
  HttpHeaders& headers = request->headers;
  headers["host"] = request->url.authority;
  headers["x-amz-date"] = timestamp;
  if (!credentials.session_token.empty()) headers["x-amz-security-token"] = credentials.session_token;
  const std::string payload_hash = headers.try_emplace("x-amz-content-sha256", "UNSIGNED-PAYLOAD").first->second;
  std::string header_lines;
  std::string header_names;
  for (const auto& [name, value] : headers) {
    header_lines += fmt::format("{}:{}\n", name, value);
    header_names += (header_names.empty() ? "" : ";") + name;
  }
  const std::string_view target = request->url.path;
  const std::string_view path = target.substr(0, target.find('?'));
  const std::string_view query = target.substr(std::min(path.size() + 1, target.size()));
  const std::string request_digest = compute_digest(
      EVP_sha256(),
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request->method, path, query, header_lines, header_names, payload_hash));
  const std::string_view date = std::string_view(timestamp).substr(0, 8);
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", date, region);
  std::string key = "AWS4" + credentials.secret_access_key;
  for (const std::string_view text : {date, region, {"s3"}, {"aws4_request"}}) key = compute_hmac(key, text);
  const std::string signature = compute_hmac(
      key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope, absl::BytesToHexString(request_digest)));
  headers["authorization"] =
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{},SignedHeaders={},Signature={}", credentials.access_key_id, scope,
                  header_names, absl::BytesToHexString(signature));
}

std::string compute_content_md5(std::string_view body) { return absl::Base64Escape(compute_digest(EVP_md5(), body)); }

}  // namespace handoff
