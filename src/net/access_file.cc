#include "net/access_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>

#include "base/file.h"
#include "base/random.h"

namespace handoff {
namespace {

// A file for one scheduler keeps the version that older programs read.
constexpr int64_t kSingleVersion = 1;
constexpr int64_t kGroupVersion = 2;
constexpr size_t kSecretBytes = 32;
constexpr off_t kMaxFileBytes = 65536;

absl::StatusOr<std::vector<Address>> parse_schedulers(const toml::table& table, bool is_group) {
  std::vector<std::string> texts;
  if (!is_group) {
    texts.push_back(table["scheduler"].value_or(std::string()));
  } else if (const toml::array* array = table["schedulers"].as_array()) {
    for (const toml::node& element : *array) texts.push_back(element.value_or(std::string()));
  }
  std::vector<Address> addresses;
  for (const std::string& text : texts) {
    HANDOFF_ASSIGN_OR_RETURN(addresses.emplace_back(), parse_address(text));
  }
  HANDOFF_RETURN_IF_ERROR(check_scheduler_addresses(addresses));
  return addresses;
}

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
  if (*version != kSingleVersion && *version != kGroupVersion) {
    return absl::InvalidArgumentError(
        fmt::format("version={} is not supported; this program reads up to version={}", *version, kGroupVersion));
  }
  const bool is_group = *version == kGroupVersion;
  const absl::StatusOr<std::vector<Address>> schedulers = parse_schedulers(table, is_group);
  HANDOFF_RETURN_IF_ERROR(add_context(schedulers.status(), is_group ? "key \"schedulers\"" : "key \"scheduler\""));
  const std::string secret = table["secret"].value_or(std::string());
  if (secret.size() != 2 * kSecretBytes || !std::ranges::all_of(secret, absl::ascii_isxdigit)) {
    return absl::InvalidArgumentError(fmt::format("key \"secret\" must be {} hexadecimal digits", 2 * kSecretBytes));
  }
  return Access{*schedulers, absl::AsciiStrToLower(secret)};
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

absl::Status check_scheduler_addresses(const std::vector<Address>& schedulers) {
  if (schedulers.size() != 1 && schedulers.size() != kGroupSize) {
    return absl::InvalidArgumentError(
        fmt::format("expected 1 scheduler or a group of {}, and got {}", kGroupSize, schedulers.size()));
  }
  for (const Address& address : schedulers) {
    if (std::ranges::count(schedulers, address) == 1) continue;
    return absl::InvalidArgumentError(fmt::format("{} is listed more than once", format_address(address)));
  }
  return absl::OkStatus();
}

Access generate_access(std::vector<Address> schedulers) {
  return {std::move(schedulers), generate_random_hex(kSecretBytes)};
}

absl::Status write_access_file(const std::filesystem::path& named_path, const Access& access, bool follows_link) {
  // Those who read the target of a link must get the new addresses too.
  std::error_code error;
  const std::filesystem::path path =
      follows_link && is_symlink(named_path, error) ? canonical(named_path, error) : named_path;
  if (path.empty() || is_other(path, error)) {
    return absl::InvalidArgumentError(
        fmt::format("{} is neither a regular file nor a link to one", named_path.string()));
  }
  const std::string text = fmt::format(
      "# handoff access file. Whoever can read it can run commands on every worker.\n"
      "version = {}\n{}\nsecret = \"{}\"\n",
      access.is_group() ? kGroupVersion : kSingleVersion,
      access.is_group() ? fmt::format("schedulers = [\"{}\"]", format_addresses(access.schedulers, "\", \""))
                        : fmt::format("scheduler = \"{}\"", format_address(access.schedulers.front())),
      access.secret);
  // Root may rewrite the file of a service's user.
  struct stat previous = {};
  const bool keeps_owner = ::lstat(path.c_str(), &previous) == 0 && S_ISREG(previous.st_mode) && ::geteuid() == 0;
  HANDOFF_RETURN_IF_ERROR(replace_file_durably(path, text));
  if (keeps_owner && ::lchown(path.c_str(), previous.st_uid, previous.st_gid) != 0)
    return absl::ErrnoToStatus(errno, fmt::format("cannot give {} back to uid={}", path.string(), previous.st_uid));
  return absl::OkStatus();
}

absl::StatusOr<Access> read_access_file(const std::filesystem::path& path) {
  absl::StatusOr<Access> access = check_and_parse_access(path);
  HANDOFF_RETURN_IF_ERROR(add_context(access.status(), "access file " + path.string()));
  access->path = path;
  return access;
}

Access reload_access(const Access& access) {
  // A pipe, as from the shell's process substitution, cannot be read again.
  if (std::error_code error; !is_regular_file(access.path, error)) return access;
  const absl::StatusOr<Access> reloaded = read_access_file(access.path);
  return reloaded.ok() && reloaded->secret == access.secret ? *reloaded : access;
}

}  // namespace handoff
