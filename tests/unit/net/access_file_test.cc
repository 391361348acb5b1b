#include "net/access_file.h"

#include <gmock/gmock.h>

#include "../base/test_support.h"

namespace handoff {
namespace {

using testing::HasSubstr;

TEST(AddressTest, ParsesAndFormats) {
  for (const char* text : {"host-1.example:7000", "127.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_address(get_value(parse_address(text))), text);
  }
  for (const char* text :
       {"", "host", "host:", ":80", "host:65536", "host:-1", "host:80x", "::1:80", "[]:80", "a\"b:80"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(parse_address(text).status())) << text;
  }
}

TEST(AccessFileTest, RoundTripsAndRequiresPrivateMode) {
  const TemporaryDirectory directory;
  const Access access = generate_access({{"scheduler.example", 7000}});
  EXPECT_NE(access.secret, generate_access(access.schedulers).secret);
  ASSERT_OK(write_access_file(directory / "access", access));
  const Access loaded = get_value(read_access_file(directory / "access"));
  EXPECT_EQ(loaded.schedulers, access.schedulers);
  EXPECT_EQ(loaded.secret, access.secret);
  std::filesystem::permissions(directory / "access", std::filesystem::perms(0640));
  EXPECT_THAT(get_message(read_access_file(directory / "access").status()), HasSubstr("chmod 600"));
}

TEST(AccessFileTest, AcceptsByteOrderMarkAndCrlf) {
  const TemporaryDirectory directory;
  const std::string text =
      "\xef\xbb\xbfversion = 1\r\nscheduler = 'a:1'\r\nsecret = '" + std::string(64, 'A') + "'\r\n";
  ASSERT_OK(write_file(directory / "access", text, 0600));
  EXPECT_EQ(get_value(read_access_file(directory / "access")).secret, std::string(64, 'a'));
}

TEST(AccessFileTest, ErrorsNameTheCauseAndNotTheSecret) {
  const TemporaryDirectory directory;
  const std::pair<const char*, const char*> test_cases[] = {
      {"", "key \"version\""},
      {"version = 3", "version=3"},
      {"version = 2\nschedulers = ['a:1', 'b:1']", "a group of 3"},
      {"version = 1\nsecret = c0ffee", "line 2"},
      {"version = 1\nscheduler = 'host'", "key \"scheduler\""},
      {"version = 1\nscheduler = 'host:1'\nsecret = 'c0ffee'", "64 hexadecimal digits"},
  };
  for (const auto& [text, expected_cause] : test_cases) {
    ASSERT_OK(write_file(directory / "access", text, 0600));
    EXPECT_THAT(
        get_message(read_access_file(directory / "access").status()),
        testing::AllOf(HasSubstr(directory / "access"), HasSubstr(expected_cause), testing::Not(HasSubstr("c0ffee"))));
  }
}

}  // namespace
}  // namespace handoff
