// The worker's orders for storage outside the cluster: StoreCopy, DeleteStored and ExportResults.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "worker/context.h"
#include "worker/replica_table.h"

namespace handoff::worker {

// An order pins the replicas that it reads until the host has finished it. It is tried once, and the scheduler decides
// whether to repeat it.
//
// The write of a cancelled StoreCopy may still land, even after another worker has deleted the job's prefix. No other
// order names its URL, so the table deletes that **stray copy** by itself, and retries until that succeeds.
class OrderTable {
 public:
  OrderTable(Context& context, ReplicaTable& replicas) : context_(context), replicas_(replicas) {}

  void add_order(const pb::StoreCopy& request);
  void add_order(const pb::DeleteStored& request);
  void add_order(pb::ExportResults request, TimeUs lease_us);
  // Cancels the job's copies and exports. They are answered with FAILURE_REPLICA once they can write no more.
  void cancel_job(JobId job);
  // Cancels all copies and exports, and lets the deletes continue. None of these orders is answered.
  void abandon_orders();
  void handle_event(const OrderFinished& event);

  // Starts the deletes of stray copies that are due.
  void issue_effects();
  TimeUs get_next_deadline() const { return stray_copies_.empty() ? kNever : stray_copies_.begin()->first; }

  // Whether the scheduler expects an answer to any order.
  bool has_awaited_orders() const;
  // Whether a cancelled order may still write.
  bool has_cancelled_orders() const;
  bool is_empty() const { return orders_.empty() && stray_copies_.empty(); }

 private:
  struct StrayCopy {
    std::string url;
    TimeUs backoff_us = 0;  // The delay that has preceded the latest delete.
  };

  struct Order {
    std::optional<uint64_t> answered_id;  // The scheduler's order_id, while it expects an answer.
    std::optional<JobId> job;             // Absent for a delete.
    std::vector<ObjectId> pinned_ids;
    std::string written_url;              // Of a StoreCopy.
    std::optional<StrayCopy> stray_copy;  // What the order deletes, if the table itself has created it.
    bool is_cancelled = false;
  };

  // Returns a local replica with these bytes. Otherwise answers the order with FAILURE_REPLICA.
  std::optional<ObjectId> find_source(uint64_t order_id, const pb::ObjectId& id, const pb::ObjectContent& content,
                                      const std::string& url);
  OrderKey register_order(Order order);
  void cancel_order(OrderKey key, Order& order);
  void report_order(uint64_t order_id, pb::StorageFinished::Failure failure, const std::string& message);

  Context& context_;
  ReplicaTable& replicas_;
  std::map<OrderKey, Order> orders_;
  std::multimap<TimeUs, StrayCopy> stray_copies_;  // By the time of the next delete.
  OrderKey last_key_ = 0;
};

}  // namespace handoff::worker
