#!/usr/bin/env python3
"""Times `handoff collect` while strace delays each system call on a path, as a busy network file system would."""

import json
import subprocess
import time

from local_cluster import build_parser, start_cluster, wait_until

CALL_SETS = {
    "changes": "mkdir,mkdirat,rename,renameat,renameat2,utimensat",
    "all": "%file,fsync,fdatasync",
}


def main() -> None:
    parser = build_parser(__doc__)
    parser.set_defaults(repeats=3)
    parser.add_argument("--results", type=int, default=400)
    parser.add_argument("--delay-ms", type=int, default=20, help="0 runs without strace")
    parser.add_argument("--calls", choices=CALL_SETS, default="changes")
    arguments = parser.parse_args()
    task: dict[str, object] = {"command": "echo $HANDOFF_TASK_INDEX > out/x", "outputs": ["x"], "results": ["x"]}
    calls = CALL_SETS[arguments.calls]
    tracer = ["strace", "--follow-forks", "--seccomp-bpf", "--output=/dev/null", f"--trace={calls}"]
    tracer.append(f"--inject={calls}:delay_enter={arguments.delay_ms}ms")
    with start_cluster(arguments.binary, "--workers", 4) as cluster:
        for job_id in range(1, arguments.repeats + 1):
            cluster.submit_tasks(*(task | {"name": f"t{index}"} for index in range(arguments.results)))
            wait_until(lambda: str(json.loads(cluster.run_command("jobs", "--json"))[-1]["state"]) == "collecting")
            results = cluster.directory / f"results-{job_id}"
            command = [arguments.binary, "collect", job_id, "--results", results]
            command += ["--access", cluster.directory / "access"]
            start_time = time.monotonic()
            words = [*(tracer if arguments.delay_ms > 0 else []), *map(str, command)]
            subprocess.run(words, check=True, capture_output=True)
            seconds = time.monotonic() - start_time
            if any((results / f"t{index}/x").read_text() != f"{index}\n" for index in range(arguments.results)):
                raise RuntimeError(f"{results} has a wrong result")
            print(f"{seconds:.2f} s", flush=True)


if __name__ == "__main__":
    main()
