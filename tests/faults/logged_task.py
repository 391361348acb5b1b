"""The command of every task in a checked workload, and the self-describing format of its outputs.

An object is a JSON header line followed by bytes derived from that header, so a reader can verify it alone. The header
names the attempt of every nondeterministic ancestor (`versions`) and every error seen upstream. A result therefore
shows mixed or corrupt inputs even if the log of the worker that read them is lost. Its `lineage` is a hash of the
revisions of the commands and files upstream, which shows whether it is outdated.

Usage: logged_task.py SPEC_JSON. Records go to $HISTORY_DIRECTORY/$HANDOFF_WORKER.tasks.history.
"""

import hashlib
import json
import os
import shutil
import sys
import time
from typing import Any

Record = dict[str, Any]

TICK_SECONDS = 0.1
DIRECTORY_SUFFIX = ".d"
DIRECTORY_MEMBERS = ("first", "nested/second")
# Objects of a resumable workload outlive their job, so their headers name an attempt as job_id * JOB_STRIDE + attempt.
JOB_STRIDE = 1000
# An upper bound of an object's header, and of the padding in a directory's archive.
HEADER_BYTES = 10_000


def get_time() -> float:
    """Returns Unix time. With $HISTORY_BOOT_TIME, the Unix time of the boot, it is immune to steps of the clock."""
    boot_time = os.environ.get("HISTORY_BOOT_TIME")
    return time.time() if boot_time is None else float(boot_time) + time.clock_gettime(time.CLOCK_BOOTTIME)


def append_record(path: str | os.PathLike[str], kind: str, **fields: Any) -> None:
    """Appends one line with one write, so that processes can share `path`."""
    line = json.dumps({"kind": kind, "time": round(get_time(), 3), **fields}, separators=(",", ":"))
    with open(path, "ab", buffering=0) as log:
        log.write(line.encode() + b"\n")


def encode_object(header: Record) -> bytes:
    line = json.dumps(header, sort_keys=True).encode() + b"\n"
    block = hashlib.shake_128(line).digest(65521)  # A prime length, so that a misplaced chunk does not match.
    size: int = header["size"]
    return line + (block * (size // len(block) + 1))[:size]


def list_object_files(path: str) -> list[str]:
    return [f"{path}/{member}" for member in DIRECTORY_MEMBERS] if path.endswith(DIRECTORY_SUFFIX) else [path]


def compute_disk_bytes(spec: Record) -> int:
    """Returns an upper bound of the bytes that the task adds to its sandbox."""
    total_bytes = 0
    for name, size in spec["outputs"].items():
        file_count = len(list_object_files(name))
        # Each of the two puts copies an output, and a directory is stored as an archive.
        total_bytes += (size + HEADER_BYTES) * file_count * (3 if spec["uses_put"] else file_count)
    return total_bytes


def make_header(workload: str, name: str, size: int, **fields: Any) -> Record:
    defaults = {"attempt": 0, "versions": {}, "lineage": "", "errors": []}
    return {"workload": workload, "name": name, "size": size, **defaults, **fields}


def compute_lineage(name: str, revision: int, input_lineages: list[str]) -> str:
    return hashlib.sha1(json.dumps([name, revision, input_lineages]).encode()).hexdigest()[:12]


def write_object(path: str, header: Record) -> None:
    content = encode_object(header)
    for file_path in list_object_files(path):
        os.makedirs(os.path.dirname(file_path), exist_ok=True)
        with open(file_path, "wb") as file:
            file.write(content)


def read_object(path: str, workload: str, name: str) -> Record:
    """Returns the header of the object at `path`. Its `errors` say if it is not an intact object called `name`."""
    try:
        contents = set()
        for file_path in list_object_files(path):
            with open(file_path, "rb") as file:
                contents.add(file.read())
        content = contents.pop()
        header: Record = json.loads(content[: content.index(b"\n")])
        if contents or content != encode_object(header):
            raise ValueError("the bytes do not match the header")
        if (header["workload"], header["name"]) != (workload, name):
            raise ValueError(f"it is {header['name']} of workload {header['workload']}")
    except (OSError, ValueError, KeyError, TypeError) as error:
        return make_header(workload, name, 0, errors=[f"{name} is corrupt: {error}"])
    return {**header, "checksum": hashlib.sha1(content).hexdigest()[:12]}


def merge_headers(headers: list[Record]) -> tuple[dict[str, int], dict[str, int], list[str]]:
    """Returns the versions of all ancestors, the attempts of nondeterministic producers, and the errors."""
    versions: dict[str, int] = {}
    attempts: dict[str, int] = {}
    errors = {error for header in headers for error in header["errors"]}
    for header in headers:
        producer = {header["name"].rpartition("/")[0]: header["attempt"]} if header["attempt"] else {}
        for merged, added in ((versions, header["versions"]), (attempts, producer)):
            for task, attempt in added.items():
                if merged.setdefault(task, attempt) != attempt:
                    errors.add(f"attempts {merged[task]} and {attempt} of {task} are mixed")
    return versions, attempts, sorted(errors)


def put_output(name: str, path: str) -> int:
    # LeakSanitizer hangs at exit if the SIGCONT that thaws the task discards the SIGSTOP of its ptrace attach.
    environment = {**os.environ, "LSAN_OPTIONS": "detect_leaks=0"}
    # ThreadSanitizer writes 512 KiB to TMPDIR at its start, which in the sandbox would exceed compute_disk_bytes.
    environment["TMPDIR"] = "/tmp"
    return os.spawnvpe(os.P_WAIT, "handoff", ["handoff", "put", name, path], environment)


def list_job_entries(job_id: int) -> list[str]:
    """Returns the entries of the worker's jobs/ directory, which is an ancestor of the sandbox."""
    worker_directory, separator, _ = os.environ["HANDOFF_PUT_DIRECTORY"].rpartition(f"/jobs/{job_id}/")
    return os.listdir(f"{worker_directory}/jobs") if separator else []


def run_task(spec: Record) -> int:
    workload, task, worker = spec["workload"], os.environ["HANDOFF_TASK_NAME"], os.environ["HANDOFF_WORKER"]
    attempt, job_id = int(os.environ["HANDOFF_ATTEMPT"]), int(os.environ["HANDOFF_JOB_ID"])
    version = attempt + (job_id * JOB_STRIDE if spec["is_resumable"] else 0)
    log_path = f"{os.environ['HISTORY_DIRECTORY']}/{worker}.tasks.history"
    identity = f"{workload} {task} {attempt} {os.getpid()}"
    append_record(log_path, "start", id=identity, worker=worker, job=job_id, job_entries=list_job_entries(job_id))

    def read_inputs() -> list[Record]:
        return [read_object(f"in/{name}", workload, name) for name in spec["inputs"]]

    headers = read_inputs()
    versions, attempts, errors = merge_headers(headers)
    checksum = hashlib.sha1(json.dumps(headers).encode()).hexdigest()[:12]
    append_record(log_path, "read", id=identity, versions=versions, attempts=attempts, errors=errors, checksum=checksum)

    def pause(seconds: float) -> None:
        time.sleep(seconds)
        append_record(log_path, "tick", id=identity)

    for index in range(int(spec["seconds"] / TICK_SECONDS + 0.999)):
        pause(min(TICK_SECONDS, spec["seconds"] - index * TICK_SECONDS))
    while spec["gate"] and not os.path.exists(spec["gate"]):
        pause(TICK_SECONDS)
    if spec["gate"] and read_inputs() != headers:
        errors.append(f"an input of {task} changed while attempt {attempt} ran")

    is_failing = attempt <= spec["failure_count"]
    if is_failing:
        errors.append(f"the failed attempt {attempt} of {task} wrote this")
    if spec["is_random"] and spec["rerun"] != "equivalent":
        versions[task] = version
    lineage = compute_lineage(task, spec["revision"], [header["lineage"] for header in headers])
    append_record(log_path, "write", id=identity, disk_bytes=compute_disk_bytes(spec))
    for name, size in spec["outputs"].items():
        header = make_header(workload, f"{task}/{name}", size, versions=versions, lineage=lineage, errors=errors)
        header["attempt"] = version if spec["is_random"] else 0
        write_object(f"out/{name}", header)
        if spec["uses_put"]:
            if put_output(name, f"out/{name}") != 0:
                append_record(log_path, "put_failed", id=identity)
                return 1
            # A write to the source itself would fail the attempt, so other bytes replace it.
            if name.endswith(DIRECTORY_SUFFIX):
                shutil.rmtree(f"out/{name}")
            else:
                os.unlink(f"out/{name}")
            write_object(f"out/{name}", {**header, "errors": [f"{task}/{name} was written after its put"]})
            if put_output(name, f"out/{name}") == 0:
                append_record(log_path, "second_put", id=identity)
    append_record(log_path, "end", id=identity, exit_code=int(is_failing))
    return int(is_failing)


if __name__ == "__main__":
    sys.exit(run_task(json.loads(sys.argv[1])))
