"""Input limits count rows that the producer's `where` excludes.

Promise: A job within the documented limits is accepted: 500,000 inputs per task and 200,000,000 in total.
Trigger: the producer has `where`. The limit checks count each row of the sheet as an input, also if the producer has no
task for it. With --control, the consumer repeats the condition, which selects the same inputs.
"""

import json

from job_helper import IS_CONTROL, create_directory, exit_with_verdict, run_handoff

# 1,000 samples, of which 500 are tumors, and 600 intervals: `report` has 300,000 inputs.
PAIRS_SHEET = "sample,status\n" + "".join(f"S{index},{index % 2}\n" for index in range(1000))
PAIRS_JOB = f"""tables = ["samples.csv"]
[axes]
interval = 600
[tasks.call]
for = ["sample", "interval"]
where = ["status=1"]
outputs = ["o"]
command = "touch out/o"
[tasks.report]
{'where = ["status=1"]' if IS_CONTROL else ""}
inputs = ["call/o"]
command = "true"
"""
# 15,000 samples, each of which reads a panel of 10 normals: 150,000 inputs in total.
PANEL_SHEET = "sample,panel\n" + "".join(f"S{index},{'yes' if index < 10 else 'no'}\n" for index in range(15000))
PANEL_JOB = f"""tables = ["samples.csv"]
[tasks.normal]
for = ["sample"]
where = ["panel=yes"]
outputs = ["o"]
command = "touch out/o"
[tasks.report]
for = ["sample"]
inputs = ["normal[sample=*{",panel=yes" if IS_CONTROL else ""}]/o"]
command = "true"
"""

problems = []
for sheet, job, input_count in [(PAIRS_SHEET, PAIRS_JOB, 300_000), (PANEL_SHEET, PANEL_JOB, 10)]:
    with create_directory({"samples.csv": sheet, "job.toml": job}) as directory:
        process = run_handoff(directory, "validate", "job.toml", "--json")
        if process.returncode != 0:
            problems.append(f"a job with {input_count} inputs per task was refused: {process.stderr.strip()}")
        else:
            assert len(json.loads(process.stdout)["arrays"][-1]["example"]["inputs"]) == input_count
exit_with_verdict(problems)
