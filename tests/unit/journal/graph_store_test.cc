#include "journal/graph_store.h"

#include "journal_fixture.h"

namespace handoff {
namespace {

const std::string kToken(32, 'a');
const std::string kOtherToken(32, 'b');

class GraphStoreTest : public JournalFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(graphs_.reset_references({}).ok());
    ASSERT_TRUE(graphs_.store_graph(kToken, "graph").ok());
  }

  GraphStore graphs_{directory_};
};

TEST_F(GraphStoreTest, NeverReplacesStoredGraph) {
  EXPECT_TRUE(graphs_.store_graph(kToken, "graph").ok());
  EXPECT_TRUE(absl::IsAlreadyExists(graphs_.store_graph(kToken, "other")));
  EXPECT_EQ(graphs_.load_graph(kToken).value(), "graph");
}

TEST_F(GraphStoreTest, RemovesGraphIdempotently) {
  EXPECT_TRUE(graphs_.release_graph(kToken).ok());
  EXPECT_TRUE(graphs_.release_graph(kToken).ok());
  EXPECT_TRUE(absl::IsNotFound(graphs_.load_graph(kToken).status()));
}

TEST_F(GraphStoreTest, RemovesGarbageOnly) {
  ASSERT_TRUE(graphs_.store_graph(kOtherToken, "garbage").ok());
  ASSERT_TRUE(write_file(directory_ / ".handoff-0.tmp", "partial").ok());
  const std::string directory_name(32, 'c');
  ASSERT_TRUE(make_directories(directory_ / directory_name).ok());
  ASSERT_TRUE(write_file(directory_ / "plot.png", "a file of the user").ok());
  ASSERT_TRUE(graphs_.reset_references({kToken}).ok());
  ASSERT_TRUE(graphs_.remove_garbage().ok());
  EXPECT_THAT(list_files(), testing::ElementsAre(kToken, directory_name, "plot.png"));
}

TEST_F(GraphStoreTest, RefusesInvalidTokens) {
  for (const std::string& token : {std::string(), std::string(32, 'A'), kToken + "a", "./" + kToken.substr(2)}) {
    EXPECT_TRUE(absl::IsInvalidArgument(graphs_.store_graph(token, "graph"))) << token;
  }
}

TEST_F(GraphStoreTest, ReportsCorruptGraph) {
  flip_bit(directory_ / kToken, 33);
  EXPECT_TRUE(absl::IsDataLoss(graphs_.load_graph(kToken).status()));
}

TEST_F(GraphStoreTest, KeepsGraphOfRepeatedSubmitWhenRefusedSubmitIsReleasedLate) {
  ASSERT_TRUE(graphs_.store_graph(kToken, "graph").ok());
  ASSERT_TRUE(graphs_.release_graph(kToken).ok());
  EXPECT_EQ(graphs_.load_graph(kToken).value_or(""), "graph");
  ASSERT_TRUE(graphs_.release_graph(kToken).ok());
  EXPECT_TRUE(absl::IsNotFound(graphs_.load_graph(kToken).status()));
}

}  // namespace
}  // namespace handoff
