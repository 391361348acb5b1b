"""Runs a script in new PID, mount and network namespaces, so that nothing outlives it or leaves the machine."""

from __future__ import annotations

import os
import sys

ISOLATED_VARIABLE = "BENCHMARK_IS_ISOLATED"


def is_isolated() -> bool:
    return ISOLATED_VARIABLE in os.environ


def make_isolated_command(system: str, script_arguments: list[str], has_own_network: bool = True) -> list[str]:
    """Returns a command that runs Python with `script_arguments`. Killing it kills all of its descendants."""
    command = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    steps = [f'export {ISOLATED_VARIABLE}=1 PATH="$PATH:/usr/sbin"']
    if os.geteuid() != 0:
        command.append("--map-root-user")
    if system == "ray":
        steps.append("mount -t tmpfs tmpfs /dev/shm")  # Releases the object stores of a killed cluster.
    if has_own_network:
        # Neither name causes a DNS query: TaskVine skips the lookup of a name that ends in ".local".
        host_name = "localhost.local" if system == "taskvine" else "localhost"
        command += ["--net", "--uts"]
        steps += ["mount -t tmpfs tmpfs /run", "ip link set lo up", f"hostname {host_name}"]
    # The shell stays as process 1 and reaps orphans.
    return [*command, "sh", "-c", " && ".join([*steps, '"$@"; exit $?']), "sh", sys.executable, *script_arguments]
