"""`logs`, `explain` and the listings."""

import re

from harness import TIMEOUT_SECONDS, make_wait_command, read_tree, wait_until

FAILING_JOB = r"""
axes.sample = ["S7"]
tasks.fetch = { for = ["sample"], outputs = ["reads.fq"], command = ": > out/reads.fq" }

[tasks.align]
for = ["sample"]
inputs = ["fetch/reads.fq"]
retries = 0
command = '''seq 100000 >&2; printf 'last \xff%s\n' words >&2; exit 42'''
"""


def test_logs_of_failed_task_survive_cleanup_and_restart(cluster):
    cluster.run("run", cluster.write_job(FAILING_JOB), exit_code=1)
    cluster.check_cleanup()
    cluster.kill_scheduler()
    cluster.start_scheduler()
    text = cluster.run("logs", 1, "align/S7").stdout
    for pattern in [
        "sample=S7",
        "seq 100000",
        "fetch/reads.fq",
        r"Worker: +worker-\d",
        "Exit code: +42",
        "last .words",
    ]:
        assert re.search(pattern, text), pattern
    assert "--- start to end of stderr\n" + "".join(f"{number}\n" for number in range(1, 100_001)) in text
    assert len(cluster.run("explain", 1, "align/S7").stdout) < 10_000
    exit_report = cluster.get_json("logs", 1, "align/S7")["last_report"]["exit"]
    assert (exit_report["outcome"], exit_report["exit_code"]) == ("failed", 42)
    assert exit_report["stderr_tail"].endswith("100000\nlast \ufffdwords\n")


def test_truncated_report_with_multibyte_names_is_restored(cluster):
    outputs = ["é" * 100 + f"{index:02}" for index in range(40)]
    outputs[0] = "first"
    cluster.run("run", cluster.write_job([{"name": "t", "command": "exit 3", "outputs": outputs}]), exit_code=1)
    cluster.kill_scheduler()
    cluster.start_scheduler()
    assert cluster.get_json("logs", 1, "t")["last_report"]["spec"]["output_names"][-2].endswith("...")


def test_failure_that_names_a_non_utf8_file_is_reported(cluster):
    task = {"name": "t", "command": r"mkdir out/d; mkfifo out/d/$'name\xff'", "outputs": ["d"], "retries": 0}
    assert "name\ufffd" in cluster.run("run", cluster.write_job([task]), exit_code=1).stderr


def test_logs_name_the_signal(cluster):
    cluster.run("run", cluster.write_job([{"name": "t", "command": "kill -USR1 $$", "retries": 0}]), exit_code=1)
    assert re.search("Signal: +10", cluster.run("logs", 1, "t").stdout)


def test_logs_follow_running_task(cluster, tmp_path):
    job_id = cluster.submit([{"name": "t", "command": f"echo one; {make_wait_command(tmp_path / 'go')}; echo two >&2"}])
    cluster.wait_for_task(job_id, "t", "running")
    logs = cluster.spawn("logs", "logs", job_id, "t")
    wait_until(lambda: cluster.read_log("logs") == "one\n")
    assert cluster.run("logs", job_id, "t", "--no-follow").stdout == "one\n"
    assert cluster.get_json("logs", job_id, "t")["last_report"]["exit"]["stdout_tail"] == "one\n"
    (tmp_path / "go").touch()
    assert logs.wait(TIMEOUT_SECONDS) == 0
    assert cluster.read_log("logs") == "one\ntwo\n"


def test_keep_logs_delivers_full_logs(cluster, results):
    job = [{"name": "t", "command": "seq 5000; echo warning >&2", "keep_logs": True}]
    cluster.run("run", cluster.write_job(job), "--results", results)
    assert sorted(read_tree(results).values()) == ["".join(f"{n}\n" for n in range(1, 5001)), "warning\n"]


def test_explain_and_objects_name_what_is_awaited(cluster, tmp_path):
    job_id = cluster.submit(
        [
            {"name": "fast", "command": "echo > out/x", "outputs": ["x"]},
            {"name": "slow", "command": make_wait_command(tmp_path / "never"), "outputs": ["x"]},
            {"name": "join", "command": "true", "inputs": ["fast/x", "slow/x"]},
        ]
    )
    cluster.wait_for_task(job_id, "fast", "finished")
    text = cluster.run("explain", job_id, "join").stdout
    assert "slow/x" in text and "fast/x" not in text
    (stored,) = cluster.get_json("objects", job_id, "--state", "stored")
    assert (stored["name"], stored["size_bytes"], stored["needed_by"]) == ("fast/x", 1, ["join"])
    assert cluster.get_tasks(job_id)["fast"]["worker"] in stored["holders"]
    assert "no task named other" in cluster.run("explain", job_id, "other", exit_code=1).stderr


def test_explain_gives_the_costs_of_a_queued_task(start_cluster, tmp_path):
    cluster = start_cluster(worker_count=1, cpus=1)
    readers = [{"name": name, "command": make_wait_command(tmp_path / "never"), "inputs": ["make/x"]} for name in "ab"]
    job_id = cluster.submit([{"name": "make", "command": "echo > out/x", "outputs": ["x"]}, *readers])
    (queued,) = wait_until(
        lambda: [t for t in cluster.get_json("tasks", job_id, "--state", "ready") if t["name"] != "make"]
    )
    text = cluster.run("explain", job_id, queued["name"]).stdout
    assert "it is placed on worker worker-0" in text
    assert re.search(r"It waits for a slot: worker worker-0 lacks 0 B .* No other worker is idle", text)


def test_explain_and_status_predict_the_end_of_a_limited_array(start_cluster):
    cluster = start_cluster(worker_count=1, cpus=4)
    job_id = cluster.submit(f"""
[axes]
index = {[str(index) for index in range(600)]}
[tasks.step]
for = ["index"]
command = "sleep 1"
max_concurrent = 1
""")
    assert wait_until(lambda: cluster.get_status(job_id)["eta_seconds"]) > 500
    assert re.search(r"should finish in about \d+ ?m", cluster.run("explain", job_id, "step/599").stdout)


def test_explain_says_why_task_was_rerun(start_cluster):
    cluster = start_cluster(worker_count=1, cpus=1, scheduler_arguments=["--lease", "2s"])
    job_id = cluster.submit(
        [
            {"name": "producer", "command": "echo > out/x", "outputs": ["x"]},
            {"name": "consumer", "command": "true", "inputs": ["producer/x"], "cpus": 2},
        ]
    )
    cluster.wait_for_task(job_id, "producer", "finished")
    cluster.workers["worker-0"].kill()
    cluster.start_worker(cpus=2)
    cluster.run("wait", job_id)
    assert re.search("rerun: .*producer/x", cluster.run("explain", job_id, "producer").stdout)
    assert [event["task"] for event in cluster.get_json("events", job_id, "--kind", "rerun")] == ["producer"]


def test_listings_filter_and_page(start_cluster):
    cluster = start_cluster(worker_count=0)
    cluster.run("submit", "--array", "1-25000", "--", "true")
    names = [f"array/{index}" for index in range(1, 25001)]
    assert list(cluster.get_tasks(1)) == names
    assert cluster.get_json("tasks", 1, "--state", "finished") == []

    listed, offset = [], 0
    while offset is not None:
        result = cluster.run("tasks", 1, "--prefix", "array/249", "--limit", 50, "--offset", offset)
        listed += [line.split()[0] for line in result.stdout.splitlines()[1:]]
        offset = match[1] if (match := re.search(r"--offset (\d+)", result.stderr)) else None
    assert listed == [name for name in names if name.startswith("array/249")]
    assert len(cluster.run("tasks", 1).stdout.splitlines()) == 1001

    cluster.run("cancel", cluster.submit([{"name": "t", "command": "true"}]))
    assert [job["id"] for job in cluster.get_json("jobs", "--state", "cancelled")] == [2]
    assert [job["id"] for job in cluster.get_json("jobs", "--limit", 1)] == [1]
