// Compares the expansion of random jobs with a brute-force model: one list of every allowed assignment of all axes.
#include <fmt/ranges.h>

#include <map>
#include <set>

#include "job_test_support.h"

namespace handoff {
namespace {

// An assignment has one digit per axis. The axes a, b and c are columns of one table; d and e are independent.
constexpr std::string_view kAxes = "abcde";

std::string format_path(std::string path, const std::string& axes, const std::string& assignment,
                        const std::string& excluded_axes = "") {
  for (const char axis : axes) {
    if (excluded_axes.find(axis) == excluded_axes.npos) path += {'/', assignment[axis - 'a']};
  }
  return path;
}

std::string format_axes(const std::string& axes) {
  return axes.empty() ? "[]" : fmt::format("['{}']", fmt::join(axes, "', '"));
}

TEST_F(JobTest, ExpansionEqualsBruteForceModel) {
  for (uint64_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    std::minstd_rand random(mix_bits(seed));
    std::set<std::string> rows;
    for (int count = random() % 8; count >= 0; --count)
      rows.insert(std::to_string(111 + random() % 3 * 100 + random() % 3 * 10 + random() % 2));
    std::string sheet = "a,b,c\n";
    Strings assignments;
    for (const std::string& row : rows) {
      sheet += fmt::format("{}\n", fmt::join(row, ","));
      for (const char* suffix : {"00", "01", "02", "10", "11", "12"}) assignments.push_back(row + suffix);
    }
    const auto draw_axes = [&] {
      std::string axes(kAxes);
      std::ranges::shuffle(axes, random);
      return axes.substr(0, random() % 4);
    };
    const std::string producer_axes = draw_axes();
    const std::string consumer_axes = draw_axes();
    const char output_axis = kAxes[random() % kAxes.size()];
    const std::string text = fmt::format(
        "tables = 'sheet.csv'\naxes = {{d = 2, e = 3}}\n"
        "tasks.q = {{for = {1}, inputs = 'p/o{{{2}}}', command = 'x'}}\n"
        "tasks.p = {{for = {0}, outputs = 'o{{{2}}}', command = 'x'}}\n",
        format_axes(producer_axes), format_axes(consumer_axes), output_axis);
    SCOPED_TRACE(fmt::format("seed={}\n{}{}", seed, text, sheet));
    write_text("sheet.csv", sheet);
    load_job("job.toml", text);

    // For each task, its input paths and their objects.
    std::map<std::string, std::map<std::string, std::string>> expected_tasks;
    for (const std::string& assignment : assignments) {
      const std::string output = {'/', 'o', assignment[output_axis - 'a']};
      const std::string producer = format_path("p", producer_axes, assignment);
      const std::string path = format_path("p", producer_axes, assignment, consumer_axes) + output;
      expected_tasks[producer];
      expected_tasks[format_path("q", consumer_axes, assignment)][path] = producer + output;
    }
    ASSERT_EQ(graph_->get_task_count(), expected_tasks.size());
    for (const auto& [name, expected_inputs] : expected_tasks) {
      const Strings paths = get_input_paths(name);
      const Strings objects = get_input_names(*graph_, get_task(name));
      ASSERT_EQ(paths.size(), expected_inputs.size());
      for (size_t index = 0; index < paths.size(); ++index)
        EXPECT_EQ(objects.at(index), expected_inputs.at(paths[index]));
    }
  }
}

}  // namespace
}  // namespace handoff
