"""An HTTP proxy in front of a test's own server on loopback, which records requests and injects faults."""

import contextlib
import http.client
import json
import random
import re
import select
import socket
import ssl
import subprocess
import threading
import time
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, Literal

Action = Literal["error", "reset", "lose_reply", "truncate", "corrupt", "delay", "hold", "ignore_range"]


@dataclass
class Fault:
    """
    error:        Answers with `status`, the S3 error `code` and `headers`, without forwarding the request.
    reset:        Closes the connection without forwarding the request.
    lose_reply:   Forwards the request, and then closes the connection.
    truncate:     Closes the connection after half of the response's body.
    corrupt:      Flips a bit of the request's body, or else of the response's.
    delay:        Waits for a random time of up to `seconds` before it forwards the request.
    hold:         Forwards the request only once the fault is removed from FaultyProxy.faults.
    ignore_range: Forwards the request without its Range header.
    """

    action: Action
    pattern: str = ""  # A regular expression that is searched in "METHOD TARGET".
    count: float = float("inf")  # Of the requests that it may still affect.
    probability: float = 1.0
    status: int = 503
    code: str = "SlowDown"
    headers: dict[str, str] = field(default_factory=dict)
    seconds: float = 0.0
    hit_count: int = 0


def create_certificate(directory: Path) -> Path:
    """Returns a file with a self-signed certificate for 127.0.0.1 and storage.test, and its key."""
    path = directory / "certificate.pem"
    command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-days", "2", "-subj", "/CN=storage.test"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1,DNS:storage.test", "-keyout", "-"]
    path.write_bytes(subprocess.run(command, check=True, capture_output=True).stdout)
    return path


def flip_bit(body: bytes) -> bytes:
    return bytes([body[0] ^ 1]) + body[1:] if body else body


class FaultyProxy(ThreadingHTTPServer):
    """Another process sets `faults` with PUT /_faults and a JSON list, and takes `requests` with GET /_requests."""

    request_queue_size = 256

    def __init__(self, upstream_port: int, certificate: Path | None = None, seed: int = 0) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.upstream_port = upstream_port
        self.tunnel_port = 0  # CONNECT leads to this loopback port, whatever host it names.
        self.port = self.server_address[1]
        self.endpoint = f"{'https' if certificate else 'http'}://127.0.0.1:{self.port}"
        self.faults: list[Fault] = []  # The first one that matches applies.
        self.requests: list[str] = []  # "METHOD TARGET", in the order of their arrival.
        self.connection_count = 0
        self.random = random.Random(seed)
        self._lock = threading.Lock()
        if certificate:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate)
            self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def choose_fault(self, request: str) -> Fault | None:
        with self._lock:
            self.requests.append(request)
            for fault in self.faults:
                if fault.count > 0 and re.search(fault.pattern, request) and self.random.random() < fault.probability:
                    fault.count -= 1
                    fault.hit_count += 1
                    return fault
        return None

    def close(self) -> None:
        self.faults = [Fault("reset")]
        self.shutdown()
        self.socket.close()


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: FaultyProxy

    def handle(self) -> None:
        self.server.connection_count += 1
        self.upstream = http.client.HTTPConnection("127.0.0.1", self.server.upstream_port)
        with contextlib.closing(self.upstream), contextlib.suppress(OSError, http.client.HTTPException):
            super().handle()

    def log_message(self, *arguments: Any) -> None:
        pass

    def send_reply(self, status: int, headers: dict[str, str], body: bytes, sent_bytes: int | None = None) -> None:
        self.send_response_only(status)
        for name, value in ({"content-length": str(len(body))} | headers).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body[:sent_bytes])

    def forward_request(self, body: bytes, action: Action | None) -> None:
        if action == "ignore_range":
            del self.headers["Range"]
        self.upstream.putrequest(self.command, self.path, skip_host=True, skip_accept_encoding=True)
        for name, value in self.headers.items():
            self.upstream.putheader(name, value)
        self.upstream.endheaders(flip_bit(body) if action == "corrupt" else body)
        response = self.upstream.getresponse()
        reply = flip_bit(response.read()) if action == "corrupt" and not body else response.read()
        headers = {name.lower(): value for name, value in response.getheaders() if name != "Transfer-Encoding"}
        if action != "lose_reply":
            self.send_reply(response.status, headers, reply, len(reply) // 2 if action == "truncate" else None)

    def answer_request(self) -> None:
        size_bytes = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(size_bytes)
        if len(body) < size_bytes:
            raise ConnectionError("the client has closed the connection during its request")
        if self.path == "/_faults":
            self.server.faults = [Fault(**fields) for fields in json.loads(body)]
            return self.send_reply(200, {}, b"")
        if self.path == "/_requests":
            requests, self.server.requests = self.server.requests, []
            headers = {"connection-count": str(self.server.connection_count)}
            return self.send_reply(200, headers, "\n".join(requests).encode())
        fault = self.server.choose_fault(f"{self.command} {self.path}")
        if fault is None:
            return self.forward_request(body, None)
        time.sleep(self.server.random.uniform(0, fault.seconds))
        while fault.action == "hold" and any(fault is other for other in self.server.faults):
            time.sleep(0.01)
        if fault.action == "error":
            error = f"<Error><Code>{fault.code}</Code><Message>An injected fault.</Message></Error>"
            self.send_reply(fault.status, fault.headers, error.encode())
        elif fault.action != "reset":
            self.forward_request(body, fault.action)
        self.close_connection |= fault.action in ("reset", "lose_reply", "truncate")

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer_request

    def do_CONNECT(self) -> None:
        self.server.requests.append(f"CONNECT {self.path}")
        self.close_connection = True
        with socket.create_connection(("127.0.0.1", self.server.tunnel_port)) as target:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            while True:
                source = select.select([self.connection, target], [], [])[0][0]
                if not (chunk := source.recv(1 << 16)):
                    return
                (self.connection if source is target else target).sendall(chunk)
