#include "dashboard/prometheus.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace handoff {
namespace {

using testing::HasSubstr;

TEST(PrometheusTest, DerivesTypeFromName) {
  EXPECT_EQ(format_prometheus_metrics({.metrics = {{"a_total", "A.", 123456789012}, {"b", "B.", 0.5}}}),
            "# HELP handoff_a_total A.\n# TYPE handoff_a_total counter\nhandoff_a_total 123456789012\n"
            "# HELP handoff_b B.\n# TYPE handoff_b gauge\nhandoff_b 0.5\n");
}

TEST(PrometheusTest, EscapesLabelsAndSumsWorkersWithEqualNames) {
  Sample sample;
  for (const uint64_t stored_bytes : {3, 4}) {
    pb::WorkerStatus& worker = *sample.workers.Add();
    worker.set_name("a\"b\\c\nd");
    worker.set_bytes_stored(stored_bytes);
  }
  EXPECT_THAT(format_prometheus_metrics(sample), HasSubstr(R"(handoff_worker_stored_bytes{worker="a\"b\\c\nd"} 7)"));
}

TEST(PrometheusTest, OmitsTheCountersOfAWorkerThatHasNotReportedThem) {
  Sample sample;
  pb::WorkerStatus& worker = *sample.workers.Add();
  worker.set_name("a");
  EXPECT_THAT(format_prometheus_metrics(sample), HasSubstr(R"(handoff_worker_orphans_total{worker="a"} 0)"));
  worker.set_is_heartbeat_awaited(true);
  EXPECT_THAT(format_prometheus_metrics(sample), testing::Not(HasSubstr("_total")));
}

}  // namespace
}  // namespace handoff
