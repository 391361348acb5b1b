"""`events --kind` refuses four kinds that the scheduler records: held, takeover, mirroring and disks_full.

--control: asks for the kind task_failed.
"""

from harness import IS_CONTROL, Cluster, report_verdict, run_script


def main():
    kind = "task_failed" if IS_CONTROL else "held"
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_worker("w0")
        cluster.write_file("job.toml", 'hold_on_failure = "1h"\n[tasks.a]\nretries = 0\ncommand = "false"\n')
        cluster.run_command("run", "job.toml")
        print("recorded kinds:", [event["kind"] for event in cluster.query_json("events", 1)])
        result = cluster.run_command("events", 1, "--kind", kind)
        print(result.stderr, end="")
    return report_verdict(result.returncode != 0, f"events --kind {kind} exited with {result.returncode}")


run_script(main)
