#!/usr/bin/env python3
"""Between steps 1 and 3 of "Turn one scheduler into a group", the running scheduler cannot be reached.

Step 1 copies the group's access file to every machine. From then on commands fail, and a worker that restarts or
reconnects cannot join and is declared lost, although the scheduler runs at the file's first address.

--control: the access file is rewritten with its one address.
"""

import signal

from harness import IS_CONTROL, Cluster, find_free_port, report_verdict, run_script, stop_process, wait_until


def main():
    with Cluster() as cluster:
        cluster.start_scheduler()
        worker = cluster.start_worker("w0")
        cluster.write_file("single-access", cluster.access.read_text()).chmod(0o600)
        ports = [cluster.port] + ([] if IS_CONTROL else [find_free_port(), find_free_port()])
        options = [f"--scheduler=127.0.0.1:{port}" for port in ports]
        cluster.run_command("access", "create", *options, "--secret-from", "access", "--output", "access", check=True)
        stop_process(worker, signal.SIGKILL)
        cluster.start_worker("w0", waits=False)
        result = cluster.run_command("jobs")
        print(result.stderr, end="")
        cluster.environment["HANDOFF_ACCESS"] = str(cluster.root / "single-access")
        has_joined = bool(wait_until(lambda: cluster.get_worker_states("w0") == ["active"], 10))
    return report_verdict(
        result.returncode != 0 or not has_joined,
        f"jobs exited with {result.returncode}; the worker has has_joined={has_joined}",
    )


run_script(main)
