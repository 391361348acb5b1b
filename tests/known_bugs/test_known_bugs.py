"""Runs each script AREA/NAME.py, which shows an open bug, as an expected failure. See docs/testing.md."""

import ast
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from pathlib import Path

import pytest
from harness import BINARY, REPOSITORY, delete_test_files
from object_store import SERVER_DIRECTORY

SUPPORT_DIRECTORY = Path(__file__).parent / "support"
MODULE_PATH = f"{SUPPORT_DIRECTORY}:{REPOSITORY}/tests/integration:{REPOSITORY}/tests/faults"
CONCURRENT_SCRIPT_COUNT = int(os.environ.get("HANDOFF_SCRIPT_JOBS", os.cpu_count()))
SCRIPT_ARGUMENTS = os.environ.get("HANDOFF_SCRIPT_ARGUMENTS", "").split()
SCRIPT_TIMEOUT_SECONDS = 400
MAX_CONCURRENT_RUN_COUNT = 2
# Each script has its own ports and mounts, and the kernel kills the processes that it leaves.
UNSHARE = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
# The shell stays as process 1 and reaps orphans. A job in the background of a shell inherits an ignored SIGINT.
INIT = ["bash", "-c", 'ip link set lo up || exit 2; env --default-signal=INT,QUIT "$@"; exit', "init"]


class BugShownError(Exception):
    """A script has shown its bug."""


@dataclass
class Run:
    exit_code: int | None  # None after a timeout.
    output: str

    def has_verdict(self):
        # An uncaught exception also exits with 1.
        return self.exit_code in (0, 1) and "Traceback (most recent call last)" not in self.output


def list_scripts():
    """Returns the modules outside of SUPPORT_DIRECTORY that no other module of their directory imports."""
    paths = sorted(path for path in Path(__file__).parent.glob("*/*.py") if path.parent != SUPPORT_DIRECTORY)
    imported_paths = {
        path.with_stem(name) for path in paths for name in re.findall(r"^(?:from|import) (\w+)", path.read_text(), re.M)
    }
    return [path for path in paths if path not in imported_paths]


def read_docstring(script):
    return ast.get_docstring(ast.parse(script.read_text())) or script.stem


def read_field(script, name):
    """Returns the words of the line `NAME: ...` in the docstring of `script`."""
    match = re.search(rf"^{name}: (.*)", read_docstring(script), re.M)
    return match[1].split() if match else []


def list_missing_prerequisites(script):
    def is_present(name):
        search_path = f"{SERVER_DIRECTORY}/bin:{os.environ['PATH']}"
        return Path(name).exists() if name.startswith("/") else shutil.which(name, path=search_path)

    return [name for name in read_field(script, "Requires") if not is_present(name)]


def run_script(script):
    # Unlike tmp_path, this directory is accessible to a script's other users, and leaves room in a socket's path.
    directory = Path(tempfile.mkdtemp(prefix="bug-"))
    directory.chmod(0o1777)
    start_time = time.monotonic()
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        try:
            exit_code = subprocess.run(
                [*UNSHARE, *INIT, sys.executable, "-u", script, *SCRIPT_ARGUMENTS],
                cwd=REPOSITORY,
                env={**os.environ, "HANDOFF_BINARY": str(BINARY), "TMPDIR": str(directory), "PYTHONPATH": MODULE_PATH},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                timeout=SCRIPT_TIMEOUT_SECONDS,
            ).returncode
        except subprocess.TimeoutExpired:
            exit_code = None
        log.seek(0)
        output = f"{log.read()}exit_code={exit_code} after {time.monotonic() - start_time:.0f} s"
    delete_test_files(directory)
    shutil.rmtree(directory, ignore_errors=True)
    return Run(exit_code, output)


def run_until_verdict(script):
    """On a loaded machine, a script can miss the moment for its fault, which it reports as a failed setup."""
    runs = [run_script(script)]
    while not runs[-1].has_verdict() and len(runs) < MAX_CONCURRENT_RUN_COUNT:
        runs.append(run_script(script))
    return runs


@pytest.fixture(scope="module")
def pending_runs(request):
    """Starts the selected scripts, the slowest first. pytest-xdist would queue slow ones behind each other."""
    probe = subprocess.run([*UNSHARE, "true"], capture_output=True, text=True)
    if probe.returncode != 0:
        pytest.skip(f"needs network, PID and mount namespaces (root with CAP_SYS_ADMIN): {probe.stderr.strip()}")
    scripts = [item.callspec.params["script"] for item in request.session.items if item.module is request.module]
    scripts = [script for script in scripts if not list_missing_prerequisites(script)]
    scripts.sort(key=lambda script: -int((read_field(script, "Duration") or [0])[0]))
    executor = ThreadPoolExecutor(CONCURRENT_SCRIPT_COUNT)
    yield {script: executor.submit(run_until_verdict, script) for script in scripts}
    executor.shutdown(cancel_futures=True)


def make_parameter(script):
    # Not strict, because many of these bugs are races.
    mark = pytest.mark.xfail(reason=read_docstring(script).splitlines()[0], raises=BugShownError, strict=False)
    return pytest.param(script, id=f"{script.parent.name}/{script.stem}", marks=mark)


@pytest.mark.parametrize("script", map(make_parameter, list_scripts()))
def test_promise_holds(script, pending_runs, record_property):
    if missing_names := list_missing_prerequisites(script):
        pytest.skip(f"{script.stem} needs {' and '.join(missing_names)}")
    runs = pending_runs[script].result()
    if not runs[-1].has_verdict():
        # The load of the other scripts could fail every run for the same reason, so the last one runs alone.
        wait(pending_runs.values())
        runs.append(run_script(script))
    record_property("runs", [run.output.splitlines()[-1] for run in runs])
    print(*(run.output for run in runs), sep="\n\n")
    assert runs[-1].has_verdict(), f"{script} reached no verdict in {len(runs)} runs"
    if runs[-1].exit_code == 1:
        raise BugShownError(runs[-1].output)
