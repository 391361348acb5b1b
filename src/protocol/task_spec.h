// What a command sees of its TaskSpec, on a worker and in `handoff reproduce`.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "protocol/ids.h"

namespace handoff {

// Where a task sees its sandbox if it has a mount namespace or a container. Its working directory is work/ in there.
inline constexpr char kConstantSandboxPath[] = "/var/opt/handoff-task";

// Counts the outputs that the command writes, which excludes kept logs.
inline int count_declared_outputs(const pb::TaskSpec& spec) {
  return spec.output_names_size() - (spec.keep_logs() ? 2 : 0);
}

// Whether the command or the wrapper contains one of `programs` as a word.
bool names_program(const pb::TaskSpec& spec, std::span<const std::string_view> programs);

// The VersionedSource.version of an external input that does not exist.
inline constexpr std::string_view kAbsentVersion = "absent";

// Whether the sandbox has a symbolic link to `input`, which is so for a path that exists.
inline bool has_link(const pb::ExternalInput& input) {
  return input.source().location().starts_with('/') && input.source().version() != kAbsentVersion;
}

// Relative to the working directory.
inline std::string get_link_path(const pb::ExternalInput& input) { return "in/external/" + input.name(); }

// The contents of the files HANDOFF_INPUTS and HANDOFF_OUTPUTS.
std::string format_input_list(const pb::TaskSpec& spec);
std::string format_output_list(const pb::TaskSpec& spec);

// Returns the names and values of the HANDOFF_ variables that depend on neither the worker nor the sandbox.
std::vector<std::pair<const char*, std::string>> list_task_variables(const pb::TaskSpec& spec, const pb::AttemptId& id);

// AttemptReport.input_digest. It covers one checksum per input path, in their order.
class InputDigest {
 public:
  void add_input(const Checksum& checksum) { value_ = mix_bits(value_ + checksum.low) + checksum.high; }
  uint64_t get_value() const { return value_; }

 private:
  uint64_t value_ = 1;
};

}  // namespace handoff
