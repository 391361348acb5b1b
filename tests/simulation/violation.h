// How a check reports that the simulated system broke a promise.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string>

#include "protocol/ids.h"

namespace handoff::simulation {

// Ends the simulation.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

}  // namespace handoff::simulation

// The arguments after `condition` are a format string and its values.
#define SIMULATION_EXPECT(condition, ...)                                 \
  do {                                                                    \
    if (!(condition)) [[unlikely]] {                                      \
      throw ::handoff::simulation::Violation(::fmt::format(__VA_ARGS__)); \
    }                                                                     \
  } while (false)

template <>
struct fmt::formatter<handoff::ObjectId> : fmt::formatter<std::string> {
  auto format(const handoff::ObjectId& id, format_context& context) const {
    return fmt::format_to(context.out(), "(job={} object={} attempt={})", id.job, id.object, id.attempt);
  }
};

template <>
struct fmt::formatter<handoff::AttemptId> : fmt::formatter<std::string> {
  auto format(const handoff::AttemptId& id, format_context& context) const {
    return fmt::format_to(context.out(), "(job={} task={} attempt={})", id.job, id.task, id.attempt);
  }
};
