#include "runtime/container_command.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <mntent.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <memory>

#include "protocol/task_spec.h"
#include "storage/environment_variables.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;

// The value of --mount is a row of CSV, so a quoted field may have any character.
std::string format_mount(const std::string& source, const std::string& target, bool is_read_only = false) {
  const auto escape_quotes = [](const std::string& text) { return absl::StrReplaceAll(text, {{"\"", "\"\""}}); };
  return fmt::format(R"(--mount=type=bind,"src={}","dst={}"{})", escape_quotes(source), escape_quotes(target),
                     is_read_only ? ",ro" : "");
}

// Returns the worker's paths by those of the container, in which a directory precedes the paths below it.
std::map<fs::path, std::string> list_external_paths(const pb::TaskSpec& spec) {
  std::map<fs::path, std::string> paths;
  for (const pb::ExternalInput& input : spec.external_inputs()) {
    if (has_link(input)) paths.emplace(get_external_path(spec, input), input.source().location());
  }
  return paths;
}

fs::path normalize_path(const fs::path& path) { return (path / "").lexically_normal().parent_path(); }

bool is_within(const fs::path& path, const fs::path& directory) {
  return std::mismatch(directory.begin(), directory.end(), path.begin(), path.end()).first == directory.end();
}

std::vector<fs::path> list_mount_points() {
  std::vector<fs::path> paths;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent("/proc/self/mounts", "re"), ::endmntent);
  std::vector<char> buffer(16 * PATH_MAX);
  for (mntent entry; table && ::getmntent_r(table.get(), &entry, buffer.data(), static_cast<int>(buffer.size()));)
    paths.emplace_back(entry.mnt_dir);
  return paths;
}

// As list_external_paths, with the mounts below them. Apptainer binds those too, but makes only the top read-only.
std::map<fs::path, std::string> list_read_only_paths(const pb::TaskSpec& spec) {
  const std::map<fs::path, std::string> external_paths = list_external_paths(spec);
  std::map<fs::path, std::string> paths = external_paths;
  const std::vector<fs::path> mount_points = paths.empty() ? std::vector<fs::path>() : list_mount_points();
  for (const auto& [inner_path, own_path] : external_paths) {
    std::error_code error;
    const fs::path directory = fs::canonical(own_path, error);
    if (error) continue;
    for (const fs::path& mount_point : mount_points) {
      // The task cannot reach a mount that another one hides or that this user may not access.
      if (mount_point != directory && is_within(mount_point, directory) && fs::exists(mount_point, error))
        paths.emplace(inner_path / mount_point.lexically_relative(directory), mount_point);
    }
  }
  return paths;
}

}  // namespace

std::vector<std::string> list_container_arguments(const pb::TaskSpec& spec, const std::string& image,
                                                  const std::vector<SandboxMount>& mounts) {
  const auto [home, temporary] = kContainerDirectories;
  const std::string temporary_path = fmt::format("../{}", temporary);
  // Unlike --containall, these leave /dev/shm its size, and the task's processes in the worker's PID namespace.
  std::vector<std::string> arguments = {kContainerProgram,
                                        "--silent",
                                        "exec",
                                        "--cleanenv",
                                        "--no-eval",
                                        "--no-mount=tmp,cwd,hostfs",
                                        fmt::format("--home=../{0}:{1}/{0}", home, kConstantSandboxPath),
                                        fmt::format("--pwd={}/work", kConstantSandboxPath),
                                        format_mount("..", kConstantSandboxPath),
                                        format_mount(temporary_path, "/tmp"),
                                        format_mount(temporary_path, "/var/tmp")};
  for (const auto& [source_path, name] : mounts)
    arguments.push_back(format_mount(source_path, fmt::format("{}/{}", kConstantSandboxPath, name)));
  const std::string own_temporary_path = find_task_variable(spec, "TMPDIR").value_or("");
  if (own_temporary_path.starts_with('/')) arguments.push_back(format_mount(own_temporary_path, own_temporary_path));
  for (const auto& [inner_path, own_path] : list_read_only_paths(spec))
    arguments.push_back(format_mount(own_path, inner_path, /*is_read_only=*/true));
  if (std::ranges::count(spec.resources(), "gpu", &pb::ResourceCount::name) > 0) arguments.emplace_back("--nv");
  arguments.push_back(image);
  return arguments;
}

std::string get_external_path(const pb::TaskSpec& spec, const pb::ExternalInput& input) {
  return spec.has_container() ? normalize_path(input.source().location()).native() : input.source().location();
}

std::optional<std::string> find_task_variable(const pb::TaskSpec& spec, std::string_view name) {
  std::optional<std::string> value;
  for (const std::string& assignment : spec.environment()) {
    if (assignment.starts_with(name) && assignment[name.size()] == '=') value = assignment.substr(name.size() + 1);
  }
  return value;
}

absl::StatusOr<std::string> find_container_program() {
  const std::string search_path = get_first_variable({"PATH"});
  for (const absl::string_view directory : absl::StrSplit(search_path, ':')) {
    std::error_code error;
    const fs::path path = fs::absolute(fs::path(std::string(directory)) / kContainerProgram, error);
    if (fs::is_regular_file(path, error) && ::access(path.c_str(), X_OK) == 0) return path.native();
  }
  return absl::NotFoundError(
      fmt::format("the program {} is not on the worker's PATH={}", kContainerProgram, search_path));
}

absl::StatusOr<std::string> resolve_container_path(const pb::TaskSpec& spec, const std::string& sandbox_path,
                                                   const std::string& path) {
  constexpr int kMaxLinkCount = 40;
  const std::string constant_path = kConstantSandboxPath;
  const std::map<fs::path, std::string> external_paths = list_external_paths(spec);
  // Returns the worker's path for one of the container, or an empty one.
  const auto convert_path = [&](const fs::path& inner_path) -> std::string {
    if (is_within(inner_path, constant_path)) return sandbox_path + inner_path.native().substr(constant_path.size());
    for (const auto& [mount_point, own_path] : external_paths) {
      if (is_within(inner_path, mount_point)) return own_path + inner_path.native().substr(mount_point.native().size());
    }
    for (const std::string directory : {"/tmp", "/var/tmp"}) {
      if (is_within(inner_path, directory))
        return fmt::format("{}/{}{}", sandbox_path, kContainerDirectories[1],
                           inner_path.native().substr(directory.size()));
    }
    return "";
  };
  const fs::path first_path = is_within(path, sandbox_path) ? constant_path + path.substr(sandbox_path.size()) : path;
  std::vector<fs::path> pending_names(first_path.begin(), first_path.end());
  fs::path inner_path;
  for (int link_count = 0; !pending_names.empty();) {
    inner_path = normalize_path(inner_path / pending_names.front());
    pending_names.erase(pending_names.begin());
    if (external_paths.contains(inner_path)) continue;  // A mount has followed a link at its source.
    std::error_code error;
    const fs::path target = fs::read_symlink(convert_path(inner_path), error);
    if (error) continue;
    if (++link_count > kMaxLinkCount) return make_errno_status(ELOOP, path);
    pending_names.insert(pending_names.begin(), target.begin(), target.end());
    inner_path = inner_path.parent_path();
  }
  // The worker would find an empty mount point in such a directory.
  const bool is_external =
      std::ranges::any_of(external_paths, [&](const auto& entry) { return is_within(inner_path, entry.first); });
  for (const auto& [mount_point, own_path] : external_paths) {
    if (is_external || !is_within(mount_point, inner_path)) continue;
    return absl::InvalidArgumentError(fmt::format("{} contains the external input {}; copy it instead of linking to it",
                                                  inner_path.native(), mount_point.native()));
  }
  if (std::string own_path = convert_path(inner_path); !own_path.empty()) return own_path;
  return absl::InvalidArgumentError(fmt::format(
      "{} is neither in the sandbox nor an external input; copy it instead of linking to it", inner_path.native()));
}

}  // namespace handoff::worker
