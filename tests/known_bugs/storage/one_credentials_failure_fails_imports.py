"""One failed run of credentials_command, as after one throttled request to a token service, fails a job.

The worker caches the failure for 1 s, and imports have no retry delay, so each import in that second uses its three
attempts on the cached error. The next run of the command succeeds.

With --control, the command never fails.

Requires: minio
Duration: 10 s
"""

import json

from object_store import ACCESS_KEY, SECRET_KEY
from scenario import IS_CONTROL, make_task, run_scenario, wait_for_job_end
from storage_support import start_bucket


def show_bug(cluster):
    bucket = start_bucket(cluster)
    trigger, run_log = cluster.directory / "fail-once", cluster.directory / "runs"
    credentials = {"AccessKeyId": ACCESS_KEY, "SecretAccessKey": SECRET_KEY}
    command = (
        f"if rm {trigger} 2> /dev/null; then echo failed >> {run_log}; exit 1; fi; echo '{json.dumps(credentials)}'"
    )
    config = cluster.directory / "storage.toml"
    config.write_text(f"[s3.{bucket.name}]\ncredentials_command = {json.dumps(command)}\n")
    cluster.environment["HANDOFF_STORAGE"] = str(config)
    job = [{"files": {f"reads{index}": f"{bucket.url}/reads{index}" for index in range(40)}}]
    for index in range(40):
        bucket.put_object(f"reads{index}", str(index))
        job.append(make_task(f"t{index}", "cat in/files/* > out/x", f"files/reads{index}"))
    cluster.start_scheduler()
    job_id = cluster.submit(job, "--results", f"file://{cluster.directory}/results")
    if not IS_CONTROL:
        trigger.touch()
    cluster.start_worker()
    status = wait_for_job_end(cluster, job_id, 60)
    assert IS_CONTROL or run_log.read_text() == "failed\n"
    if status["state"] == "finished":
        assert status["delivered_result_count"] == 40
        return None
    return (
        f"after one failed run of the command, the job has state={status['state']} and "
        f"{status['delivered_result_count']} of 40 results: {status['errors'][:1]}"
    )


run_scenario(show_bug)
