"""Faulty storage for the scripts of this directory."""

import contextlib
import subprocess

from object_store import Bucket, S3Server
from scenario import exit_stack

PRIVATE_MOUNTS = ["unshare", "--mount", "--propagation=private"]


def start_bucket(cluster):
    """Must precede the cluster's processes, which get its loopback endpoint and dummy credentials."""
    server = exit_stack.enter_context(contextlib.closing(S3Server("minio", cluster.directory / "minio")))
    bucket = exit_stack.enter_context(contextlib.closing(Bucket(server)))
    cluster.environment |= bucket.environment
    return bucket


@contextlib.contextmanager
def hang_directory(worker, directory):
    """Blocks every access of `worker` to `directory`, as a hard NFS mount does that has lost its server.

    The worker must have been started with the launcher PRIVATE_MOUNTS. The mount's FUSE server never answers.
    """
    with open("/dev/fuse", "r+b", buffering=0) as device:
        options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
        mount = ["mount", "--internal-only", "--types", "fuse", "--options", options, "hung", directory]
        subprocess.run(
            ["nsenter", f"--target={worker.process.pid}", "--mount", *mount], check=True, pass_fds=[device.fileno()]
        )
        yield
