"""A restarted member whose syncs take 40 ms exits during its catch-up, and so never rejoins the group.

The group has run 1,000 small jobs, whose graphs it retains. A follower restarts on its own directory. Its catch-up
writes each graph again with two syncs, and reports no progress in between, so the check for a hung disk ends it after
60 s.
With --control, the group has run 50 jobs, and the disk is equally slow.
With --two-members, two members restart on empty directories, and the whole group stays down.

Duration: 100 s
"""

import concurrent.futures
import shutil
import sys
import time

from local_cluster import IS_CONTROL, Cluster, SlowDisk, run_scenario, wait_until

SYNC_SECONDS = 0.04
JOB_COUNT = 50 if IS_CONTROL else 1000


def run_test():
    with Cluster(member_count=3) as cluster:

        def is_group_complete():
            return sorted(cluster.list_member_states()) == ["follower", "follower", "leader"]

        for index in range(3):
            cluster.start_member(index)
        wait_until(is_group_complete, "the group starts")
        cluster.start_worker("a", "--cpus", 4)
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(
                pool.map(lambda _: cluster.run("submit", "--array", "1-1", "--", "true", "x" * 10000), range(JOB_COUNT))
            )
        wait_until(lambda: is_group_complete() and not cluster.call("jobs", "--state", "running"), "the jobs finish")
        followers = [index for index, state in enumerate(cluster.list_member_states()) if state == "follower"]
        indexes = followers if "--two-members" in sys.argv else followers[:1]
        disk = SlowDisk(cluster, lambda size_bytes: time.sleep(SYNC_SECONDS))
        for index in indexes:
            cluster.kill_node(f"member{index}")
        for index in indexes:
            if len(indexes) == 2:
                shutil.rmtree(cluster.get_path(f"member{index}"))
            cluster.start_member(index, disk.wrapper)
        name, started_at = f"member{indexes[0]}", time.monotonic()
        wait_until(
            lambda: time.sleep(0.5) or cluster.nodes[name].poll() is not None or is_group_complete(),
            "the member rejoins or exits",
            130,
        )
        exit_code = cluster.nodes[name].poll()
        print(
            f"after {time.monotonic() - started_at:.0f} s: exit_code={exit_code} states={cluster.list_member_states()}"
        )
        if exit_code is not None:
            return (
                f"the member exited although each sync took {SYNC_SECONDS} "
                f"s: {cluster.read_file(name + '.log').splitlines()[-1]}"
            )


run_scenario(run_test)
