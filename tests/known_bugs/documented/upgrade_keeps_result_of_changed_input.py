"""A result of release 0.5.0 stays current although an input has changed after its task read it.

The job was submitted without --results, and a failed submit makes the directory look as if it had been submitted there.
With --control, there is no failed submit. The script removes from the manifest what that release did not record.
"""

import re
import time

from scenario import IS_CONTROL, make_wait_command, read_tree, run_scenario, wait_until

CLOCK_TICK_SECONDS = 0.02  # File times advance at least this often.


def show_bug(cluster):
    reference, read_marker, gate, results = (cluster.directory / name for name in ("ref", "read", "gate", "results"))
    reference.write_text("old")
    command = f"text=$(cat {reference}); touch {read_marker}; {make_wait_command(gate)}; echo $text > out/o"
    step = f"[tasks.read]\noutputs = ['o']\nresults = ['o']\ncommand = '''{command}'''\n"
    job = cluster.write_job(f"external = {{}}\n{step}")
    cluster.start_scheduler()
    cluster.start_worker()
    job_id = cluster.run("submit", job).stdout.strip()
    wait_until(read_marker.exists)
    reference.write_text("new")
    time.sleep(CLOCK_TICK_SECONDS)
    if not IS_CONTROL:
        submit = cluster.run(
            "submit", job, "--results", results, "--access", cluster.directory / "missing", exit_code=None
        )
        assert submit.returncode != 0 and (results / ".handoff/definitions").exists(), submit.stderr
    gate.touch()
    cluster.run("collect", job_id, "--results", results)
    manifest = results / ".handoff/manifest"
    manifest.write_text(re.sub(r"^(submitted|indexes)\t.*\n", "", manifest.read_text(), flags=re.MULTILINE))
    job = cluster.write_job(f"external.reference = '{reference}'\n{step}inputs = ['external/reference']")
    cluster.run("run", job, "--results", results, "--resume")
    return read_tree(results) != {"read/o": "new\n"} and "the resume has kept the result of the old input"


run_scenario(show_bug)
