#include <fmt/format.h>
#include <gtest/gtest.h>

#include "scheduler/core/journaled_job.h"

namespace handoff {
namespace {

// Each report has 4 KiB, so that about 900 fit.
void add_reports(ReportLog& log, std::string_view name_prefix, int count) {
  pb::AttemptReport report;
  report.mutable_exit()->set_stderr_tail(std::string(4096, 'x'));
  for (int index = 0; index < count; ++index) {
    report.set_task_name(fmt::format("{}{}", name_prefix, index));
    log.add_report(report);
  }
}

TEST(ReportLogTest, KeepsLastReportOfEachArray) {
  ReportLog log;
  add_reports(log, "align/", 3);
  add_reports(log, "call/", 5000);
  EXPECT_LT(log.get_reports().size(), 1024);
  EXPECT_EQ(log.find_report("align/1", 0), nullptr);
  EXPECT_NE(log.find_report("align/2", 0), nullptr);
  EXPECT_NE(log.find_report("call/4999", 0), nullptr);
  log.trim_to(0);
  EXPECT_TRUE(log.get_reports().empty());
}

TEST(ReportLogTest, DropsOldestReportsOfTasksWithoutArray) {
  ReportLog log;
  add_reports(log, "task-", 5000);
  EXPECT_LT(log.get_reports().size(), 1024);
  EXPECT_EQ(log.find_report("task-0", 0), nullptr);
  EXPECT_NE(log.find_report("task-4999", 0), nullptr);
}

}  // namespace
}  // namespace handoff
