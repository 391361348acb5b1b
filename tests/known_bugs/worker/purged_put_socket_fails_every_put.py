"""After a scratch cleaner has emptied the directory of an idle worker, every `handoff put` on it fails its task.

With --control, the task writes its output to out/, which works after the same purge.

Duration: 5 s
"""

import subprocess

from scenario import BINARY, IS_CONTROL, make_task, read_tree, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    worker = cluster.start_worker()
    worker.wait_for_saved_identity()
    subprocess.run(["find", worker.directory, "-mindepth", "1", "-delete"], check=True)
    command = "echo saved > out/x" if IS_CONTROL else f"echo saved | {BINARY} put x -"
    results = cluster.directory / "results"
    job = cluster.write_job([make_task("write", command, retries=3)], adds_external_table=True)
    client = cluster.run("run", job, "--results", results, exit_code=None)
    if client.returncode != 0 or read_tree(results) != {"write/x": "saved\n"}:
        print(client.stderr)
        return f"the job had exit_code={client.returncode}, and the worker is {cluster.get_json('workers')[0]['state']}"


run_scenario(show_bug)
