"""After an upgrade from 0.4.0, an unchanged `--resume` of a finished job reruns `rerun = "never"` tasks and fails.

The job has a check (a task that leads to no result) that reads a random output. It finishes under the release in
$HANDOFF_PREVIOUS_BINARY, which also delivers its results; with --uncollected, the current program collects them. The
first resume then reruns the producer for the check and exits with 1, and the second replaces the delivered results.
--control runs the job with the current program.

Requires: $HANDOFF_PREVIOUS_BINARY
"""

import os
import sys
from pathlib import Path

import group_harness
from group_harness import IS_CONTROL, Group, abort_setup, exit_with_verdict, wait_until

JOB_TEXT = """
[tasks.produce]
outputs = ["data"]
rerun = "never"
command = 'echo produce >> RUN_LOG; echo $RANDOM$RANDOM > out/data'
[tasks.check]
inputs = ["produce/data"]
command = 'test -s in/produce/data'
[tasks.report]
inputs = ["produce/data"]
outputs = ["report"]
results = ["report"]
command = 'cat in/produce/data > out/report'
"""
IS_UNCOLLECTED = "--uncollected" in sys.argv
CURRENT_BINARY = group_harness.BINARY
if not IS_CONTROL:
    if "HANDOFF_PREVIOUS_BINARY" not in os.environ:
        abort_setup("HANDOFF_PREVIOUS_BINARY must name the program of release 0.4.0")
    group_harness.BINARY = os.path.abspath(os.environ["HANDOFF_PREVIOUS_BINARY"])

with Group() as group:
    group.write_access_file("access", group.addresses[:1])
    group.write_file("job.toml", JOB_TEXT.replace("RUN_LOG", group.get_path("runs")))
    group.start_member(0)
    worker = group.start_worker("worker")
    group.wait_for_workers(1)
    first = group.run_command("submit" if IS_UNCOLLECTED else "run", "job.toml", "--results", "results")
    if first.returncode != 0 or not wait_until(lambda: " finished " in group.run_command("jobs").stdout, 10):
        abort_setup(f"the first job did not finish: {first.stderr} {group.run_command('jobs').stdout}")
    group.stop_member(0)
    worker.kill()
    worker.wait()
    group_harness.BINARY = CURRENT_BINARY
    group.start_member(0)
    group.start_worker("worker")
    group.wait_for_workers(1)
    if IS_UNCOLLECTED and (collected := group.run_command("collect", 1, "--results", "results")).returncode != 0:
        abort_setup(f"collect failed: {collected.stderr}")
    report_path = Path(group.get_path("results/report/report"))
    first_report = report_path.read_text()
    resumes = [group.run_command("run", "job.toml", "--results", "results", "--resume") for _ in range(2)]
    print(resumes[0].stderr)
    run_count = len(Path(group.get_path("runs")).read_text().split())
    exit_codes = [resume.returncode for resume in resumes]
    message = f"run_count={run_count}, exit_codes={exit_codes}, is_replaced={report_path.read_text() != first_report}"
exit_with_verdict(run_count != 1 or any(exit_codes), message)
