// Splits a JSON Lines job into chunks while it is read, so that the whole text is never in memory.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace handoff {

struct TextChunk {
  std::vector<char> text;  // Whole lines, each followed by a newline.
  uint32_t first_line = 1;
};

// Rejects a line of more than kMaxJsonLineBytes.
void check_line_length(uint64_t size_bytes);

// Methods throw JobError.
class LineReader {
 public:
  // `read_bytes` fills its argument unless the text ends, and returns the number of bytes.
  using ReadFunction = std::function<size_t(std::span<char>)>;

  LineReader(std::string path, uint64_t expected_bytes, ReadFunction read_bytes)
      : path_(std::move(path)), expected_bytes_(expected_bytes), read_bytes_(std::move(read_bytes)) {}
  static LineReader open_file(const std::string& path);

  const std::string& get_path() const { return path_; }
  // 0 for a pipe.
  uint64_t get_expected_bytes() const { return expected_bytes_; }
  // Returns about a mebibyte of lines, or nothing after the last one.
  std::optional<TextChunk> read_chunk();

 private:
  void check_file_size(uint64_t size_bytes) const;

  std::string path_;
  uint64_t expected_bytes_;
  ReadFunction read_bytes_;
  uint64_t read_byte_count_ = 0;
  uint32_t next_line_ = 1;
  std::vector<char> incomplete_line_;
  bool has_ended_ = false;
};

}  // namespace handoff
