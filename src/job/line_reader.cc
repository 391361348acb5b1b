#include "job/line_reader.h"

#include <algorithm>
#include <memory>

#include "base/file.h"
#include "base/units.h"
#include "job/job_error.h"
#include "job/job_limits.h"

namespace handoff {
namespace {

constexpr size_t kChunkBytes = 1 << 20;

template <typename Value>
Value get_or_reject(absl::StatusOr<Value> value) {
  if (!value.ok()) reject_job("{}", get_message(value.status()));
  return *std::move(value);
}

uint32_t count_lines(std::string_view text) {
  uint32_t line_count = 0;
  for (size_t offset = 0; (offset = text.find('\n', offset)) != text.npos; ++offset) ++line_count;
  return line_count;
}

}  // namespace

void check_line_length(uint64_t size_bytes) {
  if (size_bytes > kMaxJsonLineBytes)
    reject_job("the line exceeds the limit of {}; write one task per line", format_size(kMaxJsonLineBytes));
}

LineReader LineReader::open_file(const std::string& path) {
  const auto file = std::make_shared<FileDescriptor>(get_or_reject(handoff::open_file(path, O_RDONLY)));
  LineReader reader(path, get_or_reject(get_file_size(file->get())), [file, path](std::span<char> buffer) {
    const absl::StatusOr<size_t> count = read_all(file->get(), buffer);
    if (!count.ok()) reject_job("{}", get_message(add_context(count.status(), path)));
    return *count;
  });
  reader.check_file_size(reader.expected_bytes_);
  return reader;
}

void LineReader::check_file_size(uint64_t size_bytes) const {
  if (size_bytes > kMaxJsonLinesBytes)
    reject_at(path_, "the file exceeds the limit of {}", format_size(kMaxJsonLinesBytes));
}

std::optional<TextChunk> LineReader::read_chunk() {
  std::vector<char> text = std::exchange(incomplete_line_, {});
  while (!has_ended_) {
    const size_t offset = text.size();
    locate_errors([&](const KeyPath&) { return format_location(path_, next_line_); },
                  [&] { check_line_length(offset); });
    // A small file gets a small buffer, and a long line is moved at most a few times.
    const size_t block_bytes =
        read_byte_count_ == 0 ? std::min<uint64_t>(expected_bytes_ + 1, kChunkBytes) : kChunkBytes;
    if (offset > 16 * kChunkBytes) text.reserve(kMaxJsonLineBytes + 2 * kChunkBytes);
    text.resize(offset + block_bytes);
    text.resize(offset + read_bytes_(std::span(text).subspan(offset)));
    const std::string_view block(text.data() + offset, text.size() - offset);
    check_file_size(read_byte_count_ += block.size());
    has_ended_ = block.size() < block_bytes;
    const size_t last_newline = block.rfind('\n');
    if (has_ended_ || last_newline == block.npos) continue;
    incomplete_line_.assign(block.begin() + last_newline + 1, block.end());
    text.resize(offset + last_newline + 1);
    break;
  }
  if (text.empty()) return std::nullopt;
  if (text.back() != '\n') text.push_back('\n');
  const uint32_t first_line = std::exchange(next_line_, next_line_ + count_lines({text.data(), text.size()}));
  return TextChunk{std::move(text), first_line};
}

}  // namespace handoff
