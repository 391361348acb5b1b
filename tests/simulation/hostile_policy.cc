#include <ranges>

#include "simulation/policies.h"
#include "simulation/random.h"

namespace handoff::simulation {
namespace {

class HostilePolicy : public Policy {
 public:
  HostilePolicy(const Commands& commands, uint64_t seed)
      : commands_(commands), core_(commands.get_view()), random_(mix_bits(seed)) {
    // Each seed uses another mixture of the commands, and may lack some.
    for (int count = random_.draw_choice({2, 6, 20}); count > 0; --count) {
      proposals_.push_back(random_.draw_choice<Proposal>(
          {&HostilePolicy::propose_task, &HostilePolicy::propose_task, &HostilePolicy::propose_retraction,
           &HostilePolicy::propose_fetch, &HostilePolicy::propose_eviction, &HostilePolicy::propose_move}));
    }
  }

  void handle_changes(std::span<const Change>, std::span<const WorkerIndex>) override {}

  // The core promises progress only while the cluster is idle, so the pauses get longer with time.
  TurnResult take_turn(bool) override {
    const TimeUs now = core_.get_time();
    if (now < pause_end_time_) return {};
    if (random_.draw_bool(0.02)) pause_end_time_ = now + random_.draw_integer(0, (now - core_.get_start_time()) / 4);
    jobs_.clear();
    for (const Job& job : core_.get_jobs() | std::views::filter(&Job::is_live)) jobs_.push_back(&job);
    for (int64_t count = random_.draw_integer(0, max_command_count_); count > 0 && !jobs_.empty(); --count) {
      (this->*random_.draw_element(proposals_))(*random_.draw_element(jobs_));
    }
    for (const Job* job : jobs_) propose_backup(*job);
    return {.has_idle_workers = random_.draw_bool(0.5), .has_deferred_work = random_.draw_bool(0.1)};
  }

  WorkerIndex suggest_copy_target(Key) const override { return draw_worker(); }

 private:
  using Proposal = void (HostilePolicy::*)(const Job&);

  // Mostly below `count`.
  uint32_t draw_index(size_t count) const {
    if (count > 0 && random_.draw_bool(0.95)) return random_.draw_integer(0, count - 1);
    return random_.draw_choice({static_cast<uint32_t>(count), kClientSource, kNone});
  }
  WorkerIndex draw_worker() const { return draw_index(core_.get_worker_count()); }
  Key draw_key(const Job& job, uint32_t index) {
    return make_key(random_.draw_bool(0.97) ? job.get_id() : random_.draw_integer(0, 4), index);
  }

  // Mostly returns an index below `count` that satisfies `is_preferred`, if there is one.
  uint32_t draw_preferred_index(size_t count, const std::function<bool(uint32_t)>& is_preferred) {
    std::vector<uint32_t> indexes;
    std::ranges::copy_if(std::views::iota(0U, count), std::back_inserter(indexes), is_preferred);
    return indexes.empty() || random_.draw_bool(0.1) ? draw_index(count) : random_.draw_element(indexes);
  }
  ObjectIndex draw_object(const Job& job) {
    return draw_preferred_index(job.objects.size(), [&](uint32_t index) {
      return !job.objects[index].holders.empty() || job.has_stored_copy(index);
    });
  }
  WorkerIndex draw_holder(const Job& job, ObjectIndex object) {
    if (object < job.objects.size() && job.has_stored_copy(object) && random_.draw_bool(0.5)) return kStoreSource;
    const bool has_holder = object < job.objects.size() && !job.objects[object].holders.empty();
    return has_holder && random_.draw_bool(0.9) ? random_.draw_element(job.objects[object].holders) : draw_worker();
  }

  void fetch_object(const Job& job, ObjectIndex object, WorkerIndex worker) {
    const Key key = draw_key(job, object);
    const WorkerIndex source = draw_holder(job, object);
    commands_.start_fetch(key, worker, source, random_.draw_bool(0.3));
  }

  void propose_task(const Job& job) {
    const TaskIndex task =
        draw_preferred_index(job.tasks.size(), [&](uint32_t index) { return job.tasks[index].is_ready; });
    const Key key = draw_key(job, task);
    const WorkerIndex worker = draw_worker();
    if (commands_.assign_task(key, worker) != Refusal::kMissingInput || key != job.get_key(task)) return;
    for (const ObjectIndex input : job.get_inputs(task)) fetch_object(job, input, worker);
  }

  // It draws nothing for a job without `speculate`, which keeps the runs of the seeds that regression tests name.
  void propose_backup(const Job& job) {
    const auto is_candidate = [&](TaskIndex task) {
      return job.graph->get_settings(task).speculate && job.get_row(task).state == TaskState::kAssigned;
    };
    if (std::ranges::none_of(std::views::iota(0U, job.tasks.size()), is_candidate) || random_.draw_bool(0.5)) return;
    const TaskIndex task = draw_preferred_index(job.tasks.size(), is_candidate);
    const Key key = draw_key(job, task);
    const WorkerIndex worker = draw_worker();
    if (commands_.assign_backup(key, worker) != Refusal::kMissingInput || key != job.get_key(task)) return;
    for (const ObjectIndex input : job.get_inputs(task)) fetch_object(job, input, worker);
  }

  void propose_retraction(const Job& job) {
    const auto is_assigned = [&](TaskIndex task) { return job.get_row(task).state == TaskState::kAssigned; };
    commands_.retract_task(draw_key(job, draw_preferred_index(job.tasks.size(), is_assigned)));
  }

  void propose_fetch(const Job& job) {
    const ObjectIndex object = draw_object(job);
    fetch_object(job, object, draw_worker());
  }

  void propose_eviction(const Job& job) {
    const ObjectIndex object = draw_object(job);
    const Key key = draw_key(job, object);
    commands_.evict_replica(key, draw_holder(job, object));
  }

  void propose_move(const Job& job) {
    const ObjectIndex object = draw_object(job);
    const Key key = draw_key(job, object);
    commands_.move_replica(key, draw_holder(job, object));
  }

  Commands commands_;
  const CoreView core_;
  mutable Random random_;
  const int max_command_count_ = random_.draw_choice({1, 4, 16});  // Per turn.
  std::vector<Proposal> proposals_;
  std::vector<const Job*> jobs_;  // The live ones.
  TimeUs pause_end_time_ = 0;
};

}  // namespace

std::unique_ptr<Policy> make_hostile_policy(const Commands& commands, uint64_t seed) {
  return std::make_unique<HostilePolicy>(commands, seed);
}

}  // namespace handoff::simulation
