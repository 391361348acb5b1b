#include "job/graph_encoding.h"

#include "base/checksum.h"
#include "job_test_support.h"

namespace handoff {
namespace {

// The definition of hash_definition_encoding, on a copy.
uint64_t hash_edited_copy(GraphData data, size_t string_count) {
  for (TaskRecord& task : data.tasks) task.fingerprint = data.external_records.empty() ? task.fingerprint : 0;
  data.string_offsets.resize(string_count + 1);
  data.string_bytes.resize(data.string_offsets.back());
  data.spellings.clear();
  for (UploadRecord& upload : data.uploads) upload.modified_at_ns = 0;
  for (TaskTemplate& task_template : data.templates) task_template.wrapper_length = 0;
  const size_t name_bytes = data.get_string(data.job.name).size();
  data.string_bytes.erase(data.string_offsets[data.job.name], name_bytes);
  for (size_t id = data.job.name + 1; id < data.string_offsets.size(); ++id) data.string_offsets[id] -= name_bytes;
  return hash_bytes(encode_graph(data, /*version=*/3)).low;
}

using GraphEncodingTest = JobTest;

TEST_F(GraphEncodingTest, DefinitionHashEqualsThatOfEditedCopy) {
  write_text("reference", "text");
  write_text("samples.csv", "Sample\nA\nB\n");
  for (const std::string_view section : {"files", "external"}) {
    load_job("job.toml", fmt::format(R"(
        name = "study"
        tables = "samples.csv"
        axes.chunk = 5000
        {0}.ref = "reference"
        [tasks.align]
        for = ["Sample", "chunk"]
        inputs = "{0}/ref"
        wrapper = ["env"]
        command = "echo $Sample"
        )",
                                     section));
    const GraphData& data = graph_->get_data();
    for (const size_t string_count : {data.string_offsets.size() - 1, data.string_offsets.size() - 3})
      EXPECT_EQ(hash_definition_encoding(data, string_count), hash_edited_copy(data, string_count)) << section;
    for (const uint32_t version : {3U, 4U, kGraphVersion})
      EXPECT_EQ(count_encoded_bytes(data, version), encode_graph(data, version).size());
  }
}

}  // namespace
}  // namespace handoff
