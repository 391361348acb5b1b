// Compiles a TOML job: reads its keys and tables, expands each array into tasks, and then matches their inputs.
#include <algorithm>

#include "job/input_matcher.h"
#include "job/job_error.h"
#include "job/job_file.h"
#include "job/job_limits.h"
#include "job/local_files.h"
#include "job/names.h"
#include "job/sample_sheet.h"
#include "job/toml_document.h"
#include "job/variable_use.h"

namespace handoff {
namespace {

class TomlCompiler {
 public:
  TomlCompiler(const CompileOptions& options, const std::string& path) : path_(path), builder_(path, options) {}

  CompiledJob compile_job(std::string_view text, const std::vector<std::string>& overrides) && {
    root_ = parse_toml(text, path_);
    for (const std::string& assignment : overrides) apply_override(parse_override(assignment), &root_);
    compile_node(root_, "", [&] {
      json_ = convert_to_json(root_, allocator_);
      job_keys_ = parse_job_keys(json_, JobFormat::kToml);
      builder_.set_job_keys(job_keys_, JobFormat::kToml);
      parse_arrays();
      add_sheets();
      for (const auto& [name, node] : get_section("axes")) compile_node(*node, "", [&] { add_axis(name, *node); });
      add_tasks();
      add_files(job_keys_.files, &arrays_.files);
      if (!job_keys_.external.empty()) builder_.begin_external_entries();
      add_files(job_keys_.external, &arrays_.external);
      add_inputs();
      check_unused_sheets();  // Last, because a misspelled name has a better message.
    });
    for (const auto& [name, node, keys] : definitions_) {
      for (const JobError& warning : keys.warnings)
        builder_.add_warning(locate_key(*node, warning.key_path) + format_array_suffix(name), warning.message);
    }
    for (const TableKeys& keys : job_keys_.tables) builder_.add_source_path(resolve_path(path_, keys.path));
    return std::move(builder_).finish_graph([&](TaskIndex task) {
      const auto next_array = std::ranges::upper_bound(arrays_.tasks, task, {}, &ExpandedArray::first_task);
      return locate_key(*definitions_[next_array - arrays_.tasks.begin() - 1].node, {"inputs"});
    });
  }

 private:
  struct ArrayDefinition {
    std::string_view name;
    const toml::node* node;
    TaskKeys keys;
  };

  std::string locate_key(const toml::node& parent, const KeyPath& key_path = {}) const {
    const toml::node_view<const toml::node> value = toml::node_view(parent)[key_path.key];
    const auto part = key_path.element ? value[*key_path.element] : value[key_path.member];
    const toml::node* node = part ? part.node() : value ? value.node() : &parent;
    return locate_node(*node, path_);
  }

  static std::string format_array_suffix(std::string_view array_name) {
    return array_name.empty() ? "" : fmt::format(": in [tasks.{}]", array_name);
  }

  // Calls `function`, and locates its errors within `node`. A non-empty `array_name` is added to their message.
  template <typename Function>
  void compile_node(const toml::node& node, std::string_view array_name, const Function& function) const {
    locate_errors([&](const KeyPath& key_path) { return locate_key(node, key_path) + format_array_suffix(array_name); },
                  function);
  }

  std::vector<TomlEntry> get_section(std::string_view key) const {
    const toml::node* section = root_.get(key);
    if (section != nullptr && !section->is_table()) reject_key({key}, "\"{}\" must be a table", key);
    return section == nullptr ? std::vector<TomlEntry>() : get_entries(*section->as_table());
  }

  void parse_arrays() {
    for (const auto& [name, node] : get_section("tasks")) {
      compile_node(*node, "", [&] {
        check_task_name(name);
        if (name.find_first_of("/[") != name.npos)
          reject_job("array name {} must not contain \"/\" or \"[\"", quote_text(name));
        if (!node->is_table()) reject_job("{} must be a table: write [tasks.NAME] above its keys", quote_text(name));
      });
      const rapidjson::Value& json = json_["tasks"].MemberBegin()[definitions_.size()].value;
      TaskKeys& keys = definitions_.emplace_back(name, node).keys;
      compile_node(*node, name, [&] { parse_task_keys(json, JobFormat::kToml, &keys); });
      keys.command.environment = merge_environments(job_keys_.environment, keys.command.environment);
    }
  }

  // The names that the keys of the job use as columns, and that [axes] does not define.
  std::set<std::string> find_expected_columns() const {
    std::set<std::string> names;
    const auto add_name = [&](std::string_view text) {
      names.insert(normalize_axis_name(text.substr(0, text.find('='))));
    };
    const auto add_placeholders = [&](std::string_view text) {
      for (const std::string_view part : split_text(text, '{')) {
        if (const size_t end = part.find('}'); end != part.npos) add_name(part.substr(0, end));
      }
    };
    const auto add_input = [&](std::string_view text) {
      add_placeholders(text);
      const size_t start = text.find_first_of("[/");
      if (start == text.npos || text[start] != '[') return;
      std::ranges::for_each(split_text(text.substr(start, text.find("]/") - start), ','), add_name);
    };
    for (const auto& [name, path] : job_keys_.files) add_placeholders(path);
    for (const auto& [name, path] : job_keys_.external) add_placeholders(path);
    for (const auto& [name, node, keys] : definitions_) {
      std::ranges::for_each(keys.axes, add_name);
      std::ranges::for_each(keys.conditions, add_name);
      if (keys.columns) std::ranges::for_each(*keys.columns, add_name);
      std::ranges::for_each(keys.inputs, add_input);
      std::ranges::for_each(keys.optional_inputs, add_input);
      std::ranges::for_each(keys.outputs, add_placeholders);
      std::ranges::for_each(keys.optional_outputs, add_placeholders);
      std::ranges::for_each(keys.results, add_placeholders);
    }
    for (const auto& [name, node] : get_section("axes")) names.erase(normalize_axis_name(name));
    names.erase("");
    return names;
  }

  // Reads each table. A sheet's header has a column that the job uses, or one that joins it with another sheet.
  std::vector<SampleSheet> read_sheets(std::set<std::string> known_columns) {
    std::vector<SampleSheet> sheets(job_keys_.tables.size());
    std::map<size_t, std::string> unread_texts;
    for (size_t element = 0; element < sheets.size(); ++element) {
      attribute_errors({"tables", element}, [&] {
        const std::string path = get_table_path(element);
        const absl::StatusOr<std::string> file = read_limited_file(path, kMaxSheetBytes);
        if (!file.ok()) reject_job("cannot read the table: {}", get_message(file.status()));
        unread_texts[element] = extract_table_text(*file, path, job_keys_.tables[element].section);
      });
    }
    while (!unread_texts.empty()) {
      auto next = std::ranges::find_if(unread_texts, [&](const auto& entry) {
        return !job_keys_.tables[entry.first].columns.empty() || has_known_column(entry.second, known_columns);
      });
      const bool is_unused = next == unread_texts.end();
      if (is_unused) next = unread_texts.begin();
      const size_t element = next->first;
      const TableKeys& keys = job_keys_.tables[element];
      const std::string path = get_table_path(element);
      sheets[element] = attribute_errors({"tables", element}, [&] {
        return keys.columns.empty()
                   ? parse_sample_sheet(next->second, path, known_columns)
                   : parse_headerless_table(next->second, path, keys.columns, keys.has_header == false);
      });
      unread_texts.erase(next);
      const SheetRow& header = sheets[element].header;
      for (const std::string& name : header.cells) known_columns.insert(normalize_axis_name(name));
      if (is_unused) unused_sheets_.emplace(element, header);
    }
    return sheets;
  }

  // No task gets a value of a sheet that the job does not name a column of, and that is joined with no other.
  void check_unused_sheets() const {
    for (const auto& [element, header] : unused_sheets_) {
      for (const std::string& column : header.cells) {
        const auto uses_column = [&](const ArrayDefinition& definition) {
          const std::string& arguments = definition.keys.command.arguments;
          const std::string name = normalize_axis_name(column);
          return find_variable_use(arguments, name) != VariableUse::kNone ||
                 find_variable_use(arguments, column) != VariableUse::kNone;
        };
        if (std::ranges::none_of(definitions_, uses_column)) continue;
        reject_key({"tables", element},
                   "a command uses column {} of {}, but no task gets it, because that sheet has no column that the job "
                   "names or that "
                   "another sheet has; give its key the same name as there, or remove it from \"tables\"",
                   quote_text(column), get_table_path(element));
      }
    }
  }

  std::string get_table_path(size_t element) const { return resolve_path(path_, job_keys_.tables[element].path); }

  void add_sheets() {
    const std::set<std::string> expected_columns = find_expected_columns();
    std::vector<SampleSheet> sheets = read_sheets(expected_columns);
    std::set<std::string> axis_names;
    for (const ArrayDefinition& definition : definitions_) {
      for (const std::string_view axis : definition.keys.axes) axis_names.insert(normalize_axis_name(axis));
    }
    for (size_t element = 0; element < sheets.size(); ++element) {
      attribute_errors({"tables", element}, [&] {
        const SampleSheet sheet = std::move(sheets[element]);
        const TableKeys& keys = job_keys_.tables[element];
        AxisTable table{.path = get_table_path(element),
                        .declared_values = keys.values,
                        .is_sheet = true,
                        .is_partial = keys.is_partial};
        check_summary_rows(sheet, axis_names, keys.values, table.path);
        table.column_names = sheet.header.cells;
        for (const SheetRow& row : sheet.rows) {
          table.row_lines.push_back(row.line);
          for (const std::string& cell : row.cells) table.cells.push_back(builder_.intern_string(cell));
        }
        space_.add_table(std::move(table));
      });
    }
    std::vector<JobError> warnings = space_.check_join_keys(builder_.get_data());
    std::ranges::move(space_.find_unjoined_keys(expected_columns), std::back_inserter(warnings));
    for (const JobError& warning : warnings) builder_.add_warning(locate_key(root_, warning.key_path), warning.message);
  }

  void add_axis(std::string_view name, const toml::node& node) {
    if (normalize_axis_name(name).empty()) reject_job("axis name {} needs an ASCII letter or digit", quote_text(name));
    AxisTable table{.path = node.source().path ? *node.source().path : path_, .column_names = {std::string(name)}};
    if (const auto* count = node.as_integer(); count != nullptr && count->get() > 0) {
      check_limit(integer_value_count_ += count->get(), kMaxTaskCount, "values in [axes]");
      table.row_lines.push_back(node.source().begin.line);
      for (int64_t value = 0; value < count->get(); ++value)
        table.cells.push_back(builder_.intern_string(std::to_string(value)));
    } else if (const toml::array* values = node.as_array(); values != nullptr && !values->empty()) {
      for (const toml::node& value : *values) {
        const std::string text =
            value.is_integer() ? std::to_string(value.as_integer()->get()) : value.value_or(std::string(1, '\0'));
        if (text.find('\0') != text.npos) {
          reject_at(locate_key(value),
                    "each value of axis {} must be an integer or a string without NUL; put it in quotes",
                    quote_text(name));
        }
        table.row_lines.push_back(value.source().begin.line);
        table.cells.push_back(builder_.intern_string(text));
      }
    } else {
      reject_job("axis {} must be a non-empty list or a positive integer", quote_text(name));
    }
    space_.add_table(std::move(table));
  }

  void add_tasks() {
    for (auto& [name, node, keys] : definitions_) {
      compile_node(*node, name, [&] { arrays_.tasks.push_back(expand_task_array(name, &keys, space_, &builder_)); });
    }
    for (const ExpandedArray& array : arrays_.tasks) arrays_.tasks_by_name[array.name] = &array;
  }

  void add_files(const FileEntries& entries, FileSection* section) {
    const auto locate_file = [&](std::string_view name) { return locate_key(root_, {section->name, {}, name}); };
    const std::vector<uint32_t> output_lists = builder_.add_file_output_lists(entries, locate_file);
    for (const auto& [name, path] : entries) {
      const std::string location = locate_file(name);
      if (name.find('{') != name.npos)
        reject_at(location, "file name {} cannot have placeholders; put them in its path", quote_text(name));
      locate_errors([&](const KeyPath&) { return location; },
                    [&] {
                      section->entries.push_back(expand_file_array(name, path, output_lists[section->entries.size()],
                                                                   location, space_, &builder_));
                    });
    }
    for (const ExpandedArray& array : section->entries) section->entries_by_name[array.name] = &array;
  }

  void add_inputs() {
    builder_.reserve_inputs(0);
    for (size_t index = 0; index < definitions_.size(); ++index) {
      auto& [name, node, keys] = definitions_[index];
      compile_node(*node, name, [&] { add_array_inputs(arrays_.tasks[index], &keys, arrays_, space_, &builder_); });
    }
  }

  const std::string& path_;
  GraphBuilder builder_;
  toml::table root_;
  rapidjson::MemoryPoolAllocator<> allocator_;
  rapidjson::Value json_;
  JobKeys job_keys_;
  std::vector<ArrayDefinition> definitions_;
  uint64_t integer_value_count_ = 0;
  std::map<size_t, SheetRow> unused_sheets_;  // The header, by the index in `tables`.
  AxisSpace space_;
  ExpandedArrays arrays_;
};

}  // namespace

absl::StatusOr<CompiledJob> compile_toml(std::string_view text, const CompileOptions& options,
                                         const std::string& path) {
  return convert_errors([&] { return TomlCompiler(options, path).compile_job(text, options.overrides); });
}

}  // namespace handoff
