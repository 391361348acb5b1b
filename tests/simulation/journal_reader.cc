#include "simulation/journal_reader.h"

#include "simulation/violation.h"

namespace handoff::simulation {

pb::JournalBatch parse_batch(const std::string& bytes) {
  pb::JournalBatch batch;
  SIMULATION_EXPECT(batch.ParseFromString(bytes), "a journal batch of {} bytes does not parse", bytes.size());
  return batch;
}

std::string describe_batch(const std::string& bytes) {
  std::string text;
  const pb::JournalBatch batch = parse_batch(bytes);
  for (const pb::JournalRecord& record : batch.records()) {
    if (!record.has_totals() && !record.has_report()) text += "\n                        " + record.ShortDebugString();
  }
  return text;
}

}  // namespace handoff::simulation
