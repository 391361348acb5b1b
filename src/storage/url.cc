#include "storage/url.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/utf8.h"

namespace handoff {
namespace {

constexpr std::string_view kSeparator = "://";
constexpr size_t kMaxKeyBytes = 1024;

bool has_only(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](char character) {
    return absl::ascii_isalnum(character) || punctuation.find(character) != punctuation.npos;
  });
}

std::string get_scheme_name(std::string_view url) {
  return absl::AsciiStrToLower(std::string(url.substr(0, url.find(kSeparator))));
}

}  // namespace

bool is_url(std::string_view text) {
  const size_t length = text.find(kSeparator);
  return length != text.npos && absl::ascii_isalpha(text[0]) && has_only(text.substr(0, length), "+-.");
}

bool has_scheme(std::string_view text, UrlScheme scheme) {
  constexpr std::string_view kNames[] = {"file", "s3", "http", "https"};  // In the order of UrlScheme.
  return is_url(text) && get_scheme_name(text) == kNames[static_cast<size_t>(scheme)];
}

bool is_http_url(std::string_view text) {
  return has_scheme(text, UrlScheme::kHttp) || has_scheme(text, UrlScheme::kHttps);
}

std::string normalize_url(std::string_view text) {
  if (!is_url(text)) return std::string(text);
  const std::string scheme = get_scheme_name(text);
  return scheme + std::string(text.substr(0, text.find_last_not_of('/') + 1).substr(scheme.size()));
}

std::string fold_s3_url(std::string_view text) {
  std::string url = normalize_url(text);
  const auto is_repeated_slash = [](char left, char right) { return left == '/' && right == '/'; };
  const size_t bucket_index = std::min(url.size(), url.find(':') + kSeparator.size());
  url.erase(std::unique(url.begin() + bucket_index, url.end(), is_repeated_slash), url.end());
  return url;
}

absl::StatusOr<Url> parse_url(std::string_view text) {
  const auto refuse = [&](std::string_view cause) {
    return absl::InvalidArgumentError(fmt::format("invalid URL {}: {}", describe_url(text), cause));
  };
  const std::string scheme = is_url(text) ? get_scheme_name(text) : "";
  if (scheme != "file" && scheme != "s3" && !is_http_url(text))
    return refuse("it must start with s3://, https://, http:// or file:///");
  if (text.find('\0') != text.npos) return refuse("it contains a null byte");
  const std::string_view rest = text.substr(scheme.size() + kSeparator.size());
  const std::string authority(rest.substr(0, rest.find_first_of(is_http_url(text) ? "/?#" : "/")));
  std::string_view path = rest.substr(authority.size());
  if (scheme == "file") {
    if (!authority.empty() || path.empty()) return refuse("write file:///PATH, with three slashes");
    return Url{UrlScheme::kFile, "", std::string(path)};
  }
  if (authority.find('@') != authority.npos) return refuse("it must not contain a user or a password");
  if (scheme == "s3") {
    if (authority.empty() || !has_only(authority, "-._"))
      return refuse("a bucket name consists of letters, digits, '-', '.' and '_'");
    if (!path.empty()) path.remove_prefix(1);
    if (path.size() > kMaxKeyBytes) return refuse(fmt::format("the key is longer than {} bytes", kMaxKeyBytes));
    if (replace_invalid_utf8(path) != path) return refuse("the key is not valid UTF-8");
    return Url{UrlScheme::kS3, authority, std::string(path)};
  }
  if (authority.empty() || !has_only(authority, "-._:[]")) return refuse("it has no valid host name");
  path = path.substr(0, path.find('#'));
  return Url{scheme == "http" ? UrlScheme::kHttp : UrlScheme::kHttps, authority,
             (path.starts_with('/') ? "" : "/") + escape_url_text(path, "%/?:@!$&'()*+,;=")};
}

std::string join_url(std::string_view directory_url, std::string_view relative_path) {
  return fmt::format("{}{}{}", directory_url, directory_url.ends_with('/') ? "" : "/",
                     is_http_url(directory_url) ? escape_url_text(relative_path, "/") : relative_path);
}

std::string convert_to_url(std::string_view location) {
  return fmt::format("{}{}", location.starts_with('/') ? "file://" : "", location);
}

std::string describe_url(std::string_view url) {
  if (!is_url(url)) return std::string(url);
  std::string text(url);
  if (const size_t index = text.find('?'); index != text.npos && is_http_url(url))
    text.replace(index, text.npos, "?...");
  const size_t start = text.find(kSeparator) + kSeparator.size();
  if (const size_t index = text.substr(0, text.find('/', start)).rfind('@'); index != text.npos)
    text.replace(start, index - start, "...");
  return text;
}

std::string escape_url_text(std::string_view text, std::string_view kept_characters) {
  std::string escaped;
  for (const char character : text) {
    if (has_only({&character, 1}, "-._~") || kept_characters.find(character) != kept_characters.npos) {
      escaped += character;
    } else {
      escaped += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return escaped;
}

std::string unescape_url_text(std::string_view text) {
  std::string bytes;
  for (size_t index = 0; index < text.size(); ++index) {
    unsigned char byte = text[index];
    if (byte == '%' && index + 2 < text.size() && absl::ascii_isxdigit(text[index + 1]) &&
        absl::ascii_isxdigit(text[index + 2])) {
      std::from_chars(text.data() + index + 1, text.data() + index + 3, byte, 16);
      index += 2;
    }
    bytes += static_cast<char>(byte);
  }
  return bytes;
}

}  // namespace handoff
