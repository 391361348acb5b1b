// How Apptainer runs the command of a task with the key `container`. See journal/containers.md.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "protocol/common.pb.h"

namespace handoff::worker {

inline constexpr char kContainerProgram[] = "apptainer";
// The directories beside work/ that must exist. The container has them as $HOME, and as /tmp and /var/tmp.
inline constexpr std::array kContainerDirectories = {"home", "container-tmp"};

// A file of the machine that the container gets at kConstantSandboxPath/`name`.
struct SandboxMount {
  std::string source_path;
  std::string name;
};

// Returns the arguments that precede the command. They must be executed in work/, whose parent directory the container
// has at kConstantSandboxPath. `image` is anything that `apptainer exec` takes.
std::vector<std::string> list_container_arguments(const pb::TaskSpec& spec, const std::string& image,
                                                  const std::vector<SandboxMount>& mounts = {});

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
