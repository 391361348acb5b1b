"""A restarted member gives up every 30 s while its etcd is still downloading, and so never rejoins.

A new participant must first copy etcd's whole database, which never shrinks, and receives no entry meanwhile. The
trigger is a graph of 100 MB that has passed through the running generation, and a link of 20 Mbit/s to the restarted
member.
--control has the same graph and link, and restarts all members first, which empties the database.

Duration: 110 s
"""

import contextlib
import json
import signal
import socket
import threading
import time

from group_harness import IS_CONTROL, MEMBERS, Group, TcpProxy, abort_setup, exit_with_verdict, wait_until

BYTES_PER_SECOND = 2_500_000
TIMEOUT_SECONDS = 100


class RateLimitedProxy(TcpProxy):
    """The proxies with `is_limited` share one link. Small reads, such as heartbeats, are not delayed."""

    is_limited, lock, busy_until = False, threading.Lock(), 0.0

    def copy_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 15):
                if self.is_limited and len(data) > 2000:
                    with self.lock:
                        end = max(RateLimitedProxy.busy_until, time.monotonic() - 0.05) + len(data) / BYTES_PER_SECOND
                        RateLimitedProxy.busy_until = end
                    time.sleep(max(0, end - time.monotonic()))
                target.sendall(data)
        for stream in (source, target):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)


with Group() as group:
    proxies = {
        (index, peer): RateLimitedProxy(group.allocate_address(), group.addresses[peer])
        for index in MEMBERS
        for peer in MEMBERS
        if peer != index
    }
    access_paths = [
        group.write_access_file(
            f"access{index}",
            [proxies[index, peer].address if peer != index else group.addresses[index] for peer in MEMBERS],
        )
        for index in MEMBERS
    ]
    for index in MEMBERS:
        group.start_member(index, access_path=access_paths[index])
    lines = [
        json.dumps({"name": f"task{index}", "command": f"true # {index} " + "x" * 100_000}) for index in range(1000)
    ]
    job_path = group.write_file("job.jsonl", "\n".join(lines))
    # A follower that lags for a few seconds delays the compaction, so that the database holds the whole graph.
    lagging_member = group.get_member((group.wait_for_complete_group() + 1) % 3)
    lagging_member.send_signal(signal.SIGSTOP)
    result = group.run_command("submit", job_path)
    lagging_member.send_signal(signal.SIGCONT)
    if result.returncode != 0:
        abort_setup(result.stderr)
    wait_until(lambda: len({row["journal_position"] for row in group.query_json("schedulers")}) == 1, 30)
    if IS_CONTROL:
        for index in MEMBERS:
            group.stop_member(index)
        for index in MEMBERS:
            group.start_member(index, access_path=access_paths[index])

    follower = (group.wait_for_complete_group() + 1) % 3
    group.stop_member(follower)
    for pair, proxy in proxies.items():
        proxy.is_limited = follower in pair
    start = time.monotonic()
    group.start_member(follower, access_path=access_paths[follower])
    is_follower = wait_until(lambda: group.get_states()[follower] == "follower", TIMEOUT_SECONDS, 1)
    print(f"after {time.monotonic() - start:.0f} s: state={group.get_states()[follower]}")
    print(*[line for line in group.read_log(f"member{follower}").split("\n") if "leaving generation" in line], sep="\n")
exit_with_verdict(
    not is_follower, "the member follows" if is_follower else "the member starts its download again every 30 s"
)
