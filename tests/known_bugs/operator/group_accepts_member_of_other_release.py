"""Members of a group do not compare protocol versions, so a member that cannot take over is listed as `follower`.

One member of a 0.4.0 group runs 0.3.0 ($HANDOFF_0_3_0_BINARY), as after a reinstall from an old package. The manual
promises that the programs refuse each other. Instead it joins, `handoff schedulers` shows one leader and two followers,
and no alert fires. When the leader dies and that member is elected, it exits, so one fault stops the group. Needs etcd.

--control: all members run $HANDOFF_BINARY.

Requires: $HANDOFF_0_3_0_BINARY
"""

import os
import signal
import time

from harness import BINARY, IS_CONTROL, Cluster, find_free_port, report_verdict, run_script, stop_process, wait_until

OLD_BINARY = os.path.abspath(os.environ["HANDOFF_0_3_0_BINARY"])
MAX_FAILOVER_COUNT = 6


def main():
    with Cluster() as cluster:
        addresses = [f"127.0.0.1:{find_free_port()}" for _ in range(3)]
        cluster.run_command(
            "access",
            "create",
            *[f"--scheduler={address}" for address in addresses],
            "--secret-from",
            cluster.access,
            "--output",
            cluster.access,
            check=True,
        )

        def start_member(index, binary=BINARY):
            return cluster.start_process(
                f"member-{index}",
                "scheduler",
                "--state-directory",
                f"state-{index}",
                "--listen",
                addresses[index],
                "--http",
                "off",
                binary=binary,
            )

        def get_states():
            return [row["state"] for row in cluster.query_json("schedulers") or []]

        def is_healthy():
            return sorted(get_states()) == ["follower", "follower", "leader"]

        members = [start_member(index) for index in range(3)]
        try:
            wait_until(is_healthy, 30, "the start of the group")
            old_index = get_states().index("follower")
            stop_process(members[old_index])
            members[old_index] = start_member(old_index, BINARY if IS_CONTROL else OLD_BINARY)
            is_accepted = bool(wait_until(is_healthy, 15))
            print(f"member {old_index} restarted; states: {get_states()}")
            has_outage = False
            for _ in range(MAX_FAILOVER_COUNT if is_accepted else 0):
                leader_index = get_states().index("leader")
                stop_process(members[leader_index], signal.SIGKILL)
                time.sleep(6)
                has_outage = not wait_until(lambda: "leader" in get_states(), 10)
                print(f"leader {leader_index} killed; states: {get_states()}")
                if has_outage:
                    print(cluster.read_log(f"member-{old_index}").splitlines()[-1])
                if has_outage or IS_CONTROL:
                    break
                members[leader_index] = start_member(leader_index)
                wait_until(is_healthy, 30, "the return of a member")
        finally:
            for member in members:
                stop_process(member)
    is_mixed = is_accepted and not IS_CONTROL
    return report_verdict(
        is_mixed or has_outage,
        f"a member of another release is a follower: {is_mixed}; "
        f"the loss of one leader stopped the group: {has_outage}",
    )


run_script(main)
