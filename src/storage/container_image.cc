#include "storage/container_image.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <openssl/sha.h>
#include <rapidjson/document.h>
#include <sys/stat.h>

#include <filesystem>
#include <regex>

#include "base/checksum.h"
#include "base/file_time.h"
#include "storage/environment_variables.h"
#include "storage/http_client.h"
#include "storage/ranged_download.h"
#include "storage/retry.h"
#include "storage/source_version.h"
#include "storage/storage_errors.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectoryVersionPrefix = "directory:";
constexpr size_t kMaxReferenceBytes = 1000;
constexpr int kMaxRequestCount = 8;  // For one manifest, with redirects and a login.
constexpr char kManifestTypes[] =
    "application/vnd.oci.image.index.v1+json, application/vnd.oci.image.manifest.v1+json, "
    "application/vnd.docker.distribution.manifest.list.v2+json, application/vnd.docker.distribution.manifest.v2+json";
constexpr char kDigestPattern[] = "sha256:[0-9a-f]{64}";

// Returns the value of NAME="VALUE" in a WWW-Authenticate header.
std::string find_challenge_parameter(std::string_view challenge, std::string_view name) {
  const size_t name_offset = challenge.find(fmt::format("{}=\"", name));
  if (name_offset == std::string_view::npos) return "";
  challenge.remove_prefix(name_offset + name.size() + 2);
  return std::string(challenge.substr(0, challenge.find('"')));
}

absl::Status describe_refusal(const HttpResponse& response) {
  const absl::StatusCode code = convert_http_status(response.status_code);
  const std::string_view cause =
      code == absl::StatusCode::kNotFound ? "has no such image"
      : code == absl::StatusCode::kPermissionDenied
          ? "has no such image, or needs APPTAINER_DOCKER_USERNAME and APPTAINER_DOCKER_PASSWORD"
          : "has not sent the manifest";
  return {code, fmt::format("the registry {} (HTTP status {})", cause, response.status_code)};
}

// Returns the Authorization header that answers the 401 `response`.
absl::StatusOr<std::string> log_in(HttpClient& client, const ImageReference& reference, const HttpResponse& response) {
  std::string basic_header;
  if (const std::string user = get_first_variable({"APPTAINER_DOCKER_USERNAME"}); !user.empty())
    basic_header = "Basic " + absl::Base64Escape(user + ":" + get_first_variable({"APPTAINER_DOCKER_PASSWORD"}));
  const std::string challenge(response.get_header("www-authenticate"));
  if (!absl::StartsWithIgnoreCase(challenge, "Bearer ")) {
    if (basic_header.empty()) return describe_refusal(response);
    return basic_header;
  }
  const std::string realm = find_challenge_parameter(challenge, "realm");
  HttpRequest request;
  HANDOFF_ASSIGN_OR_RETURN(
      request.url,
      parse_url(fmt::format("{}{}service={}&scope=repository:{}:pull", realm,
                            realm.find('?') == std::string::npos ? '?' : '&',
                            escape_url_text(find_challenge_parameter(challenge, "service")), reference.repository)));
  if (!request.url.is_http() || (request.url.scheme != UrlScheme::kHttps && !reference.is_on_loopback()))
    return absl::PermissionDeniedError(fmt::format("the registry's login URL {} is not https://", describe_url(realm)));
  if (!basic_header.empty()) request.headers["authorization"] = basic_header;
  HANDOFF_ASSIGN_OR_RETURN(const HttpResponse reply, client.send_request(request));
  if (!reply.is_success()) return describe_refusal(reply);
  rapidjson::Document document;
  document.Parse<rapidjson::kParseIterativeFlag>(reply.body.c_str());
  for (const char* key : {"token", "access_token"}) {
    if (!document.IsObject() || !document.HasMember(key) || !document[key].IsString()) continue;
    const std::string token = document[key].GetString();
    if (token.find_first_of("\r\n") == std::string::npos) return "Bearer " + token;
  }
  return absl::PermissionDeniedError("the registry's login reply has no token");
}

std::string compute_digest(const std::string& manifest) {
  initialize_openssl();
  unsigned char hash[SHA256_DIGEST_LENGTH];
  ::SHA256(reinterpret_cast<const unsigned char*>(manifest.data()), manifest.size(), hash);
  return fmt::format("sha256:{:02x}", fmt::join(hash, ""));
}

absl::StatusOr<std::string> send_manifest_request(HttpClient& client, const ImageReference& reference) {
  // Unlike a GET, a HEAD does not count towards Docker Hub's limit of pulls.
  HttpRequest request{.method = "HEAD",
                      .url = {reference.is_on_loopback() ? UrlScheme::kHttp : UrlScheme::kHttps, reference.authority,
                              fmt::format("/v2/{}/manifests/{}", reference.repository,
                                          reference.digest.empty() ? reference.tag : reference.digest)},
                      .headers = {{"accept", kManifestTypes}}};
  for (int request_count = 0; request_count < kMaxRequestCount; ++request_count) {
    HANDOFF_ASSIGN_OR_RETURN(const HttpResponse response, client.send_request(request));
    const std::string_view location = response.get_header("location");
    if (response.is_success()) {
      if (request.method == "GET") return compute_digest(response.body);
      std::string digest(response.get_header("docker-content-digest"));
      if (std::regex_match(digest, std::regex(kDigestPattern))) return digest;
      request.method = "GET";
    } else if (response.status_code == 401 && !request.headers.contains("authorization")) {
      HANDOFF_ASSIGN_OR_RETURN(request.headers["authorization"], log_in(client, reference, response));
    } else if (response.status_code / 100 == 3 && location.starts_with('/')) {
      request.url.path = location;
    } else if (response.status_code / 100 == 3 && location.starts_with("https://")) {
      HANDOFF_ASSIGN_OR_RETURN(request.url, parse_url(location));
      request.headers.erase("authorization");
    } else {
      return describe_refusal(response);
    }
  }
  return absl::PermissionDeniedError(
      fmt::format("the registry has not sent the manifest after {} requests", kMaxRequestCount));
}

// The hashes are summed, because the order of a directory's entries differs between machines.
absl::StatusOr<std::string> read_directory_version(const std::string& path, const ProgressCallback& on_progress) {
  uint64_t sum = 0;
  size_t entry_count = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(path, fs::directory_options::skip_permission_denied, error);
       !error && entry != end(entry); entry.increment(error)) {
    HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
    if (++entry_count > kMaxSourceEntryCount) return describe_long_listing(path, kMaxSourceEntryCount);
    const std::string& entry_path = entry->path().native();
    struct stat status;
    if (::lstat(entry_path.c_str(), &status) != 0) return make_errno_status(errno, entry_path);
    std::string description = fmt::format("{}{}{}", entry_path.substr(path.size()), '\0', status.st_mode);
    if (S_ISREG(status.st_mode)) description += fmt::format(" {} {}", status.st_size, get_modification_time(status));
    if (std::error_code link_error; S_ISLNK(status.st_mode)) description += fs::read_symlink(entry_path, link_error);
    sum += hash_bytes(description).low;
    on_progress();
  }
  if (error) return make_errno_status(error.value(), path);
  return fmt::format("{}{:016x}", kDirectoryVersionPrefix, sum);
}

}  // namespace

bool ImageReference::is_on_loopback() const {
  const std::string host = authority.substr(0, authority.find(':'));
  return host == "localhost" || std::regex_match(host, std::regex(R"(127(\.\d+){3})"));
}

absl::StatusOr<ImageReference> parse_image_reference(std::string_view location) {
  // As in Docker, the first component is a host if it has a dot or a port, or is localhost.
  static const std::regex kPattern(fmt::format(R"(docker://(?:(localhost|[\w-]+(?:\.[\w-]+)+|[\w.-]+:\d+)/)?)"
                                               R"(([a-z0-9][a-z0-9._-]*(?:/[a-z0-9][a-z0-9._-]*)*))"
                                               R"((?::(\w[\w.-]*))?(?:@({}))?)",
                                               kDigestPattern));
  std::match_results<std::string_view::const_iterator> match;
  if (location.size() > kMaxReferenceBytes || !std::regex_match(location.begin(), location.end(), match, kPattern)) {
    return absl::InvalidArgumentError(
        "it does not have the form docker://[HOST[:PORT]/]NAME[:TAG][@sha256:DIGEST], with NAME in lowercase");
  }
  ImageReference reference{match[1], match[2], match[3].matched ? match[3].str() : "latest", match[4]};
  if (reference.authority.empty() || reference.authority == "docker.io" || reference.authority == "index.docker.io") {
    reference.authority = "registry-1.docker.io";
    if (reference.repository.find('/') == std::string::npos) reference.repository.insert(0, "library/");
  }
  return reference;
}

absl::StatusOr<std::string> request_image_digest(const ImageReference& reference, const StorageConfig& config) {
  HttpClient client("", config.idle_timeout_us);
  return retry_while_unavailable(config.retry_timeout_us, [&] { return send_manifest_request(client, reference); });
}

absl::StatusOr<std::string> read_image_version(const std::string& path) {
  const auto version = std::make_shared<std::string>();
  const absl::Status status =
      run_with_progress_timeout(kMountTimeoutUs, [version, path](const ProgressCallback& on_progress) {
        struct stat status;
        if (::stat(path.c_str(), &status) != 0 || ::access(path.c_str(), R_OK) != 0)
          return make_errno_status(errno, path);
        if (S_ISDIR(status.st_mode)) {
          HANDOFF_ASSIGN_OR_RETURN(*version, read_directory_version(path, on_progress));
        } else if (S_ISREG(status.st_mode)) {
          *version = fmt::format("file:{}-{}", status.st_size, get_modification_time(status));
        } else {
          return absl::InvalidArgumentError(path + " is neither a regular file nor a directory");
        }
        return absl::OkStatus();
      });
  if (absl::IsDeadlineExceeded(status))
    return make_storage_error(absl::StatusCode::kUnavailable, path, get_message(status));
  HANDOFF_RETURN_IF_ERROR(status);
  return *version;
}

bool is_directory_image(const pb::VersionedSource& image) {
  return image.version().starts_with(kDirectoryVersionPrefix);
}

std::string format_pinned_image(const pb::VersionedSource& image) {
  if (!is_registry_image(image.location())) return image.location();
  // Apptainer refuses a tag beside a digest. The name keeps its spelling, by which Apptainer finds credentials.
  std::string name = image.location().substr(0, image.location().find('@'));
  name.resize(std::min(name.size(), name.find(':', name.rfind('/'))));
  return name + "@" + image.version();
}

std::string describe_image(const pb::VersionedSource& image) {
  if (image.location().ends_with(image.version())) return image.location();
  return fmt::format("{} ({})", image.location(), image.version());
}

}  // namespace handoff
