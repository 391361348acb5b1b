// Sheets that have one valid reading, and sheets that have none or several.
#include <fmt/ranges.h>

#include "job_test_support.h"

namespace handoff {
namespace {

using testing::HasSubstr;

class SheetReadingTest : public JobTest {
 protected:
  // Returns the variables of all tasks over `sample`, or the error. `table_keys` belong to s.csv, which is `sheet`.
  std::string read_variables(std::string_view sheet, std::string_view table_keys = "",
                             std::string_view other_table = "", std::string_view command = "x") {
    write_text("s.csv", sheet);
    write_text("job.toml",
               fmt::format("tables = [{{path = 's.csv'{}}}, {}]\ntasks.t = {{for = 'sample', command = '{}'}}",
                           table_keys, other_table, command));
    const absl::StatusOr<CompiledJob> job = load_job_file(directory_ / "job.toml");
    if (!job.ok()) return std::string(get_message(job.status()));
    Strings tasks;
    for (TaskIndex task = 0; task < job->graph->get_task_count(); ++task)
      tasks.push_back(fmt::format("{}", fmt::join(build_spec(*job->graph, task).environment(), " ")));
    return fmt::format("{}", fmt::join(tasks, " / "));
  }
};

TEST_F(SheetReadingTest, ReadsTheOnlyValidHeader) {
  for (const char* sheet : {
           "# sample, sex as reported\nsample,sex\nS1,F\nS2,M\n",
           "Sample:,whole blood\nsample,sex\nS1,F\nS2,M\n",
           "# Only the \"good\" samples\nsample,sex\nS1,F\nS2,M\n",
           "# Plates,\"5 or 6\nsample,sex\nS1,F\n# second batch,\nS2,M\n",
           "[Header],\nDescription,4\" plate\n[Data],\nsample,sex\nS1,F\nS2,M\n",
           "# sample\nsample\tsex\nS1\tF\nS2\tM\n",
           "Cohort,\n,\nsample,sex\nS1,F\nS2,M\n",
           "Cohort of May,,\nsample,sex,\nS1,F,\nS2,M\n",
       }) {
    EXPECT_EQ(read_variables(sheet), "sample=S1 sex=F / sample=S2 sex=M") << sheet;
  }
  for (const char* sheet : {"sample;;\r\nS1;;\r\nS2;;\r\n;;\r\n", ";sample\n0;S1\n1;S2\n", "#\tsample\n1\tS1\n2\tS2\n",
                            "sample\nS1,\nS2\n"})
    EXPECT_EQ(read_variables(sheet), "sample=S1 / sample=S2") << sheet;
}

TEST_F(SheetReadingTest, KeepsValuesThatResembleSyntax) {
  EXPECT_EQ(read_variables("sample,type\nS1,sample\nS2,4\" plate\n"),
            "sample=S1 type=sample / sample=S2 type=4\" plate");
  EXPECT_EQ(read_variables("sample,case,control\nS1,case,control\n"), "sample=S1 case=case control=control");
  EXPECT_EQ(read_variables("sample,tumor,status\nS1,T1,tumor\n"), "sample=S1 tumor=T1 status=tumor");
  EXPECT_EQ(read_variables("sample,note,n\nS1,\"a\nb\",1\n"), "sample=S1 note=a\nb n=1");
}

TEST_F(SheetReadingTest, FindsHeaderOfJoinedSheetByItsKey) {
  write_text("p.csv", "sample,patient\nS1,P1\n");
  for (const char* sheet :
       {"# LIMS export, 2026-03-04\npatient,purity\nP1,\"0,65\"\n", "patient;purity\r\nP1;0,65\r\n"})
    EXPECT_EQ(read_variables(sheet, "", "'p.csv'"), "sample=S1 patient=P1 purity=0,65") << sheet;
  EXPECT_THAT(read_variables("id,purity\nP1,1\n", "", "'p.csv'", "x ${purity:-0}"), HasSubstr("no task gets it"));
  EXPECT_EQ(read_variables("id,purity\nP1,1\n", "", "'p.csv'"), "sample=S1 patient=P1");
}

TEST_F(SheetReadingTest, NamesTheLineThatPreventsOneReading) {
  const std::pair<const char*, const char*> error_cases[] = {
      {"sample,tissue,status,note\nS1,blood,normal,\nS2,liver, left,tumor,\n", "s.csv:3: the row has 5 cells"},
      {"N1,\nN2,\nsample,control\nT1,N1\n", "s.csv:1: the row that starts with \"N1\" is above the header"},
      {"sample\tnote\tfq\nS1\ta\t1.fq\nS2\t\"\t2.fq\nS3\t\"\t3.fq\n", "s.csv:3: double quotes join this line"},
      {"sample,tumor,normal,note\nP1,T,N,\nsample,normal,tumor,comment\nP2,N,T,\n", "s.csv:3: the row has names of"},
      {"N1,,\"a\nb\"\nsample,control,note\nT1,N1,c\n", "s.csv:1: the row that starts with \"N1\" is above"},
      {"N1,\r\r\nsample,control\r\r\nT1,N1\r\r\n", "s.csv:1: the row that starts with \"N1\" is above"},
      {"Control pool,,blood\nsample,control,tissue\nT1,N1,lung\n", "s.csv:1: the row that starts with"},
      {"sample,tumor,normal,2023\nP1,T,N,a\nsample,normal,tumor,2024\nP2,N,T,b\n", "s.csv:3: the row has names of"},
      {"sample,note\nS1,\n#1,\nS2,\n", "s.csv:3: the row starts with \"#1\""},
      {"#sample,type\nS1,sample\nS2,control\n", "s.csv:1: the header may be on line"},
  };
  for (const auto& [sheet, expected_error] : error_cases) EXPECT_THAT(read_variables(sheet), HasSubstr(expected_error));
}

TEST_F(SheetReadingTest, SecondHeaderDoesNotTurnEarlierRowsIntoTitles) {
  for (const char* first_header : {"sample,fastq", "#sample,fastq", "# sample,fastq", "Sample,FASTQ"}) {
    for (const char* second_table :
         {"sample,fastq,sex\nC,c.fq,F\n", "sample;fastq\nC;c.fq\n", "sample\tfastq\nC\tc.fq\n",
          "sex,sample,fastq\nF,C,c.fq\n", "sample,date,note\nB,2026-03-01,resequenced\n"}) {
      const std::string sheet = fmt::format("{}\nA,a.fq\nB,b.fq\n{}", first_header, second_table);
      for (const char* command : {"x", "x $sex"})
        EXPECT_THAT(read_variables(sheet, "", "", command), HasSubstr("s.csv:4: ")) << sheet;
    }
  }
  EXPECT_THAT(read_variables("sample,fastq,\nA,a.fq,\n,,\nsample,date,note\nA,May,again\n"), HasSubstr("s.csv:4: "));
  EXPECT_EQ(read_variables("# sample, sex\nCohort of May\nsample,sex\nS1,F\n"), "sample=S1 sex=F");
}

TEST_F(SheetReadingTest, TableWithoutHeaderKeepsEveryValue) {
  constexpr std::string_view kList = ", header = false, columns = ['sample']";
  constexpr std::string_view kPairs = ", header = false, columns = ['sample', 'purity']";
  EXPECT_THAT(read_variables("S1;0,65\nS2;0,8\n", kPairs), HasSubstr("may separate the cells"));
  EXPECT_EQ(read_variables("S1;0,65\nS2;1\n", kPairs), "sample=S1 purity=0,65 / sample=S2 purity=1");
  EXPECT_THAT(read_variables("Control\nSample\n", kList), HasSubstr("s.csv:2: \"Sample\" may be a value or a header"));
  EXPECT_EQ(read_variables("track name=x\nbrowser hide all\ntrack A\nbrowser B\n", kList),
            "sample=track A / sample=browser B");
  EXPECT_EQ(read_variables("G1\tgene_id \"G1\"; name \"A\";\n", kList), "sample=G1");
}

TEST_F(SheetReadingTest, CommentOrMarkdownRuleIsNoSample) {
  constexpr std::string_view kList = ", header = false, columns = ['sample']";
  for (const std::string line : {"  # batch 2, lane 1", R"("# batch 2, ""new""",)", "---", "|:---:|"})
    EXPECT_EQ(read_variables("S1\n" + line + "\nS2\n", kList), "sample=S1 / sample=S2") << line;
  for (const std::string line : {"  #S3", "\"#S3\""})
    EXPECT_THAT(read_variables("S1\n" + line + "\nS2\n", kList), HasSubstr("s.csv:2: the row starts with \"#S3\""));
  EXPECT_EQ(read_variables("| sample | sex |\n| --- | :---: |\n| S1 | --- |\n", ""), "sample=S1 sex=---");
}

}  // namespace
}  // namespace handoff
