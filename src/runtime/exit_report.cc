#include "runtime/exit_report.h"

#include "base/parallel.h"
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
  const Access access = reload_access(initial_access);
  const TlsContext tls(access.secret);
  run_in_parallel(access.schedulers.size(), access.schedulers.size(), [&](size_t index) {
    const auto connection = BlockingConnection::connect(tls, access.schedulers[index], PeerRole::kWorker, kTimeoutUs);
    if (!connection.ok() || !(*connection)->send_frame(payload, kTimeoutUs).ok()) return;
    // Closing a socket that has unread bytes resets the connection, which can discard the frame.
    (*connection)->receive_frame(kCloseTimeoutUs).IgnoreError();
  });
}

}  // namespace handoff::worker
