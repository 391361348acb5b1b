#include "storage/container_image.h"

#include <gtest/gtest.h>

namespace handoff {
namespace {

const std::string kDigest = "sha256:" + std::string(64, 'a');

TEST(ContainerImageTest, ParsesAndPinsReferences) {
  struct TestCase {
    std::string name;
    ImageReference expected_reference;
    std::string expected_pinned_name;
  };
  const TestCase test_cases[] = {
      {"tool", {"registry-1.docker.io", "library/tool", "latest"}, "tool"},
      {"tool:1.2", {"registry-1.docker.io", "library/tool", "1.2"}, "tool"},
      {"lab/tool:1--h5_0", {"registry-1.docker.io", "lab/tool", "1--h5_0"}, "lab/tool"},
      {"docker.io/tool", {"registry-1.docker.io", "library/tool", "latest"}, "docker.io/tool"},
      {"example.org/a/b/tool:V1", {"example.org", "a/b/tool", "V1"}, "example.org/a/b/tool"},
      {"localhost/tool", {"localhost", "tool", "latest"}, "localhost/tool"},
      {"host:5000/tool", {"host:5000", "tool", "latest"}, "host:5000/tool"},
      {"host:5000/tool:1@" + kDigest, {"host:5000", "tool", "1", kDigest}, "host:5000/tool"},
  };
  for (const auto& [name, expected_reference, expected_pinned_name] : test_cases) {
    SCOPED_TRACE(name);
    pb::VersionedSource image;
    image.set_location("docker://" + name);
    image.set_version(kDigest);
    EXPECT_EQ(parse_image_reference(image.location()).value_or(ImageReference()), expected_reference);
    EXPECT_EQ(format_pinned_image(image), "docker://" + expected_pinned_name + "@" + kDigest);
  }
}

TEST(ContainerImageTest, RejectsMalformedReferences) {
  for (const std::string& name :
       std::vector<std::string>{"", "Tool", "tool:", "a/../b", "a b", "tool?x=1", "user@host/tool", "tool@sha256:12",
                                "{sample}", std::string(100'000, 'a')}) {
    EXPECT_TRUE(absl::IsInvalidArgument(parse_image_reference("docker://" + name).status())) << name.substr(0, 20);
  }
}

TEST(ContainerImageTest, UsesTlsExceptOnLoopback) {
  EXPECT_TRUE(ImageReference{"127.0.0.1:5000"}.is_on_loopback());
  EXPECT_TRUE(ImageReference{"localhost"}.is_on_loopback());
  EXPECT_FALSE(ImageReference{"127.0.0.1.example.org"}.is_on_loopback());
}

}  // namespace
}  // namespace handoff
