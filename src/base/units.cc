#include "base/units.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace handoff {
namespace {

struct Unit {
  std::string_view name;
  double factor;
};

constexpr Unit kSizeUnits[] = {{"", 1},         {"b", 1},        {"kb", 1e3},     {"mb", 1e6},     {"gb", 1e9},
                               {"tb", 1e12},    {"pb", 1e15},    {"kib", 0x1p10}, {"mib", 0x1p20}, {"gib", 0x1p30},
                               {"tib", 0x1p40}, {"pib", 0x1p50}, {"k", 0x1p10},   {"m", 0x1p20},   {"g", 0x1p30},
                               {"t", 0x1p40},   {"p", 0x1p50}};
constexpr Unit kDurationUnits[] = {{"", 1e6},     {"ms", 1e3},   {"s", 1e6},    {"m", 60e6},
                                   {"min", 60e6}, {"h", 3600e6}, {"d", 86400e6}};
// A sum of a few such values does not overflow.
constexpr double kMaxQuantity = 0x1p60;

// Sums up to `max_term_count` terms of the form NUMBER UNIT. Only a sole term may omit its unit.
std::optional<double> parse_quantity(std::string_view text, std::span<const Unit> units, int max_term_count) {
  const std::string lowercase = absl::AsciiStrToLower(std::string(text));
  const char* const end = lowercase.data() + lowercase.size();
  const auto skip_spaces = [&](const char* position) { return std::find_if_not(position, end, absl::ascii_isspace); };
  const char* position = skip_spaces(lowercase.data());
  double total = 0;
  for (int term_index = 0; term_index < max_term_count && absl::ascii_isdigit(*position); ++term_index) {
    double number = 0;
    const auto [number_end, error] = std::from_chars(position, end, number, std::chars_format::fixed);
    const char* const unit_begin = skip_spaces(number_end);
    const std::string_view name(unit_begin, std::find_if_not(unit_begin, end, absl::ascii_isalpha));
    const auto unit = std::ranges::find(units, name, &Unit::name);
    position = skip_spaces(name.end());
    const bool is_sole_term = term_index == 0 && position == end;
    if (error != std::errc() || unit == units.end() || (name.empty() && !is_sole_term)) break;
    total += number * unit->factor;
    if (total > kMaxQuantity) break;
    if (position == end) return std::round(total);
  }
  return std::nullopt;
}

}  // namespace

absl::StatusOr<uint64_t> parse_size(std::string_view text) {
  if (const auto size_bytes = parse_quantity(text, kSizeUnits, 1)) return static_cast<uint64_t>(*size_bytes);
  return absl::InvalidArgumentError(
      fmt::format("invalid size \"{}\": expected a number and a unit, such as 500MB or 6GiB, up to 1024PiB", text));
}

absl::StatusOr<TimeUs> parse_duration(std::string_view text) {
  if (const auto duration_us = parse_quantity(text, kDurationUnits, 5)) return static_cast<TimeUs>(*duration_us);
  return absl::InvalidArgumentError(fmt::format(
      "invalid duration \"{}\": expected a number and a unit (ms, s, m, h or d), such as 90s or 1h30m", text));
}

std::string format_size(uint64_t size_bytes) {
  if (size_bytes < 1024) return fmt::format("{} B", size_bytes);
  double value = size_bytes / 1024.0;
  const char* prefix = "KMGTPE";
  for (; value >= 1023.95; value /= 1024) ++prefix;
  return fmt::format("{:.1f} {}iB", value, *prefix);
}

std::string format_duration(TimeUs duration_us) {
  if (duration_us < kSecond) return fmt::format("{}ms", duration_us / kMillisecond);
  const int64_t seconds = duration_us / kSecond;
  if (seconds < 60) return fmt::format("{:g}s", duration_us / (100 * kMillisecond) / 10.0);
  if (seconds < 3600) return fmt::format("{}m{:02}s", seconds / 60, seconds % 60);
  return fmt::format("{}h{:02}m", seconds / 3600, seconds / 60 % 60);
}

}  // namespace handoff
