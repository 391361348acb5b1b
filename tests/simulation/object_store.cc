#include "simulation/object_store.h"

#include <algorithm>

#include "simulation/world.h"

namespace handoff::simulation {

SourceState::Kind ObjectStore::get_availability(NodeId client) const {
  const Network& network = world_.network;
  if (world_.get_time() < unavailable_until || !network.can_reach_data_port(client, network.get_store_node())) {
    return SourceState::kSilent;
  }
  return world_.get_time() < refusing_until ? SourceState::kRefused : SourceState::kServing;
}

SourceState ObjectStore::get_source_state(NodeId client, const std::string& url, const ObjectContent& content) const {
  if (const SourceState::Kind kind = get_availability(client); kind != SourceState::kServing) return {kind};
  const auto entry = objects.find(url);
  if (entry == objects.end()) return {SourceState::kNotFound};
  return {SourceState::kServing, content.size_bytes, entry->second.is_corrupt || entry->second.content != content};
}

void ObjectStore::write_object(uint32_t worker, const std::string& url, const ObjectContent& content) {
  SIMULATION_TRACE(world_, "store", "w{} writes {}", worker, url);
  objects[url] = {content};
  world_.observer->observe_store_write(worker, url, content);
}

void ObjectStore::delete_object(uint32_t worker, const std::string& url) {
  std::erase_if(incomplete_uploads, [&](const auto& upload) { return upload.second == url; });
  if (objects.erase(url) == 0) return;
  SIMULATION_TRACE(world_, "store", "w{} deletes {}", worker, url);
  world_.observer->observe_store_delete(worker, url);
}

void ObjectStore::delete_prefix(uint32_t worker, const std::string& prefix_url) {
  const std::string prefix = prefix_url + "/";
  std::erase_if(incomplete_uploads, [&](const auto& upload) { return upload.second.starts_with(prefix); });
  for (auto entry = objects.lower_bound(prefix); entry != objects.end() && entry->first.starts_with(prefix);) {
    delete_object(worker, std::string((entry++)->first));
  }
}

bool ObjectStore::has_keys_below(const std::string& prefix_url) const {
  const std::string prefix = prefix_url + "/";
  const auto entry = objects.lower_bound(prefix);
  return (entry != objects.end() && entry->first.starts_with(prefix)) ||
         std::ranges::any_of(incomplete_uploads, [&](const auto& upload) { return upload.second.starts_with(prefix); });
}

std::map<std::string, ObjectContent> ObjectStore::list_current_results(const std::string& results_url) const {
  std::map<std::string, ObjectContent> results;
  for (const auto& [task, request] : receipts) {
    for (const pb::ExportResults::Result& result : request.results()) {
      const auto entry = objects.find(results_url + "/" + result.path());
      if (task.first == results_url && entry == objects.end() && result.content().is_absent())
        results[result.path()] = kAbsentContent;
      if (task.first == results_url && entry != objects.end() && !entry->second.is_corrupt &&
          entry->second.content == from_proto(result.content()))
        results[result.path()] = entry->second.content;
    }
  }
  return results;
}

void ObjectStore::write_intent(const pb::ExportResults& request) {
  ExportRank& rank = highest_intents_[{request.results_url(), request.task_name()}];
  rank = std::max(rank, {request.epoch(), request.sequence()});
  std::erase_if(export_uploads_[{request.results_url(), request.task_name()}], [&](const auto& upload) {
    const bool is_lower = upload.second < ExportRank(request.epoch(), request.sequence());
    if (is_lower) incomplete_uploads.erase(upload.first);
    return is_lower;
  });
}

void ObjectStore::add_export_upload(const pb::ExportResults& request, uint64_t upload_id) {
  export_uploads_[{request.results_url(), request.task_name()}][upload_id] = {request.epoch(), request.sequence()};
}

void ObjectStore::abort_exports(const std::string& results_url, uint64_t max_epoch) {
  for (const auto& [task, uploads] : export_uploads_) {
    for (const auto& [upload_id, rank] : uploads) {
      if (task.first == results_url && rank.first <= max_epoch) incomplete_uploads.erase(upload_id);
    }
  }
}

bool ObjectStore::is_superseded(const pb::ExportResults& request) const {
  const auto epoch = results_epochs.find(request.results_url());
  return (epoch != results_epochs.end() && epoch->second > request.epoch()) ||
         highest_intents_.at({request.results_url(), request.task_name()}) >
             ExportRank(request.epoch(), request.sequence());
}

}  // namespace handoff::simulation
