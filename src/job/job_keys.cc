#include "job/job_keys.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "base/units.h"
#include "job/job_error.h"
#include "job/job_graph.h"
#include "job/job_limits.h"
#include "job/names.h"

namespace handoff {
namespace {

using rapidjson::Value;
using namespace std::string_view_literals;

constexpr std::string_view kShellArguments = "bash\0-euo\0pipefail\0-c\0"sv;

std::string_view get_view(const Value& value) { return {value.GetString(), value.GetStringLength()}; }

std::string_view parse_string(const Value& value, const KeyPath& path) {
  if (!value.IsString())
    reject_key(path, "{}\"{}\" must be a string", path.element ? "each element of " : "", path.key);
  const std::string_view text = get_view(value);
  if (text.find('\0') != text.npos) reject_key(path, "\"{}\" contains a NUL character", path.key);
  if (text.size() > kMaxArgumentBytes)
    check_limit(text.size(), kMaxArgumentBytes, fmt::format("bytes in a string of \"{}\"", path.key), path);
  return text;
}

// A single string is a list of one.
template <typename Function>
void for_each_string(const Value& value, std::string_view key, const Function& function) {
  if (value.IsString()) return function(parse_string(value, {key}));
  if (!value.IsArray()) reject_key({key}, "\"{}\" must be a string or a list of strings", key);
  for (size_t index = 0; index < value.Size(); ++index) function(parse_string(value[index], {key, index}));
}

void parse_strings(const Value& value, std::string_view key, std::vector<std::string_view>* strings) {
  for_each_string(value, key, [&](std::string_view text) { strings->push_back(text); });
}

int64_t parse_integer(const Value& value, std::string_view key, int64_t minimum, int64_t maximum) {
  double number = value.IsNumber() ? value.GetDouble() : NAN;
  if (int64_t integer; value.IsString() && absl::SimpleAtoi({value.GetString(), value.GetStringLength()}, &integer))
    number = integer;
  if (!(number >= minimum && number <= maximum && number == std::floor(number))) {
    reject_key({key}, "\"{}\" must be an integer from {} to {}", key, minimum, maximum);
  }
  return number;
}

bool parse_boolean(const Value& value, std::string_view key) {
  if (!value.IsBool()) reject_key({key}, "\"{}\" must be true or false", key);
  return value.GetBool();
}

// Parses a string with a unit, or a number in the default unit of `parse`.
template <typename Parse>
uint64_t parse_quantity(const Value& value, std::string_view key, const Parse& parse) {
  if (!value.IsString() && !value.IsNumber()) reject_key({key}, "\"{}\" must be a number or a string with a unit", key);
  const auto quantity =
      parse(value.IsNumber() ? fmt::format("{}", value.GetDouble()) : parse_string(value, {key}).data());
  if (!quantity.ok()) reject_key({key}, "\"{}\": {}", key, get_message(quantity.status()));
  return *quantity;
}

// Returns the members of an object by name.
std::map<std::string_view, const Value*> parse_members(const Value& value, std::string_view key) {
  if (!value.IsObject()) reject_key({key}, "\"{}\" must map names to strings", key);
  std::map<std::string_view, const Value*> members;
  for (const auto& member : value.GetObject()) {
    const std::string_view name = parse_string(member.name, {key});
    if (!members.emplace(name, &member.value).second) reject_key({key}, "\"{}\" has {} twice", key, quote_text(name));
  }
  return members;
}

void parse_environment(const Value& value, std::string_view key, std::string* environment) {
  for (const auto& [name, member] : parse_members(value, key)) {
    if (name.empty() || name.find('=') != name.npos || name.starts_with("HANDOFF_")) {
      reject_key({key, {}, name}, "\"env\" name {} is empty, contains \"=\" or has the reserved prefix HANDOFF_",
                 quote_text(name));
    }
    if (!member->IsString() && !member->IsInt64()) {
      reject_key({key, {}, name}, "\"env\" value of {} must be a string; put it in quotes", quote_text(name));
    }
    const std::string text =
        member->IsInt64() ? std::to_string(member->GetInt64()) : parse_string(*member, {key}).data();
    append_element(fmt::format("{}={}", name, text), environment);
  }
}

void parse_command(const Value& value, std::string_view key, TaskKeys* keys) {
  if (value.IsString()) {
    keys->script = get_view(value);
    keys->command.arguments += kShellArguments;
  }
  for_each_string(value, key, [&](std::string_view text) { append_element(text, &keys->command.arguments); });
  if (value.IsString() ? trim_text(keys->script).empty() : value.Empty() || get_view(value[0]).empty()) {
    reject_key({key}, "\"command\" is empty");
  }
}

// A string is shell text, to which the command is appended as arguments. "$0" is the name "wrapper".
std::string parse_wrapper(const Value& value, std::string_view key) {
  std::string arguments;
  if (!value.IsString()) {
    for_each_string(value, key, [&](std::string_view text) { append_element(text, &arguments); });
  } else if (const std::string_view script = trim_text(parse_string(value, {key})); !script.empty()) {
    arguments = kShellArguments;
    append_element(fmt::format("{} \"$@\"", script), &arguments);
    append_element(key, &arguments);
  }
  return arguments;
}

RerunMode parse_rerun(const Value& value, std::string_view key) {
  static const std::vector<std::string_view> kNames = {"consistent", "equivalent", "never"};
  const std::string_view text = parse_string(value, {key});
  const auto name = std::ranges::find(kNames, text);
  if (name == kNames.end())
    reject_key({key}, "unknown \"rerun\" mode {}{}", quote_text(text), suggest_name(text, kNames));
  return static_cast<RerunMode>(name - kNames.begin());
}

template <typename Keys>
struct KeyParser {
  std::string_view key;
  void (*parse)(const Value& value, std::string_view key, Keys* keys);
  std::optional<JobFormat> only_format;
};

// A null value is the same as an absent key.
template <typename Keys, size_t kCount>
void parse_keys(const Value& object, const KeyParser<Keys> (&parsers)[kCount], JobFormat format, Keys* keys) {
  const auto is_allowed = [&](const KeyParser<Keys>& parser) { return parser.only_format.value_or(format) == format; };
  std::array<bool, kCount> is_parsed = {};
  for (const auto& member : object.GetObject()) {
    const std::string_view key = get_view(member.name);
    const KeyParser<Keys>* parser = std::ranges::find(parsers, key, &KeyParser<Keys>::key);
    if (parser == std::end(parsers) || !is_allowed(*parser)) {
      std::vector<std::string_view> known_keys;
      for (const KeyParser<Keys>& known : parsers) {
        if (is_allowed(known)) known_keys.push_back(known.key);
      }
      reject_key({key}, "unknown key {}{}", quote_text(key), suggest_name(key, known_keys));
    }
    if (std::exchange(is_parsed[parser - parsers], true)) reject_key({key}, "duplicate key \"{}\"", key);
    if (!member.value.IsNull()) parser->parse(member.value, key, keys);
  }
}

// The bodies of the parsers see `value`, `key` and `keys`.
#define HANDOFF_KEY_PARSER(...)                                                                                 \
  []([[maybe_unused]] const Value& value, [[maybe_unused]] std::string_view key, [[maybe_unused]] auto* keys) { \
    __VA_ARGS__;                                                                                                \
  }

const KeyParser<TaskKeys> kTaskParsers[] = {
    {"name", HANDOFF_KEY_PARSER(keys->name = parse_string(value, {key})), JobFormat::kJsonLines},
    {"command", parse_command},
    {"inputs", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->inputs))},
    {"outputs", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->outputs))},
    {"results", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->results))},
    {"for", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->axes)), JobFormat::kToml},
    {"array", HANDOFF_KEY_PARSER(keys->array = parse_string(value, {key})), JobFormat::kJsonLines},
    {"cpus", HANDOFF_KEY_PARSER(keys->command.settings.cpus = parse_integer(value, key, 1, 65536))},
    {"memory", HANDOFF_KEY_PARSER(keys->command.settings.memory_bytes = parse_quantity(value, key, parse_size))},
    {"disk", HANDOFF_KEY_PARSER(keys->command.settings.disk_hint_bytes = parse_quantity(value, key, parse_size))},
    {"retries", HANDOFF_KEY_PARSER(keys->command.settings.retries = parse_integer(value, key, 0, 10000))},
    {"timeout", HANDOFF_KEY_PARSER(keys->command.settings.timeout_ms =
                                       (parse_quantity(value, key, parse_duration) + kMillisecond - 1) / kMillisecond)},
    {"env", HANDOFF_KEY_PARSER(parse_environment(value, key, &keys->command.environment))},
    {"rerun", HANDOFF_KEY_PARSER(keys->command.settings.rerun = static_cast<uint8_t>(parse_rerun(value, key)))},
    {"wrapper", HANDOFF_KEY_PARSER(keys->command.arguments.insert(0, parse_wrapper(value, key)))},
    {"keep_logs", HANDOFF_KEY_PARSER(keys->command.settings.keep_logs = parse_boolean(value, key))},
    {"max_concurrent", HANDOFF_KEY_PARSER(keys->max_concurrent = parse_integer(value, key, 0, INT32_MAX))},
};

void parse_files(const Value& value, std::string_view key, JobKeys* keys) {
  for (const auto& [name, path] : parse_members(value, key)) {
    if (!path->IsString()) {
      reject_key({key, {}, name}, "file {} must be a path; in TOML, a name that contains a dot needs quotes",
                 quote_text(name));
    }
    keys->files.emplace_back(name, parse_string(*path, {key}));
  }
}

const KeyParser<JobKeys> kJobParsers[] = {
    {"name", HANDOFF_KEY_PARSER(keys->name = parse_string(value, {key}))},
    {"priority", HANDOFF_KEY_PARSER(keys->priority = parse_integer(value, key, -kMaxPriority, kMaxPriority))},
    {"max_failed_tasks", HANDOFF_KEY_PARSER(keys->max_failed_tasks = parse_integer(value, key, 0, INT32_MAX))},
    {"files", parse_files},
    {"tables", HANDOFF_KEY_PARSER(parse_strings(value, key, &keys->tables)), JobFormat::kToml},
    // The TOML compiler reads these two itself.
    {"axes", HANDOFF_KEY_PARSER(), JobFormat::kToml},
    {"tasks", HANDOFF_KEY_PARSER(), JobFormat::kToml},
};

#undef HANDOFF_KEY_PARSER

}  // namespace

void parse_task_keys(const Value& object, JobFormat format, TaskKeys* keys) {
  keys->name = keys->array = std::nullopt;
  for (auto* strings : {&keys->axes, &keys->inputs, &keys->outputs, &keys->results}) strings->clear();
  keys->command.arguments.clear();
  keys->command.environment.clear();
  keys->script = {};
  keys->max_concurrent = 0;
  keys->command.settings = {};
  parse_keys(object, kTaskParsers, format, keys);
  const auto command = object.FindMember("command");
  if (command == object.MemberEnd() || command->value.IsNull()) reject_job("the required key \"command\" is missing");
}

JobKeys parse_job_keys(const Value& object, JobFormat format) {
  JobKeys keys;
  parse_keys(object, kJobParsers, format, &keys);
  return keys;
}

bool is_job_line(const Value& object) {
  return !object.HasMember("command") &&
         (object.HasMember("files") || object.HasMember("priority") || object.HasMember("max_failed_tasks"));
}

}  // namespace handoff
