"""If the caller ignores SIGCHLD, the Python client takes every exit code for 0.

A refused `reproduce_task` returns normally, and other calls raise exceptions that are no HandoffError. With --control,
SIGCHLD keeps its default disposition.
"""

import signal

from harness import BINARY, IS_CONTROL, Cluster, import_python_client, run_scenario


def check_errors():
    handoff = import_python_client()
    problems = []
    with Cluster(worker_count=1) as cluster:
        client = handoff.Client(cluster.directory / "access", program=BINARY)
        invalid_job, failing_job = handoff.Job("invalid"), handoff.Job("failing")
        invalid_job.add_task("step", "true", inputs=["unknown/output"])
        failing_job.add_task("step", "echo partial > out/o; exit 3", outputs=["o"], results=["o"], retries=0)
        calls = {
            "reproduce_task": lambda: client.reproduce_task(invalid_job, "step", cluster.directory / "reproduction"),
            "submit_job": lambda: client.submit_job(invalid_job),
            "run_job": lambda: client.run_job(invalid_job, cluster.directory / "out"),
            "run_job(local)": lambda: client.run_job(failing_job, cluster.directory / "out", local_worker_count=1),
            "cancel_job": lambda: client.cancel_job(99),
        }
        signal.signal(signal.SIGCHLD, signal.SIG_DFL if IS_CONTROL else signal.SIG_IGN)
        for name, call in calls.items():
            try:
                call()
                problems.append(f"{name} returned normally")
            except handoff.HandoffError as error:
                print(f"{name} raised {type(error).__name__}")
            except ValueError as error:
                problems.append(f"{name} raised {type(error).__name__}")
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    return "; ".join(problems)


run_scenario(check_errors)
