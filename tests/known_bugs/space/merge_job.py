"""A job that fits half of a 32 MiB disk, but only once the scheduler releases what it stores for reruns."""


def make_merge_job(step_count=12):
    """Each step merges a new `rerun = "never"` output of 4 MiB into a small total. The serial peak is 4.1 MiB."""
    job_text = ""
    for index in range(step_count):
        previous_inputs = [f"merge{index - 1}/total"] if index else []
        job_text += f"""
[tasks.fetch{index}]
inputs = {previous_inputs}
outputs = ["data"]
rerun = "never"
disk = "4100KiB"
command = "head -c 4M /dev/urandom > out/data"
"""
        job_text += f"""
[tasks.merge{index}]
inputs = {[*previous_inputs, f"fetch{index}/data"]}
outputs = ["total"]
results = []
disk = "16KiB"
command = "echo {index} > out/total"
"""
    return job_text
