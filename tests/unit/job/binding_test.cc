// Bindings and `where`.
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
      {"for = 'family'\ninputs = 'align[sample=B,family=*]/o'", "use/F2", {"align/B/L1/o", "align/B/L2/o"}},
      {"for = 'sample'\ninputs = 'align[lane=L1]/o'", "use/B", {"align/L1/o"}},
      {"inputs = 'map[role=mother]/o'", "use", {"map/A/o", "map/C/o"}},
      {"where = 'role=child'\ninputs = 'map/o'", "use", {"map/B/o", "map/D/o"}},
      {"for = 'sample'\nwhere = 'control!='\ninputs = 'map[sample={control}]/o'", "use/D", {"map/A/o"}},
      {"for = 'family'\nwhere = 'role=child'\ninputs = 'map[role=mother]/o'", "use/F2", {"map/C/o"}},
      {"for = 'sample'\nwhere = 'lane!=L1'\ninputs = 'align/o'", "use/B", {"align/L2/o"}},
      {"for = 'sample'\ninputs = 'map[role=mother,sample=*]/o'", "use/D", {"map/A/o", "map/C/o"}},
      {"for = 'sample'\ninputs = ['map[sample=*]/o', 'align/o']",
       "use/C",
       {"map/A/o", "map/B/o", "map/C/o", "map/D/o", "align/L1/o"}},
      {"for = 'family'\noptional_inputs = 'align[lane=L2,family={family}]/o'", "use/F1", {"align/B/L2/o"}},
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

TEST_F(BindingTest, RefusesCellThatNamesNoSampleInOptionalInput) {
  const std::string job = make_job("for = 'sample'\noptional_inputs = 'map[sample={control}]/o'");
  load_job("job.toml", job);
  EXPECT_THAT(job_.warnings, testing::IsEmpty());
  write_text("sheet.csv", "sample,lane,control\nN1,L1,\nT1,L1,N1\nT2,L1,N01\n");
  EXPECT_THAT(get_error("job.toml", job), HasSubstr(R"(sheet.csv:4 is no value of "sample")"));
}

TEST_F(BindingTest, RefusesAmbiguousBracketsWithBothSpellings) {
  write_text("sheet.csv",
             "patient,sample,status,lane,control\nP1,N1,normal,L1,\nP1,T1,tumor,L1,N1\nP2,N2,normal,L1,\n");
  struct TestCase {
    std::string keys;  // End with the key of the input.
    std::string input;
    std::string task;
    std::string wildcard_input;
    Strings wildcard_names;
    std::string matched_input;
    Strings matched_names;
  };
  const TestCase test_cases[] = {
      {"for = ['patient', 'sample']\ninputs",
       "both[patient={patient}]/o",
       "use/P1/T1",
       "both[patient={patient},sample=*]/o",
       {"both/P1/N1/o", "both/P1/T1/o"},
       "both[patient={patient},sample={sample}]/o",
       {"both/P1/T1/o"}},
      {"for = ['patient', 'sample']\noptional_inputs",
       "both[patient={patient},status=normal]/o",
       "use/P1/T1",
       "both[patient={patient},status=normal,sample=*]/o",
       {"both/P1/N1/o"},
       "both[patient={patient},status=normal,sample={sample}]/o",
       {}},
      {"for = 'sample'\noptional_inputs",
       "map[status=normal]/o",
       "use/T1",
       "map[status=normal,sample=*]/o",
       {"map/N1/o", "map/N2/o"},
       "map[status=normal,sample={sample}]/o",
       {}},
      {"for = ['patient', 'sample']\ninputs",
       "map[sample=*]/o",
       "use/P2/N2",
       "map[sample=*,patient=*]/o",
       {"map/N1/o", "map/T1/o", "map/N2/o"},
       "map[sample=*,patient={patient}]/o",
       {"map/N2/o"}},
      {"where = 'status=tumor'\noutputs = '{sample}'\ninputs",
       "align[lane=L1]/o",
       "use",
       "align[lane=L1,status=*]/o",
       {"align/N1/L1/o", "align/T1/L1/o", "align/N2/L1/o"},
       "align[lane=L1,status={status}]/o",
       {"align/T1/L1/o"}},
      {"for = 'patient'\nwhere = 'control='\noptional_inputs",
       "map[lane=L1]/o",
       "use/P1",
       "map[lane=L1,patient=*,control=*]/o",
       {"map/N1/o", "map/T1/o", "map/N2/o"},
       "map[lane=L1,patient={patient},control=]/o",
       {"map/N1/o"}},
  };
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.input);
    const auto make_job_with_input = [&](const std::string& input) {
      return make_job(fmt::format("{} = '{}'\n[tasks.both]\nfor = ['patient', 'sample']\noutputs = 'o'\ncommand = 'x'",
                                  test_case.keys, input));
    };
    EXPECT_THAT(get_error("job.toml", make_job_with_input(test_case.input)),
                testing::AllOf(HasSubstr(test_case.wildcard_input), HasSubstr(test_case.matched_input)));
    load_job("job.toml", make_job_with_input(test_case.wildcard_input));
    EXPECT_EQ(get_input_names(*graph_, get_task(test_case.task)), test_case.wildcard_names);
    load_job("job.toml", make_job_with_input(test_case.matched_input));
    EXPECT_EQ(get_input_names(*graph_, get_task(test_case.task)), test_case.matched_names);
  }
}

TEST_F(BindingTest, MatchesUnnamedAxisAlthoughBoundValueIsUnique) {
  EXPECT_THAT(get_error("job.toml", make_job("for = 'family'\ninputs = 'align[sample=B]/o'")),
              testing::AllOf(HasSubstr("matches nothing"), HasSubstr("align[sample=B,family=*]/o")));
}

TEST_F(BindingTest, RefusesTooManyInputsFromEstimate) {
  std::string sheet = "sample,lane\n";
  for (int index = 0; index < 16'000; ++index) sheet += fmt::format("S{},L1\n", index);
  write_text("sheet.csv", sheet);
  EXPECT_THAT(get_error("job.toml", make_job("for = 'sample'\ninputs = 'map[lane=L1,sample=*]/o'")),
              HasSubstr("or more inputs exceed the limit"));
}

TEST_F(BindingTest, RefusesWildcardThatIsAlsoValue) {
  write_text("sheet.csv", "sample,lane,strand\nA,L1,+\nB,L1,*\n");
  expect_errors("job.toml",
                {{make_job("inputs = 'map[strand=*]/o'"), "job.toml:6", "sheet.csv:3; replace that value"}});
}

TEST_F(BindingTest, AcceptsOptionalInputThatOnlyUnrelatedRowsHave) {
  write_text("sheet.csv", "lane,patient,status,sample\nL1,P1,tumor,A\nL1,P2,normal,B\nL2,P2,normal,B\n");
  for (const char* keys : {"for = 'sample'\noptional_inputs = 'map[patient={patient},status=normal]/o'",
                           "for = 'patient'\noptional_inputs = 'map[patient={patient},status=normal]/o'",
                           "for = 'sample'\noptional_inputs = 'align[sample={sample},lane=L2]/o'"}) {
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

}  // namespace
}  // namespace handoff
