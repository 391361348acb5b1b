"""A dotted TOML key with an escaped quote bypasses the depth limit: SIGSEGV.

Promise: A dotted TOML key with more than 32 parts is refused with its file and line.
Trigger: the first part of the key is a string with an escaped quote, which hides the other parts from the depth check.
With --control, that string has no escape.
"""

from job_helper import EXIT_REFUSED, IS_CONTROL, create_directory, exit_with_verdict, run_handoff

first_part = '"x"' if IS_CONTROL else r'"\""'
with create_directory({"job.toml": first_part + ".a" * 1_000_000 + " = 1\n"}) as directory:
    exit_code = run_handoff(directory, "validate", "job.toml", limits_memory=True).returncode
exit_with_verdict([] if exit_code == EXIT_REFUSED else [f"validate ended with {exit_code}, expected exit code 2"])
