// Carries out the state machine's storage orders.
#pragma once

#include <map>
#include <memory>

#include "runtime/event_loop.h"
#include "runtime/storage_threads.h"
#include "storage/exporter.h"
#include "storage/storage.h"
#include "store/replica_store.h"
#include "worker/effects.h"

namespace handoff::worker {

// To be used on the event loop's thread.
class OrderHost {
 public:
  OrderHost(EventLoop& loop, ReplicaStore& store, std::shared_ptr<Storage> storage)
      : loop_(loop), store_(store), storage_(std::move(storage)) {}

  void apply_effect(const StoreCopy& effect);
  void apply_effect(const DeleteStored& effect);
  void apply_effect(const ExportResults& effect);
  void apply_effect(const CancelOrder& effect);

 private:
  static constexpr uint32_t kMaxWriteCount = 16;
  static constexpr uint32_t kMaxDeleteCount = 4;

  void start_order(OrderKey order, StorageThreads& threads, StorageThreads::Operation operation);
  // Fails with kDataLoss if the replica is missing or unreadable. Blocking and thread-safe.
  absl::StatusOr<FileDescriptor> open_source(const ObjectId& id, std::string_view url) const;

  EventLoop& loop_;
  ReplicaStore& store_;
  const std::shared_ptr<Storage> storage_;
  Exporter exporter_{storage_};
  std::map<OrderKey, std::stop_source> stop_sources_;
  StorageThreads write_threads_{kMaxWriteCount};
  StorageThreads delete_threads_{kMaxDeleteCount};  // A delete must not wait for long uploads.
};

}  // namespace handoff::worker
