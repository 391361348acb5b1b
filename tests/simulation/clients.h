// The user's side of a job: a submitter, a collector and `handoff cancel`, which speak client.proto.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/client.pb.h"
#include "simulation/world.h"

namespace handoff::simulation {

// One connection with one outstanding request, which it repeats until a reply arrives.
class SchedulerClient {
 public:
  using ReplyHandler = std::function<void(const pb::ClientReply&)>;

  SchedulerClient(World& world, std::shared_ptr<Process> process, double repeat_probability = 0);
  void send_request(pb::ClientRequest request, ReplyHandler on_reply);
  void close_socket();

 private:
  void transmit_request();
  void retry_request();
  void receive_reply(const std::string& payload);

  World& world_;
  const std::shared_ptr<Process> process_;
  const double repeat_probability_;
  Socket* socket_ = nullptr;
  std::string request_;
  ReplyHandler on_reply_;
  uint64_t transmission_count_ = 0;
};

class JobClient {
 public:
  // `predecessor` is the client of JobScenario::predecessor_index, or null.
  JobClient(World& world, uint32_t job_index, const JobClient* predecessor);

  // Ends the process, and starts another one after `delay_us`. That one submits again, with the same token.
  void restart_process(TimeUs delay_us);

  // The status with which the job ended, and when the client learned it.
  const std::optional<pb::JobStatus>& get_final_status() const { return final_status_; }
  TimeUs get_end_time() const { return end_time_; }
  JobId get_job_id() const { return job_; }

 private:
  // The latest push of an input file.
  struct Push {
    std::string address;
    uint32_t generation = 0;
    bool is_running = false;
  };
  struct ProcessState {
    ProcessState(World& world, double repeat_probability);

    std::shared_ptr<Process> process;
    SchedulerClient submitter;
    SchedulerClient collector;
    SchedulerClient canceller;
    std::map<ObjectIndex, Push> pushes;
    std::vector<ObjectId> failed_pushes;
    std::map<ObjectIndex, TimeUs> first_push_failure_times;
    std::map<std::pair<ObjectIndex, std::string>, TimeUs> first_download_failure_times;  // By holder.
    std::set<ObjectIndex> skipped_objects;
    pb::CollectRequest next_collect_request;
  };

  // Returns false until the job may be submitted.
  bool prepare_takeover();
  void submit_job();
  // Returns whether the job is still live.
  bool record_status(const pb::ClientReply& reply);
  void request_uploads();
  void push_upload(const pb::ObjectLocation& location, uint32_t generation, TimeUs deadline);
  // In place of request_results, for a job whose workers export the results.
  void request_status();
  void request_results();
  void download_result(const pb::ObjectLocation& location, int address_index);
  void cancel_job();

  World& world_;
  const uint32_t job_index_;
  const JobScenario& scenario_;
  const JobClient* const predecessor_;
  std::unique_ptr<ProcessState> state_;
  std::map<std::string, ObjectContent> results_;  // The results directory, by name.
  std::optional<TimeUs> hold_time_;
  JobId job_ = 0;
  std::optional<pb::JobStatus> final_status_;
  TimeUs end_time_ = 0;
};

}  // namespace handoff::simulation
