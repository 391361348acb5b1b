// Restarts the store on every state that a power loss could leave. The linker routes the syncs through this file.
#include <sys/stat.h>

#include <set>

#include "store_fixture.h"

namespace handoff::worker {
namespace {

constexpr ObjectId kId{1, 1, 1};
constexpr std::string_view kBytes = "the bytes of the replica";

thread_local std::function<void(int descriptor)> on_sync;

// Tracks what is durable in one job directory. After a power loss, each name that has changed since the directory's
// last sync is in its old or its new state, and a file that was never synced has its size but only zero bytes.
class PowerLossModel {
 public:
  // The sync with `omitted_sync_index` has no effect, as if the store lacked it.
  PowerLossModel(std::filesystem::path job_directory, int omitted_sync_index)
      : job_directory_(std::move(job_directory)) {
    on_sync = [this, omitted_sync_index](int descriptor) {
      const std::filesystem::path path = fmt::format("/proc/self/fd/{}", descriptor);
      const bool is_directory = std::filesystem::is_directory(path);
      if (is_directory && !std::filesystem::equivalent(path, job_directory_)) return;
      check_restarts();
      if (sync_count++ == omitted_sync_index) return;
      if (is_directory) {
        durable_entries_ = list_entries();
      } else {
        synced_inodes_.insert(retain_inode(path));
      }
    };
  }
  ~PowerLossModel() { on_sync = nullptr; }

  void check_restarts() {
    const auto suspended = std::exchange(on_sync, nullptr);
    const Entries current_entries = list_entries();
    Entries all_entries = current_entries;
    all_entries.insert(durable_entries_.begin(), durable_entries_.end());
    for (unsigned mask = 0; mask < 1U << all_entries.size(); ++mask) {
      Entries image;
      for (unsigned bits = mask; const auto& [name, ignored] : all_entries) {
        const Entries& entries = std::exchange(bits, bits >> 1) & 1 ? current_entries : durable_entries_;
        if (entries.contains(name)) image[name] = entries.at(name);
      }
      // A rename is atomic, so it leaves at least one of the two names.
      const auto is_unlinked_by_rename = [&](const auto& entry) {
        return has_inode(current_entries, entry.second) && !has_inode(image, entry.second);
      };
      if (std::ranges::none_of(durable_entries_, is_unlinked_by_rename)) check_restart(image);
    }
    on_sync = suspended;
  }

  bool is_reported_durable = false;
  int sync_count = 0;
  std::set<std::string> violations;

 private:
  using Entries = std::map<std::string, ino_t>;

  static bool has_inode(const Entries& entries, ino_t inode) {
    return std::ranges::count(entries, inode, &Entries::value_type::second) > 0;
  }

  // The open descriptor keeps the inode's number from being reused.
  ino_t retain_inode(const std::filesystem::path& path) {
    FileDescriptor file = get_value(open_file(path, O_RDONLY));
    struct stat status;
    ::fstat(file.get(), &status);
    return files_.try_emplace(status.st_ino, std::move(file)).first->first;
  }

  Entries list_entries() {
    Entries entries;
    for (const std::string& name : get_value(list_directory(job_directory_))) {
      entries[name] = retain_inode(job_directory_ / name);
    }
    return entries;
  }

  void check_restart(const Entries& image) {
    const TemporaryDirectory jobs_directory;
    std::filesystem::create_directory(jobs_directory / "1");
    for (const auto& [name, inode] : image) {
      std::string bytes = get_value(read_file(fmt::format("/proc/self/fd/{}", files_.at(inode).get())));
      if (!synced_inodes_.contains(inode)) bytes.assign(bytes.size(), '\0');
      ASSERT_OK(write_file(jobs_directory / "1" / name, bytes));
    }
    ReplicaStore store(jobs_directory / "");
    const bool has_replica = !get_value(store.reclaim_replicas()).replicas.empty();
    if (has_replica && store.is_corrupt(kId)) violations.insert("corrupt");
    if (!has_replica && is_reported_durable) violations.insert("lost");
  }

  const std::filesystem::path job_directory_;
  std::map<ino_t, FileDescriptor> files_;
  std::set<ino_t> synced_inodes_;
  Entries durable_entries_;
};

// Downloads a cache copy, promotes it, deletes it, downloads and promotes it again, and restarts the store.
void run_cache_copy_life_cycle(const std::filesystem::path& jobs_directory, PowerLossModel& model) {
  ReplicaStore store(jobs_directory);
  for (const bool is_deleted : {true, false}) {
    ASSERT_OK(write_file(store.begin_download(kId, {kBytes.size(), hash_bytes(kBytes)}, true), kBytes));
    model.check_restarts();
    ASSERT_OK(store.finish_download(kId));
    model.check_restarts();
    ASSERT_OK(store.promote_replica(kId));
    model.is_reported_durable = true;
    model.check_restarts();
    if (!is_deleted) break;
    model.is_reported_durable = false;
    ASSERT_OK(store.delete_replica(kId));
  }
  ASSERT_OK(ReplicaStore(jobs_directory).reclaim_replicas().status());
  model.check_restarts();
}

TEST(PowerLossTest, CacheCopyIsDroppedOrIntactAndEachSyncIsNecessary) {
  struct TestCase {
    std::string_view planted_bug;
    int omitted_sync_index;
    std::set<std::string> expected_violations;
  };
  const TestCase test_cases[] = {
      {"none", -1, {}},
      {"a promotion does not sync the bytes", 0, {"corrupt"}},
      {"a promotion does not sync its marker", 1, {"lost"}},
      {"a delete does not sync the removal of the marker", 2, {"corrupt"}},
      {"a restart removes the marker before the new name is synced", 5, {"lost"}},
  };
  for (const auto& [planted_bug, omitted_sync_index, expected_violations] : test_cases) {
    SCOPED_TRACE(planted_bug);
    const TemporaryDirectory directory;
    std::filesystem::create_directories(directory / "jobs/1");
    PowerLossModel model(directory / "jobs/1", omitted_sync_index);
    run_cache_copy_life_cycle(directory / "jobs", model);
    EXPECT_EQ(model.violations, expected_violations);
  }
}

}  // namespace
}  // namespace handoff::worker

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker chooses these names.
extern "C" {

int __real_fsync(int descriptor);
int __real_fdatasync(int descriptor);

int __wrap_fsync(int descriptor) {
  if (const auto callback = handoff::worker::on_sync) callback(descriptor);
  return __real_fsync(descriptor);
}

int __wrap_fdatasync(int descriptor) {
  if (const auto callback = handoff::worker::on_sync) callback(descriptor);
  return __real_fdatasync(descriptor);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
