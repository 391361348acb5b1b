"""In a bucket with versioning, every copy in the store stays after the job's end, as a noncurrent version.

The default store lies below the results URL, so a versioned results bucket keeps each spilled intermediate for ever.

With --control, the bucket has no versioning.

Requires: minio
Duration: 35 s
"""

from scenario import IS_CONTROL, MEBIBYTE, holds_within, make_task, run_scenario
from storage_support import start_bucket


def show_bug(cluster):
    bucket = start_bucket(cluster)
    client = bucket.server.client
    if not IS_CONTROL:
        client.put_bucket_versioning(Bucket=bucket.name, VersioningConfiguration={"Status": "Enabled"})
    cluster.start_scheduler()
    cluster.start_worker()
    job = [
        make_task("align", "head -c 20M /dev/urandom > out/x", results=[], rerun="never"),
        make_task("count", "wc -c < in/align/x > out/x", "align/x"),
    ]
    cluster.run("run", cluster.write_job(job), "--results", f"{bucket.url}/out")
    assert int(cluster.get_status(1)["bytes_spilled"]) == 20 * MEBIBYTE

    def count_stored_bytes():
        listing = client.list_object_versions(Bucket=bucket.name, Prefix="out/.handoff/store/")
        return sum(version["Size"] for version in listing.get("Versions", []))

    if holds_within(lambda: count_stored_bytes() < MEBIBYTE, 31):
        return None
    return f"31 s after the job's end, the store has {count_stored_bytes()} bytes in noncurrent versions"


run_scenario(show_bug)
