"""The commands of `handoff-wdl`."""

from __future__ import annotations

import argparse
import contextlib
import gc
import glob
import os
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from WDL import Expr, Tree

from handoff.client import Client, HandoffError
from handoff.job import Job
from handoff.wdl.command import restore_locale_variable
from handoff.wdl.compiler import compile_target
from handoff.wdl.documents import list_calls, load_inputs, load_target
from handoff.wdl.job_builder import build_job, find_output_dependencies
from handoff.wdl.messages import WORKFLOW_OUTPUTS_FILE
from handoff.wdl.outputs import ReplacedFile, format_directory_outputs, lock_directory_outputs
from handoff.wdl.paths import is_url
from handoff.wdl.plan import Plan
from handoff.wdl.runtime import IMAGE_ATTRIBUTES
from handoff.wdl.storage import SourceFiles
from handoff.wdl.terms import WorkflowError

_DEFAULT_MAX_SCATTER = 100
_MAX_SCATTER_LIMIT = 100_000
_FAILED_EXIT_CODE = 1
_GPU_DEVICE_PATTERNS = ("/dev/nvidia[0-9]*", "/dev/dri/renderD*", "/dev/dxg")
_INVALID_EXIT_CODE = 2
# A task's position in its array means nothing in WDL, and moves when an earlier sample gets another shard.
_RESUME_OPTIONS = ("--resume", "--ignore-env=HANDOFF_TASK_INDEX")


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="handoff-wdl", description="Runs a WDL 1.0 or 1.1 workflow on handoff.")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run the workflow and write DIR/outputs.json")
    submit = commands.add_parser("submit", help="submit the workflow with a results URL, and print the job's id")
    validate = commands.add_parser("validate", help="check the workflow, and print its tasks and images")
    for command in (run, submit, validate):
        command.add_argument("workflow", metavar="WORKFLOW", help="a document with a workflow, or with one task")
        command.add_argument("--inputs", metavar="FILE", help="a JSON object with fully qualified names")
        command.add_argument("--no-containers", action="store_true", help="ignore images and use the workers' tools")
        command.add_argument(
            "--max-scatter",
            metavar="N",
            type=int,
            default=_DEFAULT_MAX_SCATTER,
            help="the most shards of a scatter whose width a call decides (default: %(default)s)",
        )
    run.add_argument("--results", metavar="DIR", required=True, help="the directory or URL for the outputs")
    run.add_argument("--local", metavar="N", type=int, help="use a temporary cluster of N workers on this machine")
    submit.add_argument("--results", metavar="URL", required=True, help="the s3:// or file:// URL for the outputs")
    for command in (run, submit):
        command.add_argument("--resume", action="store_true", help="run only what missing or outdated results need")
        command.add_argument(
            "--constant-directory",
            action="store_true",
            help="set constant_directory=true for the calls without an image",
        )
        for name in ("--ignore-env", "--rerun-env"):
            command.add_argument(name, metavar="NAMES", action="append", default=[], help="as for handoff run --resume")
    submit.set_defaults(local=None)
    arguments = parser.parse_args()
    if not 1 <= arguments.max_scatter <= _MAX_SCATTER_LIMIT:
        parser.error(f"--max-scatter={arguments.max_scatter} is not between 1 and {_MAX_SCATTER_LIMIT}")
    if arguments.command == "submit" and not is_url(arguments.results):
        parser.error(f"--results={arguments.results} is no URL; use `run` for a directory")
    return arguments


def _check_local_gpu(plan: Plan) -> None:
    """A temporary cluster offers whatever resource its job requests."""
    names = [call.context.qualified_name for call in plan.calls if call.requirements.needs_gpu]
    if names and not any(glob.glob(pattern) for pattern in _GPU_DEVICE_PATTERNS):
        raise WorkflowError(
            f"call {names[0]} has gpu=true, and this machine has no {' or '.join(_GPU_DEVICE_PATTERNS)}"
        )


def _print_calls(target: Tree.Workflow | Tree.Task) -> None:
    for name, task in list_calls(target.name, target):
        image = next((task.runtime[key] for key in IMAGE_ATTRIBUTES if key in task.runtime), None)
        literal = image.literal if isinstance(image, Expr.Base) else None
        print(name + ("" if image is None else f": image={literal.value if literal else f'~{{{image}}}'}"))
    names = ", ".join(sorted(f"{target.name}.{binding.name}" for binding in target.required_inputs))
    print(f"The syntax and the types are valid. The other checks need --inputs with {names}")


def _print_plan(plan: Plan) -> None:
    counts = Counter((call.context.qualified_name, call.requirements.image) for call in plan.calls)
    counts.update((split.context.qualified_name, None) for split in plan.splits)
    for (name, image), task_count in counts.items():
        print(f"{name}: task_count={task_count}" + (f" image={image}" if image else ""))
    print(f"total: task_count={counts.total()}")


def _start_job(job: Job, job_path: Path, arguments: argparse.Namespace) -> int:
    """Runs `handoff run` or `handoff submit` on this terminal, which shows its progress and its errors."""
    job.write_file(job_path)
    options = [f"--results={arguments.results}", *(_RESUME_OPTIONS if arguments.resume else [])]
    options += [] if arguments.local is None else [f"--local={arguments.local}"]
    options += [f"--ignore-env={names}" for names in arguments.ignore_env]
    options += [f"--rerun-env={names}" for names in arguments.rerun_env]
    with subprocess.Popen(["handoff", arguments.command, job_path, *options]) as process:
        # The terminal sends Ctrl-C to both processes, and handoff decides what it means.
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, lambda *_: process.terminate())
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    return process.returncode if process.returncode >= 0 else 128 - process.returncode


def _run_plan(plan: Plan, directory: Path, arguments: argparse.Namespace) -> int:
    if arguments.local is not None:
        _check_local_gpu(plan)
    has_url = is_url(arguments.results)
    location = arguments.results.rstrip("/") if has_url else str(Path(arguments.results).absolute())
    job = build_job(
        plan,
        directory,
        results_url=location if has_url else None,
        resolves_images=True,
        constant_directory=arguments.constant_directory,
    )
    # Without the lock, a command that stalls could remove or replace the outputs.json of a later run.
    with contextlib.nullcontext() if has_url else lock_directory_outputs(location):
        return _run_job(plan, job, location, directory, arguments)


def _run_job(plan: Plan, job: Job, location: str, directory: Path, arguments: argparse.Namespace) -> int:
    has_url = is_url(location)
    outputs_path = f"{location}/{WORKFLOW_OUTPUTS_FILE}"
    if not has_url and not arguments.resume and os.path.lexists(outputs_path):
        raise WorkflowError(f"{outputs_path} exists already; pass --resume, which keeps a backup of what it replaces")
    # The file must never describe results that a later run has replaced in part. A refusal replaces none.
    outputs_file = None if has_url else ReplacedFile(location, WORKFLOW_OUTPUTS_FILE)
    exit_code = _start_job(job, directory / "job.jsonl", arguments) if has_url or plan.calls or plan.splits else 0
    if exit_code == _INVALID_EXIT_CODE and outputs_file:
        outputs_file.restore_backup()
    if exit_code or arguments.command == "submit":
        return exit_code
    try:
        if outputs_file:
            file_outputs = find_output_dependencies(plan).file_outputs
            outputs_file.write_contents(format_directory_outputs(plan.outputs, file_outputs, location, str(directory)))
    except (WorkflowError, OSError) as error:
        print(f"handoff-wdl: {error}", file=sys.stderr)
        return _FAILED_EXIT_CODE
    print(f"Wrote {outputs_path}")
    return 0


def _run_command(arguments: argparse.Namespace, directory: Path) -> int:
    target = load_target(arguments.workflow)
    if arguments.command == "validate" and arguments.inputs is None and any(target.required_inputs):
        _print_calls(target)
        return 0
    plan = compile_target(
        target,
        load_inputs(arguments.inputs, target),
        SourceFiles(str(directory), {}),
        max_scatter=arguments.max_scatter,
        uses_containers=not arguments.no_containers,
    )
    if plan.calls and not plan.outputs:
        print(f"handoff-wdl: {plan.name} declares no outputs, so no file of its calls is kept", file=sys.stderr)
    if arguments.command != "validate":
        return _run_plan(plan, directory, arguments)
    if plan.calls or plan.splits:
        Client().validate_job(build_job(plan, directory, results_url=None, resolves_images=False))
    _print_plan(plan)
    return 0


def run_command_line() -> int:
    arguments = _parse_arguments()
    restore_locale_variable()
    # Nearly all objects live until the exit, so collections would only take time.
    gc.disable()
    try:
        with tempfile.TemporaryDirectory(prefix="handoff-wdl-") as directory:
            return _run_command(arguments, Path(directory))
    except (WorkflowError, HandoffError, OSError) as error:
        print(f"handoff-wdl: {error}", file=sys.stderr)
        return _INVALID_EXIT_CODE
