// Storage outside the cluster, which all workers share. A worker reaches it at half of its link rate.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "protocol/ids.h"
#include "protocol/worker.pb.h"
#include "simulation/network.h"

namespace handoff::simulation {

struct World;

// What the sending side of a transfer can do at this moment.
struct SourceState {
  enum Kind : uint8_t { kServing, kSilent, kRefused, kNotFound };

  Kind kind = kServing;
  uint64_t available_bytes = 0;  // Less than the object's size at a relay.
  bool is_corrupt = false;
};

struct StoredObject {
  ObjectContent content;
  bool is_corrupt = false;
};

class ObjectStore {
 public:
  using ExportRank = std::pair<uint64_t, uint64_t>;     // The epoch and the sequence number.
  using TaskKey = std::pair<std::string, std::string>;  // The results URL and the task's name.

  explicit ObjectStore(World& world) : world_(world) {}

  // How the store treats a request from `client` now: kSilent, kRefused or kServing.
  SourceState::Kind get_availability(NodeId client) const;
  // Whether and how far `client` could download `content` from `url` now.
  SourceState get_source_state(NodeId client, const std::string& url, const ObjectContent& content) const;

  // `worker` is an index into Scenario::workers. These call the observer.
  void write_object(uint32_t worker, const std::string& url, const ObjectContent& content);
  // Also aborts the incomplete uploads to `url`.
  void delete_object(uint32_t worker, const std::string& url);
  void delete_prefix(uint32_t worker, const std::string& prefix_url);

  // Writes the intent of an export, which fences those of the same task with a lower rank, and aborts their uploads.
  void write_intent(const pb::ExportResults& request);
  // Lets higher intents and abort_exports find the incomplete upload `upload_id`, which may be 0.
  void add_export_upload(const pb::ExportResults& request, uint64_t upload_id);
  void abort_exports(const std::string& results_url, uint64_t max_epoch);
  bool is_superseded(const pb::ExportResults& request) const;

  // Returns by path the results that still have the bytes of their receipts.
  std::map<std::string, ObjectContent> list_current_results(const std::string& results_url) const;

  // Whether an object or an incomplete upload lies below `prefix_url`.
  bool has_keys_below(const std::string& prefix_url) const;

  // Faults may erase an object or mark it as corrupt.
  std::map<std::string, StoredObject> objects;         // By URL.
  std::map<uint64_t, std::string> incomplete_uploads;  // The URL of each, by upload id.
  uint64_t last_upload_id = 0;
  std::map<std::string, uint64_t> results_epochs;  // The highest manifest of each results URL. Clients raise it.
  std::map<TaskKey, pb::ExportResults> receipts;

  // The faults that are in effect.
  TimeUs unavailable_until = 0;  // Requests time out.
  TimeUs refusing_until = 0;     // Requests fail at once, as with an expired credential.

  std::set<std::string> damaged_urls;  // A fault has at some time erased or corrupted these.

  uint64_t copied_bytes = 0;  // Of the StoreCopy orders whose write has landed.
  uint64_t exported_bytes = 0;

 private:
  World& world_;
  std::map<TaskKey, ExportRank> highest_intents_;
  std::map<TaskKey, std::map<uint64_t, ExportRank>> export_uploads_;  // By upload id.
};

}  // namespace handoff::simulation
