#include "simulation/restore_checks.h"

#include <google/protobuf/util/message_differencer.h>

#include "scheduler/core/jobs.h"
#include "scheduler/core/journal.h"
#include "simulation/violation.h"

namespace handoff::simulation {
namespace {

using Graphs = std::map<std::string, std::shared_ptr<const JobGraph>>;

std::string describe_difference(const std::string& expected_snapshot, const std::string& snapshot) {
  pb::JournalBatch expected;
  pb::JournalBatch actual;
  SIMULATION_EXPECT(expected.ParseFromString(expected_snapshot) && actual.ParseFromString(snapshot),
                    "a snapshot does not parse");
  std::string report;
  {
    google::protobuf::util::MessageDifferencer differencer;
    differencer.ReportDifferencesToString(&report);
    differencer.Compare(expected, actual);
  }
  return report.substr(0, 1000);
}

void check_restore(std::string_view source, const std::string& live_snapshot,
                   const std::vector<std::string_view>& batches, const Graphs& graphs) {
  State state;
  absl::Status status;
  for (const std::string_view batch : batches) status.Update(replay_records(state, batch));
  if (status.ok()) status = load_jobs(state, [&](const std::string& token) { return graphs.at(token); });
  SIMULATION_EXPECT(status.ok(), "the restore from {} fails: {}", source, status.ToString());
  const std::string snapshot = copy_snapshot(state)();
  SIMULATION_EXPECT(snapshot == live_snapshot, "the state from {} differs from the live one: {}", source,
                    describe_difference(live_snapshot, snapshot));
}

}  // namespace

void check_restored_state(const std::string& live_snapshot, const std::vector<std::string_view>& batches,
                          const Graphs& graphs) {
  check_restore("the journal", live_snapshot, batches, graphs);
  check_restore("a new snapshot", live_snapshot, {live_snapshot}, graphs);
}

}  // namespace handoff::simulation
