#include "storage/storage_config.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <filesystem>

#include "base/file.h"
#include "storage/environment_variables.h"
#include "storage/url.h"

namespace handoff {
namespace {

BucketConfig read_variables() {
  return {.endpoint = get_first_variable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}),
          .region = get_first_variable({"AWS_REGION", "AWS_DEFAULT_REGION"}),
          .ca_file = get_first_variable({"AWS_CA_BUNDLE"}),
          .credentials = {get_first_variable({"AWS_ACCESS_KEY_ID"}), get_first_variable({"AWS_SECRET_ACCESS_KEY"}),
                          get_first_variable({"AWS_SESSION_TOKEN"})}};
}

absl::Status describe_error(const std::string& path, const toml::source_region& source, std::string_view cause) {
  return absl::InvalidArgumentError(fmt::format("{}:{}: {}", path, source.begin.line, cause));
}

// Returns nothing unless `node` is a string, which is a shell command, or a list of strings.
std::vector<std::string> parse_command(const toml::node& node) {
  if (node.is_string()) return {"/bin/sh", "-c", **node.as_string()};
  std::vector<std::string> arguments;
  if (node.is_array() && node.is_homogeneous(toml::node_type::string)) {
    for (const toml::node& argument : *node.as_array()) arguments.push_back(**argument.as_string());
  }
  return arguments;
}

absl::Status parse_bucket(const std::string& path, std::string_view name, const toml::table& table,
                          BucketConfig* bucket) {
  for (const auto& [key, node] : table) {
    const auto refuse = [&, &key = key](std::string_view cause) {
      return describe_error(path, key.source(), fmt::format("s3.{}.{} {}", name, key.str(), cause));
    };
    if (key == "credentials_command") {
      bucket->credentials_command = parse_command(node);
      if (bucket->credentials_command.empty()) return refuse("must be a string or a list of strings");
      continue;
    }
    if (node.is_table()) return refuse("is a table; quote a bucket name that has dots, as in [s3.\"my.bucket\"]");
    if (key != "endpoint" && key != "region" && key != "ca_file")
      return refuse("is unknown; the keys are endpoint, region, ca_file and credentials_command");
    const std::string value = node.value_or(std::string());
    if (value.empty()) return refuse("must be a string that is not empty");
    if (key == "region") bucket->region = value;
    if (key == "ca_file") bucket->ca_file = std::filesystem::absolute(path).parent_path() / value;
    if (key == "endpoint") {
      if (!parse_url(value).value_or(Url()).is_http()) return refuse("must be a URL such as https://HOST:PORT");
      bucket->endpoint = value;
    }
  }
  return absl::OkStatus();
}

absl::Status parse_file(const std::string& path, StorageConfig* config) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string text, read_file(path));
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return describe_error(path, error.source(), error.description());
  }
  for (const auto& [key, node] : document) {
    if (key != "s3" || !node.is_table())
      return describe_error(path, key.source(), fmt::format("unknown key {}; expected [s3.BUCKET]", key.str()));
    for (const auto& [name, table] : *node.as_table()) {
      if (!table.is_table())
        return describe_error(path, name.source(), fmt::format("s3.{} must be in a table [s3.BUCKET]", name.str()));
      BucketConfig& bucket = config->buckets[std::string(name.str())] = config->default_bucket;
      HANDOFF_RETURN_IF_ERROR(parse_bucket(path, name.str(), *table.as_table(), &bucket));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<StorageConfig> load_storage_config(const std::string& path) {
  StorageConfig config{.default_bucket = read_variables()};
  if (const std::string file = path.empty() ? get_first_variable({"HANDOFF_STORAGE"}) : path; !file.empty())
    HANDOFF_RETURN_IF_ERROR(parse_file(file, &config));
  return config;
}

}  // namespace handoff
