"""The collector ignores the error of close(2), confirms a truncated result, and exits with 0.

A network file system writes in the background, and reports a full disk or quota at the close or fsync of the descriptor
that wrote. sshfs does that, and shows this bug in about half of the runs. To be deterministic, the script has a small
FUSE file system with the same behavior, which stores at most MAX_FILE_BYTES of each file. cp(1) fails on it.
Expected: `run` fails and the worker keeps the result, or the result is complete.

--control lets the file system report the error from write(2).
Needs /dev/fuse, and root or user namespaces. The mount is private to this process.

Requires: /dev/fuse
"""

import ctypes
import errno
import os
import struct
import subprocess
import sys

from cluster import Cluster

DEFERS_ERRORS = "--control" not in sys.argv
RESULT_BYTES = 100_000
MAX_FILE_BYTES = 60_000
LIBC = ctypes.CDLL(None, use_errno=True)
CLONE_NEWNS, CLONE_NEWUSER, MS_REC, MS_PRIVATE, MNT_DETACH = 0x20000, 0x10000000, 0x4000, 0x40000, 2


def check_call(result):
    if result != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def enter_mount_namespace():
    user_id, group_id = os.getuid(), os.getgid()
    check_call(LIBC.unshare(CLONE_NEWNS | (CLONE_NEWUSER if user_id != 0 else 0)))
    if user_id != 0:
        for name, text in ("setgroups", "deny"), ("uid_map", f"0 {user_id} 1"), ("gid_map", f"0 {group_id} 1"):
            with open(f"/proc/self/{name}", "w") as file:
                file.write(text)
    check_call(LIBC.mount(None, b"/", None, MS_REC | MS_PRIVATE, None))


class PassthroughFileSystem:
    """Serves `root` over the FUSE protocol. Node ids and file handles are descriptors of the backing files."""

    def __init__(self, root):
        self.descriptors = {1: os.open(root, os.O_PATH)}
        self.node_ids = {}
        self.failed_handles = set()

    def encode_attributes(self, node_id):
        status = os.stat(self.descriptors[node_id])
        times = [divmod(time_ns, 10**9) for time_ns in (status.st_atime_ns, status.st_mtime_ns, status.st_ctime_ns)]
        return struct.pack(
            "6Q10I",
            status.st_ino,
            status.st_size,
            status.st_blocks,
            *(time[0] for time in times),
            *(time[1] for time in times),
            status.st_mode,
            status.st_nlink,
            0,
            0,
            0,
            4096,
            0,
        )

    def look_up_entry(self, parent, name):
        descriptor = os.open(name, os.O_PATH | os.O_NOFOLLOW, dir_fd=parent)
        node_id = self.node_ids.setdefault(os.stat(descriptor).st_ino, descriptor)
        self.descriptors[node_id] = node_id
        if node_id != descriptor:
            os.close(descriptor)
        return struct.pack("4Q2I", node_id, 0, 0, 0, 0, 0) + self.encode_attributes(node_id)

    def write_bytes(self, body):
        handle, offset, size_bytes = struct.unpack_from("QQI", body)
        os.pwrite(handle, body[40 : 40 + max(0, min(size_bytes, MAX_FILE_BYTES - offset))], offset)
        if offset + size_bytes > MAX_FILE_BYTES:
            if not DEFERS_ERRORS:
                raise OSError(errno.EDQUOT, "")
            self.failed_handles.add(handle)
        return struct.pack("II", size_bytes, 0)

    def list_entries(self, path, body):
        offset, capacity_bytes = struct.unpack_from("QI", body, 8)
        reply = b""
        for index, name in list(enumerate(sorted(os.listdir(os.fsencode(path))), 1))[offset:]:
            entry = struct.pack("QQII", index, index, len(name), 0) + name + bytes(-len(name) % 8)
            if len(reply + entry) > capacity_bytes:
                break
            reply += entry
        return reply

    def handle_request(self, opcode, node_id, body):
        if opcode == 26:  # INIT, with FUSE_BIG_WRITES.
            return struct.pack("4I2HI", 7, 22, 0, 1 << 5, 0, 0, 128 << 10)
        node = self.descriptors.get(node_id)
        path = f"/proc/self/fd/{node}"
        if opcode == 1:  # LOOKUP
            return self.look_up_entry(node, body[:-1])
        if opcode in (3, 4):  # GETATTR, SETATTR. Only the size is set.
            if opcode == 4 and struct.unpack_from("I", body)[0] & 8:
                os.truncate(path, struct.unpack_from("Q", body, 16)[0])
            return bytes(16) + self.encode_attributes(node_id)
        if opcode == 9:  # MKDIR
            os.mkdir(body[8:-1], dir_fd=node)
            return self.look_up_entry(node, body[8:-1])
        if opcode in (10, 11):  # UNLINK, RMDIR
            (os.unlink if opcode == 10 else os.rmdir)(body[:-1], dir_fd=node)
        elif opcode == 12:  # RENAME
            target_directory = self.descriptors[struct.unpack_from("Q", body)[0]]
            os.rename(*body[8:-1].split(b"\0"), src_dir_fd=node, dst_dir_fd=target_directory)
        elif opcode in (14, 27):  # OPEN, OPENDIR
            return struct.pack("QII", os.open(path, os.O_RDWR if opcode == 14 else os.O_RDONLY), 0, 0)
        elif opcode == 15:  # READ
            handle, offset, size_bytes = struct.unpack_from("QQI", body)
            return os.pread(handle, size_bytes, offset)
        elif opcode == 16:  # WRITE
            return self.write_bytes(body)
        elif opcode in (18, 29):  # RELEASE, RELEASEDIR
            os.close(struct.unpack_from("Q", body)[0])
        elif opcode in (20, 25):  # FSYNC, FLUSH
            if (handle := struct.unpack_from("Q", body)[0]) in self.failed_handles:
                self.failed_handles.remove(handle)
                raise OSError(errno.EDQUOT, "")
        elif opcode == 28:  # READDIR
            return self.list_entries(path, body)
        elif opcode == 35:  # CREATE
            handle = os.open(body[16:-1], os.O_RDWR | os.O_CREAT, 0o644, dir_fd=node)
            return self.look_up_entry(node, body[16:-1]) + struct.pack("QII", handle, 0, 0)
        else:
            raise OSError(errno.ENOSYS, "")
        return b""

    def serve_requests(self, device):
        while True:
            request = os.read(device, 1 << 20)
            opcode, request_id, node_id = struct.unpack_from("4xIQQ", request)
            if opcode in (2, 36, 42):  # FORGET, INTERRUPT and BATCH_FORGET have no reply.
                continue
            try:
                reply, error_number = self.handle_request(opcode, node_id, request[40:]), 0
            except OSError as error:
                reply, error_number = b"", error.errno
            os.write(device, struct.pack("IiQ", 16 + len(reply), -error_number, request_id) + reply)


def mount_file_system(backing_directory, mount_point):
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    check_call(LIBC.mount(b"deferred-errors", bytes(mount_point), b"fuse", 0, options))
    if (process_id := os.fork()) == 0:
        try:
            PassthroughFileSystem(backing_directory).serve_requests(device)
        finally:
            os._exit(0)
    os.close(device)
    return process_id


def main():
    enter_mount_namespace()
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_worker("worker", "--cpus", "1")
        cluster.wait_for_workers("worker")
        backing_directory, mount_point = cluster.directory / "server", cluster.directory / "mount"
        backing_directory.mkdir()
        mount_point.mkdir()
        server_id = mount_file_system(backing_directory, mount_point)
        try:
            source = cluster.write_file("source", "x" * RESULT_BYTES)
            print("cp:", subprocess.run(["cp", source, mount_point], capture_output=True, text=True).stderr.strip())
            cluster.write_file(
                "job.toml",
                '[tasks.call]\noutputs = ["vcf"]\nresults = ["vcf"]\n'
                f'command = "head -c {RESULT_BYTES} /dev/urandom > out/vcf"\n',
            )
            result = cluster.run_command("run", "job.toml", "--results", "mount/results")
        finally:
            LIBC.umount2(bytes(mount_point), MNT_DETACH)
            os.kill(server_id, 9)
            os.waitpid(server_id, 0)
        print(f"run: exit_code={result.returncode}\n{result.stderr.strip()}")
        path = backing_directory / "results/call/vcf"
        size_bytes = path.stat().st_size if path.exists() else None
        status = cluster.query_json("status", 1)
        print(
            f"result: size_bytes={size_bytes} of {RESULT_BYTES}; job: state={status['state']} "
            f"bytes_stored={status['bytes_stored']}"
        )
        if size_bytes != RESULT_BYTES and (size_bytes is not None or status["bytes_stored"] == 0):
            print("BUG: a truncated result was confirmed, and the workers have deleted the complete one")
            return 1
        print("OK: no truncated result was delivered")
        return 0


sys.exit(main())
