// The storage orders of one worker process, on the simulated object store.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "simulation/transfer.h"
#include "worker/effects.h"

namespace handoff::simulation {

class WorkerHost;

// A cancellation stops an upload, but not a request that has been sent. So the write of a paused worker can land late.
class OrderRunner {
 public:
  explicit OrderRunner(WorkerHost& host);

  void run_effect(const worker::StoreCopy& effect);
  void run_effect(const worker::DeleteStored& effect);
  void run_effect(const worker::ExportResults& effect);
  void run_effect(const worker::CancelOrder& effect);

 private:
  struct Order {
    std::shared_ptr<Transfer> transfer;  // Set while it uploads.
    uint64_t upload_id = 0;              // Of its incomplete upload, if it has one.
    bool is_cancelled = false;
  };

  // Calls `on_accepted` when the store executes the request, and otherwise fails the order.
  void send_request(worker::OrderKey key, const std::string& url, const Action& on_accepted);
  // Sends the bytes of a replica, and then the request that completes the upload, for which it calls `on_completed`.
  void upload_replica(worker::OrderKey key, const ObjectId& id, const std::string& url, const Action& on_completed);
  // Writes the results from `index` on, and then the receipt.
  void export_results(const worker::ExportResults& effect, int index);
  // Returns false after it has failed the order because of a higher intent or epoch.
  bool check_fence(const worker::ExportResults& effect);
  void finish_order(worker::OrderKey key, pb::StorageFinished::Failure failure, const std::string& message = "");

  WorkerHost& host_;
  World& world_;
  ObjectStore& store_;
  std::map<worker::OrderKey, Order> orders_;
};

}  // namespace handoff::simulation
