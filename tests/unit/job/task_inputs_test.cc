// The files and values that a task gets, where the producer has `where`, a cell is empty or rows disagree.
#include <fmt/ranges.h>

#include "job_test_support.h"

namespace handoff {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class TaskInputsTest : public JobTest {
 protected:
  static std::string make_job(std::string_view tasks) { return fmt::format("tables = 's.csv'\n{}", tasks); }

  // Unlike load_job, lets the other tests continue after a refusal.
  void compile_job(std::string_view text) {
    write_text("job.toml", text);
    ASSERT_OK(load_job_file(directory_ / "job.toml").status());
    load_job("job.toml", text);
  }
};

TEST_F(TaskInputsTest, OutputPlaceholderSelectsTheSameFilesAsWildcard) {
  write_text("s.csv", "patient,status,run\nP1,normal,r1\nP1,tumor,r2\nP2,tumor,r1\n");
  for (const char* output : {"*", "{chrom}.vcf"}) {
    ASSERT_NO_FATAL_FAILURE(compile_job(make_job(fmt::format(R"(axes.chrom = ['c1']
tasks.call = {{for = 'patient', where = 'status=tumor', outputs = '{{chrom}}.vcf', command = 'x'}}
tasks.report = {{for = 'run', inputs = 'call/{}', command = 'x'}})",
                                                             output))));
    EXPECT_THAT(get_input_paths("report/r1"), ElementsAre("call/P1/c1.vcf", "call/P2/c1.vcf")) << output;
  }
}

TEST_F(TaskInputsTest, LimitsCountOnlyExistingProducers) {
  std::string sheet = "sample,sex,panel\n";
  for (int index = 0; index < 21'000; ++index) sheet += fmt::format("S{},{},{}\n", index, index % 2, index < 4);
  write_text("s.csv", sheet);
  ASSERT_NO_FATAL_FAILURE(compile_job(make_job(R"(axes.interval = 30
tasks.normal = {for = 'sample', where = 'panel=true', outputs = 'o', command = 'x'}
tasks.split = {for = ['sample', 'interval'], where = 'panel=true', outputs = 'o', command = 'x'}
tasks.call = {for = 'sample', inputs = ['normal[sex={sex}]/o'], command = 'x'}
tasks.compare = {for = 'sample', inputs = ['normal[sample=*]/o'], command = 'x'}
tasks.report = {inputs = 'split/o', command = 'x'})")));
  EXPECT_THAT(get_input_paths("call/S9"), ElementsAre("normal/S1/o", "normal/S3/o"));
  EXPECT_THAT(get_input_paths("compare/S9"), testing::SizeIs(4));
  EXPECT_THAT(get_input_paths("report"), testing::SizeIs(120));
}

TEST_F(TaskInputsTest, CellInOptionalOutputNameMustNameAnOutput) {
  const std::string job = make_job(R"(tasks.split = {where = 'control=', outputs = '{sample}.fq', command = 'x'}
tasks.call = {for = 'sample', optional_inputs = 'split/{control}.fq', command = 'x'})");
  write_text("s.csv", "sample,control\nN1,\nN2,\nT1,N1\nT2,N2\n");
  ASSERT_NO_FATAL_FAILURE(compile_job(job));
  EXPECT_THAT(get_input_paths("call/T2"), ElementsAre("split/N2.fq"));
  EXPECT_THAT(get_input_paths("call/N1"), IsEmpty());
  write_text("s.csv", "sample,control\nN1,\nN2,\nT1,N1\nT2,n2\n");
  EXPECT_THAT(get_error("job.toml", job), testing::ContainsRegex("control=\"n2\" in .*s.csv:5"));
}

TEST_F(TaskInputsTest, PlaceholderFromAnotherTableDoesNotIgnoreTheTasksAxes) {
  write_text("s.csv", "family,role,sample\nF1,mother,M1\nF2,mother,M2\n");
  const auto make_kinship_job = [](std::string_view bindings) {
    return make_job(fmt::format(R"(axes.parent = ['mother']
tasks.map = {{for = 'sample', outputs = 'o', command = 'x'}}
tasks.t = {{for = ['family', 'parent'], inputs = 'map[{}]/o', command = 'x'}})",
                                bindings));
  };
  EXPECT_THAT(get_error("job.toml", make_kinship_job("role={parent}")),
              HasSubstr("map[role={parent},family={family}]/o"));
  load_job("job.toml", make_kinship_job("role={parent},family={family}"));
  EXPECT_THAT(get_input_paths("t/F2/mother"), ElementsAre("map/M2/o"));
}

TEST_F(TaskInputsTest, GatheredOutputNameIsNotHiddenFromGlob) {
  const auto make_gather = [](std::string_view output, std::string_view keys) {
    return fmt::format(
        "axes.f = ['.5', '1']\ntasks.p = {{outputs = '{}', command = 'x'}}\ntasks.t = {{{}, command = 'x'}}", output,
        keys);
  };
  expect_errors("job.toml", {{make_gather("{f}.txt", "inputs = 'p/{f}.txt'"), "job.toml:3", "starts with a dot"},
                             {make_gather("d/{f}/o", "inputs = 'p/*'"), "job.toml:3", "starts with a dot"}});
  load_job("job.toml", make_gather("f{f}.txt", "inputs = 'p/*'"));
  load_job("job.toml", make_gather("{f}.txt", "for = 'f', inputs = 'p/{f}.txt'"));
}

TEST_F(TaskInputsTest, EmptyCellDoesNotMoveOptionalFile) {
  write_text("a.bed", "");
  write_text("s.csv", "sample,lane,bed\nS1,1,a.bed\nS2,1,a.bed\nS2,2,\n");
  load_job("job.toml",
           make_job("files.r = '{bed}'\ntasks.t = {for = 'sample', optional_inputs = 'files/r', command = 'x'}"));
  EXPECT_THAT(get_input_paths("t/S1"), ElementsAre("files/r"));
  EXPECT_THAT(get_input_paths("t/S2"), ElementsAre("files/r"));
}

TEST_F(TaskInputsTest, AllFilesAreInDeclaredOrderAndMustNotBeNone) {
  write_text("f", "");
  const std::string job =
      make_job("files = {r2 = '{a}', r10 = '{b}'}\ntasks.t = {for = 'sample', inputs = 'files/*', command = 'x'}");
  write_text("s.csv", "sample,a,b\nS1,f,f\nS2,f,\n");
  load_job("job.toml", job);
  EXPECT_THAT(get_input_paths("t/S1"), ElementsAre("files/r2", "files/r10"));
  EXPECT_THAT(get_input_paths("t/S2"), ElementsAre("files/r2"));
  write_text("s.csv", "sample,a,b\nS1,f,f\nS2,,\n");
  EXPECT_THAT(get_error("job.toml", job), HasSubstr(R"("t/S2" has an input that matches nothing)"));
}

TEST_F(TaskInputsTest, LabelsOfFilesAreTheirCells) {
  const Strings paths = {"5%", "d/e", std::string(200, 'a') + "/" + std::string(200, 'b')};
  for (const std::string& path : paths) write_text(path, "");
  write_text("s.csv", fmt::format("path\n{}\n", fmt::join(paths, "\n")));
  load_job("job.toml", make_job("files.r = '{path}'\ntasks.t = {inputs = 'files/r', command = 'x'}"));
  EXPECT_EQ(to_strings(get_spec("t").input_labels()), paths);
  EXPECT_THAT(get_input_paths("t"), ElementsAre("files/5%25/r", "files/d%2Fe/r", testing::_));
}

TEST_F(TaskInputsTest, AnyExpansionOfColumnWithSeveralValuesIsRefused) {
  write_text("s.csv", "sample,lane,kit\nS1,1,a\nS1,2,\n");
  const auto make_task = [](std::string_view keys) {
    return make_job(fmt::format("[tasks.t]\nfor = 'sample'\n{}", keys));
  };
  for (const char* keys :
       {"command = 'x ${kit:+--kit $kit}'", "command = 'x --kit \"$(basename $kit)\"'", "command = 'x ${kit%.bed}'",
        "command = 'echo kit=$kit'", "command = 'kit=${kit:-none}; x $kit'", "command = 'x ${#kit}'",
        "command = 'for kit in $kit; do x $kit; done'", "command = 'echo read kit $kit'",
        "command = ['sh', '-c', 'x $kit']", "command = 'x'\nwrapper = 'run $kit'", "command = 'x ENVIRON[\"kit\"]'"}) {
    EXPECT_THAT(get_error("job.toml", make_task(keys)), HasSubstr("have 2 distinct values")) << keys;
  }
  for (const char* keys :
       {"command = 'kit=a; x $kit'", "command = 'for kit in a b; do x $kit; done'", "command = 'x $kit'\nenv.kit = ''",
        "command = '''while IFS=$'\\t' read -r path kit; do x $kit; done'''",
        "command = 'f() { local kit=$1; x $kit; }'", "command = 'x $kits --kit'",
        "command = 'for (( kit = 1; kit < 3; ++kit )); do x $kit; done'", "command = 'kit=1 bam=$kit.bam'",
        R"(command = 'sh -c "for kit in a; do x \$kit; done"')", "command = ['sh', '-c', 'kit=a && x $kit']"}) {
    EXPECT_NO_FATAL_FAILURE(compile_job(make_task(keys))) << keys;
  }
}

TEST_F(TaskInputsTest, DefaultAllowsForRowThatPartialSheetLacks) {
  write_text("s.csv", "sample\nS1\nS2\n");
  write_text("p.csv", "sample,sex\nS1,F\n");
  const std::string job = "tables = ['s.csv', {path = 'p.csv', partial = true}]\n[tasks.t]\nfor = 'sample'\n";
  load_job("job.toml", job + "command = '[ -z ${sex:-} ] || x $sex'");
  EXPECT_THAT(get_environment("t/S2"), ElementsAre("sample=S2"));
  EXPECT_THAT(get_error("job.toml", job + "command = 'x --sex $sex'"), HasSubstr("have 0 distinct values"));
}

TEST_F(TaskInputsTest, ColumnDoesNotReplaceUserId) {
  write_text("s.csv", "sample,UID\nS1,7\n");
  load_job("job.toml", make_job("tasks.t = {for = 'sample', command = 'x'}"));
  EXPECT_THAT(get_environment("t/S1"), ElementsAre("sample=S1", "uid=7"));
}

TEST_F(TaskInputsTest, RefusesLookupOfColumnThatColumnsOmits) {
  write_text("s.csv", "sample,sex\nS1,male\n");
  const std::string job = "tables = 's.csv'\n[tasks.t]\nfor = 'sample'\ncolumns = []\n";
  for (const char* keys : {"command = 'x ${sex:-female}'", "command = 'printenv sex'"}) {
    EXPECT_THAT(get_error("job.toml", job + keys), HasSubstr("which is not in \"columns\"")) << keys;
    EXPECT_NO_FATAL_FAILURE(load_job("job.toml", job + keys + "\nenv.sex = ''")) << keys;
  }
}

TEST_F(TaskInputsTest, RefusesReservedVariableThatMayMeanColumn) {
  write_text("s.csv", "sample,USER\nS1,ann\n");
  const std::string job = "tables = 's.csv'\n[tasks.t]\nfor = 'sample'\n";
  EXPECT_THAT(get_error("job.toml", job + "command = 'x $USER'"), HasSubstr("write $user for the column"));
  for (const char* keys : {"command = 'x $USER $user'", "command = 'x $USER'\ncolumns = []",
                           "command = 'x $USER'\nenv.USER = 'a'", "command = 'x $HOME'"}) {
    EXPECT_NO_FATAL_FAILURE(load_job("job.toml", job + keys)) << keys;
  }
}

TEST_F(TaskInputsTest, ValueOfConditionMustBeInARowOrDeclared) {
  write_text("s.csv", "sample,status\nS1,passed\nS2,failed\n");
  const auto make_task = [](std::string_view condition, std::string_view values = "") {
    return fmt::format(
        "tables = [{{path = 's.csv', values = {{{}}}}}]\naxes.k = 2\n"
        "tasks.t = {{for = 'sample', where = '{}', command = 'x'}}",
        values, condition);
  };
  for (const std::string value : {"bad", "faild", "fail", "failure", "QC_failed", "7"}) {
    const std::string declaration = fmt::format(R"(status = ["{}"])", value);
    for (const std::string& values : {std::string(), "sample = '" + value + "'", std::string("status = 'other'")}) {
      EXPECT_THAT(get_error("job.toml", make_task("status!=" + value, values)), HasSubstr(declaration));
    }
    load_job("job.toml", make_task("status!=" + value, declaration));
    EXPECT_THAT(get_task_names(), ElementsAre("t/S1", "t/S2"));
    EXPECT_THAT(job_.warnings, testing::IsEmpty());
  }
  EXPECT_THAT(get_error("job.toml", make_task("status!=faild")), HasSubstr(R"(the rows have "passed", "failed".)"));
  EXPECT_THAT(get_error("job.toml", make_task("status!=Failed", "status = 'Failed'")), HasSubstr("use one spelling"));
  EXPECT_THAT(get_error("job.toml", make_task("k!=5")), testing::EndsWith(R"(the rows have "0", "1")"));
  load_job("job.toml", make_task("status!=failed"));
  EXPECT_THAT(get_task_names(), ElementsAre("t/S1"));
  load_job("job.toml", make_task("status=bad", "status = 'bad'") + "\ntasks.u.command = 'x'");
  EXPECT_THAT(get_task_names(), ElementsAre("u"));
}

TEST_F(TaskInputsTest, JoinDoesNotDependOnOrderOfSheets) {
  write_text("s.csv", "sample\nS1\nS2\n");
  write_text("p.csv", "sample,family,phenotype\nS1,F1,case\n");
  write_text("q.csv", "sample,family,qc\nS1,F1,pass\nS2,F1,fail\n");
  Strings tables = {"'q.csv'", "'s.csv'", "{path = 'p.csv', partial = true}"};
  do {
    const std::string job = fmt::format(
        "tables = [{}]\ntasks.t = {{for = 'sample', where = 'qc!=fail', command = 'x'}}", fmt::join(tables, ","));
    ASSERT_NO_FATAL_FAILURE(compile_job(job)) << job;
    EXPECT_THAT(get_task_names(), ElementsAre("t/S1")) << job;
  } while (std::ranges::next_permutation(tables).found);
}

TEST_F(TaskInputsTest, SampleThatPartialSheetLacksGetsNoValueOfOtherSamples) {
  write_text("s.csv", "sample,site\nS1,A\nS2,A\n");
  write_text("k.csv", "sample,kit\nS1,K1\n");
  write_text("t.csv", "site,kit,bed\nA,K1,1.bed\n");
  load_job("job.toml", R"(tables = ['s.csv', {path = 'k.csv', partial = true}, {path = 't.csv', partial = true}]
tasks.t = {for = 'sample', command = 'x'})");
  EXPECT_THAT(get_environment("t/S1"), Contains("bed=1.bed"));
  EXPECT_THAT(get_environment("t/S2"), ElementsAre("sample=S2", "site=A"));
}

TEST_F(TaskInputsTest, OutputOfAnotherPatternOrWithFixedNameIsFound) {
  write_text("s.csv", "sample,normal,status\nN1,,normal\nT1,N1,tumor\nN2,,normal\n");
  ASSERT_NO_FATAL_FAILURE(compile_job(make_job(R"(
tasks.realign = {where = 'status=tumor', outputs = ['{sample}.bam', '{normal}.bam'], command = 'x'}
tasks.panel = {outputs = 'tumor.pon', command = 'x'}
tasks.all = {inputs = 'realign/{sample}.bam', command = 'x'}
tasks.one = {for = 'sample', optional_inputs = ['realign/{sample}.bam', 'panel/{status}.pon'], command = 'x'})")));
  EXPECT_THAT(get_input_paths("all"), ElementsAre("realign/N1.bam", "realign/T1.bam"));
  EXPECT_THAT(get_input_paths("one/N1"), ElementsAre("realign/N1.bam"));
  EXPECT_THAT(get_input_paths("one/T1"), ElementsAre("realign/T1.bam", "panel/tumor.pon"));
  EXPECT_THAT(get_input_paths("one/N2"), IsEmpty());
}

TEST_F(TaskInputsTest, EmptyKeysDoNotMatchEachOther) {
  write_text("s.csv", "sample,barcode,note\nS1,B1,\nS2,,\n");
  write_text("b.csv", "barcode,note,reads\nB1,,1.fq\n,,other.fq\n");
  const std::string task = "\ntasks.t = {for = 'sample', command = 'x'}";
  EXPECT_THAT(get_error("job.toml", "tables = ['s.csv', 'b.csv']" + task), HasSubstr(R"(no row for barcode="")"));
  load_job("job.toml", "tables = [{path = 's.csv', partial = true}, {path = 'b.csv', partial = true}]" + task);
  EXPECT_THAT(get_environment("t/S1"), Contains("reads=1.fq"));
  EXPECT_THAT(get_environment("t/S2"), Not(Contains("reads=other.fq")));
}

TEST_F(TaskInputsTest, CommandThatTheKernelWouldRefuseIsRefused) {
  write_text("s.csv", "sample,note\nS1," + std::string(131'067, 'x') + "\n");
  const std::string arguments = fmt::format("['{}']", fmt::join(Strings(2000, std::string(1000, 'x')), "','"));
  for (const std::string& keys : {std::string("for = 'sample', command = 'x'"), "command = " + arguments,
                                  "command = 'x', env.A = '" + std::string(131'070, 'x') + "'"}) {
    EXPECT_THAT(get_error("job.toml", make_job("tasks.t = {" + keys + "}")), HasSubstr("cannot be executed"));
  }
  load_job("job.toml", make_job("tasks.t = {for = 'sample', columns = [], command = 'x'}"));
}

TEST_F(TaskInputsTest, EscapedQuoteDoesNotHideDepthOfKey) {
  std::string key = R"("\"")";
  for (int index = 0; index < 40; ++index) key += ".a";
  EXPECT_THAT(get_error("job.toml", key + " = 1"), HasSubstr("a dotted key exceeds the limit"));
}

}  // namespace
}  // namespace handoff
