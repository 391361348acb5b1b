#include "runtime/attempt_host.h"

#include <algorithm>

#include "base/cancellation.h"
#include "base/file.h"
#include "base/log.h"
#include "base/removal_count.h"
#include "base/shortage.h"
#include "runtime/container_command.h"
#include "runtime/external_check.h"
#include "runtime/import_runner.h"
#include "runtime/machine_limits.h"
#include "storage/container_image.h"
#include "worker/context.h"

namespace handoff::worker {
namespace {

using Phase = InputLinks::Phase;

constexpr size_t kIdleSandboxesPerCpu = 16;
// From this disk limit on, its margin covers kUnreservedBytes of copies per attempt.
constexpr uint64_t kMinLimitBytesForUnreservedCopies = 1 << 30;
constexpr uint64_t kUnreservedBytes = 1 << 20;
// Sending less takes little more than a round trip, so an early start would gain nothing.
constexpr uint64_t kMinEarlyReportBytes = 256 << 10;
// A start that takes longer is verifying its inputs again, or waiting for a lease.
constexpr TimeUs kStartTimeoutUs = 10 * kMillisecond;
constexpr const char* kInvalidationMessage = "a process or a disk error may have changed a linked input";

// No system call shows that a tool has disliked a link count, or the change time that another link has set. The next
// attempt has Assign.follows_failure, so it gets copies if there is room, and a false match costs one attempt.
bool may_have_refused_link(const Sandbox& sandbox, const pb::AttemptExit& exit) {
  // Of gzip and bzip2, of xz, and of tar.
  constexpr std::string_view kMessages[] = {" other link", "more than one hard link", "file changed as we read it"};
  return !sandbox.assign->follows_failure() && sandbox.staged.method == StagingMethod::kLinks &&
         !sandbox.links.sizes_by_inode.empty() && std::ranges::any_of(kMessages, [&](std::string_view message) {
           return exit.stderr_tail().find(message) != std::string::npos ||
                  exit.stdout_tail().find(message) != std::string::npos;
         });
}

// Returns the result of `operation`, whose reads of whole files end when the attempt is killed.
template <typename Operation>
auto run_until_killed(const Sandbox& sandbox, const Operation& operation) {
  const CancellationScope cancellation(sandbox.reservation.get_stop_token());
  return operation();
}

bool is_killed(const Sandbox& sandbox) { return sandbox.reservation.get_stop_token().stop_requested(); }

}  // namespace

AttemptHost::AttemptHost(EventLoop& loop, ReplicaStore& store, ReplicaHost& replicas, ProcessLauncher& launcher,
                         const std::filesystem::path& worker_directory, const Config& config,
                         FileDescriptor put_listener, ResourceUnits resource_units)
    : loop_(loop),
      store_(store),
      replicas_(replicas),
      launcher_(launcher),
      incarnation_(config.incarnation),
      allows_unreserved_copies_(config.disk_limit_bytes >= kMinLimitBytesForUnreservedCopies),
      stager_(store,
              {.scratch_path = worker_directory / "jobs" / "probe",
               .cpus = config.cpus,
               .max_lease_count = get_descriptor_limit() / 2,
               .unreserved_bytes = allows_unreserved_copies_ ? kUnreservedBytes : 0},
              {.on_invalidated = [this](SandboxId id) { loop_.post_event(SharedInputWritten{id}); },
               .on_replica_damaged = [this](const ObjectId& id) { replicas_.apply_effect(VerifyReplica{id}); },
               .on_replica_attributes_changed =
                   [this](const ObjectId& id) { loop_.post_event(ReplicaAttributesChanged{id}); }}),
      constant_paths_(worker_directory / "jobs" / "probe"),
      pool_(store, kIdleSandboxesPerCpu * config.cpus, allows_unreserved_copies_),
      undeletable_directories_(worker_directory),
      temporary_directories_(worker_directory, config.incarnation),
      resource_units_(std::move(resource_units)),
      disturbance_check_(launcher.get_supervisor(), store.get_free_space(),
                         FileDescriptor(::open(worker_directory.c_str(), O_RDONLY | O_CLOEXEC)), replicas.skips_sync()),
      runner_(launcher, disturbance_check_, worker_directory, config),
      put_server_(loop.io_context, std::move(put_listener), std::bind_front(&AttemptHost::handle_put, this)),
      environment_monitor_(loop, config.environment),
      images_(loop, launcher, store.get_free_space(), worker_directory),
      monitor_(loop, launcher, store.get_free_space(), config.disk_limit_bytes, [this] { run_periodic_work(); }) {
  store.set_disk_limit(config.disk_limit_bytes);
}

void AttemptHost::run_periodic_work() {
  launcher_.collect_orphans();
  runner_.age_oom_kills();
  asio::post(loop_.cleanup_pool, [this] { write_watcher_.remove_unused_watches(); });
  asio::post(loop_.cleanup_pool, [this] { store_.get_verifier().expire_verifications(get_time_us()); });
  asio::post(loop_.cleanup_pool, [this] { stager_.get_linker().check_next_files(); });
  asio::post(loop_.cleanup_pool, [this] { undeletable_directories_.retry_removal(); });
  asio::post(loop_.io_context, [this] { images_.remove_surplus_images(unreserved_disk_bytes_); });
  uint64_t free_bytes = std::min(store_.get_free_space().measure_bytes(), UINT64_MAX / 2);
  // The scheduler assigns no more than this, so undeletable files and images count towards the disk limit.
  if (const uint64_t undeletable_bytes = undeletable_directories_.get_size();
      undeletable_bytes > 0 || images_.get_total_bytes() > 0) {
    free_bytes = std::min(free_bytes, subtract_saturating(monitor_.get_free_disk_bytes(), undeletable_bytes));
  }
  free_bytes += stager_.get_cache().get_idle_bytes() + images_.get_idle_bytes();
  const TransferCounters counters = replicas_.get_data_port().get_counters();
  loop_.post_event(StatisticsUpdated{counters.bytes_sent, counters.bytes_received, free_bytes, read_busy_time_us(),
                                     removed_entry_count});
}

void AttemptHost::set_free_disk_bytes(uint64_t free_bytes, uint64_t releasing_bytes) {
  free_bytes = subtract_saturating(free_bytes, images_.get_total_bytes());
  const uint64_t idle_bytes = std::min(free_bytes, stager_.get_cache().get_idle_bytes());
  monitor_.set_free_disk_bytes(free_bytes - idle_bytes, releasing_bytes + idle_bytes);
  stager_.set_free_disk_bytes(free_bytes);
}

void AttemptHost::trim_input_cache(uint64_t free_bytes, uint64_t reserved_bytes) {
  unreserved_disk_bytes_ = subtract_saturating(free_bytes, reserved_bytes);
  InputCache& cache = stager_.get_cache();
  // A reservation includes the idle copies that its attempt is about to use. That matters only if space is short.
  if (2 * cache.get_idle_bytes() > subtract_saturating(free_bytes, reserved_bytes)) {
    for (const auto& [id, attempt] : attempts_) {
      reserved_bytes = subtract_saturating(reserved_bytes, cache.get_idle_bytes(&attempt.sandbox->inputs));
    }
  }
  if (!cache.set_free_disk_bytes(subtract_saturating(free_bytes, reserved_bytes))) return;
  asio::post(loop_.file_pool, [this] { stager_.get_cache().remove_surplus_copies(); });
}

void AttemptHost::apply_effect(PrepareAttempt effect) {
  const auto sandbox = std::make_shared<Sandbox>(
      effect.sandbox, effect.assign->reserved_disk_bytes() + (allows_unreserved_copies_ ? kUnreservedBytes : 0),
      [this](Event request) { loop_.post_event(std::move(request)); });
  sandbox->assign = std::move(effect.assign);
  sandbox->has_constant_path = sandbox->get_spec().constant_directory() && constant_paths_.is_available();
  sandbox->inputs = std::move(effect.inputs);
  attempts_[effect.sandbox].sandbox = sandbox;
  replicas_.get_page_cache().record_event(PageCache::Event::kPinned, sandbox->inputs);
  if (sandbox->get_spec().has_container()) return prepare_container(sandbox);
  post_after_start([this, sandbox] { prepare_sandbox(*sandbox); });
}

void AttemptHost::prepare_container(const std::shared_ptr<Sandbox>& sandbox) {
  sandbox->has_constant_path = true;
  const auto prepare = [this, sandbox](const absl::StatusOr<std::shared_ptr<UnpackedImage>>& image) {
    if (!image.ok()) return fail_container(*sandbox, image.status());
    sandbox->unpacked_image = *image;
    sandbox->image_path = *image ? (*image)->get_path() : sandbox->get_spec().container().location();
    post_after_start([this, sandbox] {
      if (sandbox->unpacked_image && !sandbox->unpacked_image->check_directories()) {
        asio::post(loop_.io_context, [this, sandbox] {
          is_killed(*sandbox) ? fail_container(*sandbox, absl::CancelledError()) : prepare_container(sandbox);
        });
        return;
      }
      const absl::Status status = find_container_program().status();
      status.ok() ? prepare_sandbox(*sandbox) : fail_container(*sandbox, status);
    });
  };
  const pb::VersionedSource& image = sandbox->get_spec().container();
  if (is_directory_image(image)) return prepare(std::shared_ptr<UnpackedImage>());
  images_.acquire_image(sandbox->id, sandbox->assign->id().job(), image, prepare);
}

void AttemptHost::fail_container(const Sandbox& sandbox, const absl::Status& status) {
  pb::AttemptExit exit =
      make_error_exit(add_context(status, "cannot use container " + sandbox.get_spec().container().location()));
  if (absl::IsCancelled(status)) {
    exit.set_outcome(pb::OUTCOME_KILLED);
  } else if (exit.outcome() == pb::OUTCOME_DISK_FULL) {
    exit.set_was_file_system_full(true);
  } else if (!is_shortage(status)) {
    exit.set_outcome(pb::OUTCOME_CONTAINER_UNAVAILABLE);
  }
  loop_.post_event(AttemptExited{sandbox.id, std::move(exit)});
}

void AttemptHost::post_after_start(std::function<void()> work) {
  asio::post(loop_.file_pool, [started = last_started_sandbox_, work = std::move(work)] {
    if (const std::shared_ptr<Sandbox> sandbox = started.lock()) sandbox->process.wait_for_start(kStartTimeoutUs);
    work();
  });
}

void AttemptHost::prepare_sandbox(Sandbox& sandbox) {
  const ShortageScope shortage;
  std::optional<ObjectId> failed_input;
  absl::Status status = run_until_killed(sandbox, [&] { return build_sandbox(sandbox, pool_, stager_, failed_input); });
  if (status.ok()) status = temporary_directories_.create_directory(sandbox);
  if (status.ok()) {
    status = mount_sandbox(sandbox, constant_paths_);
    // After a failed writeback, Linux refuses a volatile overlay until a sync of the file system has reported it.
    if (!status.ok() && sandbox.staged.overlay)
      asio::post(loop_.sync_pool, [this, now_us = get_time_us()] { disturbance_check_.sync_file_system(now_us); });
  }
  if (status.ok()) return loop_.post_event(AttemptPrepared{sandbox.id, sandbox.staged_bytes});
  if (is_killed(sandbox) && !absl::IsDataLoss(status)) return loop_.post_event(AttemptExited{sandbox.id});
  pb::AttemptExit exit = make_error_exit(status);
  if (exit.outcome() == pb::OUTCOME_DISK_FULL) disturbance_check_.excuse_by_full_disk(sandbox, exit);
  if (failed_input && (replicas_.report_if_corrupt(*failed_input) || absl::IsDataLoss(status))) {
    exit.set_outcome(pb::OUTCOME_NOT_STARTED);
  }
  log_warning("cannot prepare task {}: {}", sandbox.get_spec().name(), exit.message());
  loop_.post_event(AttemptExited{sandbox.id, std::move(exit)});
}

std::optional<pb::AttemptExit> AttemptHost::check_external_versions(const Sandbox& sandbox, std::string_view phase) {
  std::optional<pb::AttemptExit> exit = run_until_killed(
      sandbox, [&] { return check_external_inputs(replicas_.get_storage(), sandbox.get_spec(), phase); });
  if (!exit && sandbox.unpacked_image && !sandbox.unpacked_image->check_directories()) {
    exit = make_error_exit(
        absl::DataLossError(fmt::format("the worker's copy {} of container {} lacks files {}", sandbox.image_path,
                                        sandbox.get_spec().container().location(), phase)));
  }
  if (exit && is_killed(sandbox)) exit->set_outcome(pb::OUTCOME_KILLED);
  return exit;
}

AttemptExited AttemptHost::run_attempt(Sandbox& sandbox, const TaskRunner::Environment& variables) {
  absl::Status input_status = run_until_killed(sandbox, [&] { return stager_.renew_verification(sandbox.staged); });
  stager_.get_linker().start_attempt(sandbox.links);
  if (sandbox.links.is_invalidated) input_status = absl::DataLossError(kInvalidationMessage);
  if (!input_status.ok()) {
    AttemptExited event{.sandbox = sandbox.id, .exit = make_error_exit(input_status)};
    event.exit.set_outcome(pb::OUTCOME_INPUT_WRITTEN);
    return event;
  }
  if (std::optional<pb::AttemptExit> exit = check_external_versions(sandbox, "before the command"))
    return {.sandbox = sandbox.id, .exit = *std::move(exit)};
  AttemptExited event = runner_.run_task(sandbox, variables);
  pb::AttemptExit& exit = event.exit;
  // A success is checked after its outputs have been read, because one may be a link to an external input.
  if (exit.outcome() == pb::OUTCOME_FAILED) {
    const std::optional<pb::AttemptExit> change = check_external_versions(sandbox, "after the command");
    if (change && (change->outcome() == pb::OUTCOME_SOURCE_CHANGED || change->outcome() == pb::OUTCOME_WORKER_ERROR))
      exit.MergeFrom(*change);
  }
  // A success is checked for disk errors after its outputs have been read.
  if (exit.outcome() != pb::OUTCOME_SUCCEEDED && exit.outcome() != pb::OUTCOME_KILLED && !sandbox.process.is_killed()) {
    if (disturbance_check_.needs_sync(sandbox)) disturbance_check_.sync_file_system(get_time_us());
    absl::Status status = DisturbanceCheck::probe_file_system(sandbox);
    if (status.ok()) status = disturbance_check_.check_writeback(sandbox);
    if (!status.ok()) exit.MergeFrom(make_error_exit(status));
  }
  // The links of a success are checked after its outputs have been read.
  if (exit.outcome() == pb::OUTCOME_SUCCEEDED) return event;
  stager_.get_linker().finish_attempt(sandbox.links);
  if (sandbox.links.is_invalidated) {
    exit.set_outcome(pb::OUTCOME_INPUT_WRITTEN);
    exit.set_message(kInvalidationMessage);
  } else if (exit.outcome() == pb::OUTCOME_FAILED && may_have_refused_link(sandbox, exit)) {
    exit.set_outcome(pb::OUTCOME_LINK_REFUSED);
    exit.set_message("the command failed with a message about a hard link, as which the worker had given it an input");
  }
  return event;
}

void AttemptHost::start_import(const std::shared_ptr<Sandbox>& sandbox) {
  import_threads_.start_operation(
      [this, sandbox] {
        return run_until_killed(*sandbox, [&] { return download_import(replicas_.get_storage(), *sandbox); });
      },
      [this, sandbox](const absl::Status& status) {
        AttemptExited event{sandbox->id, classify_import(status)};
        if (event.exit.outcome() == pb::OUTCOME_DISK_FULL) disturbance_check_.excuse_by_full_disk(*sandbox, event.exit);
        loop_.post_event(std::move(event));
      });
}

void AttemptHost::apply_effect(const StartAttempt& effect) {
  const std::shared_ptr<Sandbox>& sandbox = attempts_.at(effect.sandbox).sandbox;
  if (sandbox->get_spec().has_import_source()) return start_import(sandbox);
  last_started_sandbox_ = sandbox;
  asio::post(loop_.task_pool,
             [this, sandbox, variables = resource_units_.acquire_units(sandbox->id, sandbox->get_spec())] {
               const AttemptId id = from_proto(sandbox->assign->id());
               replicas_.get_data_port().add_logs(id, sandbox->get_stdout_path(), sandbox->get_stderr_path());
               monitor_.add_sandbox(sandbox);
               AttemptExited event = run_attempt(*sandbox, variables);
               if (sandbox->links.phase == Phase::kRunning) sandbox->links.phase = Phase::kCollecting;
               monitor_.remove_sandbox(sandbox->id);
               replicas_.get_data_port().remove_logs(id);
               asio::post(loop_.io_context, [this, event = std::move(event)]() mutable {
                 resource_units_.release_units(event.sandbox);
                 Attempt& attempt = attempts_.at(event.sandbox);
                 attempt.pending_exit = std::move(event);
                 report_exit_if_due(attempt);
               });
             });
}

void AttemptHost::report_exit_if_due(Attempt& attempt) {
  if (!attempt.pending_exit || attempt.storing_put_count > 0) return;
  AttemptExited event = *std::exchange(attempt.pending_exit, std::nullopt);
  if (attempt.put_error && event.exit.outcome() == pb::OUTCOME_FAILED) event.exit.MergeFrom(*attempt.put_error);
  loop_.handle_event(std::move(event));
}

void AttemptHost::apply_effect(const KillAttempt& effect) {
  Sandbox& sandbox = *attempts_.at(effect.sandbox).sandbox;
  sandbox.process.kill_processes();
  sandbox.reservation.cancel_requests();
  images_.cancel_request(effect.sandbox);
}

void AttemptHost::apply_effect(const GrantDisk& effect) {
  attempts_.at(effect.sandbox).sandbox->reservation.apply_grant(effect);
}

void AttemptHost::kill_all_tasks() {
  for (const auto& [id, attempt] : attempts_) {
    attempt.sandbox->process.kill_processes();
    attempt.sandbox->reservation.cancel_requests();
  }
}

void AttemptHost::handle_put(const pb::PutRequest& request, pid_t sender, PutServer::Responder respond) {
  const auto entry = attempts_.find(request.token() - incarnation_);
  if (entry == attempts_.end() || entry->second.sandbox->links.phase != Phase::kRunning) {
    return respond(absl::FailedPreconditionError("the attempt is not running"));
  }
  Attempt& attempt = entry->second;
  const auto& names = attempt.sandbox->get_spec().output_names();
  const auto index = static_cast<int>(std::ranges::find(names, request.output_name()) - names.begin());
  if (index >= attempt.sandbox->get_declared_output_count()) {
    return respond(absl::InvalidArgumentError("the task does not list this name in `outputs`"));
  }
  if (attempt.put_responders.contains(index)) {
    return respond(absl::AlreadyExistsError("this attempt has already put the output, and the first bytes stay"));
  }
  if (!request.announced_source().empty())
    return handle_announcement(attempt, index, request.announced_source(), sender, std::move(respond));
  attempt.put_responders.emplace(index, std::move(respond));
  if (!request.source_error().empty()) {
    const std::lock_guard lock(attempt.sandbox->puts_mutex);
    attempt.sandbox->put_source_error = absl::UnavailableError(request.source_error());
    return attempt.put_responders.extract(index).mapped()(attempt.sandbox->put_source_error);
  }
  ++attempt.storing_put_count;
  asio::post(loop_.file_pool, [this, sandbox = attempt.sandbox, index, request] {
    const auto finish = [this, sandbox_id = sandbox->id, index](const absl::StatusOr<ObjectContent>& content) {
      asio::post(loop_.io_context, [=, this] { finish_put(sandbox_id, index, content); });
    };
    const ShortageScope shortage;
    // Consumers may start on a put at once, so it must not come from a changed input.
    if (!sandbox->links.is_behind_overlay) stager_.get_linker().check_links(sandbox->links);
    if (sandbox->links.is_invalidated) return finish(absl::AbortedError(kInvalidationMessage));
    const ObjectId id = sandbox->get_output_id(index);
    absl::StatusOr<ObjectContent> content =
        run_until_killed(*sandbox, [&] { return store_put(*sandbox, index, request.staged_name(), store_); });
    if (!content.ok()) return finish(content);
    content->is_directory = request.is_directory();
    replicas_.publish_replicas({id},
                               [=](const absl::Status& status) { status.ok() ? finish(content) : finish(status); });
  });
}

void AttemptHost::handle_announcement(Attempt& attempt, uint32_t output_index, const std::string& path, pid_t sender,
                                      PutServer::Responder respond) {
  ++attempt.storing_put_count;  // Keeps the sandbox.
  asio::post(loop_.file_pool, [=, this, sandbox = attempt.sandbox, respond = std::move(respond)]() mutable {
    const ShortageScope shortage;
    const absl::Status status = run_until_killed(
        *sandbox, [&] { return record_put_source(*sandbox, write_watcher_, output_index, path, sender); });
    asio::post(loop_.io_context, [this, id = sandbox->id, status, respond = std::move(respond)] {
      Attempt& attempt = attempts_.at(id);
      if (is_shortage(status)) attempt.put_error = make_error_exit(status);
      respond(status);
      --attempt.storing_put_count;
      report_exit_if_due(attempt);
    });
  });
}

void AttemptHost::finish_put(SandboxId id, uint32_t output_index, const absl::StatusOr<ObjectContent>& content) {
  Attempt& attempt = attempts_.at(id);
  --attempt.storing_put_count;
  if (content.ok()) {
    {
      const std::lock_guard lock(attempt.sandbox->puts_mutex);
      attempt.sandbox->puts.emplace(output_index, *content);
    }
    loop_.handle_event(PutStored{id, output_index, *content});
  } else {
    if (!absl::IsNotFound(content.status())) attempt.put_error = make_error_exit(content.status());
    attempt.put_responders.extract(output_index).mapped()(content.status());
  }
  report_exit_if_due(attempt);
}

void AttemptHost::apply_effect(const AcknowledgePut& effect) {
  std::exchange(attempts_.at(effect.sandbox).put_responders.at(effect.output_index), nullptr)(absl::OkStatus());
}

void AttemptHost::apply_effect(const CollectOutputs& effect) {
  const std::shared_ptr<Sandbox>& sandbox = attempts_.at(effect.sandbox).sandbox;
  // An import has no scratch files, and the sync of its replica reports the errors of its writes.
  if (sandbox->get_spec().has_import_source() || !disturbance_check_.needs_sync(*sandbox))
    return post_after_start([this, sandbox] { collect_outputs(sandbox); });
  asio::post(loop_.sync_pool, [this, sandbox, exited_at_us = get_time_us()] {
    disturbance_check_.sync_file_system(exited_at_us);
    asio::post(loop_.file_pool, [this, sandbox] { collect_outputs(sandbox); });
  });
}

void AttemptHost::fail_outputs(const Sandbox& sandbox, const absl::Status& status) {
  pb::AttemptExit exit = make_error_exit(status);
  if (absl::IsInvalidArgument(status)) exit.set_outcome(pb::OUTCOME_MISSING_OUTPUT);
  if (exit.outcome() != pb::OUTCOME_WORKER_ERROR) disturbance_check_.excuse_by_full_disk(sandbox, exit);
  read_logs(sandbox, &exit);
  loop_.post_event(OutputsFailed{sandbox.id, exit.outcome(), exit.message(), exit});
}

void AttemptHost::collect_outputs(const std::shared_ptr<Sandbox>& sandbox) {
  const ShortageScope shortage;
  std::vector<ObjectId> stored_ids;
  absl::StatusOr<std::vector<ObjectContent>> contents =
      run_until_killed(*sandbox, [&] { return store_outputs(*sandbox, store_, stored_ids); });
  if (absl::Status status = disturbance_check_.check_writeback(*sandbox); !status.ok()) contents = std::move(status);
  // An output may be a link to an input, and was then copied while another process could write to it.
  stager_.get_linker().finish_attempt(sandbox->links);
  const SandboxId id = sandbox->id;
  if (!contents.ok() || sandbox->links.is_invalidated) {
    replicas_.discard_replicas(stored_ids);
    if (is_killed(*sandbox)) return loop_.post_event(OutputsFailed{id, pb::OUTCOME_KILLED});
    if (!sandbox->links.is_invalidated) return fail_outputs(*sandbox, contents.status());
    return loop_.post_event(OutputsFailed{id, pb::OUTCOME_INPUT_WRITTEN, kInvalidationMessage});
  }
  if (std::optional<pb::AttemptExit> exit = check_external_versions(*sandbox, "after the command")) {
    replicas_.discard_replicas(stored_ids);
    read_logs(*sandbox, &*exit);
    return loop_.post_event(OutputsFailed{id, exit->outcome(), exit->message(), *exit});
  }
  // A task may exit before its first measurement. Bytes beyond its reservation must count during the sync too.
  SandboxUsage usage;
  for (uint32_t index = 0; index < contents->size(); ++index) {
    (sandbox->puts.contains(index) ? usage.put_bytes : usage.file_bytes) += (*contents)[index].size_bytes;
  }
  if (usage.get_total() > std::max(sandbox->assign->reserved_disk_bytes(), sandbox->reported_bytes.load())) {
    loop_.post_event(UsageMeasured{id, usage.file_bytes, usage.put_bytes});
  }
  const auto delay_us = static_cast<TimeUs>(sandbox->assign->early_report_delay_us());
  replicas_.publish_outputs(stored_ids, {id, *std::move(contents)},
                            usage.file_bytes >= kMinEarlyReportBytes ? delay_us : 0);
}

void AttemptHost::apply_effect(const RemoveSandbox& effect) {
  const std::shared_ptr<Sandbox> sandbox = attempts_.extract(effect.sandbox).mapped().sandbox;
  images_.release_image(effect.sandbox);
  replicas_.get_page_cache().record_event(PageCache::Event::kUnpinned, sandbox->inputs);
  loop_.retry_until_success([this, sandbox, start_us = get_time_us()] {
    stager_.get_linker().finish_attempt(sandbox->links);
    sandbox->staged.files.clear();
    sandbox->task_namespace.reset();
    sandbox->staged.overlay.reset();
    sandbox->put_views.clear();
    if (sandbox->may_reuse_directory) TemporaryDirectories::recycle_directory(*sandbox);
    if (!sandbox->path.empty()) {
      HANDOFF_RETURN_IF_ERROR(undeletable_directories_.remove_or_move(sandbox->path, start_us, [&] {
        return pool_.release_sandbox(sandbox->assign->id().job(), sandbox->staged.method, sandbox->path,
                                     sandbox->may_reuse_directory);
      }));
    }
    stager_.get_linker().release_links(sandbox->links);
    asio::post(loop_.io_context, [this, sandbox] {
      stager_.release_copies(sandbox->staged);
      loop_.handle_event(SandboxRemoved{sandbox->id});
    });
    return absl::OkStatus();
  });
}

void AttemptHost::apply_effect(const RemoveJobDirectory& effect) {
  loop_.retry_until_success([this, job = effect.job, start_us = get_time_us()] {
    HANDOFF_RETURN_IF_ERROR(undeletable_directories_.remove_or_move(store_.get_job_path(job), start_us,
                                                                    [&] { return store_.remove_job_directory(job); }));
    // Any earlier, a disk scan would count the job's idle sandboxes as orphans.
    pool_.forget_job(job);
    loop_.post_event(JobDirectoryRemoved{job});
    return absl::OkStatus();
  });
}

void AttemptHost::apply_effect(const ScanDisk& /*effect*/) {
  asio::post(loop_.background_pool, [this] {
    loop_.post_event(store_.scan_disk([this](const std::string& path) {
      return pool_.contains_sandbox(path) || stager_.get_cache().contains_path(path);
    }));
  });
}

void AttemptHost::handle_lease_breaks() {
  asio::post(loop_.file_pool, [this] { stager_.get_linker().handle_lease_breaks(); });
}

}  // namespace handoff::worker
