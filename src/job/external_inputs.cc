#include "job/external_inputs.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <deque>
#include <filesystem>
#include <mutex>
#include <set>

#include "base/checksum.h"
#include "base/file.h"
#include "base/file_time.h"
#include "base/parallel.h"
#include "base/random.h"
#include "job/local_files.h"
#include "job/names.h"
#include "job/path_probe.h"
#include "job/sample_sheet.h"
#include "job/shell_branches.h"
#include "job/variable_use.h"
#include "protocol/exempt_variables.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

using namespace std::string_view_literals;

constexpr size_t kStatThreadCount = 8;
constexpr std::string_view kWordDelimiters = "\0\t\n \"'`;&|()<>"sv;
// These may end a path, as in /a,/b, or be part of it, as in /data/year=2026.
constexpr std::string_view kValueDelimiters = "=,:";

// Never 0.
int64_t hash_state(std::string_view text) { return static_cast<int64_t>(hash_bytes(text).low | 1); }

using PathSet = absl::flat_hash_set<std::string>;

using Locations = absl::flat_hash_map<std::string, fs::path>;

// Like weakly_canonical, with one call to the file system per directory. `locations` has an ancestor of `directory`.
fs::path resolve_directory(const fs::path& directory, Locations* locations) {
  if (const auto entry = locations->find(directory.native()); entry != locations->end()) return entry->second;
  fs::path location = resolve_directory(directory.parent_path(), locations) / directory.filename();
  if (std::error_code error; fs::is_symlink(location, error)) location = fs::canonical(location, error);
  return (*locations)[directory.native()] = location;
}

// Returns the absolute paths of the job's results, without symbolic links in their directories.
PathSet locate_results(const std::string& results_directory, const GraphData& data) {
  std::error_code error;
  const fs::path directory = fs::weakly_canonical(fs::absolute(results_directory, error), error);
  PathSet paths;
  Locations locations = {{directory.native(), directory}};
  for (TaskIndex task = 0; task < data.tasks.size() && !results_directory.empty() && !error; ++task) {
    for (const OutputRecord& output : data.get_outputs(task)) {
      if (output.is_result == 0) continue;
      std::string path = directory / "";
      data.append_object_path(task, kAllAxes, output, &path);
      const fs::path parent = fs::path(path).parent_path();
      paths.insert(resolve_directory(parent, &locations) / fs::path(path).filename());
    }
  }
  return paths;
}

bool is_in_result(fs::path location, const PathSet& result_paths) {
  for (; location.has_relative_path(); location = location.parent_path()) {
    if (result_paths.contains(location.native())) return true;
  }
  return false;
}

// Sets the state of `file` to a digest of the names, sizes and times of the files below `directory`, or to 0 if it has
// none. Leaves out the `result_paths` below it and the metadata of results directories. A value of / is a placeholder,
// not an input.
void read_directory_state(const fs::path& directory, const PathSet& result_paths, ExternalFileRecord* file) {
  std::error_code error;
  const fs::path root = fs::canonical(directory, error);
  if (!root.has_relative_path()) return;
  std::string listing;
  size_t entry_count = 0;
  PathSet visited_paths;
  for (std::deque<fs::path> queue = {""}; !queue.empty(); queue.pop_front()) {
    const fs::path location = fs::canonical(root / queue.front(), error);
    if (error || (location != root && result_paths.contains(location.native()))) continue;
    if (!visited_paths.insert(location).second) {
      listing += fmt::format("{}///{}//", queue.front().native(), location.lexically_relative(root).native());
      continue;
    }
    const std::vector<std::string> names = list_directory(location).value_or(std::vector<std::string>());
    if (entry_count += names.size(); entry_count > kMaxDirectoryEntryCount) {
      file->size_bytes = kOversizedDirectory;
      file->modified_at_ns = hash_state(generate_random_hex(16));
      return;
    }
    for (const std::string& name : names) {
      const fs::path path = queue.front() / name;
      struct stat status;
      if (name == ".handoff" || result_paths.contains((location / name).native()) ||
          stat((location / name).c_str(), &status) != 0)
        continue;
      if (S_ISDIR(status.st_mode)) queue.push_back(path);
      if (S_ISREG(status.st_mode))
        listing += fmt::format("{}//{}/{}/", path.native(), status.st_size, get_modification_time(status));
    }
  }
  if (!listing.empty()) file->modified_at_ns = hash_state(listing);
}

void read_file_state(const std::string& path, absl::FunctionRef<const PathSet&()> get_result_paths,
                     ExternalFileRecord* file) {
  struct stat status;
  if (stat(path.c_str(), &status) != 0) {
    if (is_in_result(resolve_links(path), get_result_paths())) file->size_bytes = kUndeliveredResult;
    return;
  }
  if (S_ISDIR(status.st_mode)) read_directory_state(path, get_result_paths(), file);
  if (!S_ISREG(status.st_mode)) return;
  file->size_bytes = status.st_size;
  file->modified_at_ns = get_modification_time(status);
}

// Returns false for a path that gets no record. A command often names a directory only to work in it.
bool read_command_file_state(const std::string& path, absl::FunctionRef<const PathSet&()> get_result_paths,
                             ExternalFileRecord* file) {
  std::error_code error;
  if (const fs::file_status status = fs::status(path, error); fs::exists(status) && !fs::is_regular_file(status))
    return false;
  read_file_state(path, get_result_paths, file);
  // All empty files have the same content. Markers and locks are touched often.
  if (file->size_bytes == 0 && file->modified_at_ns != 0) file->modified_at_ns = kEmptyFileTime;
  return true;
}

bool is_in(char character, std::string_view characters) { return characters.find(character) != characters.npos; }

// Whether `before` ends with a delimiter, or with the operator of a default value, as in ${NAME:-.
bool may_precede_path(std::string_view before) {
  if (before.empty() || is_in(before.back(), kWordDelimiters) || is_in(before.back(), kValueDelimiters)) return true;
  if (!is_in(before.back(), "-+")) return false;
  before.remove_suffix(before.ends_with(":-") || before.ends_with(":+") ? 2 : 1);
  while (!before.empty() && is_word_character(before.back())) before.remove_suffix(1);
  return before.ends_with("${");
}

// The character > is no redirection in `grep '>' PATH`, in an arrow, or as an element of a list.
bool precedes_written_path(std::string_view before) {
  if (before.ends_with('"') || before.ends_with('\'')) before.remove_suffix(1);
  while (before.ends_with('\\')) before.remove_suffix(1);
  before = before.substr(0, before.find_last_not_of("\t ") + 1);
  if (before.ends_with('>')) return !before.ends_with("->") && !before.ends_with("=>") && !before.ends_with("\\>");
  if (before.ends_with('\0')) before.remove_suffix(1);
  return ends_with_word(before, "tee") || ends_with_word(before, "tee -a") || ends_with_word(before, "touch");
}

bool is_kernel_path(std::string_view path) {
  return path.starts_with("/proc/") || path.starts_with("/sys/") ||
         (path.starts_with("/dev/") && !path.starts_with("/dev/shm/"));
}

// Whether the backslashes at the start of `text` escape a quote, or continue a line before the end of a word.
bool is_escaped_delimiter(std::string_view text) {
  if (text.starts_with("\\\n")) return text.size() == 2 || is_in(text[2], kWordDelimiters);
  const size_t index = text.find_first_not_of('\\');
  return index != text.npos && is_in(text[index], "\"'`");
}

struct CommandPaths {
  std::set<std::string_view> other_paths;
  std::set<std::string_view> written_paths;
  std::set<std::string_view>
      directories;  // Those that precede an expansion or a pattern in a path that is not written.
};

CommandPaths parse_command_paths(std::string_view arguments) {
  CommandPaths paths;
  for (size_t start = 0; (start = arguments.find('/', start)) != arguments.npos; ++start) {
    const std::string_view before = arguments.substr(0, start);
    if (!may_precede_path(before)) continue;
    const std::string_view text = arguments.substr(start, PATH_MAX);
    if (text.starts_with("//") || is_kernel_path(text)) continue;
    std::set<std::string_view>& target = precedes_written_path(before) ? paths.written_paths : paths.other_paths;
    for (size_t end = 1; end <= text.size(); ++end) {
      const char next = end == text.size() ? '\0' : text[end];
      if (next == '\\' && is_escaped_delimiter(text.substr(end))) target.insert(text.substr(0, end));
      if (is_in(next, "$*?[{") && &target == &paths.other_paths)
        paths.directories.insert(text.substr(0, text.rfind('/', end)));
      if (is_in(next, "$*?[{\\")) break;
      if (!is_in(next, kWordDelimiters) && !is_in(next, kValueDelimiters) && next != '}') continue;
      target.insert(text.substr(0, end));
      if (!is_in(next, kValueDelimiters) || text.substr(end + 1).starts_with('/')) break;
    }
  }
  return paths;
}

// Whether an expansion of `name` starts a path that `arguments` writes to.
bool writes_to_variable(std::string_view arguments, std::string_view name) {
  for (size_t start = 0; (start = arguments.find('$', start)) != arguments.npos; ++start) {
    std::string_view text = arguments.substr(start + 1);
    if (text.starts_with('{')) text.remove_prefix(1);
    if (text.starts_with(name) && (text.size() == name.size() || !is_word_character(text[name.size()])) &&
        precedes_written_path(arguments.substr(0, start)))
      return true;
  }
  return false;
}

// Returns the paths in commands and in `env` that any command of `data` evidently writes to.
PathSet list_written_paths(const GraphData& data) {
  PathSet paths;
  absl::flat_hash_set<std::pair<StringId, StringId>> known_commands;
  for (const TaskTemplate& source : data.templates) {
    if (!known_commands.emplace(source.arguments, source.environment).second) continue;
    const std::string_view arguments = data.get_string(source.arguments);
    for (const std::string_view path : parse_command_paths(arguments).written_paths) paths.emplace(path);
    for_each_environment_path(data.get_string(source.environment), [&](std::string_view name, std::string_view path) {
      if (writes_to_variable(arguments, name)) paths.emplace(path);
    });
  }
  return paths;
}

StringId append_string(std::string_view text, GraphData* data) {
  data->string_bytes += text;
  data->string_offsets.push_back(data->string_bytes.size());
  return data->string_offsets.size() - 2;
}

// Appends the paths of `env` and of commands that get a record.
std::vector<ExternalFileRecord> read_path_states(const std::string& results_directory, GraphData* data) {
  absl::flat_hash_set<std::string_view> known_paths;
  std::vector<ExternalFileRecord> files;
  for (const StringId value : data->values) {
    if (value != kNoValue && data->get_string(value).starts_with('/') && data->get_string(value) != "/" &&
        known_paths.insert(data->get_string(value)).second)
      files.push_back({.path = value});
  }
  absl::flat_hash_set<StringId> environments;
  std::vector<std::string> other_paths;
  for (const TaskTemplate& source : data->templates) {
    if (!environments.insert(source.environment).second) continue;
    for_each_environment_path(data->get_string(source.environment), [&](std::string_view, std::string_view path) {
      if (path != "/" && known_paths.insert(path).second) other_paths.emplace_back(path);
    });
  }
  const size_t first_command_index = files.size() + other_paths.size();
  for (const std::string_view path : list_command_paths(*data)) {
    if (known_paths.insert(path).second) other_paths.emplace_back(path);
  }
  if (known_paths.empty()) return files;
  std::once_flag has_result_paths;
  PathSet result_paths;
  const auto get_result_paths = [&]() -> const PathSet& {
    std::call_once(has_result_paths, [&] { result_paths = locate_results(results_directory, *data); });
    return result_paths;
  };
  const size_t value_count = files.size();
  const std::vector<bool> is_unresponsive = find_unresponsive_paths(other_paths);
  std::vector<std::optional<ExternalFileRecord>> other_files(other_paths.size());
  run_in_parallel(value_count + other_paths.size(), kStatThreadCount, [&](size_t index) {
    if (index < value_count)
      return read_file_state(std::string(data->get_string(files[index].path)), get_result_paths, &files[index]);
    const std::string& path = other_paths[index - value_count];
    std::optional<ExternalFileRecord>& file = other_files[index - value_count];
    if (is_unresponsive[index - value_count]) {
      file = ExternalFileRecord{kUnresponsivePath, hash_state(generate_random_hex(16))};
      return;
    }
    file = ExternalFileRecord{};
    if (index < first_command_index) return read_file_state(path, get_result_paths, &*file);
    if (!read_command_file_state(path, get_result_paths, &*file)) file.reset();
  });
  const PathSet written_paths = other_paths.empty() ? PathSet() : list_written_paths(*data);
  for (size_t index = 0; index < other_paths.size(); ++index) {
    std::optional<ExternalFileRecord>& file = other_files[index];
    if (!file) continue;
    if (file->modified_at_ns == 0 && file->size_bytes == 0) {
      if (written_paths.contains(other_paths[index])) continue;
      if (value_count + index >= first_command_index) file->size_bytes = kAbsentCommandPath;
    }
    files.emplace_back(*file).path = append_string(other_paths[index], data);
  }
  return files;
}

void add_spellings(GraphData* data) {
  std::map<std::string, std::set<std::string>> spellings;
  for (const TaskTemplate& source : data->templates) {
    for (std::string_view names = data->get_string(source.variable_names); !names.empty();) {
      if (const std::string_view name = take_element(&names); !name.empty())
        spellings[make_spelling_key(*data, source, name)].emplace(name);
    }
  }
  for (const auto& [key, names] : spellings) {
    data->external_files.push_back(
        {.modified_at_ns = hash_state(fmt::to_string(fmt::join(names, ","))), .path = append_string(key, data)});
  }
}

}  // namespace

std::string make_spelling_key(const GraphData& data, const TaskTemplate& task_template, std::string_view column) {
  return fmt::format("{}${}", data.get_string(task_template.name), normalize_axis_name(column));
}

void for_each_environment_path(std::string_view environment,
                               absl::FunctionRef<void(std::string_view, std::string_view)> function) {
  while (!environment.empty()) {
    const std::string_view variable = take_element(&environment);
    const std::string_view name = variable.substr(0, variable.find('='));
    if (variable.substr(name.size()).starts_with("=/") && !is_exempt_variable(std::string(name)))
      function(name, variable.substr(name.size() + 1));
  }
}

std::set<std::string_view> list_command_paths(std::string_view arguments) {
  auto [paths, written_paths, directories] = parse_command_paths(arguments);
  for (const std::string_view path : written_paths) paths.erase(path);
  return paths;
}

std::set<std::string_view> list_command_paths(const GraphData& data) {
  std::set<std::string_view> paths;
  absl::flat_hash_set<StringId> commands;
  for (const TaskTemplate& source : data.templates) {
    if (commands.insert(source.arguments).second) paths.merge(list_command_paths(data.get_string(source.arguments)));
  }
  return paths;
}

std::set<std::string_view> list_command_directories(const GraphData& data) {
  std::set<std::string_view> paths;
  absl::flat_hash_set<StringId> commands;
  for (const TaskTemplate& source : data.templates) {
    if (commands.insert(source.arguments).second)
      paths.merge(parse_command_paths(data.get_string(source.arguments)).directories);
  }
  return paths;
}

void add_external_inputs(const std::string& results_directory, GraphData* data) {
  data->external_files = read_path_states(results_directory, data);
  add_spellings(data);
}

std::string format_source_content(const ObjectContent& content) {
  return fmt::format("{}{}:{:x}", content.is_directory ? 'd' : 'f', content.size_bytes, content.checksum.low);
}

void append_source_path(const std::string& path, const std::optional<ObjectContent>& content, GraphData* data) {
  std::error_code error;
  if (!fs::exists(path, error)) return;
  const auto append_location = [&](const fs::path& location) {
    append_element(location.native(), &data->source_paths);
    if (content && content->size_bytes > 0) append_element(format_source_content(*content), &data->source_paths);
  };
  // The directories through which `path` leads may be gone later. A link itself is a source too.
  if (fs::is_symlink(path, error))
    append_location(fs::canonical(fs::absolute(path, error).parent_path(), error) / fs::path(path).filename());
  if (const fs::path target = fs::canonical(path, error); !error) append_location(target);
}

void add_content_digests(const std::map<ObjectIndex, std::string>& upload_paths, GraphData* data) {
  absl::flat_hash_map<std::string, uint32_t> digests;
  for (const UploadRecord& upload : data->uploads) {
    const std::string& path = upload_paths.at(upload.object);
    const uint32_t digest = digests[path] = std::max(static_cast<uint32_t>(upload.checksum.low), 1U);
    if (std::error_code error; !path.starts_with('/')) digests[fs::canonical(path, error).native()] = digest;
  }
  for (ExternalFileRecord& file : data->external_files) {
    if (const auto digest = digests.find(std::string(data->get_string(file.path))); digest != digests.end())
      file.content_digest = digest->second;
  }
}

}  // namespace handoff
