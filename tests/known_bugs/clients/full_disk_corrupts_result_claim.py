"""A short write to the job's claim blocks `collect` and every job in the results directory for good.

`run --resume` attaches to a detached job and appends "overwrite\\n" to its claim. A full disk cuts that write at a
block boundary, which RLIMIT_FSIZE emulates here. The next attach, with free space, appends to the partial line. With
--control, the write fails before its first byte.
"""

import resource
import signal

from harness import IS_CONTROL, Cluster, require_exit_code, run_scenario, wait_until

JOB = """
[tasks.align]
outputs = ["bam"]
results = ["bam"]
command = 'until [ -e DIRECTORY/continue ]; do sleep 0.1; done; echo reads > out/bam'
"""


def limit_file_size(size_bytes):
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size_bytes, size_bytes))


def check_collection():
    with Cluster() as cluster:
        cluster.write_file("job.toml", JOB.replace("DIRECTORY", str(cluster.directory)))
        run = ("run", "job.toml", "--results", "out")

        def attach_and_detach(log_name, *options):
            client = cluster.start_process(log_name, *run, *options)
            wait_until(lambda: "running for" in cluster.read_file(f"{log_name}.log"), "the client follows the job")
            client.send_signal(signal.SIGINT)
            client.wait()

        attach_and_detach("first")
        [claim_path] = cluster.directory.glob("out/.handoff/claim-*/paths")
        limit_bytes = claim_path.stat().st_size + (0 if IS_CONTROL else 4)
        require_exit_code(cluster.run_command(*run, "--resume", preexec_fn=lambda: limit_file_size(limit_bytes)), 1)
        attach_and_detach("second", "--resume")
        cluster.write_file("continue", "")
        exit_codes = [
            cluster.run_command(*arguments).returncode
            for arguments in (
                ("collect", 1, "--results", "out"),
                ("collect", 1, "--results", "out", "--overwrite"),
                (*run, "--resume"),
            )
        ]
        if any(exit_codes):
            return f"with free space, collect, collect --overwrite and run --resume exited with {exit_codes}"


run_scenario(check_collection)
