#include "runtime/exit_report.h"

#include "base/parallel.h"
#include "discovery/access_reloader.h"
#include "net/blocking_connection.h"
#include "protocol/worker.pb.h"

namespace handoff::worker {

void report_worker_exit(const Access& initial_access, uint64_t worker_id, uint64_t incarnation) {
  constexpr TimeUs kTimeoutUs = kSecond;
  constexpr TimeUs kCloseTimeoutUs = 100 * kMillisecond;
  pb::WorkerFrame frame;
  pb::WorkerExited* exited = frame.add_messages()->mutable_worker_exited();
  exited->set_worker_id(worker_id);
  exited->set_incarnation(incarnation);
  const std::string payload = frame.SerializeAsString();
  // The scheduler has the secret of the file only once it has restarted.
  std::vector<Access> accesses = {reload_rejected_access(initial_access)};
  if (accesses.front().secret != initial_access.secret) accesses.push_back(initial_access);
  std::vector<std::pair<TlsContext, Address>> targets;
  for (const Access& access : accesses) {
    const TlsContext tls(access.secret);
    for (const Address& address : access.schedulers) targets.emplace_back(tls, address);
  }
  run_in_parallel(targets.size(), targets.size(), [&](size_t index) {
    const auto& [tls, address] = targets[index];
    const auto connection = BlockingConnection::connect(tls, address, PeerRole::kWorker, kTimeoutUs);
    if (!connection.ok() || !(*connection)->send_frame(payload, kTimeoutUs).ok()) return;
    // Closing a socket that has unread bytes resets the connection, which can discard the frame.
    (*connection)->receive_frame(kCloseTimeoutUs).IgnoreError();
  });
}

}  // namespace handoff::worker
