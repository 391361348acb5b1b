#include "protocol/journal_batch.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <climits>

#include "base/check.h"

namespace handoff {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr uint32_t kWireTypeBits = 3;
constexpr uint32_t kLengthDelimitedWireType = 2;
constexpr uint32_t kRecordTag = pb::JournalBatch::kRecordsFieldNumber << kWireTypeBits | kLengthDelimitedWireType;
constexpr size_t kMaxFieldHeaderBytes = 10;  // A tag and a size.

}  // namespace

void append_batch(const pb::JournalBatch& batch, std::string* bytes) {
  for (const pb::JournalRecord& record : batch.records()) {
    const size_t size_bytes = record.ByteSizeLong();
    HANDOFF_CHECK(size_bytes <= INT_MAX, "a journal record has size_bytes={}", size_bytes);
    uint8_t header[kMaxFieldHeaderBytes];
    const uint8_t* const header_end =
        CodedOutputStream::WriteVarint32ToArray(size_bytes, CodedOutputStream::WriteTagToArray(kRecordTag, header));
    bytes->append(reinterpret_cast<const char*>(header), header_end - header);
    bytes->resize(bytes->size() + size_bytes);
    record.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes->data() + bytes->size() - size_bytes));
  }
}

std::optional<std::string_view> take_encoded_record(std::string_view& bytes) {
  while (true) {
    CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                           static_cast<int>(std::min(bytes.size(), kMaxFieldHeaderBytes)));
    const uint32_t tag = input.ReadTag();
    int size_bytes = 0;
    if (tag % (1 << kWireTypeBits) != kLengthDelimitedWireType || !input.ReadVarintSizeAsInt(&size_bytes)) {
      return std::nullopt;
    }
    const std::string_view field = bytes.substr(input.CurrentPosition(), size_bytes);
    if (std::ssize(field) != size_bytes) return std::nullopt;
    bytes.remove_prefix(input.CurrentPosition() + field.size());
    if (tag == kRecordTag) return field;
  }
}

}  // namespace handoff
