// Encodes and splits a JournalBatch record by record, because Protocol Buffers limits one message to 2 GiB.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/journal.pb.h"

namespace handoff {

// Appends the encoding of `batch`, of any size, to `bytes`. Concatenated batches are one batch.
void append_batch(const pb::JournalBatch& batch, std::string* bytes);

// Removes the first record from the encoded batch `bytes` and returns its encoding, skipping unknown fields. Returns
// nullopt if there is none; `bytes` is then empty unless it is malformed.
std::optional<std::string_view> take_encoded_record(std::string_view& bytes);

}  // namespace handoff
