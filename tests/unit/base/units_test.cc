#include "base/units.h"

#include "test_support.h"

namespace handoff {
namespace {

TEST(UnitsTest, ParsesSizes) {
  const std::pair<const char*, uint64_t> test_cases[] = {
      {"0", 0},          {"4096", 4096}, {"6GiB", 6ULL << 30}, {"500MB", 500'000'000}, {" 1.5 gb ", 1'500'000'000},
      {"8G", 8ULL << 30}};
  for (const auto& [text, expected_bytes] : test_cases) EXPECT_EQ(get_value(parse_size(text)), expected_bytes) << text;
  for (const char* text : {"", "GB", "-1MB", "1,5GB", "1GB2", "1GB 2MB", "1e3", "inf", "5 bananas", "9999PiB"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(parse_size(text).status())) << text;
  }
}

TEST(UnitsTest, ParsesDurations) {
  const std::pair<const char*, TimeUs> test_cases[] = {{"90s", 90 * kSecond},    {"90", 90 * kSecond},
                                                       {"1.5H", 5400 * kSecond}, {"1h 30min", 5400 * kSecond},
                                                       {"2d", 172800 * kSecond}, {"250ms", 250 * kMillisecond}};
  for (const auto& [text, expected_us] : test_cases) EXPECT_EQ(get_value(parse_duration(text)), expected_us) << text;
  for (const char* text : {"", "s", "-5s", "1h30", "1 30s", "01:30:00", "99999999999d"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(parse_duration(text).status())) << text;
  }
}

TEST(UnitsTest, FormatsSizesAndDurations) {
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size((1 << 20) - 1), "1.0 MiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16.0 EiB");
  EXPECT_EQ(format_duration(250 * kMillisecond), "250ms");
  EXPECT_EQ(format_duration(12500 * kMillisecond), "12.5s");
  EXPECT_EQ(format_duration(185 * kSecond), "3m05s");
  EXPECT_EQ(format_duration(7800 * kSecond), "2h10m");
}

}  // namespace
}  // namespace handoff
