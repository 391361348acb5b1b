#include "net/access_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <toml++/toml.h>

#include <algorithm>

#include "base/file.h"
#include "base/random.h"

namespace handoff {
namespace {

constexpr int64_t kAccessFileVersion = 1;
constexpr size_t kSecretBytes = 32;
constexpr off_t kMaxFileBytes = 65536;

// No error quotes the text, which holds the secret.
absl::StatusOr<Access> parse_access(std::string_view text) {
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(fmt::format("line {} is not valid TOML", error.source().begin.line));
  }
  const std::optional<int64_t> version = table["version"].value_exact<int64_t>();
  if (!version)
    return absl::InvalidArgumentError("key \"version\" is missing; create the file with `handoff access create`");
  if (*version != kAccessFileVersion) {
    return absl::InvalidArgumentError(
        fmt::format("version={} is not supported; this program reads version={}", *version, kAccessFileVersion));
  }
  const absl::StatusOr<Address> scheduler = parse_address(table["scheduler"].value_or(std::string()));
  HANDOFF_RETURN_IF_ERROR(add_context(scheduler.status(), "key \"scheduler\""));
  const std::string secret = table["secret"].value_or(std::string());
  if (secret.size() != 2 * kSecretBytes || !std::ranges::all_of(secret, absl::ascii_isxdigit)) {
    return absl::InvalidArgumentError(fmt::format("key \"secret\" must be {} hexadecimal digits", 2 * kSecretBytes));
  }
  return Access{{*scheduler}, absl::AsciiStrToLower(secret)};
}

absl::StatusOr<Access> check_and_parse_access(const std::filesystem::path& path) {
  struct stat attributes;
  if (::stat(path.c_str(), &attributes) != 0) return make_errno_status(errno, "cannot be read");
  if (S_ISDIR(attributes.st_mode) || attributes.st_size > kMaxFileBytes) {
    return absl::InvalidArgumentError(fmt::format("expected a file of at most {} bytes", kMaxFileBytes));
  }
  if ((attributes.st_mode & 0066) != 0) {
    return absl::PermissionDeniedError(
        fmt::format("mode {:04o} exposes the cluster secret to other users; run chmod 600 {}",
                    attributes.st_mode & 07777, path.native()));
  }
  HANDOFF_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  return parse_access(text);
}

}  // namespace

Access generate_access(std::vector<Address> schedulers) {
  return {std::move(schedulers), generate_random_hex(kSecretBytes)};
}

absl::Status write_access_file(const std::filesystem::path& path, const Access& access) {
  const std::string text = fmt::format(
      "# handoff access file. Whoever can read it can run commands on every worker.\n"
      "version = {}\nscheduler = \"{}\"\nsecret = \"{}\"\n",
      kAccessFileVersion, format_address(access.schedulers.front()), access.secret);
  return replace_file_durably(path, text);
}

absl::StatusOr<Access> read_access_file(const std::filesystem::path& path) {
  absl::StatusOr<Access> access = check_and_parse_access(path);
  HANDOFF_RETURN_IF_ERROR(add_context(access.status(), "access file " + path.string()));
  return access;
}

}  // namespace handoff
