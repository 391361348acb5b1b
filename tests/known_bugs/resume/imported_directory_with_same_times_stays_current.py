"""A resume keeps the results of an imported directory in which a file has other bytes, but the same size and time.

The version of a `file://` import has only sizes and modification times. With --control, the file gets a new time.

Duration: 3 s
"""

import os

from scenario import IS_CONTROL, make_task, read_tree, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    path = cluster.directory / "reference/sequence.fa"
    path.parent.mkdir()
    job = [
        {"files": {"reference": f"file://{path.parent}/"}},
        make_task("call", "cp in/files/reference/sequence.fa out/x", "files/reference"),
    ]
    for index, text in enumerate(["AAAA", "CCCC"]):
        path.write_text(text)
        os.utime(path, (0, 1_600_000_000 + index * IS_CONTROL))
        options = ["--results", cluster.directory / "results", "--resume", "--verify"]
        exit_code = cluster.run("run", cluster.write_job(job), *options, exit_code=None if index else 0).returncode
    if exit_code == 0 and read_tree(cluster.directory / "results") != {"call/x": "CCCC"}:
        return "--resume --verify exited with 0 and kept the result of the earlier bytes"


run_scenario(show_bug)
