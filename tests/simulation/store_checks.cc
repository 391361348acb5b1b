// The part of PromiseChecker that checks stored copies, prefixes and exports.
#include <algorithm>
#include <ranges>

#include "simulation/fault_injector.h"
#include "simulation/promise_checker.h"
#include "simulation/store_scenario.h"
#include "simulation/worker_host.h"
#include "simulation/worker_machine.h"

namespace handoff::simulation {
namespace {

std::string get_prefix(const JobHistory& job) { return job.graph.get_store_url() + "/" + job.journaled.token; }

std::string get_result_url(const JobHistory& job, ObjectIndex object) {
  return job.graph.get_results_url() + "/" + job.graph.get_object_name(object);
}

// A later job owns the keys from its submit on.
bool owns_results_url(const ObjectStore& store, const JobHistory& job) {
  return store.results_epochs.at(job.graph.get_results_url()) == job.graph.get_results_epoch();
}

// Until an upload is saved, the journal has no row for it.
ObjectContent get_current_content(const JobHistory& job, ObjectIndex object) {
  return job.graph.get_settings(job.graph.get_producer(object)).is_upload ? job.graph.get_upload_content(object)
                                                                          : job.get_content(object);
}

// The disks are sized for a job whose results are collected. Returns whether its collector has yet to start, and its
// saved results alone take over half of all disks.
bool do_results_fill_disks(const World& world, const JobHistory& job) {
  const JobScenario& scenario = job.scenario;
  if (!job.graph.get_results_url().empty() || world.get_time() >= scenario.submit_time + scenario.collector_delay_us)
    return false;
  uint64_t result_bytes = 0, pool_bytes = 0;
  for (ObjectIndex object = 0; object < job.graph.get_object_count(); ++object)
    result_bytes += job.graph.is_result(object) ? job.get_content(object).size_bytes : 0;
  for (const WorkerSettings& worker : world.scenario.workers) pool_bytes += worker.disk_limit_bytes;
  return result_bytes > pool_bytes / 2;
}

}  // namespace

void PromiseChecker::observe_store_write(uint32_t worker, const std::string& url, const ObjectContent& content) {
  written_contents_[url] = content;
  SIMULATION_EXPECT(!url.starts_with(kStoreUrl) || journaled_prefixes_.contains(url.substr(0, url.rfind('/'))),
                    "promise 4: w{} writes {} before its prefix is journaled", worker, url);
}

void PromiseChecker::observe_store_delete(uint32_t worker, const std::string& url) {
  for (const JobHistory& job : jobs_ | std::views::values) {
    SIMULATION_EXPECT(!job.is_live() || std::ranges::count(job.journaled.store_urls | std::views::values, url) == 0,
                      "promise 3: w{} deletes {}, which the journal lists for job={}", worker, url, job.journaled.id);
  }
}

void PromiseChecker::observe_export(uint32_t, const pb::ExportResults& request) {
  JobHistory& job = get_job(request.job());
  const TaskIndex task = job.graph.find_task(request.task_name()).value();
  ContentMap results;
  for (const pb::ExportResults::Result& result : request.results())
    results[result.id().object()] = from_proto(result.content());
  SIMULATION_EXPECT(job.is_from_one_commit(task, results),
                    "promise 1: job={} task={} exports results that are not those of one commit", request.job(), task);
  for (const auto& [object, content] : results) job.collected_results[object] = content;
}

void PromiseChecker::check_store_order(const pb::StoreCopy& order) {
  const JobHistory& job = get_job(order.id().job());
  // The disks are sized for the whole fleet, so the first workers to join may run short of space.
  const auto is_half_full = [](const auto& machine) {
    const WorkerHost* host = machine->get_host();
    return host && 2 * host->store.get_stored_bytes() > machine->settings.disk_limit_bytes;
  };
  const bool lacks_space_until_join = !std::ranges::all_of(first_lease_times_, &std::optional<TimeUs>::has_value) &&
                                      std::ranges::any_of(world_.workers, is_half_full);
  const bool is_stable = world_.scenario.faults.empty() && !job.scenario.may_exceed_disks && !lacks_space_until_join &&
                         !do_results_fill_disks(world_, job) &&
                         std::ranges::all_of(world_.scenario.workers,
                                             [](const WorkerSettings& worker) { return worker.time_limit_us == 0; });
  SIMULATION_EXPECT(!is_stable || job.get_rerun_mode(job.graph.get_producer(order.id().object())) == RerunMode::kNever,
                    "promise 6: {} goes to the store on a stable fleet with enough disk", from_proto(order.id()));
}

void PromiseChecker::apply_stored_copy_record(const pb::StoredCopyRecord& record) {
  JobHistory& job = get_job(record.job());
  const ObjectIndex object = record.object();
  const ObjectContent content = get_current_content(job, object);
  const std::string old_url = job.is_in_store(object) ? job.journaled.store_urls.at(object) : "";
  const bool was_exported = job.journaled.objects[object].is_exported;
  SIMULATION_EXPECT(job.journaled.apply_stored_copy(record), "invalid record: {}", record.ShortDebugString());
  const auto check_addition = [&](const std::string& url) {
    if (job.is_never_output(object) || job.is_input_file(object)) irreplaceable_urls_.insert(url);
    SIMULATION_EXPECT(written_contents_.contains(url) && written_contents_.at(url) == content,
                      "promise 3: the journal lists {}, which has not got the bytes of job={} object={}", url,
                      record.job(), object);
  };
  const auto check_removal = [&](const std::string& url) {
    // The check below decides whether the scheduler may give up an intact copy.
    if (url == old_url && job.protected_objects.contains(object))
      job.protected_objects.at(object).has_intact_stored_copy = false;
    if (world_.object_store.damaged_urls.contains(url)) return;
    // The record that changes or discards the bytes follows in the same batch.
    batch_end_checks_.push_back([=, this, &job, attempt = job.journaled.objects[object].attempt] {
      if (job.journaled.tasks[job.graph.get_producer(object)].is_stale) return;
      // Corrupt transfers look like a corrupt copy, but must not cost the last one of an irreplaceable object.
      const bool is_replaceable = !is_irreplaceable(job, object) ||
                                  replicas_.has_listed_copy(job.journaled.id, object, content, /*accepts_cache=*/true);
      SIMULATION_EXPECT(job.journaled.objects[object].attempt != attempt ||
                            !(job.is_needed(object) || must_keep_for_takeover(job, object)) ||
                            (is_replaceable && count_faults({FaultKind::kCorruptTransfer}) > 0),
                        "promise 3: the scheduler gives up {}, an intact copy of the needed job={} object={}", url,
                        job.journaled.id, object);
    });
  };
  if (record.url() != old_url) record.url().empty() ? check_removal(old_url) : check_addition(record.url());
  if (record.is_exported() == was_exported) return;
  was_exported ? check_removal(get_result_url(job, object)) : check_addition(get_result_url(job, object));
}

void PromiseChecker::check_exported_results(const JobHistory& job) const {
  const ObjectStore& store = world_.object_store;
  if (job.graph.get_results_url().empty()) return;
  for (const TaskIndex check : job.graph.get_checks()) {
    SIMULATION_EXPECT(store.receipts.contains({job.graph.get_results_url(), job.graph.get_task_name(check)}),
                      "job={} has finished without a receipt for task={}", job.journaled.id, check);
  }
  if (!owns_results_url(store, job)) return;
  for (const auto& [object, content] : job.collected_results) {
    const std::string url = get_result_url(job, object);
    SIMULATION_EXPECT(
        content.is_absent
            ? !store.objects.contains(url)
            : written_contents_.at(url) == content && (store.objects.contains(url) || store.damaged_urls.contains(url)),
        "promise 1: job={} has finished, and {} does not have the bytes of its receipt", job.journaled.id, url);
  }
}

void PromiseChecker::check_store_cleanup(const JobHistory& job) const {
  if (job.graph.get_store_url().empty()) return;
  TimeUs start_time = *job.end_time;
  for (const JobHistory& successor : jobs_ | std::views::values) {
    if (successor.held_job == &job) start_time = successor.end_time.value_or(world_.get_time());
  }
  // Any worker may be the one that is writing, or that is asked to delete.
  for (const Fault& fault : world_.scenario.faults) {
    if (fault.time <= world_.get_time()) start_time = std::max(start_time, get_fault_end_time(world_.scenario, fault));
  }
  if (world_.get_time() < start_time + kCleanupTimeoutUs) return;
  const ObjectStore& store = world_.object_store;
  SIMULATION_EXPECT(!store.has_keys_below(get_prefix(job)),
                    "promise 4: the store has keys of job={}, which ended at time_us={}", job.journaled.id,
                    *job.end_time);
  if (job.graph.get_results_url().empty() || !owns_results_url(store, job)) return;
  const auto is_export = [&](const std::string& url) { return url.starts_with(job.graph.get_results_url() + "/"); };
  SIMULATION_EXPECT(std::ranges::none_of(store.incomplete_uploads | std::views::values, is_export),
                    "promise 4: the results URL has an incomplete upload of job={}", job.journaled.id);
  if (job.journaled.final_status->state() == "finished") check_exported_results(job);
}

}  // namespace handoff::simulation
