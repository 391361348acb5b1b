"""A binding with a placeholder takes quadratic time if the producer has `where`.

Promise: A job of 200,000 tasks within the limits is accepted, in a time that does not look like a hang.
Trigger: each sample reads the 10 normals of its own sex, and the producer selects the normals with `where`. For each
task, the matcher enumerates every sample of that sex. With --control, the binding repeats the producer's condition.
The verdict uses CPU time, so the load of the machine does not affect it.

Duration: 40 s
"""

import resource
import subprocess

from job_helper import IS_CONTROL, PROGRAM, create_directory, exit_with_verdict

SAMPLE_COUNT = 200_000
MAX_CPU_SECONDS = 40
SHEET = "sample,sex,panel\n" + "".join(
    f"S{index},{'FM'[index % 2]},{'yes' if index < 20 else 'no'}\n" for index in range(SAMPLE_COUNT)
)
JOB = """tables = ["samples.csv"]
[tasks.normal]
for = ["sample"]
where = ["panel=yes"]
outputs = ["o"]
command = "touch out/o"
[tasks.call]
for = ["sample"]
inputs = ["normal[sex={sex}CONDITION]/o"]
command = "true"
""".replace("CONDITION", ",panel=yes" if IS_CONTROL else "")


def limit_cpu_time():
    resource.setrlimit(resource.RLIMIT_CPU, (MAX_CPU_SECONDS, MAX_CPU_SECONDS))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


with create_directory({"samples.csv": SHEET, "job.toml": JOB}) as directory:
    process = subprocess.run(
        [PROGRAM, "validate", "job.toml"], cwd=directory, capture_output=True, timeout=170, preexec_fn=limit_cpu_time
    )
cpu_seconds = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
print(f"handoff validate: exit code {process.returncode} after {cpu_seconds:.1f} s of CPU time")
exit_with_verdict([] if process.returncode == 0 else [f"validate did not succeed in {MAX_CPU_SECONDS} s of CPU time"])
