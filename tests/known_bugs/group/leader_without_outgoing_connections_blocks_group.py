"""A leader that accepts connections but cannot open any keeps the leadership and makes nothing durable.

Each member dials the other two through its own proxies. The trigger closes only the leader's proxies, like an egress
firewall rule that rejects its connections. Both followers stay connected to each other and to the leader.
--control leaves the proxies open.

Duration: 80 s
"""

import time

from group_harness import IS_CONTROL, MEMBERS, Group, TcpProxy, exit_with_verdict

with Group() as group:
    proxies = {}
    for index in MEMBERS:
        proxies[index] = {
            peer: TcpProxy(group.allocate_address(), group.addresses[peer]) for peer in MEMBERS if peer != index
        }
        addresses = [proxies[index][peer].address if peer != index else group.addresses[index] for peer in MEMBERS]
        group.start_member(index, access_path=group.write_access_file(f"access{index}", addresses))
    group.start_worker("worker")
    leader = group.wait_for_complete_group()
    group.wait_for_workers(1)
    group.run_command("submit", "--array", "1-100", "--", "sleep", "0.1")
    if not IS_CONTROL:
        for proxy in proxies[leader].values():
            proxy.close()
    time.sleep(10)
    result = group.run_command("status", 1, timeout_seconds=100)
    print(
        f"status, 10 s after the cut: exit_code={result.returncode} "
        f"after {result.elapsed_seconds:.1f} s {result.stderr.strip()}"
    )
    print(f"leader before the cut: index={leader}; states now: {group.get_states()}")
    print("leader's log:", group.read_last_line(f"member{leader}"))
has_bug = result.returncode != 0 or result.elapsed_seconds > 15
exit_with_verdict(
    has_bug, "no command is answered although two connected members are current" if has_bug else "commands are answered"
)
