"""A WDL call whose `memory` depends on another call needs 5 GiB, and fails on a worker with 8 GiB.

The step after 4 GiB is 8 GiB plus 128 MiB, which that worker lacks. With --control, the amount is a constant.
"""

from scenario import IS_CONTROL, run_scenario

WORKFLOW = """version 1.1
task estimate { command <<< >>> output { Int memory_gib = 5 } }
task sort { input { Int memory_gib } command <<< >>> runtime { memory: "~{memory_gib} GiB" } }
workflow main { call estimate  call sort { input: memory_gib = AMOUNT } }
"""


def show_bug(cluster):
    from test_wdl import run_wdl  # The module `scenario` adds its directory to sys.path.

    (cluster.directory / "main.wdl").write_text(
        WORKFLOW.replace("AMOUNT", "5" if IS_CONTROL else "estimate.memory_gib")
    )
    cluster.start_scheduler("--protect=none")
    cluster.start_worker("--memory", "8GiB")
    arguments = ["run", "main.wdl", "--results", "results"]
    if run_wdl(cluster.directory, *arguments, exit_code=(0, 1), environment=cluster.environment).returncode:
        log = cluster.run("logs", 1, "main.sort").stdout
        return next(line for line in log.splitlines() if line.startswith("the call needs"))


run_scenario(show_bug)
