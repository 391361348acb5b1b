#include "job/container_table.h"

#include <filesystem>

#include "base/checksum.h"
#include "job/job_error.h"
#include "job/local_files.h"
#include "job/names.h"
#include "storage/container_image.h"
#include "storage/url.h"

namespace handoff {
namespace {

// The provisional TaskTemplate::container of `container = false`.
constexpr uint32_t kDisabledNumber = UINT32_MAX;

absl::StatusOr<ContainerRecord> resolve_registry_image(const std::string& text, GraphData* data) {
  HANDOFF_ASSIGN_OR_RETURN(ImageReference reference, parse_image_reference(text));
  if (reference.digest.empty()) {
    HANDOFF_ASSIGN_OR_RETURN(const StorageConfig config, load_storage_config(""));
    HANDOFF_ASSIGN_OR_RETURN(reference.digest, request_image_digest(reference, config));
  }
  // The digest alone identifies the image, so another name for it outdates no result.
  return ContainerRecord{0, data->append_string(text), data->append_string(reference.digest)};
}

// A symbolic link may be absolute, so that only the container can follow it. Its target is then taken to exist.
bool lacks_shell(const std::filesystem::path& image_directory) {
  std::error_code error;
  return !std::filesystem::is_symlink(image_directory / "bin", error) &&
         std::filesystem::symlink_status(image_directory / "bin/sh", error).type() ==
             std::filesystem::file_type::not_found;
}

absl::StatusOr<ContainerRecord> resolve_image(const std::string& job_path, const std::string& text, GraphData* data) {
  if (is_registry_image(text)) return resolve_registry_image(text, data);
  if (is_url(text)) return absl::InvalidArgumentError("\"container\" takes docker:// or a path, and no other URL");
  std::error_code error;
  // A link that is switched during the job must not change the image.
  const std::string path = std::filesystem::canonical(resolve_path(job_path, text), error);
  if (error) {
    const bool has_tag = text.find(':') != std::string::npos;
    return absl::NotFoundError(error.message() + (has_tag ? "; an image in a registry starts with docker://" : ""));
  }
  if (std::filesystem::is_directory(path, error) && lacks_shell(path))
    return absl::InvalidArgumentError(path + " is a directory without bin/sh, and so is no image");
  HANDOFF_ASSIGN_OR_RETURN(const std::string version, read_image_version(path));
  append_source_path(path, data);
  return ContainerRecord{hash_bytes(text).low, data->append_string(path), data->append_string(version)};
}

}  // namespace

uint32_t ContainerTable::add_image(const std::optional<std::string>& text, GraphData* data) {
  if (!text) return 0;
  if (text->empty()) return kDisabledNumber;
  const auto [entry, is_new] = numbers_.try_emplace(*text, data->containers.size() + 1);
  if (!is_new) return entry->second;
  const absl::StatusOr<ContainerRecord> record = resolve_image(job_path_, *text, data);
  if (!record.ok()) reject_key({"container"}, "cannot use container {}: {}", *text, get_message(record.status()));
  data->containers.push_back(*record);
  return entry->second;
}

void ContainerTable::apply_default(GraphData* data) const {
  for (TaskTemplate& step : data->templates) {
    const bool has_default = step.container == 0 && step.kind == TemplateKind::kCommand;
    if (has_default) step.container = default_number_;
    if (step.container == kDisabledNumber) step.container = 0;
    // Most wrappers start a container of their own, which the default must not be nested in unnoticed.
    if (step.has_wrapper != 0 && has_default && step.container != 0) {
      reject_at(job_path_,
                "{} has a \"wrapper\", and the job has a default \"container\"; set its own \"container\" to false, "
                "or to the image that the wrapper starts",
                quote_text(data->get_string(step.name)));
    }
  }
}

}  // namespace handoff
