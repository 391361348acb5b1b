"""`--array ... -- COMMAND` strips brackets from arguments and splits them at commas.

Promise: `--array RANGES -- COMMAND...` must pass every argument unchanged.
Trigger: an argument that starts with "[" and ends with "]", such as a regular expression or a JSON list.
With --control, the arguments have the same meaning but other first and last characters.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, run_handoff

pattern = "([Nn])" if IS_CONTROL else "[Nn]"
json_list = " [21,31,41] " if IS_CONTROL else "[21,31,41]"
problems = []
with create_directory({"reads.1.txt": "ACGT\nACNT\nnCGT\nGGGG\n"}) as directory:
    # Removes the reads that have an uncalled base.
    script = f'grep -E -v "$1" "{directory}/reads.$HANDOFF_TASK_INDEX.txt" > "{directory}/filtered.txt"'
    process = run_handoff(directory, "run", "--local", "1", "--array", "1", "--", "bash", "-c", script, "bash", pattern)
    if process.returncode != EXIT_REFUSED:
        reads = (directory / "filtered.txt").read_text().split()
        print(f"grep -E -v {pattern!r} kept {reads}")
        if reads != ["ACGT", "GGGG"]:
            problems.append(f"grep -v {pattern!r} kept {reads} with exit code {process.returncode}")

    expected = [json_list, "end"]
    script = f'printf "%s\\n" "$@" > "{directory}/arguments.txt"'
    process = run_handoff(
        directory, "run", "--local", "1", "--array", "1", "--", "bash", "-c", script, "bash", *expected
    )
    if process.returncode != EXIT_REFUSED:
        arguments = (directory / "arguments.txt").read_text().splitlines()
        if arguments != expected:
            problems.append(f"the task got the arguments {arguments}, expected {expected}")
exit_with_verdict(problems)
