// Keys without a partner in the join of sheets.
#include "job_test_support.h"

namespace handoff {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

class JoinTest : public JobTest {
 protected:
  void SetUp() override { write_text("lanes.csv", "sample,lane\nS-1,1\nS2,1\nS2,2\n"); }

  // The second table is on line 2.
  static std::string make_job(std::string_view more_tables) {
    return fmt::format(R"(tables = ['lanes.csv',
{}]
tasks.map = {{for = 'sample', outputs = 'o', command = 'x'}}
tasks.joint = {{for = 'group', inputs = 'map/o', command = 'x'}})",
                       more_tables);
  }

  std::string format_key(std::string_view key, std::string_view location) const {
    return fmt::format("{} ({})", key, (directory_ / location).string());
  }
};

TEST_F(JoinTest, RefusesKeyWithoutPartner) {
  const std::string job = make_job("'groups.csv'");
  write_text("groups.csv", "sample,group\nS-1,x\n");
  expect_errors("job.toml", {{job, "job.toml:2",
                              "groups.csv has no row for " + format_key(R"(sample="S2")", "lanes.csv:3") + ";"}});
  for (const std::string sample : {"S.1", "s-1", "S3"}) {
    write_text("groups.csv", "sample,group\nS2,x\n" + sample + ",x\n");
    const std::string cause = "lanes.csv has no row for " + format_key("sample=\"" + sample + "\"", "groups.csv:3");
    expect_errors("job.toml", {{job, "job.toml:1", cause},
                               {make_job("{path = 'groups.csv', partial = true}"), "job.toml:1", cause}});
  }
}

TEST_F(JoinTest, NamesKeysThatPartialTableLacks) {
  const std::string job = make_job("{path = 'groups.csv', partial = true}");
  write_text("groups.csv", "sample,group\nS-1,x\n");
  load_job("job.toml", job);
  EXPECT_THAT(job_.warnings, ElementsAre(AllOf(HasSubstr("job.toml:2: "), HasSubstr(R"(no row for sample="S2")"))));
  EXPECT_THAT(get_task_names(), ElementsAre("map/S-1", "map/S2", "joint/x"));
  EXPECT_THAT(get_input_paths("joint/x"), ElementsAre("map/S-1/o"));

  write_text("groups.csv", "sample,group\nS2,x\nS-1,x\n");
  load_job("job.toml", job);
  EXPECT_THAT(job_.warnings, testing::IsEmpty());
}

TEST_F(JoinTest, WarnsOfKeyColumnWithAnotherName) {
  const std::string job = make_job("'groups.csv'");
  write_text("groups.csv", "sample_id,group\nS-1,x\nS2,y\n");
  load_job("job.toml", job);
  EXPECT_THAT(get_input_paths("joint/x"), ElementsAre("map/S-1/o", "map/S2/o"));
  EXPECT_THAT(job_.warnings,
              ElementsAre(AllOf(HasSubstr(R"(job.toml:2: column "sample_id")"), HasSubstr(R"(values of "sample")"))));
  // A binding uses the column.
  load_job("job.toml", job + "\ntasks.pair = {for = 'group', inputs = 'map[sample={sample_id}]/o', command = 'x'}");
  EXPECT_THAT(job_.warnings, testing::IsEmpty());
}

TEST_F(JoinTest, RefusesKeyThatListOfKeysLacks) {
  write_text("groups.csv", "sample,group\nS2,x\nS-1,x\n");
  write_text("list.csv", "sample\nS2\n");
  EXPECT_THAT(get_error("job.toml", make_job("'groups.csv', 'list.csv'")),
              HasSubstr(R"(list.csv has no row for sample="S-1")"));
}

TEST_F(JoinTest, RefusesKeyWhoseColumnsComeFromTwoTables) {
  write_text("groups.csv", "sample,group\nS2,x\nS-1,y\n");
  write_text("kits.csv", "lane,group,kit\n1,y,A\n2,x,B\n");
  EXPECT_THAT(get_error("job.toml", make_job("'groups.csv', 'kits.csv'")),
              HasSubstr(R"(kits.csv has no row for lane="1", group="x")"));
}

TEST_F(JoinTest, RowWithoutPartnerHasNoKeyForFurtherTable) {
  write_text("groups.csv", "sample,group\nS2,x\n");
  write_text("sites.csv", "group,site\nx,north\n");
  load_job("job.toml", make_job("{path = 'groups.csv', partial = true}, 'sites.csv'"));
  EXPECT_THAT(job_.warnings, ElementsAre(HasSubstr(R"(groups.csv has no row for sample="S-1")")));
}

}  // namespace
}  // namespace handoff
