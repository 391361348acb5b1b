#include "server/graph_cache.h"

#include <gtest/gtest.h>

#include "base/file.h"
#include "base/random.h"
#include "job/job_file.h"

namespace handoff {
namespace {

TEST(GraphCacheTest, PlansStoredGraphsAndLoadsLaterOnesOnDemand) {
  const std::filesystem::path directory = testing::TempDir() + "cache-test-" + generate_random_hex(8);
  const std::string early_token(32, 'a');
  const std::string late_token(32, 'b');
  const std::string bytes = compile_plain_array("1-3", {"true"}).value().graph->serialize();
  GraphStore store(directory);
  ASSERT_TRUE(store.reset_references({}).ok());
  ASSERT_TRUE(store.store_graph(early_token, bytes).ok());

  GraphCache cache(directory);
  cache.update_entries();
  EXPECT_NE(cache.take_graph(early_token).value().parsed.plan, nullptr);
  EXPECT_TRUE(absl::IsNotFound(cache.take_graph(late_token).status()));
  ASSERT_TRUE(store.store_graph(late_token, bytes).ok());
  EXPECT_EQ(*cache.take_graph(late_token).value().bytes, bytes);
  ASSERT_TRUE(remove_recursively(directory).ok());
}

}  // namespace
}  // namespace handoff
