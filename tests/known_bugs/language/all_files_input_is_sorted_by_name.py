"""`files/*` lists its entries sorted by name, not in declared order.

Promise: HANDOFF_INPUTS lists the inputs in declared order.
Trigger: the input "files/*". Unlike "PRODUCER/*", it lists the entries of [files] sorted by name, so chr10 precedes
chr2. With --control, `inputs` names each entry.
"""

import json

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, read_results, run_job

NAMES = ["header", "chr1", "chr2", "chr10"]
inputs = [f"files/{name}" for name in NAMES] if IS_CONTROL else ["files/*"]
job = "[files]\n" + "".join(f'{name} = "{name}.txt"\n' for name in NAMES)
job += f"""
[tasks.concatenate]
inputs = {json.dumps(inputs)}
outputs = ["all"]
results = ["all"]
command = 'cut -f 1 "$HANDOFF_INPUTS" | xargs cat > out/all'
"""

problems = []
with create_directory({"job.toml": job, **{f"{name}.txt": name + "\n" for name in NAMES}}) as directory:
    process = run_job(directory)
    order = read_results(directory, "concatenate").get("all", "").split()
    if process.returncode != EXIT_REFUSED and order != NAMES:
        problems.append(f"exit code {process.returncode} with the order {order}, declared as {NAMES}")
exit_with_verdict(problems)
