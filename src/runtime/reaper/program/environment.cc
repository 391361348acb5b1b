#include "runtime/reaper/program/environment.h"

#include "runtime/reaper/program/runtime.h"

namespace handoff::reaper {
namespace {

// TMPDIR, JAVA_TOOL_OPTIONS, HANDOFF_INPUTS and HANDOFF_OUTPUTS.
constexpr size_t kComputedVariableCount = 4;

std::string_view get_variable_name(const char* assignment) {
  size_t length = 0;
  while (assignment[length] != '\0' && assignment[length] != '=') ++length;
  return {assignment, length};
}

bool is_same_file(const char* first_path, const char* second_path) {
  struct stat first {};
  struct stat second {};
  return read_file_status(AT_FDCWD, first_path, first) == 0 && read_file_status(AT_FDCWD, second_path, second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

// Also creates the missing parent directories. The caller checks the result.
void create_link(const char* target, std::string_view link_path) {
  for (size_t end = 0; (end = link_path.find('/', end + 1)) != std::string_view::npos;)
    call_kernel(SYS_mkdirat, AT_FDCWD, Path().append_text({link_path.data(), end}).c_str(), 0777);
  call_kernel(SYS_symlinkat, target, AT_FDCWD, Path().append_text(link_path).c_str());
}

}  // namespace

Environment::Environment(const char* const* wrapper_variables, std::span<const char* const> task_variables,
                         std::span<const char* const, kRequestStringCount> strings,
                         std::string_view working_directory) {
  size_t count = 0;
  while (wrapper_variables[count] != nullptr) ++count;
  const size_t capacity = count + task_variables.size() + kComputedVariableCount + 1;
  assignments_ = static_cast<const char**>(allocate_bytes(capacity * sizeof(const char*)));
  for (size_t index = 0; index < count; ++index) assignments_[index] = wrapper_variables[index];
  for (const char* assignment : task_variables) set_variable(assignment);
  set_variable(join_text({"HANDOFF_INPUTS=", working_directory, "/.handoff/inputs.tsv"}));
  set_variable(join_text({"HANDOFF_OUTPUTS=", working_directory, "/.handoff/outputs.tsv"}));
  if (const char* const search_path = find_value("PATH"))
    set_variable(join_text({"PATH=", strings[kSearchPathPrefix], search_path}));
  set_temporary_directory(strings, working_directory);
  set_java_options(strings);
}

const char** Environment::find_entry(std::string_view name) const {
  const char** entry = assignments_;
  while (*entry != nullptr && (get_variable_name(*entry) != name || (*entry)[name.size()] != '=')) ++entry;
  return entry;
}

const char* Environment::find_value(std::string_view name) const {
  const char* const assignment = *find_entry(name);
  return assignment != nullptr ? assignment + name.size() + 1 : nullptr;
}

void Environment::set_variable(const char* assignment) { *find_entry(get_variable_name(assignment)) = assignment; }

void Environment::set_temporary_directory(std::span<const char* const, kRequestStringCount> strings,
                                          std::string_view working_directory) {
  const char* const value = find_value("TMPDIR");
  if (value != nullptr && std::string_view(value) != strings[kDefaultTemporaryDirectory]) return;
  const char* const directory = join_text({working_directory, "/", strings[kTemporaryDirectoryName]});
  // A container with a /tmp of its own gets its own link.
  const char* const link_path = strings[kTemporaryDirectoryLink];
  if (!is_same_file(link_path, directory)) create_link(directory, link_path);
  set_variable(join_text({"TMPDIR=", is_same_file(link_path, directory) ? link_path : directory}));
}

void Environment::set_java_options(std::span<const char* const, kRequestStringCount> strings) {
  const char* const value = find_value("JAVA_TOOL_OPTIONS");
  const std::string_view worker_option = strings[kJavaDirectoryOption];
  std::string_view prefix = value != nullptr ? value : "";
  std::string_view suffix = strings[kOtherJavaOptions];
  if (const size_t offset = prefix.find(worker_option); offset != std::string_view::npos) {
    // The wrapper has kept the worker's options, so only the directory changes.
    suffix = prefix.data() + offset + worker_option.size();
    prefix = {prefix.data(), offset};
  } else if (!prefix.empty()) {
    prefix = join_text({prefix, " "});
  }
  const auto [name, opening_quote, directory, closing_quote] = list_java_option_parts(find_value("TMPDIR"));
  set_variable(join_text({"JAVA_TOOL_OPTIONS=", prefix, name, opening_quote, directory, closing_quote, suffix}));
}

}  // namespace handoff::reaper
