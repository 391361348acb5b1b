#include "simulation/clients.h"

#include <algorithm>
#include <ranges>

#include "job/resumed_graph.h"
#include "simulation/worker_host.h"

namespace handoff::simulation {
namespace {

constexpr TimeUs kReplyTimeoutUs = 5 * kSecond;
constexpr TimeUs kRetryDelayUs = 300 * kMillisecond;
constexpr TimeUs kPollIntervalUs = 20 * kMillisecond;
constexpr TimeUs kPushWaitUs = 3 * kSecond;
constexpr uint32_t kCollectWaitMs = 1000;
constexpr uint32_t kMaxDownloadCount = 64;

}  // namespace

SchedulerClient::SchedulerClient(World& world, std::shared_ptr<Process> process, double repeat_probability)
    : world_(world), process_(std::move(process)), repeat_probability_(repeat_probability) {}

void SchedulerClient::send_request(pb::ClientRequest request, ReplyHandler on_reply) {
  request.set_protocol_version(kProtocolVersion);
  request_ = request.SerializeAsString();
  on_reply_ = std::move(on_reply);
  transmit_request();
}

void SchedulerClient::close_socket() {
  if (socket_) std::exchange(socket_, nullptr)->close();
}

void SchedulerClient::transmit_request() {
  if (!socket_) {
    socket_ = &world_.network.connect(kClientNode, process_, kReplyTimeoutUs);
    socket_->on_open = [] {};
    socket_->on_frame = [this](const std::string& payload) { receive_reply(payload); };
    socket_->on_close = [this] { retry_request(); };
  }
  socket_->send_frame(request_);
  process_->schedule_action(kReplyTimeoutUs, [this, count = ++transmission_count_] {
    if (count == transmission_count_ && on_reply_) retry_request();
  });
}

void SchedulerClient::retry_request() {
  close_socket();
  ++transmission_count_;
  if (on_reply_) process_->schedule_action(kRetryDelayUs, [this] { transmit_request(); });
}

void SchedulerClient::receive_reply(const std::string& payload) {
  pb::ClientReply reply;
  SIMULATION_EXPECT(on_reply_ && reply.ParseFromString(payload), "a client gets an unexpected or malformed reply");
  SIMULATION_TRACE(world_, "client", "<- {}", reply.ShortDebugString());
  if (world_.random.draw_bool(repeat_probability_)) return retry_request();
  std::exchange(on_reply_, nullptr)(reply);
}

JobClient::ProcessState::ProcessState(World& world, double repeat_probability)
    : process(std::make_shared<Process>(world.events)),
      submitter(world, process, repeat_probability),
      collector(world, process, repeat_probability),
      canceller(world, process, repeat_probability) {}

JobClient::JobClient(World& world, uint32_t job_index, const JobClient* predecessor)
    : world_(world), job_index_(job_index), scenario_(world.scenario.jobs[job_index]), predecessor_(predecessor) {
  if (const std::string& url = scenario_.graph->get_results_url(); !url.empty())
    world.object_store.results_epochs.try_emplace(url, scenario_.graph->get_results_epoch());
  restart_process(0);
}

void JobClient::restart_process(TimeUs delay_us) {
  if (state_) {
    for (SchedulerClient* client : {&state_->submitter, &state_->collector, &state_->canceller}) client->close_socket();
    state_->process->mark_exited();
  }
  state_ = std::make_unique<ProcessState>(world_, scenario_.repeat_probability);
  state_->process->schedule_action(std::max(delay_us, scenario_.submit_time - world_.get_time()),
                                   [this] { submit_job(); });
}

bool JobClient::prepare_takeover() {
  if (world_.takeover_graphs.contains(job_index_)) return true;
  if (!predecessor_->hold_time_ && !predecessor_->final_status_) return false;
  if (world_.get_time() < predecessor_->hold_time_.value_or(predecessor_->end_time_) + scenario_.submit_time)
    return false;
  // From here on, no export of the predecessor changes a result.
  const std::string& results_url = scenario_.graph->get_results_url();
  std::map<std::string, ObjectContent> results = predecessor_->results_;
  if (!results_url.empty()) {
    world_.object_store.results_epochs[results_url] = scenario_.graph->get_results_epoch();
    world_.object_store.abort_exports(results_url, scenario_.graph->get_results_epoch() - 1);
    results = world_.object_store.list_current_results(results_url);
  }
  HeldJobTakeover takeover{.token = make_submit_token(predecessor_->job_index_)};
  for (ObjectIndex object = 0; object < scenario_.graph->get_object_count(); ++object) {
    const auto result = results.find(scenario_.graph->get_object_name(object));
    // The others count as deleted by the user.
    if (result != results.end() && world_.random.draw_bool(0.9)) takeover.delivered_results[object] = result->second;
  }
  world_.takeover_graphs[job_index_] = add_takeover(*scenario_.graph, std::move(takeover)).value();
  return true;
}

void JobClient::submit_job() {
  if (predecessor_ && !prepare_takeover())
    return state_->process->schedule_action(10 * kPollIntervalUs, [this] { submit_job(); });
  if (final_status_ && job_ == 0) return;  // It was refused.
  pb::ClientRequest request;
  request.mutable_submit()->set_token(make_submit_token(job_index_));
  state_->submitter.send_request(request, [this, request_time = world_.get_time()](const pb::ClientReply& reply) {
    if (!reply.submit_wait().empty()) return state_->process->schedule_action(kSecond, [this] { submit_job(); });
    // The user repeats a submit that has come before the first persistent worker.
    if (job_ == 0 && reply.error().find("workers have --ephemeral") != std::string::npos &&
        std::ranges::any_of(world_.scenario.workers, &WorkerSettings::is_ephemeral))
      return state_->process->schedule_action(kSecond, [this] { submit_job(); });
    if (job_ == 0 && scenario_.may_exceed_disks && reply.error().starts_with("the job's input files are")) {
      world_.observer->observe_refused_submit(job_index_, request_time);
      final_status_.emplace().set_state("refused");
      return;
    }
    if (!record_status(reply)) return;
    request_uploads();
    state_->process->schedule_action(scenario_.collector_delay_us, [this] {
      scenario_.graph->get_results_url().empty() ? request_results() : request_status();
    });
    if (!scenario_.cancel_time) return;
    state_->process->schedule_action(std::max<TimeUs>(0, *scenario_.cancel_time - world_.get_time()),
                                     [this] { cancel_job(); });
  });
}

bool JobClient::record_status(const pb::ClientReply& reply) {
  SIMULATION_EXPECT(reply.error().empty(), "a request for job_index={} failed: {}", job_index_, reply.error());
  const pb::JobStatus& status = reply.job_status();
  SIMULATION_EXPECT(job_ == 0 || job_ == status.id(), "one submit token has job={} and job={}", job_, status.id());
  job_ = status.id();
  world_.observer->observe_job_status(job_index_, status);
  if (status.state() == "held" && !hold_time_) hold_time_ = world_.get_time();
  if (status.state() == "running" || status.state() == "collecting" || status.state() == "held") return true;
  if (!final_status_) {
    final_status_ = status;
    end_time_ = world_.get_time();
  }
  SIMULATION_EXPECT(final_status_->state() == status.state(), "job={} ended as {} and then as {}", job_,
                    final_status_->state(), status.state());
  return false;
}

void JobClient::request_uploads() {
  pb::ClientRequest request;
  request.mutable_upload()->set_job(job_);
  request.mutable_upload()->set_stays_attached(scenario_.has_kept_results);
  for (const ObjectId& id : std::exchange(state_->failed_pushes, {})) {
    to_proto(id, request.mutable_upload()->add_failed());
    state_->first_push_failure_times.try_emplace(id.object, world_.get_time());
  }
  if (const auto& times = state_->first_push_failure_times; !times.empty()) {
    request.mutable_upload()->set_failure_duration_us(world_.get_time() - std::ranges::min(times | std::views::values));
  }
  state_->submitter.send_request(request, [this](const pb::ClientReply& reply) {
    const bool is_idle = reply.remaining_upload_count() + reply.remaining_kept_result_count() == 0;
    if (!record_status(reply) || (is_idle && !scenario_.has_kept_results)) return;
    for (const pb::ObjectLocation& location : reply.locations()) {
      Push& push = state_->pushes[location.id().object()];
      if (push.is_running && push.address == location.addresses(0)) continue;
      push = {location.addresses(0), push.generation + 1, /*is_running=*/true};
      push_upload(location, push.generation, world_.get_time() + kPushWaitUs);
    }
    state_->process->schedule_action(is_idle ? kSecond : 10 * kPollIntervalUs, [this] { request_uploads(); });
  });
}

// Polls until the worker has verified the file, or has not been receiving it at `deadline`.
void JobClient::push_upload(const pb::ObjectLocation& location, uint32_t generation, TimeUs deadline) {
  const ObjectId id = from_proto(location.id());
  const ObjectContent content = from_proto(location.content());
  SIMULATION_EXPECT(content == scenario_.graph->get_upload_content(id.object), "upload {} has another checksum", id);
  const WorkerMachine& target = world_.get_worker(location.addresses(0));
  WorkerHost* host = target.get_host();
  // Like the real client, it reports no failure of a push that a later one has superseded.
  const auto end_push = [&](bool has_failed) {
    Push& push = state_->pushes.at(id.object);
    if (push.generation != generation) return;
    push.is_running = false;
    if (has_failed) state_->failed_pushes.push_back(id);
  };
  if (host && host->process->is_running() && world_.network.can_reach_data_port(kClientNode, target.node)) {
    const ReplicaFile* file = target.disk.find_file(id.job, id.object, content);
    if (file && file->is_complete) {
      state_->first_push_failure_times.erase(id.object);
      return end_push(/*has_failed=*/false);
    }
    if (host->store.is_receiving(id) || host->store.accept_push(id, state_->process)) {
      deadline = world_.get_time() + kPollIntervalUs;
    }
  }
  if (world_.get_time() >= deadline) return end_push(/*has_failed=*/true);
  state_->process->schedule_action(kPollIntervalUs, [=, this] { push_upload(location, generation, deadline); });
}

void JobClient::request_status() {
  pb::ClientRequest request;
  request.mutable_status()->set_job(job_);
  request.mutable_status()->set_wait_ms(kCollectWaitMs);
  state_->collector.send_request(request, [this](const pb::ClientReply& reply) {
    if (!record_status(reply)) return;
    state_->process->schedule_action(hold_time_ ? kSecond : kPollIntervalUs, [this] { request_status(); });
  });
}

void JobClient::request_results() {
  pb::ClientRequest request;
  pb::CollectRequest& collect = *request.mutable_collect() = std::exchange(state_->next_collect_request, {});
  for (const pb::ObjectId& id : collect.delivered()) state_->skipped_objects.erase(id.object());
  const std::set<ObjectIndex>& skipped = state_->skipped_objects;
  collect.set_job(job_);
  collect.mutable_skipped_objects()->Add(skipped.begin(), skipped.end());
  collect.set_max_count(kMaxDownloadCount);
  collect.set_wait_ms(skipped.empty() ? kCollectWaitMs : 0);
  state_->collector.send_request(request, [this](const pb::ClientReply& reply) {
    if (!record_status(reply)) return;
    for (const pb::ObjectLocation& location : reply.locations()) {
      SIMULATION_EXPECT(state_->skipped_objects.insert(location.id().object()).second,
                        "the scheduler lists {}, which the collector skips", from_proto(location.id()));
      download_result(location, 0);
    }
    state_->process->schedule_action(hold_time_ ? kSecond : kPollIntervalUs, [this] { request_results(); });
  });
}

void JobClient::download_result(const pb::ObjectLocation& location, int address_index) {
  const ObjectId id = from_proto(location.id());
  const ObjectContent content = from_proto(location.content());
  const auto confirm_delivery = [=, this] {
    world_.observer->observe_result(id, content);
    if (!hold_time_) results_[location.path()] = content;
    to_proto(id, state_->next_collect_request.add_delivered());
  };
  if (content.is_absent) return confirm_delivery();
  if (address_index == location.addresses_size()) {
    pb::FailedDownload& failure = *state_->next_collect_request.add_failed();
    *failure.mutable_id() = location.id();
    *failure.mutable_addresses() = location.addresses();
    TimeUs latest_start_time = 0;
    for (const std::string& address : location.addresses()) {
      const auto first_failure =
          state_->first_download_failure_times.try_emplace({id.object, address}, world_.get_time());
      latest_start_time = std::max(latest_start_time, first_failure.first->second);
    }
    failure.set_duration_us(world_.get_time() - latest_start_time);
    return state_->process->schedule_action(kSecond, [this, id] { state_->skipped_objects.erase(id.object); });
  }
  const WorkerMachine& source = world_.get_worker(location.addresses(address_index));
  const auto is_corrupt = std::make_shared<bool>(false);
  const auto on_end = [=, this](std::optional<pb::FetchFailed::Cause> failure) {
    SIMULATION_TRACE(world_, "client", "download of {}: has_failed={} is_corrupt={}", id, !!failure, *is_corrupt);
    if (!failure && *is_corrupt) to_proto(id, state_->next_collect_request.add_corrupt());
    if (failure || *is_corrupt) return download_result(location, address_index + 1);
    confirm_delivery();
  };
  Transfer::start_transfer(
      world_, {.source = source.node,
               .target = kClientNode,
               .receiver = state_->process,
               .size_bytes = content.size_bytes,
               .get_source_state = [=, &source] { return source.get_source_state(kClientNode, id, content); },
               .on_chunk = [is_corrupt](uint64_t, bool is_chunk_corrupt) { *is_corrupt |= is_chunk_corrupt; },
               .on_end = on_end});
}

void JobClient::cancel_job() {
  pb::ClientRequest request;
  request.mutable_cancel()->set_job(job_);
  state_->canceller.send_request(request, [this](const pb::ClientReply& reply) {
    SIMULATION_EXPECT(!record_status(reply), "job={} is {} after a cancel", job_, reply.job_status().state());
  });
}

}  // namespace handoff::simulation
