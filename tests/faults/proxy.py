"""A TCP proxy between two loopback ports of one test, which can delay, cut, slow down and corrupt its streams."""

import contextlib
import socket
import threading
import time
from dataclasses import dataclass

CHUNK_BYTES = 1 << 16


@dataclass
class Direction:
    """The settings and the byte count of one direction, shared by all connections."""

    is_held: bool = False  # Bytes and the end of the stream wait, as on a link that drops every packet.
    hold_at_bytes: float = float("inf")  # Likewise once byte_count has reached this.
    bytes_per_second: float = float("inf")
    max_bytes_per_second: float = float("inf")  # The link's own rate, which release() keeps.
    flip_at_bytes: float = float("inf")  # Flips one bit once byte_count has reached this.
    byte_count: int = 0

    def is_blocked(self) -> bool:
        return self.is_held or self.byte_count >= self.hold_at_bytes

    def release(self) -> None:
        self.is_held, self.hold_at_bytes, self.bytes_per_second = False, float("inf"), float("inf")


class Proxy:
    def __init__(self, *server_ports: int) -> None:
        """Each of `server_ports` gets one of `addresses`. They share the settings."""
        self.to_server = Direction()
        self.to_client = Direction()
        self.is_refusing = False
        self.connection_limit_bytes = float("inf")  # A connection ends after this many in one direction.
        self.outage_seconds = 0.0  # New connections are then refused for this long.
        self._outage_end_time = 0.0
        self._listeners = [socket.create_server(("127.0.0.1", 0)) for _ in server_ports]
        self._sockets: set[socket.socket] = set()
        self._lock = threading.Lock()
        self._rate_lock = threading.Lock()
        self.addresses = [f"127.0.0.1:{listener.getsockname()[1]}" for listener in self._listeners]
        self.address = self.addresses[0]
        for arguments in zip(self._listeners, server_ports, strict=True):
            threading.Thread(target=self._accept_connections, args=arguments, daemon=True).start()

    def hold(self) -> None:
        self.to_server.is_held = self.to_client.is_held = True

    def release(self) -> None:
        self.is_refusing = False
        self.to_server.release()
        self.to_client.release()

    def end_outage(self) -> None:
        self.connection_limit_bytes = float("inf")
        self._outage_end_time = 0.0

    def cut_connections(self) -> None:
        """Ends the present connections and discards their held bytes."""
        with self._lock:
            for connection in self._sockets:
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
        self.cut_connections()
        self.release()

    def _accept_connections(self, listener: socket.socket, server_port: int) -> None:
        with listener, contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._forward, args=(listener.accept()[0], server_port), daemon=True).start()

    def _forward(self, client: socket.socket, server_port: int) -> None:
        with client, socket.socket() as server:
            is_refusing = self.is_refusing or time.monotonic() < self._outage_end_time
            if is_refusing or server.connect_ex(("127.0.0.1", server_port)) != 0:
                return
            with self._lock:
                self._sockets |= {client, server}
            replies = threading.Thread(target=self._copy_stream, args=(server, client, self.to_client), daemon=True)
            replies.start()
            self._copy_stream(client, server, self.to_server)
            replies.join()
            with self._lock:
                self._sockets -= {client, server}

    def _copy_stream(self, source: socket.socket, destination: socket.socket, direction: Direction) -> None:
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            sent_bytes = 0
            while sent_bytes < self.connection_limit_bytes:
                data = bytearray(source.recv(CHUNK_BYTES))
                while direction.is_blocked():
                    time.sleep(0.01)
                if not data:
                    break
                direction.byte_count += len(data)
                if direction.byte_count >= direction.flip_at_bytes:
                    direction.flip_at_bytes = float("inf")
                    data[len(data) // 2] ^= 1
                if delay := len(data) / min(direction.bytes_per_second, direction.max_bytes_per_second):
                    with self._rate_lock:
                        time.sleep(delay)
                destination.sendall(data)
                sent_bytes += len(data)
            else:
                self._outage_end_time = time.monotonic() + self.outage_seconds
                source.shutdown(socket.SHUT_RDWR)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
