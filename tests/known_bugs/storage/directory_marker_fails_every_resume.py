"""An empty directory marker, a key that ends with a slash, inside a directory result in S3 fails its readers.

The resume ignores keys that end with a slash and keeps the result. The worker turns the key into a directory, gets
another checksum, and reports the result as lost. The next resume keeps it again.

With --control, the added key is a file, and the resume recomputes the result.

Requires: minio
Duration: 10 s
"""

from scenario import IS_CONTROL, make_task, run_scenario
from storage_support import start_bucket


def show_bug(cluster):
    bucket = start_bucket(cluster)
    cluster.start_scheduler("--missing-input-timeout=2s", "--lease=2s")
    cluster.start_worker()
    cluster.start_worker()
    url = f"{bucket.url}/out"
    index_task = make_task("index", "mkdir out/x; echo genome > out/x/a")
    cluster.run("run", cluster.write_job([index_task]), "--results", url)
    bucket.put_object("out/index/x/notes" + ("" if IS_CONTROL else "/"), "")
    job = cluster.write_job([index_task, make_task("align", "cp in/index/x/a out/x", "index/x")])
    for _ in range(3):
        if cluster.run("run", job, "--results", url, "--resume", exit_code=None).returncode == 0:
            assert bucket.get_object("out/align/x") == b"genome\n"
            return None
    return f"three resumes have failed, the last with {cluster.get_status(4)['errors'][:1]}"


run_scenario(show_bug)
