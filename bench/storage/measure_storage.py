#!/usr/bin/python3
"""Times exports and downloads of one large object alternately with rclone, on a MinIO of its own on loopback.

Needs build/storage_bench, packaging/install-test-servers, and xxh128sum and rclone on PATH.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/integration"))
from harness import REPOSITORY  # noqa: E402
from object_store import ACCESS_KEY, SECRET_KEY, Bucket, S3Server  # noqa: E402

PROGRAM = REPOSITORY / "build/storage_bench"


def compute_checksum(path: Path) -> str:
    return subprocess.run(["xxh128sum", path], check=True, capture_output=True, text=True).stdout.split()[0]


def time_command(label: str, command: list[str | Path], environment: dict[str, str], size_bytes: int) -> None:
    start_time = time.monotonic()
    process = subprocess.Popen(command, env=environment)
    _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start_time
    if status != 0:
        sys.exit(f"{label} has failed with wait_status={status}")
    figures = f"{size_bytes / seconds / 1e6:6.0f} MB/s {usage.ru_utime + usage.ru_stime:6.1f} CPU s"
    print(f"{label:24} {figures} {usage.ru_maxrss / 1024:5.0f} MiB", flush=True)


def compare_programs(bucket: Bucket, directory: Path, size_mib: int, repeat_count: int) -> None:
    source, copy = directory / "source", directory / "copy"
    with source.open("wb") as file:
        for _ in range(size_mib):
            file.write(os.urandom(1 << 20))
    checksum = compute_checksum(source)
    remote = {"TYPE": "s3", "PROVIDER": "Minio", "ENDPOINT": bucket.server.endpoint, "NO_CHECK_BUCKET": "true"}
    remote |= {"ACCESS_KEY_ID": ACCESS_KEY, "SECRET_ACCESS_KEY": SECRET_KEY}
    environment = {f"RCLONE_CONFIG_MINIO_{name}": value for name, value in remote.items()} | bucket.server.environment
    rclone = [shutil.which("rclone") or sys.exit("rclone is not on PATH"), "--config=/dev/null", "copyto"]
    # As many connections and as large parts as handoff's, and no pass over the file for its MD5.
    tuned_rclone = [*rclone, "--s3-upload-concurrency=8", "--s3-chunk-size=8M", "--s3-disable-checksum"]
    tuned_rclone += ["--multi-thread-streams=8", "--ignore-checksum"]
    remote_path = f"minio:{bucket.name}/task/out"
    commands: dict[str, list[list[str | Path]]] = {
        "handoff": [
            [PROGRAM, "export", bucket.url, source, checksum],
            [PROGRAM, "download", f"{bucket.url}/task/out", copy],
        ],
        "rclone": [[*rclone, source, remote_path], [*rclone, remote_path, copy]],
        "tuned rclone": [[*tuned_rclone, source, remote_path], [*tuned_rclone, remote_path, copy]],
    }
    for _ in range(repeat_count):
        for name, (upload, download) in commands.items():
            time_command(f"{name} upload", upload, environment, size_mib << 20)
            time_command(f"{name} download", download, environment, size_mib << 20)
            if compute_checksum(copy) != checksum:
                sys.exit(f"the copy of {name} differs from its source")
            copy.unlink()
            for key in bucket.list_keys():
                bucket.delete_object(key)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=2048)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", default="/dev/shm", help="for the files and the server's data")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory) as directory,
        closing(S3Server("minio", Path(directory))) as server,
        closing(Bucket(server)) as bucket,
    ):
        compare_programs(bucket, Path(directory), options.size_mib, options.repeats)


if __name__ == "__main__":
    main()
