// Forms of encode_graph that make no copy of the graph, which may have gigabytes.
#pragma once

#include "base/part_handler.h"
#include "job/graph_data.h"

namespace handoff {

// These two describe the result of encode_graph.
uint64_t count_encoded_bytes(const GraphData& data, uint32_t version = kGraphVersion);
void encode_graph_parts(const GraphData& data, PartHandler handle_part, uint32_t version = kGraphVersion);

// Returns the hash of the encoding in version 3, as if `data` had only its first `string_count` strings, an empty job
// name, no spellings, and 0 as the time of each upload and as each wrapper_length. With external inputs, the
// fingerprints count as 0 too, because they cover the versions.
uint64_t hash_definition_encoding(const GraphData& data, size_t string_count);

}  // namespace handoff
