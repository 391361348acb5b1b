// Compares bindings and `where` on random sheets with a brute-force join, under today's rule and that of 0.3.0.
#include <fmt/ranges.h>

#include <map>
#include <optional>
#include <set>

#include "job_test_support.h"

namespace handoff {
namespace {

// The model has one table. A column is a letter, a value is a digit, and a row is a string with one digit per column.
constexpr std::string_view kColumns = "abcde";

using InputsByTask = std::map<std::string, std::set<std::string>>;

struct ModelBinding {
  char column;
  char value;  // A digit, the column of a placeholder, or '*'.

  bool is_literal() const { return value >= '0' && value <= '9'; }
  bool is_placeholder() const { return value >= 'a'; }
};

struct ModelCondition {
  char column;
  char value;
  bool is_negated;
};

// What restricts the rows of the producers, besides the bindings.
struct ModelScope {
  std::string matched_axes;
  std::vector<ModelCondition> conditions;
};

bool has_column(std::string_view columns, char column) { return columns.find(column) != columns.npos; }

std::string subtract_columns(std::string columns, std::string_view removed_columns) {
  std::erase_if(columns, [&](char column) { return has_column(removed_columns, column); });
  return columns;
}

std::string select_cells(const std::string& row, std::string_view columns) {
  std::string cells;
  for (const char column : columns) cells += {'/', row[column - 'a']};
  return cells;
}

bool meets_conditions(const std::string& row, const std::vector<ModelCondition>& conditions) {
  return std::ranges::all_of(conditions, [&](const ModelCondition& condition) {
    return (row[condition.column - 'a'] == condition.value) != condition.is_negated;
  });
}

struct Model {
  std::set<std::string> rows;
  std::string producer_axes;
  std::string consumer_axes;
  std::vector<ModelCondition> conditions;
  std::vector<ModelBinding> bindings;
  bool is_optional = false;

  std::string list_named_columns(bool with_wildcards = true) const {
    std::string columns;
    for (const ModelBinding& binding : bindings) {
      if (with_wildcards || binding.value != '*') columns += binding.column;
    }
    return columns;
  }

  bool has_join_column() const {
    return std::ranges::any_of(bindings, [&](const ModelBinding& binding) {
      return binding.is_placeholder() && !has_column(producer_axes, binding.column);
    });
  }

  // The rule of docs/sample-sheets.md, which does not read `rows`. Returns nothing for ambiguous brackets.
  std::optional<ModelScope> find_scope() const {
    const std::string named_columns = list_named_columns();
    const std::string unbound_axes = subtract_columns(producer_axes, list_named_columns(/*with_wildcards=*/false));
    if (unbound_axes.empty() || has_join_column()) return ModelScope();
    ModelScope scope{subtract_columns(consumer_axes, named_columns)};
    if (!scope.matched_axes.empty() && (is_optional || !std::ranges::all_of(bindings, &ModelBinding::is_literal)))
      return std::nullopt;
    if (scope.matched_axes != consumer_axes) return scope;
    for (const ModelCondition& condition : conditions) {
      if (has_column(named_columns + consumer_axes, condition.column)) continue;
      if (unbound_axes != producer_axes && !subtract_columns(unbound_axes, consumer_axes).empty()) return std::nullopt;
      scope.conditions.push_back(condition);
    }
    return scope;
  }

  bool determines_column(std::string_view columns, char column) const {
    std::map<std::string, char> values;
    return std::ranges::all_of(rows, [&](const std::string& row) {
      return values.try_emplace(select_cells(row, columns), row[column - 'a']).first->second == row[column - 'a'];
    });
  }

  // The rule of 0.3.0, which has no wildcards.
  ModelScope find_previous_scope() const {
    if (has_join_column()) return {};
    const std::string named_columns = list_named_columns();
    const std::string bound_axes = subtract_columns(producer_axes, subtract_columns(producer_axes, named_columns));
    const std::string gathered_axes = subtract_columns(producer_axes, named_columns + consumer_axes);
    const auto is_redundant = [&](char column) {
      return !bound_axes.empty() && (gathered_axes.empty() || (determines_column(bound_axes, column) &&
                                                               !determines_column(gathered_axes, column)));
    };
    ModelScope scope{subtract_columns(consumer_axes, named_columns), conditions};
    std::erase_if(scope.matched_axes,
                  [&](char axis) { return !has_column(producer_axes, axis) && is_redundant(axis); });
    std::erase_if(scope.conditions, [&](const ModelCondition& condition) {
      return has_column(named_columns, condition.column) || scope.matched_axes != consumer_axes ||
             is_redundant(condition.column);
    });
    return scope;
  }

  // Returns nothing if a required input has no partner for a row of a task.
  std::optional<InputsByTask> join_rows(const ModelScope& scope) const {
    InputsByTask inputs;
    for (const std::string& own : rows) {
      if (!meets_conditions(own, conditions)) continue;
      std::set<std::string>& names = inputs["q" + select_cells(own, consumer_axes)];
      bool has_partner = false;
      for (const std::string& other : rows) {
        const auto is_met = [&](const ModelBinding& binding) {
          return binding.value == '*' ||
                 other[binding.column - 'a'] == (binding.is_literal() ? binding.value : own[binding.value - 'a']);
        };
        if (select_cells(own, scope.matched_axes) != select_cells(other, scope.matched_axes) ||
            !meets_conditions(other, scope.conditions) || !std::ranges::all_of(bindings, is_met))
          continue;
        names.insert("p" + select_cells(other, producer_axes) + "/o");
        has_partner = true;
      }
      if (!has_partner && !is_optional) return std::nullopt;
    }
    return inputs;
  }

  std::set<char> list_values(char column, const std::vector<ModelCondition>& row_conditions = {}) const {
    std::set<char> values;
    for (const std::string& row : rows) {
      if (meets_conditions(row, row_conditions)) values.insert(row[column - 'a']);
    }
    return values;
  }

  // Whether a binding has a value that its column lacks, and is no reverse lookup.
  bool has_unknown_value() const {
    return std::ranges::any_of(bindings, [&](const ModelBinding& binding) {
      const std::set<char> known_values = list_values(binding.column);
      if (!binding.is_placeholder()) return binding.is_literal() && !known_values.contains(binding.value);
      return !std::ranges::includes(known_values, list_values(binding.value, conditions)) &&
             !(has_column(consumer_axes, binding.value) &&
               std::ranges::includes(list_values(binding.value), known_values));
    });
  }

  std::string format_sheet() const {
    std::string sheet = "a,b,c,d,e\n";
    for (const std::string& row : rows) sheet += fmt::format("{}\n", fmt::join(row, ","));
    return sheet;
  }

  // The placeholder of the output keeps a condition from being refused as unused.
  std::string format_job() const {
    Strings axes, where, brackets;
    for (const char axis : consumer_axes) axes.push_back(fmt::format("'{}'", axis));
    for (const auto& [column, value, is_negated] : conditions)
      where.push_back(fmt::format("'{}{}={}'", column, is_negated ? "!" : "", value));
    Strings declared_values;
    for (const char column : std::string_view("abcde"))
      declared_values.push_back(fmt::format("{} = [1, 2, 3, 4]", column));
    for (const ModelBinding& binding : bindings) {
      brackets.push_back(
          fmt::format(fmt::runtime(binding.is_placeholder() ? "{}={{{}}}" : "{}={}"), binding.column, binding.value));
    }
    return fmt::format(
        "tables = {{path = 'sheet.csv', values = {{{}}}}}\ntasks.p = {{for = ['{}'], outputs = 'o', command = 'x'}}\n"
        "tasks.q = {{for = [{}], where = [{}], {}inputs = 'p[{}]/o', outputs = '{{a}}', command = 'x'}}\n",
        fmt::join(declared_values, ","), fmt::join(producer_axes, "', '"), fmt::join(axes, ","), fmt::join(where, ","),
        is_optional ? "optional_" : "", fmt::join(brackets, ","));
  }
};

Model draw_model(uint64_t seed) {
  std::minstd_rand random(mix_bits(seed));
  const auto draw_digit = [&](int count) { return static_cast<char>('1' + random() % count); };
  const auto draw_columns = [&](size_t count) {
    std::string columns(kColumns);
    std::ranges::shuffle(columns, random);
    return columns.substr(0, count);
  };
  Model model{.producer_axes = draw_columns(1 + random() % 3),
              .consumer_axes = draw_columns(random() % 3),
              .is_optional = random() % 3 == 0};
  for (int count = random() % 12; count >= 0; --count) {
    // Column b determines column a, as a sample determines its family.
    const char sample = draw_digit(4);
    model.rows.insert({sample < '3' ? '1' : '2', sample, draw_digit(2), draw_digit(2), draw_digit(3)});
  }
  // One row meets all conditions, so the array has a task.
  const std::string& row = *std::next(model.rows.begin(), random() % model.rows.size());
  for (const char column : draw_columns(random() % 3)) {
    const char value = draw_digit(3);
    model.conditions.push_back({column, value, value != row[column - 'a']});
  }
  for (const char column : draw_columns(1 + random() % 2)) {
    const char values[] = {draw_digit(2), row[column - 'a'], row[column - 'a'], column, draw_columns(1)[0], '*'};
    model.bindings.push_back({column, values[random() % std::size(values)]});
  }
  return model;
}

TEST_F(JobTest, BindingsEqualBruteForceJoinAndPreviousRelease) {
  constexpr int kSeedCount = 2500;
  std::map<std::string, int> outcome_counts;
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    const Model model = draw_model(seed);
    SCOPED_TRACE(fmt::format("seed={}\n{}{}", seed, model.format_job(), model.format_sheet()));
    write_text("sheet.csv", model.format_sheet());
    const std::optional<ModelScope> scope = model.find_scope();
    const std::optional<InputsByTask> expected_inputs = scope ? model.join_rows(*scope) : std::nullopt;
    if (!expected_inputs || model.has_unknown_value()) {
      const char* cause = !scope ? "is ambiguous" : !expected_inputs ? "matches nothing" : "value of";
      EXPECT_THAT(get_error("job.toml", model.format_job()), testing::HasSubstr(cause));
      ++outcome_counts[cause];
      continue;
    }
    load_job("job.toml", model.format_job());
    for (const auto& [task, expected_names] : *expected_inputs) {
      EXPECT_THAT(get_input_names(*graph_, get_task(task)), testing::UnorderedElementsAreArray(expected_names));
      const Strings paths = get_input_paths(task);
      EXPECT_EQ(std::set(paths.begin(), paths.end()).size(), expected_names.size());
    }
    if (std::ranges::count(model.bindings, '*', &ModelBinding::value) > 0) {
      ++outcome_counts["wildcard"];
    } else if (const std::optional<InputsByTask> previous_inputs = model.join_rows(model.find_previous_scope())) {
      EXPECT_EQ(expected_inputs, previous_inputs);
      ++outcome_counts[scope->conditions.empty() ? "both" : "both, with conditions"];
    }
  }
  EXPECT_THAT(outcome_counts,
              testing::AllOf(testing::SizeIs(6), testing::Each(testing::Pair(testing::_, testing::Gt(30)))));
}

}  // namespace
}  // namespace handoff
