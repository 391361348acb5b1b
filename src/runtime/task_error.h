// The cause of an attempt's failure, where the exit code of its command does not show it.
#pragma once

#include <string>

#include "protocol/common.pb.h"

namespace handoff::worker {

struct TaskError {
  pb::Outcome outcome = pb::OUTCOME_MISSING_OUTPUT;
  std::string message;
};

}  // namespace handoff::worker
