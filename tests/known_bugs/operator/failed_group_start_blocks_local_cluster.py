"""A `cluster start --schedulers 3` that fails for lack of etcd leaves the directory unable to start at all.

DIR/access is rewritten with three addresses before the members start. Afterwards a plain start needs etcd too, and
`--schedulers 1` is refused, so the unfinished job does not continue until the access file is repaired by hand.

--control: the failed start is left out.
"""

from harness import IS_CONTROL, Cluster, report_verdict, run_script


def main():
    with Cluster() as cluster:
        (cluster.root / "empty").mkdir()
        cluster.environment["PATH"] = str(cluster.root / "empty")
        start = [
            "cluster",
            "start",
            "--workers",
            1,
            "--cpus",
            1,
            "--directory",
            "cluster",
            "--scheduler-option=--http=off",
        ]
        stop = ["cluster", "stop", "--directory", "cluster"]
        try:
            cluster.run_command(*start, check=True)
            cluster.run_command("submit", "--array", "1", "--", "/bin/sleep", "2", check=True)
            cluster.run_command(*stop, check=True)
            if not IS_CONTROL and cluster.run_command(*start, "--schedulers", 3).returncode == 0:
                raise RuntimeError("the group has started without etcd in PATH")
            for options in ([], ["--schedulers", 1]):
                result = cluster.run_command(*start, *options)
                print(f"start with options={options}: exit code {result.returncode}: {result.stderr.splitlines()[-2:]}")
                if result.returncode == 0:
                    cluster.run_command("wait", 1, check=True)
                    break
        finally:
            cluster.run_command(*stop)
    return report_verdict(result.returncode != 0, f"the last start exited with {result.returncode}")


run_script(main)
