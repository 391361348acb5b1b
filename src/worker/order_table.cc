#include "worker/order_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>

namespace handoff::worker {
namespace {

constexpr TimeUs kMinDeleteBackoffUs = 250 * kMillisecond;
constexpr TimeUs kMaxDeleteBackoffUs = 4 * kSecond;

}  // namespace

std::optional<ObjectId> OrderTable::find_source(uint64_t order_id, const pb::ObjectId& id,
                                                const pb::ObjectContent& content, const std::string& url) {
  const std::optional<ObjectId> source = replicas_.find_input(id.job(), id.object(), from_proto(content));
  if (!source) {
    report_order(order_id, pb::StorageFinished::FAILURE_REPLICA,
                 fmt::format("cannot write {}: the worker has no replica of object={}", url, id.object()));
  }
  return source;
}

OrderKey OrderTable::register_order(Order order) {
  for (const ObjectId& id : order.pinned_ids) replicas_.pin_replica(id);
  orders_.emplace(++last_key_, std::move(order));
  return last_key_;
}

void OrderTable::add_order(const pb::StoreCopy& request) {
  const std::optional<ObjectId> id = find_source(request.order_id(), request.id(), request.content(), request.url());
  if (!id) return;
  const OrderKey key = register_order(
      {.answered_id = request.order_id(), .job = id->job, .pinned_ids = {*id}, .written_url = request.url()});
  context_.effects.emplace_back(StoreCopy{key, *id, from_proto(request.content()), request.url()});
}

void OrderTable::add_order(const pb::DeleteStored& request) {
  const OrderKey key = register_order({.answered_id = request.order_id()});
  context_.effects.emplace_back(DeleteStored{.order = key,
                                             .urls = {request.urls().begin(), request.urls().end()},
                                             .prefix_url = request.prefix_url(),
                                             .results_url = request.results_url(),
                                             .results_epoch = request.results_epoch()});
}

void OrderTable::add_order(pb::ExportResults request, TimeUs lease_us) {
  std::vector<ObjectId> ids;
  for (const pb::ExportResults::Result& result : request.results()) {
    if (result.content().is_absent()) continue;
    const std::optional<ObjectId> id =
        find_source(request.order_id(), result.id(), result.content(), request.results_url() + "/" + result.path());
    if (!id) return;
    ids.push_back(*id);
  }
  const OrderKey key = register_order({.answered_id = request.order_id(), .job = request.job(), .pinned_ids = ids});
  context_.effects.emplace_back(
      ExportResults{key, std::make_shared<const pb::ExportResults>(std::move(request)), std::move(ids), lease_us});
}

void OrderTable::cancel_order(OrderKey key, Order& order) {
  if (order.job && !std::exchange(order.is_cancelled, true)) context_.effects.emplace_back(CancelOrder{key});
}

void OrderTable::cancel_job(JobId job) {
  for (auto& [key, order] : orders_) {
    if (order.job == job) cancel_order(key, order);
  }
}

void OrderTable::abandon_orders() {
  for (auto& [key, order] : orders_) {
    order.answered_id.reset();
    cancel_order(key, order);
  }
}

void OrderTable::report_order(uint64_t order_id, pb::StorageFinished::Failure failure, const std::string& message) {
  pb::StorageFinished* report = context_.add_report()->mutable_storage_finished();
  report->set_order_id(order_id);
  report->set_failure(failure);
  report->set_message(message);
}

void OrderTable::handle_event(const OrderFinished& event) {
  Order order = std::move(orders_.at(event.order));
  orders_.erase(event.order);
  for (const ObjectId& id : order.pinned_ids) {
    if (event.failure == pb::StorageFinished::FAILURE_REPLICA) replicas_.verify_replica(id);
    replicas_.unpin_replica(id);
  }
  if (order.is_cancelled) {
    if (!order.written_url.empty()) stray_copies_.emplace(context_.now_us, StrayCopy{order.written_url});
    if (order.answered_id) report_order(*order.answered_id, pb::StorageFinished::FAILURE_REPLICA, "the job has ended");
  } else if (order.answered_id) {
    report_order(*order.answered_id, event.failure, event.message);
  } else if (order.stray_copy && event.failure != pb::StorageFinished::FAILURE_NONE) {
    TimeUs& backoff_us = order.stray_copy->backoff_us;
    if (backoff_us == 0) context_.effects.emplace_back(Log{event.message + "; retrying"});
    backoff_us = std::clamp(2 * backoff_us, kMinDeleteBackoffUs, kMaxDeleteBackoffUs);
    stray_copies_.emplace(context_.now_us + backoff_us, *order.stray_copy);
  }
}

bool OrderTable::has_awaited_orders() const {
  return std::ranges::any_of(orders_, [](const auto& entry) { return entry.second.answered_id.has_value(); });
}

bool OrderTable::has_cancelled_orders() const {
  return std::ranges::any_of(orders_, [](const auto& entry) { return entry.second.is_cancelled; });
}

void OrderTable::issue_effects() {
  while (get_next_deadline() <= context_.now_us) {
    const StrayCopy copy = std::move(stray_copies_.extract(stray_copies_.begin()).mapped());
    context_.effects.emplace_back(
        DeleteStored{register_order({.stray_copy = copy}), {copy.url}, "", /*is_stray_copy=*/true});
  }
}

}  // namespace handoff::worker
