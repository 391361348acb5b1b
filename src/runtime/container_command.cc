#include "runtime/container_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <mntent.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <map>
#include <memory>

#include "base/file.h"
#include "runtime/constant_path.h"
#include "storage/environment_variables.h"

namespace handoff::worker {
namespace {

namespace fs = std::filesystem;

// The paths in the container, and the names in the sandbox.
constexpr std::pair<const char*, const char*> kTemporaryMounts[] = {{"/tmp", kContainerDirectories[1]},
                                                                    {"/var/tmp", kContainerDirectories[2]}};

// The name of kConstantPathRoot in the sandbox.
constexpr char kPathTreeName[] = "container-paths";

// The value of --mount is a row of CSV, so a quoted field may have any character.
std::string format_mount(const std::string& source, const std::string& target, bool is_read_only = false) {
  const auto escape_quotes = [](const std::string& text) { return absl::StrReplaceAll(text, {{"\"", "\"\""}}); };
  return fmt::format(R"(--mount=type=bind,"src={}","dst={}"{})", escape_quotes(resolve_parent_components(source)),
                     escape_quotes(target), is_read_only ? ",ro" : "");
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

bool is_within_any(const fs::path& path, const std::vector<fs::path>& directories) {
  return std::ranges::any_of(directories, [&](const fs::path& directory) { return is_within(path, directory); });
}

std::vector<fs::path> list_mount_points() {
  std::vector<fs::path> paths;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(::setmntent("/proc/self/mounts", "re"), ::endmntent);
  std::vector<char> buffer(16 * PATH_MAX);
  for (mntent entry; table && ::getmntent_r(table.get(), &entry, buffer.data(), static_cast<int>(buffer.size()));)
    paths.emplace_back(entry.mnt_dir);
  return paths;
}

// Adds the real path of each of `paths`, unless the image has it. Apptainer silently skips a mount whose target is an
// absolute link in a bind of the site, and that link then leads there.
void add_real_paths(const std::string& image, std::map<fs::path, std::string>& paths) {
  // Apptainer lists all targets in one variable, which Linux limits to 128 KiB.
  constexpr size_t kMaxTargetBytes = 120 << 10;
  std::map<fs::path, std::string> all_paths = paths;
  for (const auto& [inner_path, own_path] : paths) {
    std::error_code error;
    const fs::path real_path = fs::canonical(own_path, error);
    if (!error && !fs::exists(fs::symlink_status(image + real_path.native(), error)))
      all_paths.emplace(real_path, real_path);
  }
  size_t target_bytes = 0;
  for (const auto& [inner_path, own_path] : all_paths) target_bytes += inner_path.native().size() + 1;
  if (target_bytes <= kMaxTargetBytes) paths = std::move(all_paths);
}

// As list_external_paths, with their real paths and the mounts below them. Apptainer binds those too, but makes only
// the top read-only.
std::map<fs::path, std::string> list_read_only_paths(const pb::TaskSpec& spec, const std::string& image) {
  std::map<fs::path, std::string> external_paths = list_external_paths(spec);
  add_real_paths(image, external_paths);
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

bool is_temporary_mount_point(const fs::path& path) {
  return std::ranges::any_of(kTemporaryMounts, [&](const auto& mount) { return path == mount.first; });
}

// Returns the task's TMPDIR if it needs a mount of its own, and otherwise "".
std::string find_mounted_temporary_path(const pb::TaskSpec& spec) {
  const std::string path = find_task_variable(spec, "TMPDIR").value_or("");
  return path.starts_with('/') && !is_temporary_mount_point(normalize_path(path)) ? path : "";
}

// Splits a value of APPTAINER_BIND into the fields of each SOURCE[:TARGET[:OPTIONS]]. Commas separate the options too.
std::vector<std::vector<std::string>> parse_binds(const std::string& text) {
  std::vector<std::vector<std::string>> binds;
  for (const absl::string_view part : absl::StrSplit(text, ',')) {
    const std::string word(part);
    const bool is_option = word == "ro" || word == "rw" || word.starts_with("id=") || word.starts_with("image-src=");
    if (is_option && !binds.empty() && binds.back().size() > 2) {
      binds.back().back() += "," + word;
    } else {
      binds.push_back(absl::StrSplit(word, ':'));
    }
  }
  return binds;
}

}  // namespace

absl::Status make_container_directories(const std::string& sandbox_path, const std::string& image_path) {
  const auto follow_link = [&](const fs::path& inner_path) {
    std::error_code error;
    const fs::path target = fs::read_symlink(image_path + inner_path.native(), error);
    return error ? inner_path : normalize_path(inner_path.parent_path() / target);
  };
  // In some images, symbolic links give both mounts one target.
  if (follow_link("/tmp") == follow_link("/var/tmp")) {
    const std::string path = fmt::format("{}/{}", sandbox_path, kContainerDirectories[2]);
    if (::symlink(kContainerDirectories[1], path.c_str()) != 0) return make_errno_status(errno, path);
  }
  for (const char* name : kContainerDirectories)
    HANDOFF_RETURN_IF_ERROR(make_private_directories(sandbox_path + "/" + name));
  return absl::OkStatus();
}

absl::Status make_constant_path_tree(const pb::TaskSpec& spec, const std::string& sandbox_path) {
  for (const auto& [path, link_target] :
       list_constant_path_entries(get_constant_path(spec), sandbox_path + "/" + kPathTreeName)) {
    if ((link_target.empty() ? ::mkdir(path.c_str(), 0755) : ::symlink(link_target.c_str(), path.c_str())) != 0)
      return make_errno_status(errno, "cannot create " + path);
  }
  return absl::OkStatus();
}

std::vector<std::string> list_container_arguments(const pb::TaskSpec& spec, const std::string& image,
                                                  const std::vector<SandboxMount>& mounts) {
  const char* const home = kContainerDirectories[0];
  const std::string constant_path = get_constant_path(spec);
  // Unlike --containall, these leave /dev/shm its size, and the task's processes in the worker's PID namespace.
  std::vector<std::string> arguments = {
      kContainerProgram,
      "--silent",
      "exec",
      "--cleanenv",
      "--no-eval",
      "--no-mount=tmp,cwd,hostfs",
      fmt::format("--home=../{0}:{1}/{0}", home, constant_path),
      fmt::format("--pwd={}/work", constant_path),
      format_mount(fmt::format("../{}", kPathTreeName), std::string(kConstantPathRoot)),
      format_mount("..", constant_path),
      format_mount("..", kConstantSandboxPath)};
  for (const auto& [inner_path, name] : kTemporaryMounts)
    arguments.push_back(format_mount(fmt::format("../{}", name), inner_path));
  for (const auto& [source_path, name] : mounts) {
    for (const std::string& directory : {constant_path, std::string(kConstantSandboxPath)})
      arguments.push_back(format_mount(source_path, fmt::format("{}/{}", directory, name)));
  }
  if (const std::string path = find_mounted_temporary_path(spec); !path.empty())
    arguments.push_back(format_mount(path, path));
  for (const auto& [inner_path, own_path] : list_read_only_paths(spec, image))
    arguments.push_back(format_mount(own_path, inner_path, /*is_read_only=*/true));
  if (std::ranges::count(spec.resources(), "gpu", &pb::ResourceCount::name) > 0) arguments.emplace_back("--nv");
  arguments.push_back(resolve_parent_components(image));
  return arguments;
}

std::map<std::string, std::string> filter_site_binds(const pb::TaskSpec& spec) {
  std::map<std::string, std::string> variables;
  for (const char* name : {"APPTAINER_BIND", "APPTAINER_BINDPATH", "SINGULARITY_BIND", "SINGULARITY_BINDPATH"}) {
    const std::string text = get_first_variable({name});
    if (text.empty()) continue;
    std::error_code error;
    std::vector<fs::path> own_targets = {kConstantSandboxPath, kConstantPathRoot};
    std::vector<fs::path> real_external_paths;
    for (const auto& [inner_path, own_path] : list_external_paths(spec)) {
      own_targets.push_back(inner_path);
      if (fs::path path = fs::canonical(own_path, error); !error) real_external_paths.push_back(std::move(path));
    }
    std::vector<std::string> kept_binds;
    for (std::vector<std::string> fields : parse_binds(text)) {
      const std::string& field = fields.size() > 1 && !fields[1].empty() ? fields[1] : fields[0];
      const fs::path target = normalize_path(std::string(absl::StripAsciiWhitespace(field)));
      if (is_temporary_mount_point(target) || is_within_any(target, own_targets)) continue;
      // Through symbolic links in another bind, this one can still cover an external input.
      if (is_within_any(fs::canonical(target, error), real_external_paths) && (fields.size() < 3 || fields[2] == "rw"))
        fields = {fields[0], field, "ro"};
      kept_binds.push_back(absl::StrJoin(fields, ":"));
    }
    if (std::string value = absl::StrJoin(kept_binds, ","); value != text) variables[name] = std::move(value);
  }
  return variables;
}

std::vector<ContainerMount> list_expected_mounts(const pb::TaskSpec& spec, const std::string& sandbox_path) {
  std::vector<ContainerMount> mounts;
  for (const auto& [inner_path, name] : kTemporaryMounts) mounts.push_back({inner_path, sandbox_path + "/" + name});
  // The site may provide this directory.
  if (const std::string path = find_mounted_temporary_path(spec); !path.empty())
    mounts.push_back({.inner_path = normalize_path(path)});
  for (const auto& [inner_path, own_path] : list_external_paths(spec))
    mounts.push_back({inner_path, own_path, /*is_read_only=*/true});
  return mounts;
}

std::string resolve_parent_components(const std::string& path) {
  if (!path.starts_with('/')) return path;
  fs::path resolved;
  for (const fs::path& name : fs::path(path)) {
    if (std::error_code error; name == ".." && fs::is_symlink(resolved, error)) {
      if (fs::path target = fs::canonical(resolved, error); !error) resolved = std::move(target);
    }
    resolved = normalize_path(resolved / name);
  }
  return resolved;
}

std::string get_external_path(const pb::TaskSpec& spec, const pb::ExternalInput& input) {
  return spec.has_container() ? resolve_parent_components(input.source().location()) : input.source().location();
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
  const std::string constant_path = get_constant_path(spec);
  const std::map<fs::path, std::string> external_paths = list_external_paths(spec);
  // Returns the worker's path for one of the container, or an empty one.
  const auto convert_path = [&](const fs::path& inner_path) -> std::string {
    for (const std::string& directory : {constant_path, std::string(kConstantSandboxPath)}) {
      if (is_within(inner_path, directory)) return sandbox_path + inner_path.native().substr(directory.size());
    }
    if (is_within(inner_path, kConstantPathRoot))
      return fmt::format("{}/{}{}", sandbox_path, kPathTreeName, inner_path.native().substr(kConstantPathRoot.size()));
    for (const auto& [mount_point, own_path] : external_paths) {
      if (is_within(inner_path, mount_point)) return own_path + inner_path.native().substr(mount_point.native().size());
    }
    for (const auto& [mount_point, name] : kTemporaryMounts) {
      if (is_within(inner_path, mount_point))
        return fmt::format("{}/{}{}", sandbox_path, name, inner_path.native().substr(std::strlen(mount_point)));
    }
    return "";
  };
  const fs::path first_path = is_within(path, sandbox_path) ? constant_path + path.substr(sandbox_path.size()) : path;
  std::vector<fs::path> pending_names(first_path.begin(), first_path.end());
  fs::path inner_path;
  for (int link_count = 0; !pending_names.empty();) {
    inner_path = normalize_path(inner_path / pending_names.front());
    pending_names.erase(pending_names.begin());
    // A mount has followed a link at its source.
    if (external_paths.contains(inner_path) || is_temporary_mount_point(inner_path)) continue;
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
