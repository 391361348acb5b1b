"""The documented change of the secret fails a running job, with every setting at its default.

docs/deployment.md: "make a new file, copy it to every machine, and restart the scheduler and the workers. The jobs
continue." The script does that, with SIGTERM to all workers at once and a start after each exit, as `systemctl restart`
does. A worker without files returns at once. The others cannot reach the scheduler with their old secret, and wait for
their whole --drain-timeout of 60 s. They are lost after 12 s, and 20 s later the job fails for its intact input file.

--control: the same restarts, without a new secret.

Duration: 60 s
"""

import threading
import time

from harness import IS_CONTROL, Cluster, report_verdict, run_script, stop_process, wait_until

JOB = """
[files]
reference = "reference.txt"

[tasks.align]
outputs = ["reads"]
command = "until [ -e ROOT/release ]; do sleep 0.1; done; echo reads > out/reads"

[tasks.call]
inputs = ["align/reads", "files/reference"]
outputs = ["calls"]
results = ["calls"]
command = "cat in/align/reads in/files/reference > out/calls"
"""


def main():
    with Cluster() as cluster:
        scheduler = cluster.start_scheduler()
        workers = {name: cluster.start_worker(name) for name in ("w0", "w1")}
        cluster.write_file("reference.txt", "ACGT\n")
        job_id = cluster.submit_job(JOB.replace("ROOT", str(cluster.root)))
        workers["w2"] = cluster.start_worker("w2")
        time.sleep(1)

        if not IS_CONTROL:
            cluster.run_command(
                "access", "create", "--scheduler", f"127.0.0.1:{cluster.port}", "--output", "new", check=True
            )
            (cluster.root / "new").rename(cluster.access)
        stop_process(scheduler)
        cluster.start_scheduler()
        start_time = time.monotonic()

        def restart_worker(name):
            exit_code = stop_process(workers[name])
            print(f"{name} exited with {exit_code} after {time.monotonic() - start_time:.0f} s and starts again")
            cluster.start_worker(name, waits=False)

        threads = [threading.Thread(target=restart_worker, args=[name]) for name in workers]
        for thread in threads:
            thread.start()
        cluster.write_file("release", "")
        for thread in threads:
            thread.join()
        wait_until(lambda: all(cluster.get_worker_states(name) == ["active"] for name in workers), 30, "the restarts")
        result = cluster.run_command("collect", job_id, "--results", "results")
        print(result.stderr, end="")
    return report_verdict(result.returncode != 0, f"collect exited with {result.returncode}")


run_script(main)
