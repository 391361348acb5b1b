"""Small images made of this machine's programs, and a registry on loopback that serves them."""

import gzip
import hashlib
import io
import json
import platform
import re
import shutil
import subprocess
import tarfile
import threading
from collections.abc import Sequence
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from harness import BINARY

PROGRAMS = ["bash", "cat", "env", "ln", "mkdir", "mktemp", "sleep", "touch"]
MANIFEST_TYPE = "application/vnd.oci.image.manifest.v1+json"


def create_image_directory(directory: Path, label: str, extra_programs: Sequence[str] = ()) -> Path:
    """The image has `label` in /label, and the libraries that a build of handoff with a sanitizer needs."""
    for name in ("bin", "dev", "etc", "proc", "sys", "tmp", "var/tmp"):
        (directory / name).mkdir(parents=True)
    programs = [str(shutil.which(name)) for name in (*PROGRAMS, *extra_programs)]
    for program in programs:
        shutil.copy(program, directory / "bin")
    dependencies = subprocess.run(["ldd", *programs, BINARY], capture_output=True, text=True).stdout
    for library in set(re.findall(r"(/\S+) \(0x", dependencies)):
        target = directory / library.lstrip("/")
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, target)
    (directory / "bin/sh").symlink_to("/bin/bash")
    (directory / "bin/X11").symlink_to(".")  # As in Debian, the links form a cycle.
    (directory / "label").write_text(label + "\n")
    return directory


class Registry:
    """Serves the repository `tools`. Like Docker Hub, it demands a token, which it gives to anyone."""

    def __init__(self) -> None:
        self.contents: dict[str, bytes] = {}  # By tag or digest.
        self.layer_digests: set[str] = set()
        self.layer_download_count = 0
        self.serves_layers = threading.Event()
        self.serves_layers.set()
        registry = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:  # noqa: N802
                status_code, headers, body = registry.answer_request(self)
                self.send_response(status_code)
                for name, value in {"Content-Length": str(len(body)), **headers}.items():
                    self.send_header(name, value)
                self.end_headers()
                if self.command == "GET":
                    self.wfile.write(body)

            do_HEAD = do_GET  # noqa: N815

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.authority = f"127.0.0.1:{self._server.server_port}"
        self.url = f"docker://{self.authority}/tools"
        threading.Thread(target=self._server.serve_forever, args=(0.02,)).start()

    def close(self) -> None:
        self.serves_layers.set()
        self._server.shutdown()
        self._server.server_close()

    def push_image(self, tag: str, directory: Path, variables: tuple[str, ...] = ()) -> str:
        """Returns the digest of the manifest."""
        layer = io.BytesIO()
        with tarfile.open(fileobj=layer, mode="w") as archive:
            archive.add(directory, ".")
        config = {
            "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()],
            "os": "linux",
            "config": {"Env": ["PATH=/bin", *variables]},
            "rootfs": {"type": "layers", "diff_ids": [compute_digest(layer.getvalue())]},
        }
        layer_entry = self._add_blob("layer.v1.tar+gzip", gzip.compress(layer.getvalue(), 1))
        self.layer_digests.add(str(layer_entry["digest"]))
        config_entry = self._add_blob("config.v1+json", json.dumps(config).encode())
        manifest = {"schemaVersion": 2, "mediaType": MANIFEST_TYPE, "config": config_entry, "layers": [layer_entry]}
        text = json.dumps(manifest).encode()
        self.contents[tag] = self.contents[compute_digest(text)] = text
        return compute_digest(text)

    def answer_request(self, request: BaseHTTPRequestHandler) -> tuple[int, dict[str, str], bytes]:
        if request.path.startswith("/token?"):
            return 200, {}, b'{"token": "dummy"}'
        if request.headers["Authorization"] != "Bearer dummy":
            return 401, {"WWW-Authenticate": f'Bearer realm="http://{self.authority}/token",service="test"'}, b""
        if request.path == "/v2/":
            return 200, {}, b"{}"
        name = request.path.rpartition("/")[2]
        if not request.path.startswith("/v2/tools/") or name not in self.contents:
            return 404, {}, b""
        if name in self.layer_digests and request.command == "GET":
            self.layer_download_count += 1
            self.serves_layers.wait()
        body = self.contents[name]
        return 200, {"Content-Type": MANIFEST_TYPE, "Docker-Content-Digest": compute_digest(body)}, body

    def _add_blob(self, media_type: str, content: bytes) -> dict[str, object]:
        digest = compute_digest(content)
        self.contents[digest] = content
        return {"mediaType": f"application/vnd.oci.image.{media_type}", "digest": digest, "size": len(content)}


def compute_digest(content: bytes) -> str:
    return "sha256:" + hashlib.sha256(content).hexdigest()
