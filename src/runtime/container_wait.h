// Keeps a container alive for the background writers of its command. See journal/background-processes.md.
#pragma once

#include <vector>

namespace handoff::worker {

// Whether the last argument is the script of a `command` that is a string.
bool ends_with_shell_command(const std::vector<const char*>& arguments);

// The kernel kills every process of a PID namespace when the first one exits, so BackgroundWaiter never sees them.
// `arguments` are a wrapper and a shell command. This inserts a shell before that command, which
// waits inside the container. In the worker's own PID namespace, that shell only executes the command.
void insert_container_wait(std::vector<const char*>* arguments);

}  // namespace handoff::worker
