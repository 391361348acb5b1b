#include "runtime/foreign_processes.h"

#include <unistd.h>

namespace handoff::worker {

ForeignProcesses ForeignProcesses::record_descendants() {
  ForeignProcesses foreign;
  for (const pid_t process : list_process_trees({::getpid()})) {
    if (process != ::getpid()) foreign.ids_.insert({process, ::getsid(process)});
  }
  foreign.ids_.erase(-1);
  return foreign;
}

bool ForeignProcesses::contains_process(pid_t process) const {
  return !ids_.empty() && (ids_.contains(process) || ids_.contains(::getsid(process)));
}

ProcessSet ForeignProcesses::list_own_processes(pid_t worker) const {
  ProcessSet processes = list_process_trees({worker});
  std::vector<pid_t> roots;
  for (const pid_t process : processes) {
    if (process != worker && contains_process(process)) roots.push_back(process);
  }
  for (const pid_t process : list_process_trees(std::move(roots))) processes.erase(process);
  return processes;
}

}  // namespace handoff::worker
