"""--resume exits with 0 although the quality check has never run on the bytes that the result was made from.

`split` is nondeterministic. Run 1: the check passes and `call` fails. Run 2, with --only call: `split` writes bytes
that the check rejects, and `call` delivers them. Run 3, a plain --resume, must run the check again.
No process is killed. With --control, run 2 has no --only.
"""

from local_cluster import IS_CONTROL, Cluster, run_scenario


def run_test():
    with Cluster() as cluster:
        cluster.start_worker("a")
        job_file = cluster.write_job(
            "job",
            {},
            {
                "name": "split",
                "array": "split",
                "outputs": ["o"],
                "command": 'echo run >> "$SHARED/split_runs"; '
                'if [ $(wc -l < "$SHARED/split_runs") = 1 ]; then echo good; else echo bad; fi > out/o',
            },
            {
                "name": "check",
                "array": "check",
                "inputs": ["split/o"],
                "retries": 0,
                "command": 'cat in/split/o >> "$SHARED/checked"; grep -q good in/split/o',
            },
            {
                "name": "call",
                "array": "call",
                "inputs": ["split/o"],
                "outputs": ["o"],
                "results": ["o"],
                "retries": 0,
                "command": 'test -e "$SHARED/license"; cp in/split/o out/o',
            },
        )
        command = ["run", job_file, "--results", "out", "--resume"]
        print("run 1: exit_code =", cluster.run(*command).returncode)
        cluster.write_file("license")
        second = cluster.run(*command, *([] if IS_CONTROL else ["--only", "call"]))
        print("run 2: exit_code =", second.returncode, second.stderr.strip().splitlines())
        third = cluster.run(*command)
        result, checked = cluster.read_file("out/call/o").strip(), cluster.read_file("checked").split()
        print(f"run 3: exit_code = {third.returncode}, result = {result!r}, the check has read {checked}")
        if third.returncode == 0 and result not in checked:
            return f"--resume exited with 0 and result={result!r}, but the check has only read {checked}"


run_scenario(run_test)
