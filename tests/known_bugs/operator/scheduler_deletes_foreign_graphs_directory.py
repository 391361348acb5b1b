"""The first start of a scheduler recursively deletes everything in an existing STATE/graphs.

docs/deployment.md allows a state directory that "also holds other files". A project directory with plots in graphs/
loses them without a message. A worker refuses an unknown non-empty jobs/ in the same situation.

--control: the user's files are in plots/ instead of graphs/.
"""

from harness import IS_CONTROL, Cluster, list_files, report_verdict, run_script, stop_process


def main():
    name = "plots" if IS_CONTROL else "graphs"
    with Cluster() as cluster:
        for path in ["notes.txt", f"{name}/coverage.png", f"{name}/pangenome/chr1.gfa"]:
            cluster.write_file(f"project/{path}", "the user's data\n")
        expected = list_files(cluster.root / "project")
        stop_process(cluster.start_scheduler("project"))
        deleted = sorted(set(expected) - set(list_files(cluster.root / "project")))
        print(cluster.read_log("scheduler"), end="")
    return report_verdict(bool(deleted), f"files that the scheduler deleted: {deleted}")


run_script(main)
