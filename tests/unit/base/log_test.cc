#include "base/log.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <google/protobuf/stubs/common.h>
#include <google/protobuf/stubs/logging.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>

#include "base/check.h"

namespace handoff {
namespace {

// Makes stderr a pipe, and returns its other end.
FILE* redirect_stderr_to_pipe() {
  std::array<int, 2> descriptors{};
  HANDOFF_CHECK(pipe(descriptors.data()) == 0 && dup2(descriptors[1], STDERR_FILENO) >= 0, "errno={}", errno);
  close(descriptors[1]);
  return fdopen(descriptors[0], "r");
}

// Logs 4 MB while nothing reads stderr. Exits with 0 once each line has been read or reported as dropped.
[[noreturn]] void overflow_log_and_count_lines() {
  constexpr int kLineCount = 4000;
  alarm(60);
  FILE* const reader = redirect_stderr_to_pipe();
  const AsyncLogScope async_log;
  for (int index = 0; index < kLineCount; ++index) log_error("{}", std::string(1000, 'x'));
  int written_count = 0;
  int dropped_count = 0;
  for (std::array<char, 2000> line{}; written_count + dropped_count < kLineCount;) {
    if (fgets(line.data(), line.size(), reader) == nullptr) _exit(2);
    const std::vector<std::string> words = absl::StrSplit(line.data(), ' ');
    int count = 0;
    if (words.at(2) == "dropped" && absl::SimpleAtoi(words.at(3), &count)) {
      dropped_count += count;
    } else {
      ++written_count;
    }
  }
  _exit(dropped_count > 0 && written_count + dropped_count == kLineCount ? 0 : 1);
}

TEST(LogDeathTest, CountsTheLinesThatABlockedStderrDrops) {
  EXPECT_EXIT(overflow_log_and_count_lines(), testing::ExitedWithCode(0), "");
}

TEST(LogDeathTest, ChildProcessLogsAfterTheScopeOfItsParentHasEnded) {
  const auto log_in_scope = [](std::string_view text) {
    const AsyncLogScope async_log;
    log_error("{}", text);
  };
  log_in_scope("parent line");
  EXPECT_EXIT((log_in_scope("child line"), _exit(0)), testing::ExitedWithCode(0), "child line");
}

TEST(LogDeathTest, ProtobufLogsThroughTheQueue) {
  const auto log_in_scope = [] {
    const AsyncLogScope async_log;
    GOOGLE_LOG(ERROR) << "invalid UTF-8";
  };
  EXPECT_EXIT((log_in_scope(), _exit(0)), testing::ExitedWithCode(0), "warning: protobuf: invalid UTF-8");
}

TEST(LogDeathTest, FailedCheckEndsTheProcessWhileStderrIsBlocked) {
  const auto fail_with_long_message = [] {
    HANDOFF_CHECK(redirect_stderr_to_pipe() == nullptr, "{}", std::string(4 << 20, 'x'));
  };
  EXPECT_EXIT(fail_with_long_message(), testing::KilledBySignal(SIGALRM), "");
}

}  // namespace
}  // namespace handoff
