#include "simulation/order_runner.h"

#include "simulation/worker_host.h"

namespace handoff::simulation {
namespace {

using Answer = pb::StorageFinished;

constexpr TimeUs kRequestTimeoutUs = 2 * kSecond;

}  // namespace

OrderRunner::OrderRunner(WorkerHost& host) : host_(host), world_(host.world), store_(host.world.object_store) {}

void OrderRunner::finish_order(worker::OrderKey key, Answer::Failure failure, const std::string& message) {
  const Order order = std::move(orders_.extract(key).mapped());
  if (order.transfer) order.transfer->cancel();
  if (store_.get_availability(host_.machine.node) == SourceState::kServing) {
    store_.incomplete_uploads.erase(order.upload_id);
  }
  const TimeUs latency_us = world_.network.draw_latency(world_.network.get_store_node(), host_.machine.node);
  host_.process->schedule_action(latency_us, [=, this] {
    host_.deliver_event(worker::OrderFinished{key, failure, message});
  });
}

void OrderRunner::send_request(worker::OrderKey key, const std::string& url, const Action& on_accepted) {
  if (orders_[key].is_cancelled) return finish_order(key, Answer::FAILURE_UNAVAILABLE, url + ": cancelled");
  const TimeUs latency_us = world_.network.draw_latency(host_.machine.node, world_.network.get_store_node());
  host_.process->schedule_action(latency_us, [=, this] {
    const SourceState::Kind availability = store_.get_availability(host_.machine.node);
    if (availability == SourceState::kServing) return on_accepted();
    if (availability == SourceState::kRefused) return finish_order(key, Answer::FAILURE_REFUSED, url + ": refused");
    host_.process->schedule_action(orders_.at(key).is_cancelled ? 0 : kRequestTimeoutUs,
                                   [=, this] { finish_order(key, Answer::FAILURE_UNAVAILABLE, url + ": timeout"); });
  });
}

void OrderRunner::upload_replica(worker::OrderKey key, const ObjectId& id, const std::string& url,
                                 const Action& on_completed) {
  Order& order = orders_[key];
  const auto file = host_.machine.disk.files.find(id);
  if (order.is_cancelled || file == host_.machine.disk.files.end() || !file->second.is_complete) {
    return finish_order(key, Answer::FAILURE_REPLICA, url + ": the replica is missing");
  }
  const uint64_t size_bytes = file->second.content.size_bytes;
  // A small object is one request, which a delete of its prefix cannot abort.
  if (size_bytes > world_.scenario.hardware.chunk_bytes &&
      store_.get_availability(host_.machine.node) == SourceState::kServing) {
    order.upload_id = ++store_.last_upload_id;
    store_.incomplete_uploads.emplace(order.upload_id, url);
  }
  const auto complete_upload = [=, this] {
    const uint64_t upload_id = std::exchange(orders_.at(key).upload_id, 0);
    if (upload_id == 0 || store_.incomplete_uploads.erase(upload_id) > 0) return on_completed();
    finish_order(key, Answer::FAILURE_UNAVAILABLE, url + ": the upload was aborted");
  };
  order.transfer = Transfer::start_transfer(
      world_, {.source = host_.machine.node,
               .target = world_.network.get_store_node(),
               .receiver = host_.process,
               .size_bytes = size_bytes,
               .get_source_state =
                   [=, this] {
                     return SourceState{store_.get_availability(host_.machine.node), size_bytes};
                   },
               .on_chunk = [](uint64_t, bool) {},
               .on_end =
                   [=, this, is_corrupt = file->second.is_corrupt](std::optional<pb::FetchFailed::Cause> failure) {
                     orders_.at(key).transfer.reset();
                     if (failure && store_.get_availability(host_.machine.node) == SourceState::kRefused) {
                       return finish_order(key, Answer::FAILURE_REFUSED, url + ": refused");
                     }
                     if (failure) return finish_order(key, Answer::FAILURE_UNAVAILABLE, url + ": timeout");
                     if (is_corrupt) return finish_order(key, Answer::FAILURE_REPLICA, url + ": checksum mismatch");
                     send_request(key, url, complete_upload);
                   }});
}

void OrderRunner::run_effect(const worker::StoreCopy& effect) {
  upload_replica(effect.order, effect.id, effect.url, [this, effect] {
    store_.copied_bytes += effect.content.size_bytes;
    store_.write_object(host_.machine.index, effect.url, effect.content);
    finish_order(effect.order, Answer::FAILURE_NONE);
  });
}

void OrderRunner::run_effect(const worker::DeleteStored& effect) {
  send_request(effect.order, effect.urls.empty() ? effect.prefix_url : effect.urls[0], [this, effect] {
    for (const std::string& url : effect.urls) store_.delete_object(host_.machine.index, url);
    if (!effect.prefix_url.empty()) store_.delete_prefix(host_.machine.index, effect.prefix_url);
    store_.abort_exports(effect.results_url, effect.results_epoch);
    finish_order(effect.order, Answer::FAILURE_NONE);
  });
}

void OrderRunner::run_effect(const worker::ExportResults& effect) {
  send_request(effect.order, effect.request->results_url(), [this, effect] {
    store_.write_intent(*effect.request);
    if (check_fence(effect)) export_results(effect, 0);
  });
}

bool OrderRunner::check_fence(const worker::ExportResults& effect) {
  if (!store_.is_superseded(*effect.request)) return true;
  finish_order(effect.order, Answer::FAILURE_SUPERSEDED, effect.request->results_url() + ": superseded");
  return false;
}

void OrderRunner::export_results(const worker::ExportResults& effect, int index) {
  const pb::ExportResults& request = *effect.request;
  if (index == request.results_size()) {
    return send_request(effect.order, request.results_url(), [this, effect, &request] {
      if (!check_fence(effect)) return;
      store_.receipts[{request.results_url(), request.task_name()}] = request;
      world_.observer->observe_export(host_.machine.index, request);
      finish_order(effect.order, Answer::FAILURE_NONE);
    });
  }
  const std::string url = request.results_url() + "/" + request.results(index).path();
  const ObjectContent content = from_proto(request.results(index).content());
  if (content.is_absent) {
    return send_request(effect.order, url, [=, this] {
      if (!check_fence(effect)) return;
      store_.delete_object(host_.machine.index, url);
      export_results(effect, index + 1);
    });
  }
  // The absent results are the last ones.
  upload_replica(effect.order, effect.replicas.at(index), url, [=, this] {
    if (!check_fence(effect)) return;
    store_.exported_bytes += content.size_bytes;
    store_.write_object(host_.machine.index, url, content);
    export_results(effect, index + 1);
  });
  if (orders_.contains(effect.order)) store_.add_export_upload(request, orders_.at(effect.order).upload_id);
}

void OrderRunner::run_effect(const worker::CancelOrder& effect) {
  const auto entry = orders_.find(effect.order);
  if (entry == orders_.end()) return;
  entry->second.is_cancelled = true;
  if (entry->second.transfer) finish_order(effect.order, Answer::FAILURE_UNAVAILABLE, "cancelled");
}

}  // namespace handoff::simulation
