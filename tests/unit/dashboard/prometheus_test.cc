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

TEST(PrometheusTest, ListsTheStorageBytesOfALiveJob) {
  Sample sample;
  pb::JobStatus& job = *sample.jobs.Add();
  job.set_state("running");
  job.set_bytes_imported(1);
  job.set_bytes_exported(2);
  job.set_bytes_spilled(4);
  job.set_bytes_in_store(3);
  const std::string text = format_prometheus_metrics(sample);
  EXPECT_THAT(text, HasSubstr(R"(handoff_job_imported_bytes_total{job_id="0",job_name=""} 1)"));
  EXPECT_THAT(text, HasSubstr(R"(handoff_job_exported_bytes_total{job_id="0",job_name=""} 2)"));
  EXPECT_THAT(text, HasSubstr(R"(handoff_job_spilled_bytes_total{job_id="0",job_name=""} 4)"));
  EXPECT_THAT(text, HasSubstr(R"(handoff_job_store_bytes{job_id="0",job_name=""} 3)"));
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
