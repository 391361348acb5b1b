// What counts as progress of a member's threads, and what happens without it.
#include <gmock/gmock.h>

#include <future>

#include "base/file.h"
#include "base/random.h"
#include "group/exit_watchdog.h"
#include "group/journal_copy.h"
#include "group/term.h"
#include "group/thread_progress.h"

namespace handoff {
namespace {

constexpr TimeUs kMaxTurnUs = ThreadProgress::kMaxTurnCpuTimeUs;

TEST(ThreadProgressTest, EventLoopThatSpinsMakesNoProgressUntilItsNextHeartbeat) {
  ThreadProgress progress;
  EXPECT_TRUE(progress.add_sample(1, kSecond, true));
  EXPECT_FALSE(progress.add_sample(1, kSecond, true));
  EXPECT_TRUE(progress.add_sample(1, kSecond + kMaxTurnUs, true));
  EXPECT_FALSE(progress.add_sample(1, 2 * kSecond + kMaxTurnUs, true));
  EXPECT_TRUE(progress.add_sample(2, 3 * kSecond + kMaxTurnUs, true));
  EXPECT_TRUE(progress.add_sample(2, 4 * kSecond + kMaxTurnUs, true));
}

TEST(ThreadProgressTest, RestoreMayUseAnyCpuTime) {
  ThreadProgress progress;
  EXPECT_TRUE(progress.add_sample(0, 100 * kMaxTurnUs, false));
  EXPECT_FALSE(progress.add_sample(0, 100 * kMaxTurnUs, false));
  EXPECT_TRUE(progress.add_sample(0, 101 * kMaxTurnUs, true));
}

[[noreturn]] void block_with_watchdog(TimeUs progress_timeout_us, const absl::Status& failure) {
  ExitWatchdog watchdog(progress_timeout_us);
  watchdog.report_failure(failure);
  while (true) pause();
}

TEST(ExitWatchdogDeathTest, EndsABlockedProcessWithTheCause) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(block_with_watchdog(3600 * kSecond, absl::UnavailableError("disk hangs")), testing::ExitedWithCode(1),
              "disk hangs");
  EXPECT_EXIT(block_with_watchdog(kMillisecond, absl::OkStatus()), testing::ExitedWithCode(1), "has not returned");
}

TEST(CopyStepTest, EachGraphOfOneEntryIsAStep) {
  const std::filesystem::path directory = testing::TempDir() + "step-test-" + generate_random_hex(8);
  ApplyEntry command{kEmptyLogRevision + 1};
  for (const char digit : {'a', 'b', 'c'}) {
    pb::LogOperation::Chunk& chunk = *command.entry.add_operations()->mutable_chunk();
    chunk.set_graph_token(std::string(32, digit));
    chunk.set_is_last(true);
  }
  std::vector<size_t> graph_counts;
  const auto count_graphs = [&] { graph_counts.push_back(list_directory(directory / "graphs")->size()); };
  EXPECT_TRUE(
      JournalCopy::open(directory).value()->apply_commands({JoinGeneration{1, true}, command}, count_graphs).ok());
  EXPECT_THAT(graph_counts, testing::ElementsAre(1, 2, 3));
  EXPECT_TRUE(remove_recursively(directory).ok());
}

TEST(TermTest, CloseEndsTheWaitForAGraphThatNoMajoritySyncs) {
  const auto term = std::make_shared<Term>(0, [](auto&&...) {});
  const std::unique_ptr<JournalBackend> journal = term->open_journal({}, nullptr);
  auto store_status = std::async(std::launch::async, [&] { return journal->store_graph(std::string(32, 'a'), "x"); });
  term->report_progress({.confirmed_ticket = 1}, false);
  EXPECT_EQ(journal->close(), absl::OkStatus());
  EXPECT_EQ(store_status.wait_for(std::chrono::seconds(60)), std::future_status::ready);
  term->end();
  EXPECT_TRUE(absl::IsUnavailable(store_status.get()));
}

}  // namespace
}  // namespace handoff
