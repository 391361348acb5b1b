"""`speculate`: a straggler gets a backup attempt, and the outputs of only one of the two count."""

from collections.abc import Callable
from pathlib import Path

from harness import Cluster, make_wait_command, read_tree, wait_until

# The first attempt of the last task puts one output and then hangs. Later attempts wait for the test.
JOB = """
name = "stragglers"
speculate = true
axes.part = 4

[tasks.work]
for = "part"
outputs = ["early", "late"]
retries = 0
command = '''
echo "$HANDOFF_ATTEMPT" > file
handoff put early file
if [ "$part" = 3 ]; then
  echo $$ > "CONTROL/process-$HANDOFF_ATTEMPT"
  [ "$HANDOFF_ATTEMPT" != 1 ] || sleep infinity
  WAIT
fi
echo "$HANDOFF_ATTEMPT" > out/late
'''

[tasks.read]
for = "part"
inputs = ["work/early", "work/late"]
outputs = "attempts"
results = "attempts"
speculate = false
command = 'cat in/work/early in/work/late > out/attempts'
"""


def test_backup_wins_across_a_scheduler_restart(
    start_cluster: Callable[..., Cluster], tmp_path: Path, results: Path
) -> None:
    cluster = start_cluster()
    job = JOB.replace("CONTROL", str(tmp_path)).replace("WAIT", make_wait_command(tmp_path / "finish"))
    job_id = cluster.submit(job)
    wait_until((tmp_path / "process-2").exists, "the backup has started")
    straggler = wait_until(
        lambda: next((entry for entry in cluster.get_status(job_id)["stragglers"] if entry["task"] == "work/3"), {})
    )
    assert {straggler["worker"], straggler["backup_worker"]} == set(cluster.workers)
    assert "STRAGGLER" in cluster.run("status", job_id).stdout

    wait_until((tmp_path / "process-1").exists, "the first attempt has put its output")
    process_path = Path("/proc", wait_until((tmp_path / "process-1").read_text).strip())
    cluster.kill_scheduler()
    cluster.start_scheduler()
    cluster.wait_for_workers(cluster.workers)
    assert process_path.exists()
    (tmp_path / "finish").touch()
    cluster.wait_for_task(job_id, "work/3", "finished")
    wait_until(lambda: not process_path.exists(), "the first attempt is killed")
    task = cluster.get_tasks(job_id)["work/3"]
    assert (task["attempt_count"], task["worker"]) == (2, straggler["backup_worker"])

    cluster.run("collect", job_id, "--results", results)
    assert read_tree(results)["read/3/attempts"] == "2\n2\n"
