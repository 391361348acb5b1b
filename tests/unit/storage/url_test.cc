#include "storage/url.h"

#include <gmock/gmock.h>

#include "../base/test_support.h"

namespace handoff {
namespace {

TEST(UrlTest, KeepsKeysAndPathsLiteral) {
  const Url object = get_value(parse_url("S3://bucket/a b+%20?é#"));
  EXPECT_EQ(object.scheme, UrlScheme::kS3);
  EXPECT_EQ(object.authority, "bucket");
  EXPECT_EQ(object.path, "a b+%20?é#");
  EXPECT_EQ(get_value(parse_url("s3://bucket")).path, "");
  EXPECT_EQ(get_value(parse_url("file:///a b/%20")).path, "/a b/%20");
  EXPECT_EQ(join_url("s3://bucket/a", "b c%"), "s3://bucket/a/b c%");
  EXPECT_EQ(join_url("file:///a/", "b"), "file:///a/b");
}

TEST(UrlTest, EscapesWhatHttpForbids) {
  EXPECT_EQ(get_value(parse_url("https://host:1/a b%20\r\n?x=1#part")).path, "/a%20b%20%0D%0A?x=1");
  EXPECT_EQ(get_value(parse_url("https://host?x")).path, "/?x");
  EXPECT_EQ(join_url("https://host/a", "b/c?%"), "https://host/a/b/c%3F%25");
  EXPECT_EQ(unescape_url_text("%41%zz%4"), "A%zz%4");
}

TEST(UrlTest, RefusesMalformedUrlsWithoutShowingCredentials) {
  for (const std::string& text : std::vector<std::string>{
           "", "/path", "gs://bucket/key", "file://relative/path", "s3:///key", "s3://a b/key", "s3://bucket/\xff",
           "s3://bucket/" + std::string(1025, 'k'), "https://user:secret@host/", "https://a b/?token=secret"}) {
    const absl::Status status = parse_url(text).status();
    EXPECT_TRUE(absl::IsInvalidArgument(status)) << text;
    EXPECT_THAT(status.ToString(), testing::Not(testing::HasSubstr("secret")));
  }
}

}  // namespace
}  // namespace handoff
