// Bindings and `where`, on examples and against a brute-force join of random sheets.
#include <fmt/ranges.h>

#include <map>
#include <set>

#include "job_test_support.h"

namespace handoff {
namespace {

using testing::HasSubstr;

class BindingTest : public JobTest {
 protected:
  void SetUp() override {
    write_text("sheet.csv",
               "family,role,sample,lane,control\nF1,mother,A,L1,\nF1,child,B,L1,A\nF1,child,B,L2,A\n"
               "F2,mother,C,L1,\nF2,child,D,L1,A\n");
  }

  // The keys of the array "use" start on line 6.
  static std::string make_job(std::string_view keys) {
    return fmt::format(R"(tables = 'sheet.csv'
tasks.map = {{for = 'sample', outputs = 'o', command = 'x'}}
tasks.align = {{for = ['sample', 'lane'], outputs = 'o', command = 'x'}}
[tasks.use]
command = 'x'
{})",
                       keys);
  }
};

TEST_F(BindingTest, SelectsWithinTheConsumersRowsUnlessPlaceholdersSayOtherwise) {
  struct TestCase {
    std::string keys;
    std::string task;
    Strings expected_paths;
  };
  const TestCase test_cases[] = {
      {"for = 'sample'\ninputs = 'map[family={family},role=mother]/o'", "use/D", {"map/C/o"}},
      {"for = 'sample'\ninputs = 'map[family={family}]/o'", "use/D", {"map/C/o", "map/D/o"}},
      {"for = 'family'\ninputs = 'map[role=child]/o'", "use/F1", {"map/B/o"}},
      {"for = 'family'\ninputs = 'align[lane=L1]/o'", "use/F2", {"align/C/L1/o", "align/D/L1/o"}},
      {"for = 'family'\ninputs = 'map[sample=A]/o'", "use/F2", {"map/A/o"}},
      {"for = 'family'\ninputs = 'align[sample=B]/o'", "use/F2", {"align/B/L1/o", "align/B/L2/o"}},
      {"for = 'sample'\ninputs = 'align[lane=L1]/o'", "use/B", {"align/L1/o"}},
      {"inputs = 'map[role=mother]/o'", "use", {"map/A/o", "map/C/o"}},
      {"where = 'role=child'\ninputs = 'map/o'", "use", {"map/B/o", "map/D/o"}},
      {"for = 'sample'\nwhere = 'control!='\ninputs = 'map[sample={control}]/o'", "use/D", {"map/A/o"}},
      {"for = 'family'\nwhere = 'role=child'\ninputs = 'map[role=mother]/o'", "use/F2", {"map/C/o"}},
      {"for = 'sample'\nwhere = 'lane!=L1'\ninputs = 'align/o'", "use/B", {"align/L2/o"}},
      {"for = 'sample'\noptional_inputs = 'map[control={control}]/o'", "use/A", {}},
      {"for = 'sample'\noptional_inputs = 'map[control={sample}]/o'", "use/A", {"map/B/o", "map/D/o"}},
  };
  for (const auto& [keys, task, expected_paths] : test_cases) {
    SCOPED_TRACE(keys);
    load_job("job.toml", make_job(keys));
    EXPECT_EQ(get_input_paths(task), expected_paths);
  }
}

TEST_F(BindingTest, RefusesWhatMatchesNothingOrHasNoMeaning) {
  const auto make_case = [](std::string_view keys, std::string cause) {
    return ErrorCase{make_job(fmt::format("{}\nfor = 'sample'", keys)), "job.toml:6", std::move(cause)};
  };
  expect_errors(
      "job.toml",
      {make_case("inputs = 'map[role=father]/o'", R"(no task with role="father")"),
       make_case("optional_inputs = 'map[family={family},role=mohter]/o'", R"(no table row has that value of "role")"),
       make_case("optional_inputs = 'map[sample={family}_N]/o'", R"(no table row has that value of "sample")"),
       make_case("optional_inputs = 'map/{lane}.o'", "unknown input"),
       make_case("inputs = 'map[role=mother]/o'", R"(role="mother", sample="B")"),
       make_case("inputs = 'map[role!=mother]/o'", "must have the form"),
       make_case("inputs = 'map[lane>=L1]/o'", "must have the form"),
       make_case("inputs = 'map[control={control}]/o'", R"("control", which is empty)"),
       make_case("where = 'role==child'", "must have the form"), make_case("where = 'lane<=L1'", "must have the form"),
       make_case("where = 'role'", "must have the form"), make_case("where = 'rol=child'", R"(did you mean "role"?)"),
       make_case("where = 'control!={sample}'", "literal text"), make_case(R"(where = 'control!=""')", "literal text"),
       make_case("where = 'role!=mother,child'", "literal text"),
       make_case("where = 'role!=Mother'", R"(sheet.csv:2 does not match role="Mother")"),
       make_case("where = 'role=father'", R"(no table row has role="father")")});
  EXPECT_THAT(get_error("job.toml", make_job("where = 'role=child'")), HasSubstr("selects nothing"));
}

TEST_F(BindingTest, RefusesValueInAnotherSpelling) {
  write_text("sheet.csv", "sample,lane,role,status\nA,L1,child,1\nB,L1,Child,1.0\n");
  expect_errors("job.toml",
                {{make_job("inputs = 'map[role=child]/o'"), "job.toml:6", R"(sheet.csv:3 does not match role="child")"},
                 {make_job("where = 'status=1'"), "job.toml:6", R"(sheet.csv:3 does not match status="1")"}});
}

TEST_F(BindingTest, RefusesUnmatchedJoinKeyInAnotherSpelling) {
  const std::string job = "tables = ['lanes.csv', 'groups.csv']\n[tasks.a]\nfor = 'sample'\ncommand = 'x'";
  write_text("groups.csv", "sample,group\n7,x\nS1,x\n");
  write_text("lanes.csv", "sample,lane\n007,1\nS1,1\n");
  EXPECT_THAT(get_error("job.toml", job), HasSubstr(R"(groups.csv:2: sample="7" does not match "007")"));
  write_text("lanes.csv", "sample,lane\n7,1\nS1,1\ns1,2\n");
  EXPECT_THAT(get_error("job.toml", job), HasSubstr(R"(lanes.csv:4: sample="s1" does not match "S1")"));

  // Two spellings are distinct samples if both tables have both.
  write_text("groups.csv", "sample,group\n7,x\n007,y\n70,z\n");
  write_text("lanes.csv", "sample,lane\n007,1\n7,1\n0,1\n");
  load_job("job.toml", job);
  EXPECT_THAT(get_environment("a/007"), testing::Contains("group=y"));
}

TEST_F(BindingTest, RefusesCellThatNamesNoSampleInOptionalInput) {
  const std::string job = make_job("for = 'sample'\noptional_inputs = 'map[sample={control}]/o'");
  load_job("job.toml", job);
  EXPECT_THAT(job_.warnings, testing::IsEmpty());
  write_text("sheet.csv", "sample,lane,control\nN1,L1,\nT1,L1,N1\nT2,L1,N01\n");
  EXPECT_THAT(get_error("job.toml", job), HasSubstr(R"(sheet.csv:4 is no value of "sample")"));
}

TEST_F(BindingTest, RefusesOptionalInputWithoutJoinColumn) {
  write_text("sheet.csv", "lane,patient,status,sample\nL1,P1,tumor,A\nL1,P1,normal,B\nL1,P2,tumor,C\nL1,P2,normal,D\n");
  for (const char* axes : {"['patient', 'sample']", "'sample'"}) {
    const std::string keys = fmt::format("for = {}\nwhere = 'status=tumor'\noptional_inputs = ", axes);
    EXPECT_THAT(get_error("job.toml", make_job(keys + "'map[status=normal]/o'")),
                HasSubstr(R"(as in "map[patient={patient},status=normal]/o")"));
    load_job("job.toml", make_job(keys + "'map[patient={patient},status=normal]/o'"));
    EXPECT_THAT(job_.warnings, testing::IsEmpty());
  }
}

TEST_F(BindingTest, RefusesOptionalInputWhoseJoinColumnIsProducerAxis) {
  write_text("sheet.csv", "batch,patient,status,sample\nX,P1,tumor,A\nX,P1,normal,B\nX,P2,tumor,C\nX,P2,normal,D\n");
  const auto get_input_error = [&](std::string_view producer_axes, std::string_view bindings) {
    return get_error("job.toml", fmt::format(R"(tables = 'sheet.csv'
axes.region = 2
tasks.map = {{for = {}, outputs = 'o', command = 'x'}}
tasks.use = {{for = ['sample', 'region'], where = 'status=tumor', optional_inputs = 'map[{}]/o', command = 'x'}})",
                                             producer_axes, bindings));
  };
  EXPECT_THAT(get_input_error("['patient', 'sample']", "patient={patient},status=normal"),
              HasSubstr("leave that column out"));
  // batch={batch} would match, with the normals of all patients.
  EXPECT_THAT(get_input_error("['patient', 'sample']", "status=normal"), HasSubstr("leave that column out"));
  EXPECT_THAT(get_input_error("['sample', 'region']", "status=normal,region={region}"),
              HasSubstr("nothing for any task"));
  EXPECT_THAT(get_input_error("['patient', 'status']", "status=normal"),
              HasSubstr(R"(as in "map[patient={patient},status=normal]/o")"));
}

TEST_F(BindingTest, AcceptsOptionalInputThatOnlyUnrelatedRowsHave) {
  write_text("sheet.csv", "lane,patient,status,sample\nL1,P1,tumor,A\nL1,P2,normal,B\nL2,P2,normal,B\n");
  for (const char* keys : {"for = 'sample'\noptional_inputs = 'map[patient={patient},status=normal]/o'",
                           "for = 'patient'\noptional_inputs = 'map[status=normal]/o'",
                           "for = 'sample'\noptional_inputs = 'align[lane=L2]/o'"}) {
    load_job("job.toml", make_job(fmt::format("where = 'status=tumor'\n{}", keys)));
    EXPECT_THAT(job_.warnings, testing::ElementsAre(HasSubstr("exists for no task"))) << keys;
  }
}

TEST_F(BindingTest, RefusesColumnVariableThatBashReplaces) {
  write_text("sheet.csv", "SAMPLE,SECONDS\nA,30\n");
  const std::string job = "tables = 'sheet.csv'\n[tasks.t]\nfor = 'sample'\n";
  EXPECT_THAT(get_error("job.toml", job + "command = 'echo $SECONDS'"), HasSubstr("write $seconds"));
  load_job("job.toml", job + "command = 'echo $seconds'");
  load_job("job.toml", job + "command = 'echo $SECONDS'\ncolumns = []");
}

TEST_F(BindingTest, RefusesListedColumnWithSeveralValuesForOneTask) {
  write_text("sheet.csv", "sample,lane,adapter\nA,1,X\nA,2,Y\nB,1,X\n");
  const std::string job = "tables = 'sheet.csv'\n[tasks.t]\ncommand = 'trim'\ncolumns = 'adapter'\n";
  EXPECT_THAT(get_error("job.toml", job + "for = 'sample'"), HasSubstr("have 2 distinct values"));
  load_job("job.toml", job + "for = ['sample', 'lane']");
}

// The model has one table. A column is a letter, a value is a digit, and a row is a string with one digit per column.
constexpr std::string_view kColumns = "abcde";

struct ModelBinding {
  char column;
  char value;  // A digit, or the column of a placeholder.

  bool is_literal() const { return value <= '9'; }
};

bool has_column(std::string_view columns, char column) { return columns.find(column) != columns.npos; }

std::string select_cells(const std::string& row, std::string_view columns) {
  std::string cells;
  for (const char column : columns) cells += {'/', row[column - 'a']};
  return cells;
}

struct Model {
  std::set<std::string> rows;
  std::string producer_axes;
  std::string consumer_axes;
  std::vector<ModelBinding> bindings;

  bool determines_column(std::string_view columns, char column) const {
    for (const std::string& left : rows) {
      for (const std::string& right : rows) {
        if (select_cells(left, columns) == select_cells(right, columns) && left[column - 'a'] != right[column - 'a'])
          return false;
      }
    }
    return true;
  }

  // The rules of docs/sample-sheets.md, in their order.
  bool is_matched(char axis) const {
    std::string bound_axes;
    for (const ModelBinding& binding : bindings) {
      if (binding.column == axis) return false;
      if (has_column(producer_axes, binding.column)) {
        bound_axes += binding.column;
      } else if (!binding.is_literal()) {
        return false;
      }
    }
    if (bound_axes.empty() || has_column(producer_axes, axis)) return true;
    std::string gathered_axes = producer_axes;
    std::erase_if(gathered_axes, [&](char column) { return has_column(bound_axes + consumer_axes, column); });
    return !gathered_axes.empty() && (!determines_column(bound_axes, axis) || determines_column(gathered_axes, axis));
  }

  // Returns the inputs of each task. Sets `is_complete` to whether every row has a partner.
  std::map<std::string, std::set<std::string>> join_rows(bool* is_complete) const {
    std::string matched_axes = consumer_axes;
    std::erase_if(matched_axes, [&](char axis) { return !is_matched(axis); });
    std::map<std::string, std::set<std::string>> inputs;
    *is_complete = true;
    for (const std::string& own : rows) {
      std::set<std::string>& names = inputs["q" + select_cells(own, consumer_axes)];
      bool has_partner = false;
      for (const std::string& other : rows) {
        const auto is_met = [&](const ModelBinding& binding) {
          return other[binding.column - 'a'] == (binding.is_literal() ? binding.value : own[binding.value - 'a']);
        };
        if (select_cells(own, matched_axes) != select_cells(other, matched_axes) ||
            !std::ranges::all_of(bindings, is_met))
          continue;
        names.insert("p" + select_cells(other, producer_axes) + "/o");
        has_partner = true;
      }
      *is_complete &= has_partner;
    }
    return inputs;
  }

  std::set<char> list_values(char column) const {
    std::set<char> values;
    for (const std::string& row : rows) values.insert(row[column - 'a']);
    return values;
  }

  // Whether a binding has a value that its column lacks, and is no reverse lookup.
  bool has_unknown_value() const {
    return std::ranges::any_of(bindings, [&](const ModelBinding& binding) {
      const std::set<char> known_values = list_values(binding.column);
      if (binding.is_literal()) return !known_values.contains(binding.value);
      const std::set<char> values = list_values(binding.value);
      return !std::ranges::includes(known_values, values) &&
             !(has_column(consumer_axes, binding.value) && std::ranges::includes(values, known_values));
    });
  }

  bool has_any_input() const {
    bool is_complete = false;
    return std::ranges::any_of(join_rows(&is_complete), [](const auto& entry) { return !entry.second.empty(); });
  }

  // Whether literal bindings match nothing only because no placeholder selects other rows.
  bool lacks_join_column() const {
    Model gatherer{.rows = rows, .producer_axes = producer_axes, .bindings = bindings};
    std::erase_if(gatherer.bindings, [&](const ModelBinding& binding) {
      return binding.value == binding.column && has_column(producer_axes, binding.column);
    });
    if (gatherer.bindings.empty() || !std::ranges::all_of(gatherer.bindings, &ModelBinding::is_literal)) return false;
    if (has_any_input() || !gatherer.has_any_input()) return false;
    std::string shared_axes;
    for (const char axis : consumer_axes + producer_axes) {
      if (std::ranges::count(bindings, axis, &ModelBinding::column) > 0) continue;
      Model joined = *this;
      joined.bindings.push_back({axis, axis});
      if (joined.has_any_input()) return true;
      if (has_column(producer_axes, axis) && has_column(consumer_axes, axis)) shared_axes += axis;
    }
    return !shared_axes.empty() && std::ranges::any_of(bindings, [&](const ModelBinding& binding) {
      return determines_column(shared_axes, binding.column);
    });
  }

  std::string format_job(std::string_view key) const {
    Strings texts;
    for (const ModelBinding& binding : bindings)
      texts.push_back(
          fmt::format(fmt::runtime(binding.is_literal() ? "{}={}" : "{}={{{}}}"), binding.column, binding.value));
    return fmt::format(
        "tables = 'sheet.csv'\ntasks.p = {{for = ['{}'], outputs = 'o', command = 'x'}}\n"
        "tasks.q = {{for = [{}], {} = 'p[{}]/o', command = 'x'}}\n",
        fmt::join(producer_axes, "', '"),
        consumer_axes.empty() ? "" : fmt::format("'{}'", fmt::join(consumer_axes, "', '")), key, fmt::join(texts, ","));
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
  Model model{.producer_axes = draw_columns(1 + random() % 2), .consumer_axes = draw_columns(random() % 3)};
  for (int count = random() % 12; count >= 0; --count) {
    // Column b determines column a, as a sample determines its family.
    const char sample = draw_digit(4);
    model.rows.insert({sample < '3' ? '1' : '2', sample, draw_digit(2), draw_digit(2), draw_digit(3)});
  }
  for (const char column : draw_columns(1 + random() % 2))
    model.bindings.push_back({column, random() % 2 ? draw_digit(2) : random() % 2 ? column : draw_columns(1)[0]});
  return model;
}

TEST_F(JobTest, BindingsEqualBruteForceJoin) {
  constexpr int kSeedCount = 1500;
  int complete_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    const Model model = draw_model(seed);
    std::string sheet = "a,b,c,d,e\n";
    for (const std::string& row : model.rows) sheet += fmt::format("{}\n", fmt::join(row, ","));
    SCOPED_TRACE(fmt::format("seed={}\n{}{}", seed, model.format_job("inputs"), sheet));
    write_text("sheet.csv", sheet);
    bool is_complete = false;
    const auto expected_inputs = model.join_rows(&is_complete);
    complete_count += is_complete;
    if (!is_complete) {
      EXPECT_THAT(get_error("job.toml", model.format_job("inputs")), HasSubstr("matches nothing"));
    }
    if (model.has_unknown_value()) {
      EXPECT_THAT(get_error("job.toml", model.format_job("optional_inputs")), HasSubstr("value of"));
      continue;
    }
    if (model.lacks_join_column()) {
      EXPECT_THAT(get_error("job.toml", model.format_job("optional_inputs")), HasSubstr("nothing for any task"));
      continue;
    }
    load_job("job.toml", model.format_job(is_complete ? "inputs" : "optional_inputs"));
    for (const auto& [task, expected_names] : expected_inputs) {
      EXPECT_THAT(get_input_names(*graph_, get_task(task)), testing::UnorderedElementsAreArray(expected_names));
      const Strings paths = get_input_paths(task);
      EXPECT_EQ(std::set(paths.begin(), paths.end()).size(), expected_names.size());
    }
  }
  EXPECT_THAT(complete_count, testing::AllOf(testing::Gt(kSeedCount / 4), testing::Lt(kSeedCount * 3 / 4)));
}

}  // namespace
}  // namespace handoff
