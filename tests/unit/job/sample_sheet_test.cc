#include "job/sample_sheet.h"

#include "job/job_error.h"
#include "job/summary_rows.h"
#include "job_test_support.h"

namespace handoff {
namespace {

absl::StatusOr<std::vector<Strings>> read_cells(std::string_view text, const DeclaredValues& values = {}) {
  return convert_errors([&] {
    const SampleSheet sheet = parse_sample_sheet(extract_table_text(text, "s.csv", {}), "s.csv", {"sample"});
    check_summary_rows(sheet, {"sample"}, values, "s.csv");
    std::vector<Strings> rows(1);
    for (const std::string& name : sheet.header.cells) rows[0].push_back(normalize_axis_name(name));
    for (const SheetRow& row : sheet.rows) rows.push_back(row.cells);
    return rows;
  });
}

TEST(SampleSheetTest, ReadsEveryWayOfSavingTheSameSheet) {
  const std::vector<Strings> expected_rows = {{"sample", "read_group"}, {"007", "a,b"}, {"Zoë", ""}};
  const std::string_view texts[] = {
      "sample,read_group\n007,\"a,b\"\nZoë,\n",
      "\ufeffsample,read_group\r\n007,\"a,b\"\r\nZoë,",
      "sample,read_group\r007,\"a,b\"\rZoë,\r",
      "sample\tread_group\n007\ta,b\nZoë\t\n",
      "sep=;\nsample;read_group\n007;a,b\nZoë;\n",
      "sample|read_group\n007|a,b\nZoë|\n",
      "\"SAMPLE\",\"Read Group\"\n\"007\",\"a,b\"\n\"Zoë\",\"\"\n",
      " sample , read_group \n 007\u00a0, \"a,b\" \nZoë , \n",
      "Samples, batch 3, May\nSample\n,,\n\nsample,read_group,,\n007,\"a,b\",,\n,,,\n\nZoë,,,\n\n",
      "Run 7,\n[Header],\nDate,May\n[Data],\nsample,read_group\n007,\"a,b\"\nZoë,\n[Settings],\nAdapter,ACGT\n",
      "Batch 3,\n#May,2024\nExported:,May\nsample,read_group\n007,\"a,b\"\nZoë,\n",
      ",sample,read_group\n0,007,\"a,b\"\n1,Zoë,\n",
      "sample,read_group\n007,\"a,b\"\n\ufeffSample,Read Group,\nZoë,\n",
      "#sample,read_group\n007,\"a,b\"\n# second batch\n#sample,read_group\nZoë,\n",
  };
  for (const std::string_view text : texts) EXPECT_EQ(get_value(read_cells(text)), expected_rows) << text;
}

TEST(SampleSheetTest, KeepsRowsThatResembleTheHeader) {
  const size_t expected_row_count = get_value(read_cells("sample\na\nb\nc\n")).size();
  for (const char* text : {"sample,cd4\nSample+,CD4+\nSample-,CD4-\na,b\n",
                           "sample,note\na,\"x\n[y]\n\"\n[b] c,\n[d],e\n", "sample\nsampleα\nsampleβ\na\n"})
    EXPECT_EQ(get_value(read_cells(text)).size(), expected_row_count) << text;
}

TEST(SampleSheetTest, ReportsLineAndCause) {
  using namespace std::string_literals;
  const std::pair<std::string, std::string> error_cases[] = {
      {"\n\n", "s.csv:1: the sheet is empty"},
      {"title\nsample,lane\n", "s.csv:2: the sheet has no rows"},
      {"A,a.fq\nsample,fq\nt1,t1.fq\n", "s.csv:1: the row that starts with \"A\" is above the header on line 2"},
      {"My cohort,,\nA,a.fq,\nsample,fq,control\nt1,t1.fq,A\n", "s.csv:2: the row that starts with \"A\" is above"},
      {"chr1:1-9\nsample\nscaffold:1-9\n", "s.csv:1: the row that starts with \"chr1:1-9\" is above"},
      {"Mus musculus\nsample\nZea mays\n", "s.csv:1: the row that starts with \"Mus musculus\" is above"},
      {"A,a.fq,,\nsample,fq1,fq2,control\nt1,1.fq,2.fq,u\n", "s.csv:1: the row that starts with \"A\" is above"},
      {"A\nsample\nt1\n", "s.csv:1: the row that starts with \"A\" is above"},
      {"sample,Sample\na,b\n", "s.csv:1: columns 1 and 2 are both named"},
      {"sample,note\r\na,\"two\r\nlines\"\r\n\r\nb\r\n", "s.csv:5: the row has 1 cells"},
      {"sample,lane\na,1,2\n", "s.csv:2: the row has 3 cells"},
      {"sample,lane\na,1\nb,\"2\nc,3\n", "s.csv:3: unbalanced double quote"},
      {"sample,lane\n#a,1\n", "s.csv:2: the row starts with \"#a\""},
      {"sample,lane,reads\na,1,5\nTotal:,,5\n", "s.csv:3: the row starts with \"Total:\""},
      {"sample,reads\na,5\nb,7\nTotal,12\n", "s.csv:4: the row starts with \"Total\""},
      {"sample,reads\na,5\nb,7\nTotal,12\nMean,6\n", "s.csv:4: the row starts with \"Total\""},
      {",sample,reads\n0,a,5\n1,b,7\nTotal,ab,12\n", "s.csv:4: the row starts with \"Total\" in a column without"},
      {"sample,reads\na,5\nb,7\nMean,6\nSD,1.4\n", "s.csv:4: the row starts with \"Mean\""},
      {"batch,sample,reads\n1,a,5\n,Subtotal,5\n2,b,7\n", "s.csv:3: the row starts with \"Subtotal\""},
      {"sample,lane,reads\na,1,5\nGrand Total,,5\n", "s.csv:3: the row starts with \"Grand Total\""},
      {"sample,reads\na,5\nSub-total,5\n", "s.csv:3: the row starts with \"Sub-total\""},
      {"sample,reads\na,5\nTotal (n=1),5\n", "s.csv:3: the row starts with \"Total (n=1)\""},
      {"batch,sample\nB1,a\nB1 Total,1\n", "s.csv:3: the row starts with \"B1 Total\""},
      {"sample,lane\na,1\nlane,sample\n1,b\n", "s.csv:3: the row repeats the header in another order"},
      {"sample\nControl\nSample\n", "s.csv:3: \"Sample\" may be a value or a repeated header"},
      {"sample\na\n[b]\nc\n", "s.csv:3: [b] may be a value or start a section"},
      {"[Batch 1]\nsample\na\n[Batch 2]\nb\n", "s.csv has 2 tables"},
      {"[Header]\r\n\r\n[Data]\r\nsample,lane\r\na\r\n", "s.csv:5: the row has 1 cells"},
      {"sample\nZo\xeb\n", "s.csv:2: the sheet is not UTF-8"},
      {"\xff\xfes\0a\0"s, "s.csv:1: the sheet is not UTF-8"},
      {"sample" + std::string(5000, ',') + "\na\n", "s.csv:1: 1001 or more columns exceed the limit"},
  };
  for (const auto& [text, expected_message] : error_cases) {
    EXPECT_THAT(get_message(read_cells(text).status()), testing::StartsWith(expected_message));
  }
}

TEST(SampleSheetTest, RefusesSummaryLabelInEveryRowUnlessItIsDeclared) {
  for (const std::string label : {"Total", "TOTALS", "Subtotal", "Grand Total", "sum", "Average", "mean", "Median:"}) {
    for (const char* cells : {"12,3", "99,0.2", "NA,NA", "3 Gb,30x", "#DIV/0!,#N/A", ",", "\"2,200\",100%", "b.fq,M"}) {
      for (size_t index = 0; index <= 3; ++index) {
        Strings rows = {"a,5,1", "b,7,2", "Skewness,0.2,0"};
        rows.insert(rows.begin() + static_cast<ptrdiff_t>(index), label + "," + cells);
        const std::string text = fmt::format("Sample,x,y\n{}", fmt::join(rows, "\n"));
        SCOPED_TRACE(text);
        const auto is_refusal =
            testing::StartsWith(fmt::format("s.csv:{}: the row starts with \"{}\"", index + 2, label));
        EXPECT_THAT(get_message(read_cells(text).status()), is_refusal);
        EXPECT_THAT(get_message(read_cells(text, {{"x", {label}}, {"sample", {"total"}}}).status()), is_refusal);
        EXPECT_EQ(get_value(read_cells(text, {{"sample", {label}}}))[index + 1][0], label);
      }
    }
  }
}

TEST(SampleSheetTest, AcceptsOtherRowsThatResembleSummaries) {
  for (const char* rows : {"a,total\nb,mean", "a,1\nN,2", "min,1\nmax,2", "total_RNA,1\nsummer,2"})
    EXPECT_EQ(get_value(read_cells(std::string("sample,value\n") + rows)).size(), 3) << rows;
}

TEST_F(JobTest, ValuesOfOneTableDeclareItsLabels) {
  const auto make_job = [](std::string_view values) {
    return fmt::format("tables = [{{path = 's.csv', values = {}}}]\ntasks.t = {{for = 'sample_id', command = 'x'}}",
                       values);
  };
  write_text("s.csv", "Sample ID,reads\npolyA,5\nTotal,7\n");
  for (const char* values : {"{sample_id = ['Total']}", "{'Sample ID' = 'Total', reads = [3]}"}) {
    load_job("job.toml", make_job(values));
    EXPECT_THAT(get_task_names(), testing::ElementsAre("t/polyA", "t/Total"));
  }
  expect_errors("job.toml", {{make_job("{}"), "s.csv:3", R"(values = { sample_id = ["Total"] })"},
                             {make_job("{sampel_id = ['Total']}"), "job.toml:1", R"(did you mean "Sample ID"?)"},
                             {make_job("['Total']"), "job.toml:1", R"("values" must map names to values)"},
                             {make_job("{sample_id = [true]}"), "job.toml:1", "must be a string"}});
}

TEST_F(JobTest, RefusesSummaryLabelInAnyColumnThatNamesTasks) {
  const auto make_job = [](std::string_view axis, std::string_view values) {
    return fmt::format("tables = [{{path = 's.csv', values = {}}}]\ntasks.t = {{for = '{}', command = 'x'}}", values,
                       axis);
  };
  write_text("s.csv", "number,Sample,reads\n1,S1,100\n2,Total,100\n");
  expect_errors("job.toml", {{make_job("sample", "{}"), "s.csv:3", R"(has sample = "Total", so it may be a summary)"}});
  load_job("job.toml", make_job("sample", "{sample = 'Total'}"));
  EXPECT_THAT(get_task_names(), testing::ElementsAre("t/S1", "t/Total"));
  load_job("job.toml", make_job("number", "{}"));
  EXPECT_THAT(get_task_names(), testing::ElementsAre("t/1", "t/2"));
}

TEST_F(JobTest, ReadsOneSectionOfSheet) {
  const auto make_job = [](std::string_view keys) {
    return fmt::format("tables = [{{path = 's.csv'{}}}]\ntasks.t = {{for = 'sample_id', command = 'x'}}", keys);
  };
  const std::string sheet =
      "[Header],,\nFileFormatVersion,2,\n[Reads],,\nRead1Cycles,151,\n,,\n"
      "[BCLConvert_Data],,\nSample_ID,Lane,Index\n007,1,ACGT\nS2,1,TGCA\n,,\n"
      "[Cloud_Settings],,\nGeneratedVersion,1.0,\n,,\n";
  write_text("s.csv", sheet);
  load_job("job.toml", make_job(""));
  EXPECT_THAT(get_task_names(), testing::ElementsAre("t/007", "t/S2"));

  write_text("s.csv", sheet + "[Cloud_Data],,\nSample_ID,ProjectName,LibraryName\nS9,P,L\n");
  load_job("job.toml", make_job(", section = 'BCLConvert_Data'"));
  EXPECT_THAT(get_task_names(), testing::ElementsAre("t/007", "t/S2"));
  load_job("job.toml", make_job(", section = '[cloud_data]'"));
  EXPECT_THAT(get_task_names(), testing::ElementsAre("t/S9"));
  const std::string names = R"("Header", "Reads", "BCLConvert_Data", "Cloud_Settings", "Cloud_Data")";
  expect_errors("job.toml",
                {{make_job(""), "job.toml:1", names}, {make_job(", section = 'Data'"), "job.toml:1", names}});

  write_text("s.csv", sheet + sheet);
  expect_errors("job.toml", {{make_job(", section = 'BCLConvert_Data'"), "job.toml:1", "has 2 sections named"}});
  write_text("s.csv", "Sample_ID\nS1\n");
  expect_errors("job.toml", {{make_job(", section = 'Data'"), "job.toml:1", "has no [Section] lines"}});
}

TEST_F(JobTest, RefusesSeparatorInLastValueOfTableWithoutHeader) {
  const auto make_job = [](std::string_view columns) {
    return fmt::format(
        "tables = [{{path = 's.txt', header = false, columns = [{}]}}]\ntasks.t = {{for = 'name', command = 'x'}}",
        columns);
  };
  write_text("s.txt", "Mus musculus,\nHomo sapiens, GRCh38\n");
  expect_errors("job.toml", {{make_job("'name'"), "s.txt:2", "in double quotes"}});
  load_job("job.toml", make_job("'name', ''"));
  EXPECT_THAT(get_task_names(), testing::ElementsAre("t/Mus musculus", "t/Homo sapiens"));
  for (const char* text : {"\"Homo sapiens, GRCh38\"\n", "Homo sapiens, GRCh38\t9606\n"}) {
    write_text("s.txt", text);
    load_job("job.toml", make_job("'name'"));
    EXPECT_THAT(get_task_names(), testing::ElementsAre("t/Homo sapiens, GRCh38"));
  }
}

TEST_F(JobTest, RefusesFirstRowWithoutNumberUnlessHeaderIsFalse) {
  const auto make_job = [](std::string_view keys) {
    return fmt::format("tables = [{{path = 's.txt', {}}}]\ntasks.t = {{for = 'sample', command = 'x'}}", keys);
  };
  for (const char* text : {"name\tpath\nA\ta.fq\n", "Batch 3 samples\nA\nB\n", "Cohort\nsample\nA\n", "A\nB\n007\n"}) {
    SCOPED_TRACE(text);
    write_text("s.txt", text);
    expect_errors("job.toml", {{make_job("columns = ['sample']"), "s.txt:1", "header = false"}});
  }
  load_job("job.toml", make_job("columns = ['sample'], header = false"));
  EXPECT_THAT(get_task_names(), testing::ElementsAre("t/A", "t/B", "t/007"));
  for (const char* text : {"A\t1000\nB\t20\n", "# Cohort\nSample\nA\nB\n"}) {
    write_text("s.txt", text);
    load_job("job.toml", make_job("columns = ['sample']"));
    EXPECT_THAT(get_task_names(), testing::ElementsAre("t/A", "t/B")) << text;
  }
  write_text("s.txt", "S9\nblank\nS10\n");
  load_job("job.toml", make_job("columns = ['sample']"));
  EXPECT_THAT(get_task_names(), testing::ElementsAre("t/S9", "t/blank", "t/S10"));
  expect_errors("job.toml", {{make_job("header = false"), "job.toml:1", "requires \"columns\""},
                             {make_job("columns = ['sample'], header = true"), "job.toml:1", "excludes \"columns\""}});
}

TEST_F(JobTest, RejectsDuplicateSheetRow) {
  write_text("s.csv", "sample,lane\na,1\nb,1\na,1\n");
  EXPECT_EQ(get_error("job.toml", "tables = 's.csv'"), "s.csv:4: the row is a duplicate of line 2");
}

}  // namespace
}  // namespace handoff
