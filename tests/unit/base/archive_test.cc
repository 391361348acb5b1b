#include "base/archive.h"

#include <archive.h>
#include <archive_entry.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "test_support.h"

namespace handoff {
namespace {

namespace fs = std::filesystem;

class ArchiveTest : public testing::Test {
 protected:
  absl::StatusOr<std::string> pack_tree(const char* name) {
    HANDOFF_RETURN_IF_ERROR(
        pack_directory(directory_ / name, get_value(open_file(archive_path_, O_WRONLY | O_CREAT | O_TRUNC)).get()));
    return read_file(archive_path_);
  }

  absl::Status unpack_tree(const char* name) {
    return unpack_directory(get_value(open_file(archive_path_, O_RDONLY)).get(), directory_ / name).status();
  }

  // Writes an archive of empty files, and of symbolic links where a target is given.
  void write_archive(const std::vector<std::pair<std::string, std::string>>& entries) {
    archive* const writer = archive_write_new();
    archive_write_set_format_gnutar(writer);
    archive_write_open_filename(writer, archive_path_.c_str());
    for (const auto& [name, target] : entries) {
      archive_entry* const entry = archive_entry_new();
      archive_entry_copy_pathname(entry, name.c_str());
      archive_entry_set_mode(entry, (target.empty() ? S_IFREG : S_IFLNK) | 0644);
      archive_entry_set_size(entry, 0);
      if (!target.empty()) archive_entry_copy_symlink(entry, target.c_str());
      EXPECT_EQ(archive_write_header(writer, entry), ARCHIVE_OK);
      archive_entry_free(entry);
    }
    archive_write_free(writer);
  }

  TemporaryDirectory directory_;
  const fs::path archive_path_ = directory_ / "archive";
};

TEST_F(ArchiveTest, RoundTripIsExactAndIgnoresTimesAndPermissions) {
  const std::string long_name = std::string(200, 'n') + "/" + std::string(200, 'm');
  const std::string names[] = {"größe", "invalid\xff\n", long_name, "tool"};
  const std::string bytes = generate_bytes(300'000, 1);
  ASSERT_OK(make_directories((directory_ / "source" / long_name).parent_path()));
  ASSERT_OK(make_directories(directory_ / "source/empty"));
  for (const std::string& name : names)
    ASSERT_OK(write_file(directory_ / "source" / name, bytes, name == "tool" ? 0700 : 0600));
  fs::create_symlink(long_name, directory_ / "source/link");
  fs::create_hard_link(directory_ / "source/tool", directory_ / "source/hard_link");
  fs::last_write_time(directory_ / "source/tool", fs::file_time_type::clock::now() - std::chrono::hours(1));

  const std::string archive_bytes = get_value(pack_tree("source"));
  ASSERT_OK(unpack_tree("copy"));
  for (const std::string& name : names) EXPECT_TRUE(get_value(read_file(directory_ / "copy" / name)) == bytes);
  EXPECT_EQ(fs::read_symlink(directory_ / "copy/link"), long_name);
  EXPECT_TRUE(fs::is_directory(directory_ / "copy/empty"));
  EXPECT_EQ(::access((directory_ / "copy/tool").c_str(), X_OK), 0);
  EXPECT_TRUE(get_value(pack_tree("copy")) == archive_bytes);
}

TEST_F(ArchiveTest, KeepsOnlyLinksThatStayInside) {
  ASSERT_OK(make_directories(directory_ / "source/sub"));
  ASSERT_OK(make_directories(directory_ / "external/tree"));
  ASSERT_OK(write_file(directory_ / "source/file", "inside"));
  ASSERT_OK(write_file(directory_ / "external/file", "outside"));
  fs::create_symlink("../file", directory_ / "external/tree/up");
  fs::create_symlink("up", directory_ / "external/tree/alias");
  fs::create_symlink("../external/tree", directory_ / "source/tree");
  fs::create_symlink("../file", directory_ / "source/sub/up");
  fs::create_symlink("tree/../file", directory_ / "source/through_link");
  fs::create_symlink(directory_ / "source/file", directory_ / "source/absolute");
  const std::string archive_bytes = get_value(pack_tree("source"));
  for (const char* name : {"source", "external"}) fs::remove_all(directory_ / name);
  ASSERT_OK(unpack_tree("copy"));

  const struct {
    const char* name;
    const char* expected_bytes;
    bool is_link;
  } test_cases[] = {{"sub/up", "inside", true},
                    {"absolute", "inside", false},
                    {"through_link", "outside", false},
                    {"tree/up", "outside", false},
                    {"tree/alias", "outside", true}};
  for (const auto& [name, expected_bytes, is_link] : test_cases) {
    SCOPED_TRACE(name);
    EXPECT_EQ(get_value(read_file(directory_ / "copy" / name)), expected_bytes);
    EXPECT_EQ(fs::is_symlink(directory_ / "copy" / name), is_link);
  }
  EXPECT_TRUE(get_value(pack_tree("copy")) == archive_bytes);
}

TEST_F(ArchiveTest, RefusesDanglingAndCyclicExternalLinks) {
  ASSERT_OK(make_directories(directory_ / "source"));
  for (const auto& [target, expected_text] :
       {std::pair("../missing", "source/link to ../missing"), std::pair("../source", "subdirectory of itself")}) {
    fs::create_symlink(target, directory_ / "source/link");
    const absl::Status status = pack_tree("source").status();
    EXPECT_TRUE(absl::IsInvalidArgument(status));
    EXPECT_THAT(get_message(status), testing::HasSubstr(expected_text));
    fs::remove(directory_ / "source/link");
  }
}

TEST_F(ArchiveTest, RoundTripsEmptyDirectory) {
  ASSERT_OK(make_directories(directory_ / "source"));
  ASSERT_OK(pack_tree("source").status());
  ASSERT_OK(unpack_tree("copy"));
  EXPECT_TRUE(fs::is_empty(directory_ / "copy"));
}

TEST_F(ArchiveTest, RefusesFifo) {
  ASSERT_OK(make_directories(directory_ / "source"));
  ASSERT_EQ(::mkfifo((directory_ / "source/fifo").c_str(), 0600), 0);
  EXPECT_THAT(get_message(pack_tree("source").status()), testing::HasSubstr("source/fifo is not a regular file"));
}

TEST_F(ArchiveTest, RefusesTruncatedArchive) {
  ASSERT_OK(make_directories(directory_ / "source"));
  ASSERT_OK(write_file(directory_ / "source/file", generate_bytes(5000, 1)));
  ASSERT_OK(pack_tree("source").status());
  fs::resize_file(archive_path_, 3000);
  EXPECT_FALSE(unpack_tree("copy").ok());
}

TEST_F(ArchiveTest, CreatesNothingOutsideTheDirectory) {
  const std::vector<std::pair<std::string, std::string>> test_cases[] = {
      {{"../outside", ""}},
      {{directory_ / "outside", ""}},
      {{"link", ".."}, {"link/outside", ""}},
      {{"link", "../outside"}, {"link", ""}},
  };
  for (const auto& entries : test_cases) {
    SCOPED_TRACE(entries.back().first);
    write_archive(entries);
    EXPECT_FALSE(unpack_tree("copy").ok());
    EXPECT_THAT(get_value(list_directory(directory_.get_path())), testing::ElementsAre("archive", "copy"));
    ASSERT_OK(remove_recursively(directory_ / "copy"));
  }
}

}  // namespace
}  // namespace handoff
