// Keeps a container alive for the background writers of its command. See journal/background-processes.md.
#pragma once

#include <vector>

namespace handoff::worker {

// The kernel kills every process of a PID namespace when the first one exits, so BackgroundWaiter never sees them. If
// `arguments`, a wrapper and its command, end with a shell command, this inserts a shell before that command, which
// waits inside the container. In the worker's own PID namespace, that shell only executes the command.
void insert_container_wait(std::vector<const char*>* arguments);

}  // namespace handoff::worker
