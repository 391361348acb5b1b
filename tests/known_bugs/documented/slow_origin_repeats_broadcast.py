"""An origin with a slow link sends a broadcast object up to twice, although its receivers could relay every byte.

A member leaves its swarm once a range from the origin stalls for 200 ms. With --control, there is only one receiver.

Duration: 40 s
"""

from scenario import IS_CONTROL, MEGABYTE, make_task, run_job, run_scenario

from fault_cluster import pin_task  # isort: skip

SIZE_BYTES = 70 * MEGABYTE


def show_bug(cluster):
    cluster.start_scheduler("--lease=3s")
    cluster.add_worker("origin")
    origin_link = cluster.data_links["origin"].to_client
    origin_link.bytes_per_second = 4 * MEGABYTE
    tasks = [make_task("write", f"head -c {SIZE_BYTES} /dev/urandom > out/x", results=[], **pin_task(0))]
    for shape in range(1, 2 if IS_CONTROL else 4):
        cluster.add_worker(f"member-{shape}", shape=shape)
        tasks += [make_task(f"read-{shape}", "touch out/x", "write/x", **pin_task(shape))]
    run_job(cluster, tasks)
    print(f"the origin has sent {origin_link.byte_count} bytes")
    if origin_link.byte_count > 1.4 * SIZE_BYTES:
        return f"the origin has sent {origin_link.byte_count / SIZE_BYTES:.1f} copies of the object"


run_scenario(show_bug)
