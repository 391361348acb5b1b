"""A resume keeps the results of an external input that has other bytes, but the same size and modification time.

Its version has only those two, and no job records a checksum of it. With --control, the file gets a new time.

Duration: 3 s
"""

import os

from scenario import IS_CONTROL, make_task, read_tree, run_scenario


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    path, results = cluster.directory / "sequence.fa", cluster.directory / "results"
    job = [{"external": {"fasta": str(path)}}, make_task("call", "cat in/external/fasta > out/x", "external/fasta")]
    for index, text in enumerate(["AAAA", "CCCC"]):
        path.write_text(text)
        os.utime(path, (0, 1_600_000_000 + index * IS_CONTROL))
        options = ["--results", results, "--resume", "--verify"]
        exit_code = cluster.run("run", cluster.write_job(job), *options, exit_code=None if index else 0).returncode
    if exit_code == 0 and read_tree(results) != {"call/x": "CCCC"}:
        return "--resume --verify exited with 0 and kept the result of the earlier bytes"


run_scenario(show_bug)
