// What the durable journal says, decoded without the scheduler's logic.
#pragma once

#include <string>

#include "protocol/journal.pb.h"

namespace handoff::simulation {

pb::JournalBatch parse_batch(const std::string& bytes);
// One line per record, for traces.
std::string describe_batch(const std::string& bytes);

}  // namespace handoff::simulation
