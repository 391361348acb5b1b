"""An error in reading a result fails the resume, and does not outdate the result."""

import subprocess

import pytest
from harness import BINARY, TIMEOUT_SECONDS, read_tree
from test_resume_lineage import NONCE, make_task, resume


@pytest.mark.parametrize("scheme", ["", "file://"])
@pytest.mark.parametrize("error_name, message", [("EIO", "Input/output error"), ("EMFILE", "Too many open files")])
def test_unreadable_result_is_not_recomputed(cluster, results, scheme, error_name, message):
    job = cluster.write_job([make_task("sequence", f"echo {NONCE} > out/x", rerun="never")])
    resume(cluster, job, f"{scheme}{results}")
    tracer = ["strace", "-f", "-o", cluster.directory / "strace.txt", "-P", results / "sequence/x"]
    arguments = ["run", job, "--results", f"{scheme}{results}", "--resume", "--verify"]
    # LeakSanitizer does not work under ptrace.
    sanitizer_options = cluster.environment.get("ASAN_OPTIONS", "") + ":detect_leaks=0"
    process = subprocess.run(
        [*tracer, "-e", f"inject=openat:error={error_name}", BINARY, *arguments],
        env={**cluster.environment, "ASAN_OPTIONS": sanitizer_options},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert process.returncode != 0 and message in process.stderr, process.stderr
    assert read_tree(results) == {"sequence/x": "1.1\n"}
    assert " 0 remain" in resume(cluster, job, f"{scheme}{results}")
