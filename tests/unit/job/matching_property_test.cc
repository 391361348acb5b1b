// Compares the inputs of random jobs with the objects that a brute-force model declares and selects.
#include <fmt/ranges.h>

#include <map>
#include <set>

#include "job_test_support.h"

namespace handoff {
namespace {

// A row has one digit for each of the columns a to d of the sheet, and one for the axis e of [axes]. In column d, which
// names a file, 0 stands for an empty cell.
using Row = std::string;

struct ArrayModel {
  std::string axes;
  std::map<char, char> excluded_values;  // The conditions COLUMN!=VALUE.

  bool has_row(const Row& row) const {
    return std::ranges::none_of(excluded_values, [&](auto entry) { return row[entry.first - 'a'] == entry.second; });
  }
  std::string get_key(const Row& row) const {
    std::string key;
    for (const char axis : axes) key += {'/', row[axis - 'a']};
    return key;
  }
  std::string format_keys() const {
    Strings names, conditions;
    for (const char axis : axes) names.push_back(fmt::format("'{}'", axis));
    for (const auto& [column, value] : excluded_values) conditions.push_back(fmt::format("'{}!={}'", column, value));
    return fmt::format("command = 'x', for = [{}], where = [{}]", fmt::join(names, ","), fmt::join(conditions, ","));
  }
};

enum class InputKind { kPlaceholder, kAllOutputs, kFile };

struct JobModel {
  std::set<Row> rows;
  ArrayModel producer;
  ArrayModel consumer;
  char placeholder = 'a';
  InputKind kind = InputKind::kPlaceholder;
  bool is_optional = false;

  std::string format_object(const Row& row) const {
    return fmt::format("p{}/{}.o", producer.get_key(row), row[placeholder - 'a']);
  }

  // Returns the objects of each consumer task. "" stands for a row without a file.
  std::map<std::string, std::set<std::string>> select_inputs() const {
    std::map<std::string, std::set<std::string>> inputs;
    for (const Row& own : rows) {
      if (!consumer.has_row(own)) continue;
      std::set<std::string>& names = inputs["q" + consumer.get_key(own)];
      if (kind == InputKind::kFile) {
        names.insert(own[3] == '0' ? "" : fmt::format("files/{}/f", own[3]));
        continue;
      }
      for (const Row& other : rows) {
        if (!producer.has_row(other) || producer.get_key(other) != producer.get_key(own)) continue;
        if (kind == InputKind::kAllOutputs || format_object(other) == format_object(own))
          names.insert(format_object(other));
      }
    }
    return inputs;
  }

  std::string format_sheet() const {
    std::string sheet = "a,b,c,d\n";
    for (const Row& row : rows) {
      if (row[4] == '1')
        sheet += fmt::format("{},{}\n", fmt::join(row.substr(0, 3), ","), row[3] == '0' ? "" : row.substr(3, 1));
    }
    return sheet;
  }

  // The consumer's output keeps its conditions from being refused as unused.
  std::string format_job() const {
    const std::string output = fmt::format("{{{}}}.o", placeholder);
    const std::string input = kind == InputKind::kFile         ? "files/f"
                              : kind == InputKind::kAllOutputs ? "p/*"
                                                               : "p/" + output;
    return fmt::format(
        "tables = {{path = 'sheet.csv', values = {{a = [1, 2, 3], b = [1, 2, 3], c = [1, 2, 3]}}}}\n"
        "axes.e = [1, 2]\nfiles.f = '{{d}}'\ntasks.p = {{{}, outputs = '{}'}}\n"
        "tasks.q = {{{}, outputs = '{{a}}', {}inputs = '{}'}}\n",
        producer.format_keys(), output, consumer.format_keys(), is_optional ? "optional_" : "", input);
  }
};

JobModel draw_job(uint64_t seed) {
  std::minstd_rand random(mix_bits(seed));
  const auto draw_digit = [&](char first) { return static_cast<char>(first + random() % 3); };
  const auto draw_columns = [&](std::string columns, size_t count) {
    std::ranges::shuffle(columns, random);
    return columns.substr(0, count);
  };
  JobModel job{.placeholder = draw_columns("abce", 1)[0],
               .kind = static_cast<InputKind>(random() % 3),
               .is_optional = random() % 2 == 0};
  for (int count = random() % 8; count >= 0; --count) {
    const Row row{draw_digit('1'), draw_digit('1'), draw_digit('1'), draw_digit('0')};
    job.rows.insert({row + '1', row + '2'});
  }
  job.producer.axes = draw_columns("abc", 1 + random() % 2) + draw_columns("e", random() % 2);
  job.consumer.axes = draw_columns("abce", random() % 3);
  for (ArrayModel* array : {&job.producer, &job.consumer}) {
    for (const char column : draw_columns("abc", random() % 3)) array->excluded_values[column] = draw_digit('1');
  }
  return job;
}

TEST_F(JobTest, InputsAreTheDeclaredObjectsOfTheConsumersRows) {
  write_text("1", "");
  write_text("2", "");
  int accepted_count = 0;
  int refused_count = 0;
  for (uint64_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    const JobModel job = draw_job(seed);
    SCOPED_TRACE(fmt::format("seed={}\n{}{}", seed, job.format_job(), job.format_sheet()));
    write_text("sheet.csv", job.format_sheet());
    auto inputs = job.select_inputs();
    if (inputs.empty()) continue;
    const auto lacks_input = [](const auto& entry) { return entry.second.empty() || entry.second.contains(""); };
    if (!job.is_optional && std::ranges::any_of(inputs, lacks_input)) {
      EXPECT_THAT(get_error("job.toml", job.format_job()), testing::ContainsRegex("matches nothing|is empty"));
      ++refused_count;
      continue;
    }
    write_text("job.toml", job.format_job());
    ASSERT_OK(load_job_file(directory_ / "job.toml").status());
    load_job("job.toml", job.format_job());
    for (auto& [task, names] : inputs) {
      names.erase("");
      EXPECT_THAT(get_input_names(*graph_, get_task(task)), testing::UnorderedElementsAreArray(names));
    }
    ++accepted_count;
  }
  EXPECT_GT(accepted_count, 1000);
  EXPECT_GT(refused_count, 100);
}

}  // namespace
}  // namespace handoff
