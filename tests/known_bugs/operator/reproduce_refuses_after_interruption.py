"""`reproduce` does not continue after an interruption while it copies the inputs.

docs/debugging.md: "If it fails or you interrupt it, repeat the command to continue". Once DIR/work exists, the repeated
command exits with 2, and the recomputed inputs have already been moved out of DIR/.recomputed.

The script sends SIGHUP, as a closed terminal does, because SIGINT and SIGTERM stay blocked after the recomputation.

--control: SIGHUP arrives earlier, while the inputs are being recomputed.
"""

import signal
import time

from harness import IS_CONTROL, Cluster, report_verdict, run_script, stop_process, wait_until

JOB = """
[files]
reference = "reference.bin"

[tasks.align]
outputs = ["reads"]
command = "sleep 1; echo reads > out/reads"

[tasks.call]
inputs = ["align/reads", "files/reference"]
command = "false"
"""


def main():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_worker("w0")
        cluster.write_file("job.toml", JOB)
        with open(cluster.root / "reference.bin", "wb") as reference:
            for _ in range(400):
                reference.write(b"ACGT" * (1 << 18))
        arguments = ["reproduce", "job.toml", "call", "--directory", "debug"]
        process = cluster.start_process(
            "reproduce", *arguments, preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_DFL)
        )
        if IS_CONTROL:
            wait_until(lambda: "submitted job" in cluster.read_log("reproduce"), 30, "the submit")
        else:
            deadline = time.monotonic() + 60
            while not (cluster.root / "debug/work/in/files/reference").exists() and time.monotonic() < deadline:
                time.sleep(0.001)
        exit_code = stop_process(process, signal.SIGHUP)
        if exit_code == 0:
            raise RuntimeError("reproduce ended before SIGHUP")
        repeat = cluster.run_command(*arguments)
        print(f"first command: exit code {exit_code}; repeated command: exit code {repeat.returncode}")
        print(repeat.stderr, end="")
    return report_verdict(repeat.returncode != 0, f"the repeated command exited with {repeat.returncode}")


run_script(main)
