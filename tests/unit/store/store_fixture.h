#pragma once

#include "../base/test_support.h"
#include "store/replica_store.h"

namespace handoff::worker {

class StoreTest : public testing::Test {
 protected:
  // Stores `bytes` as a replica of job 1.
  ObjectId add_replica(ObjectIndex object, const std::string& bytes) {
    const ObjectId id{1, object, 1};
    get_value(store_.make_job_directory(1));
    EXPECT_OK(write_file(directory_ / "output", bytes));
    get_value(store_.add_file(id, directory_ / "output"));
    return id;
  }

  ObjectId add_cache_copy(ObjectIndex object, const std::string& bytes) {
    const ObjectId id{1, object, 1};
    get_value(store_.make_job_directory(1));
    EXPECT_OK(write_file(store_.begin_download(id, {bytes.size(), hash_bytes(bytes)}, /*is_cache=*/true), bytes));
    EXPECT_OK(store_.finish_download(id));
    return id;
  }

  std::string get_replica_path(const ObjectId& id) const { return store_.find_replica(id)->path; }
  std::string read_replica(const ObjectId& id) const { return get_value(read_file(get_replica_path(id))); }
  std::vector<std::string> list_job_files() const { return get_value(list_directory(directory_ / "jobs/1")); }

  TemporaryDirectory directory_;
  ReplicaStore store_{directory_ / "jobs"};
};

}  // namespace handoff::worker
