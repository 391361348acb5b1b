"""A real S3 server on loopback, with dummy credentials.

As a program, it serves the C++ tests: `object_store.py minio|seaweedfs DIRECTORY` prints the endpoints of the server,
of a FaultyProxy and of one with TLS. It ends with its standard input.
"""

import contextlib
import functools
import json
import os
import subprocess
import sys
import uuid
from pathlib import Path
from typing import Any

from faulty_proxy import FaultyProxy, create_certificate
from harness import REPOSITORY, reserve_port, wait_until

SERVER_DIRECTORY = Path(os.environ.get("HANDOFF_TEST_SERVERS") or REPOSITORY / "build-servers")
PROGRAMS = {"minio": SERVER_DIRECTORY / "bin/minio", "seaweedfs": SERVER_DIRECTORY / "bin/weed"}
ACCESS_KEY = "dummyaccess"
SECRET_KEY = "dummysecret"


def make_environment(endpoint: str) -> dict[str, str]:
    """Returns the variables with which handoff reaches `endpoint`."""
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ENDPOINT_URL_S3": endpoint,
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_SESSION_TOKEN": "",
        "HANDOFF_STORAGE": "",
    }


class S3Server:
    """`kind` is a key of PROGRAMS. The data and the log are in `directory`."""

    def __init__(self, kind: str, directory: Path) -> None:
        assert PROGRAMS[kind].exists(), f"{PROGRAMS[kind]} is missing; run packaging/install-test-servers"
        self.directory = directory
        (directory / "data").mkdir(parents=True)
        self._reservations = [reserve_port() for _ in range(1 if kind == "minio" else 8)]
        ports = [reservation.getsockname()[1] for reservation in self._reservations]
        self.port = ports[0]
        self.endpoint = f"http://127.0.0.1:{self.port}"
        self.environment = make_environment(self.endpoint)
        arguments = [f"--address=127.0.0.1:{self.port}", "data"] if kind == "minio" else self._configure_weed(ports)
        # Neither server looks for updates or sends telemetry.
        variables = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY, "HOME": str(directory)}
        variables |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "PATH": os.environ["PATH"]}
        with (directory / "server.log").open("w") as log:
            command = ["setpriv", "--pdeathsig=KILL", str(PROGRAMS[kind]), "server", *arguments]
            self.process = subprocess.Popen(
                command, cwd=directory, env=variables, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        try:
            wait_until(self._is_writable, f"{kind} accepts writes")
        except BaseException:
            self.close()
            raise

    def _configure_weed(self, ports: list[int]) -> list[str]:
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "List", "Write"]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        names = [f"{part}.port{suffix}" for part in ("s3", "master", "volume", "filer") for suffix in ("", ".grpc")]
        return [
            *(f"-{name}={port}" for name, port in zip(names, ports, strict=True)),
            *("-dir=data", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0"),
            *("-s3", "-s3.config=s3.json", "-volume.max=1000", "-master.volumeSizeLimitMB=256"),
            *("-volume.minFreeSpace=0", "-master.electionTimeout=100ms", "-master.heartbeatInterval=50ms"),
            *("-filer.localSocket=filer.socket", "-s3.localSocket=s3.socket"),
        ]

    @functools.cached_property
    def client(self) -> Any:
        """A boto3 client, which shares no code with the program under test."""
        import boto3  # type: ignore[import]
        import botocore.config  # type: ignore[import]

        config = botocore.config.Config(proxies={}, retries={"max_attempts": 0}, max_pool_connections=32)
        session = boto3.Session(ACCESS_KEY, SECRET_KEY, region_name="us-east-1")
        client = session.client("s3", endpoint_url=self.endpoint, config=config)
        # After `Expect: 100-continue` with an empty body, botocore misreads the next response on the connection.
        client.meta.events.register("before-sign.s3", lambda request, **_: request.headers.__delitem__("Expect"))
        return client

    def _is_writable(self) -> bool:
        assert self.process.poll() is None, (self.directory / "server.log").read_text()
        client = self.client
        with contextlib.suppress(Exception):
            client.create_bucket(Bucket="probe")
        with contextlib.suppress(Exception):
            # SeaweedFS accepts one write at once, and the next one only about 20 s after its start.
            return all(client.put_object(Bucket="probe", Key=key, Body=b"probe") for key in ("first", "second"))
        return False

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        for reservation in self._reservations:
            for socket_path in Path("/tmp").glob(f"seaweedfs-*-grpc-{reservation.getsockname()[1]}.sock"):
                socket_path.unlink()
            reservation.close()


class Bucket:
    """A new bucket. Its methods go directly to the server, and `environment` leads through `proxy`."""

    def __init__(self, server: S3Server, existing_name: str | None = None) -> None:
        self.server = server
        self.name = existing_name or f"bucket-{uuid.uuid4().hex[:12]}"
        self.url = f"s3://{self.name}"
        if not existing_name:
            server.client.create_bucket(Bucket=self.name)
        self.proxy = FaultyProxy(server.port)
        self.environment = make_environment(self.proxy.endpoint)

    def put_object(self, key: str, contents: bytes | str) -> None:
        self.server.client.put_object(Bucket=self.name, Key=key, Body=contents)

    def get_object(self, key: str) -> bytes:
        return bytes(self.server.client.get_object(Bucket=self.name, Key=key)["Body"].read())

    def delete_object(self, key: str) -> None:
        self.server.client.delete_object(Bucket=self.name, Key=key)

    def list_keys(self, prefix: str = "") -> list[str]:
        pages = self.server.client.get_paginator("list_objects_v2").paginate(Bucket=self.name, Prefix=prefix)
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]

    def list_incomplete_uploads(self) -> list[str]:
        uploads = self.server.client.list_multipart_uploads(Bucket=self.name).get("Uploads", [])
        return [upload["Key"] for upload in uploads]

    def read_tree(self, prefix: str) -> dict[str, str]:
        """Like harness.read_tree. `prefix` ends with a slash."""
        names = [key.removeprefix(prefix) for key in self.list_keys(prefix)]
        return {name: self.get_object(prefix + name).decode() for name in names if not name.startswith(".")}

    def allow_anonymous_reads(self) -> str:
        """Returns the bucket's http:// URL through the proxy. Needs MinIO."""
        statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject"}
        policy = {"Version": "2012-10-17", "Statement": [{**statement, "Resource": f"arn:aws:s3:::{self.name}/*"}]}
        self.server.client.put_bucket_policy(Bucket=self.name, Policy=json.dumps(policy))
        return f"{self.proxy.endpoint}/{self.name}"

    def close(self) -> None:
        self.proxy.close()


def serve_until_end_of_input(kind: str, directory: Path) -> None:
    with contextlib.closing(S3Server(kind, directory)) as server:
        bucket = Bucket(server, "probe")
        if kind == "minio":
            bucket.allow_anonymous_reads()
        tls_proxy = FaultyProxy(server.port, create_certificate(directory))
        bucket.proxy.tunnel_port = tls_proxy.port
        print(bucket.name, server.endpoint, bucket.proxy.endpoint, tls_proxy.endpoint, flush=True)
        sys.stdin.read()


if __name__ == "__main__":
    serve_until_end_of_input(sys.argv[1], Path(sys.argv[2]))
