#include <gmock/gmock.h>

#include "job/job_file.h"

namespace handoff {
namespace {

absl::Status compile_wrapper(const std::string& wrapper) {
  return compile_json_lines(R"({"name":"t","command":"true","wrapper":)" + wrapper + "}").status();
}

TEST(WrapperTest, TextThatEndsItsCommandIsRefused) {
  for (const char* wrapper : {R"("nice;")", R"("nice &")", R"("nice ; \n")", R"("nice \\\\;")", R"(";")"}) {
    EXPECT_THAT(std::string(compile_wrapper(wrapper).message()), testing::HasSubstr("would run outside it")) << wrapper;
  }
}

TEST(WrapperTest, OtherSeparatorsAreAccepted) {
  for (const char* wrapper : {R"("cd .; nice")", R"("source setup.sh &&")", R"("tool \\;")", R"("tool ';'")",
                              R"("nice 2>&1")", R"(["tool", ";"])"}) {
    EXPECT_EQ(compile_wrapper(wrapper), absl::OkStatus()) << wrapper;
  }
}

}  // namespace
}  // namespace handoff
