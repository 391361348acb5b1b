// The variables of a wrapped command.
#pragma once

#include <span>
#include <string_view>

#include "runtime/reaper/protocol.h"

namespace handoff::reaper {

class Environment {
 public:
  // Starts from the variables that the wrapper has passed, and restores the `task_variables`, which have the form
  // NAME=VALUE. Those that name files of the sandbox get paths that are valid inside the wrapper.
  Environment(const char* const* wrapper_variables, std::span<const char* const> task_variables,
              std::span<const char* const, kRequestStringCount> strings, std::string_view working_directory);

  // Returns null if the variable is unset.
  const char* find_value(std::string_view name) const;
  // Returns the argument for execve(2).
  const char* const* get_assignments() const { return assignments_; }

 private:
  // Returns the entry of `assignments_` for the variable, or the null pointer at the end.
  const char** find_entry(std::string_view name) const;
  void set_variable(const char* assignment);
  void set_temporary_directory(std::span<const char* const, kRequestStringCount> strings,
                               std::string_view working_directory);
  void set_java_options(std::span<const char* const, kRequestStringCount> strings);

  const char** assignments_ = nullptr;
};

}  // namespace handoff::reaper
