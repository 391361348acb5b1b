"""A check that read superseded bytes is recorded as current, so --resume exits with 0 without running it.

split -> stats -> check, and split -> call. After the check has passed, a worker is lost, and `split` reruns with bytes
that the check rejects. Their results are delivered while `stats` is being rolled back, and then the job is cancelled.
With --control, the check reads `split` directly and is the slow task, so the rollback reopens it at once.
"""

import time

from local_cluster import IS_CONTROL, Cluster, run_scenario, wait_for_file_command, wait_until


def run_test():
    with Cluster() as cluster:
        cluster.start_worker("a", "--cpus", 4)
        wait_if_bad = f"if grep -q bad in/*/o; then {wait_for_file_command('resumed')}; fi; "
        job_file = cluster.write_job(
            "job",
            {},
            {
                "name": "split",
                "outputs": ["o", "log"],
                "results": ["log"],
                "command": 'if [ -e "$SHARED/lost" ]; then echo bad; else echo good; fi | tee out/log > out/o',
            },
            {"name": "stats", "inputs": ["split/o"], "outputs": ["o"], "command": wait_if_bad + "cp in/split/o out/o"},
            {
                "name": "check",
                "inputs": ["split/o" if IS_CONTROL else "stats/o"],
                "retries": 0,
                "command": wait_if_bad + 'cat in/*/o >> "$SHARED/checked"; grep -q good in/*/o',
            },
            {
                "name": "call",
                "inputs": ["split/o"],
                "outputs": ["o"],
                "results": ["o"],
                "command": wait_for_file_command("lost") + "; cp in/split/o out/o",
            },
        )
        job_id = cluster.call("submit", job_file, "--results", "out")["id"]
        wait_until(
            lambda: cluster.get_task_state(job_id, "check") == "finished" and cluster.read_file("out/split/log"),
            "the check passes",
        )
        cluster.kill_node("a", with_descendants=False)
        cluster.wait_for_worker("a", "lost")
        cluster.write_file("lost")
        cluster.start_worker("b", "--cpus", 4)
        wait_until(
            lambda: cluster.read_file("out/call/o") == cluster.read_file("out/split/log") == "bad\n",
            "the new results arrive",
        )
        time.sleep(2)
        cluster.call("cancel", job_id)
        print("collect: exit_code =", cluster.run("collect", job_id, "--results", "out").returncode)
        cluster.write_file("resumed")
        resume = cluster.run("run", job_file, "--results", "out", "--resume")
        result, checked = cluster.read_file("out/call/o").strip(), cluster.read_file("checked").split()
        print(f"resume: exit_code = {resume.returncode}, result = {result!r}, the check has read {checked}")
        if resume.returncode == 0 and result not in checked:
            return f"--resume exited with 0 and result={result!r}, but the check has only read {checked}"


run_scenario(run_test)
