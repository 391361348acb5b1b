// How Apptainer runs the command of a task with the key `container`. See journal/containers.md.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "protocol/common.pb.h"

namespace handoff::worker {

inline constexpr char kContainerProgram[] = "apptainer";
// The directories beside work/ that must exist. The container has them as $HOME, /tmp and /var/tmp.
inline constexpr std::array kContainerDirectories = {"home", "container-tmp", "container-var-tmp"};

// Creates kContainerDirectories in `sandbox_path`, for a container whose root is the directory `image_path`.
absl::Status make_container_directories(const std::string& sandbox_path, const std::string& image_path);

// Creates the directory in `sandbox_path` that the container has as kConstantPathRoot.
absl::Status make_constant_path_tree(const pb::TaskSpec& spec, const std::string& sandbox_path);

// A file of the machine that the container gets at `name` below its constant path.
struct SandboxMount {
  std::string source_path;
  std::string name;
};

// Returns the arguments that precede the command. They must be executed in work/, whose parent directory the container
// has at get_constant_path. `image` is anything that `apptainer exec` takes.
std::vector<std::string> list_container_arguments(const pb::TaskSpec& spec, const std::string& image,
                                                  const std::vector<SandboxMount>& mounts = {});

// Apptainer prefers a bind of APPTAINER_BIND to a mount of list_container_arguments. Returns new values for those of
// this process's variables whose binds would replace such a mount, or a part of an external input.
std::map<std::string, std::string> filter_site_binds(const pb::TaskSpec& spec);

// A mount that the reaper verifies, because a wrapper or the site's configuration can still replace it.
struct ContainerMount {
  std::string inner_path;
  std::string own_path;  // Empty: any file.
  bool is_read_only = false;
};

std::vector<ContainerMount> list_expected_mounts(const pb::TaskSpec& spec, const std::string& sandbox_path);

// Returns a path without ".." for the same file as the absolute `path`. Apptainer removes ".." lexically, which leads
// to another file after a symbolic link. Resolves only those links.
std::string resolve_parent_components(const std::string& path);

// Returns the path at which the task finds `input`, for which has_link holds. In a container it has no "..", because
// the directory before that is not mounted.
std::string get_external_path(const pb::TaskSpec& spec, const pb::ExternalInput& input);

// Returns the value that the task's columns or `env` give to a variable.
std::optional<std::string> find_task_variable(const pb::TaskSpec& spec, std::string_view name);

// Returns the path of kContainerProgram on this process's PATH.
absl::StatusOr<std::string> find_container_program();

// Follows the symbolic links of `path`, which is in the sandbox or below an earlier result, as the container did.
// Returns kInvalidArgument if they lead to a file that is neither in the sandbox nor an external input.
absl::StatusOr<std::string> resolve_container_path(const pb::TaskSpec& spec, const std::string& sandbox_path,
                                                   const std::string& path);

}  // namespace handoff::worker
