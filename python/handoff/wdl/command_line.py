"""The commands of `handoff-wdl`."""

from __future__ import annotations

import argparse
import glob
import json
import os
import signal
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from WDL import Error

from handoff.client import Client, HandoffError
from handoff.job import Job
from handoff.wdl.compiler import Plan, compile_target
from handoff.wdl.documents import check_local_file, load_inputs, load_target, make_error
from handoff.wdl.job_builder import build_job, find_output_dependencies
from handoff.wdl.library import Library
from handoff.wdl.records import CallRecords
from handoff.wdl.terms import WorkflowError, evaluate_term

_FAILED_EXIT_CODE = 1
_GPU_DEVICE_PATTERNS = ("/dev/nvidia[0-9]*", "/dev/dri/renderD*", "/dev/dxg")
_INVALID_EXIT_CODE = 2


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="handoff-wdl", description="Runs a WDL 1.0 or 1.1 workflow on handoff.")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="run the workflow and write DIR/outputs.json")
    validate = commands.add_parser("validate", help="check the workflow, and print its tasks and images")
    for command in (run, validate):
        command.add_argument("workflow", metavar="WORKFLOW", help="a document with a workflow, or with one task")
        command.add_argument("--inputs", metavar="FILE", help="a JSON object with fully qualified names")
        command.add_argument("--no-containers", action="store_true", help="ignore images and use the workers' tools")
    run.add_argument("--results", metavar="DIR", required=True, help="the directory for the workflow's outputs")
    run.add_argument("--local", metavar="N", type=int, help="use a temporary cluster of N workers on this machine")
    run.add_argument("--resume", action="store_true", help="run only what missing or outdated results in DIR need")
    for name in ("--ignore-env", "--rerun-env"):
        run.add_argument(name, metavar="NAMES", action="append", default=[], help="as for handoff run --resume")
    return parser.parse_args()


def _refuse_images(plan: Plan) -> None:
    for call in plan.calls:
        if call.requirements.image_expression is not None:
            raise make_error(
                call.requirements.image_expression,
                f"task {call.task.name} has image={call.requirements.image!r}, and containers are not supported; "
                "pass --no-containers to use the tools of the workers",
            )


def _check_local_gpu(plan: Plan) -> None:
    """A temporary cluster offers whatever resource its job requests."""
    names = [call.context.qualified_name for call in plan.calls if call.requirements.needs_gpu]
    if names and not any(glob.glob(pattern) for pattern in _GPU_DEVICE_PATTERNS):
        raise WorkflowError(
            f"call {names[0]} has gpu=true, and this machine has no {' or '.join(_GPU_DEVICE_PATTERNS)}"
        )


def _print_plan(plan: Plan) -> None:
    counts = Counter((call.context.qualified_name, call.requirements.image) for call in plan.calls)
    for (name, image), task_count in counts.items():
        print(f"{name}: task_count={task_count}" + (f" image={image}" if image else ""))
    print(f"total: task_count={len(plan.calls)}")


def _run_job(job: Job, job_path: Path, arguments: argparse.Namespace) -> int:
    """Runs `handoff run` on this terminal, which shows its progress and its errors."""
    job.write_file(job_path)
    options = [f"--results={arguments.results}", *(["--resume"] if arguments.resume else [])]
    options += [] if arguments.local is None else [f"--local={arguments.local}"]
    options += [f"--ignore-env={names}" for names in arguments.ignore_env]
    options += [f"--rerun-env={names}" for names in arguments.rerun_env]
    with subprocess.Popen(["handoff", "run", job_path, *options]) as process:
        # The terminal sends Ctrl-C to both processes, and handoff decides what it means.
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, lambda *_: process.terminate())
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    return process.returncode if process.returncode >= 0 else 128 - process.returncode


def _write_outputs(plan: Plan, outputs_path: Path) -> None:
    directory = outputs_path.parent
    dependencies = find_output_dependencies(plan)
    records = CallRecords(directory, dependencies.task_names, dependencies.file_outputs)

    def resolve_path(path: str) -> str:
        if reason := check_local_file(records.paths.get(path, path)):
            raise WorkflowError(reason)
        return os.path.abspath(records.paths.get(path, path))

    # The name is no WDL identifier, so it differs from that of every task.
    library = Library(plan.wdl_version, str(directory / "written-files"), resolve_path)
    library.resolve_written_paths()
    values = {}
    for name, term in plan.outputs.items():
        try:
            values[name] = library.resolve_files(evaluate_term(term, library, records.get_output)).json
        except (Error.RuntimeError, WorkflowError, OSError, ValueError) as error:
            raise WorkflowError(f"output {name}: {str(error) or type(error).__name__}") from error
    directory.mkdir(parents=True, exist_ok=True)
    partial_path = directory / ".outputs.json.partial"
    partial_path.write_text(json.dumps(values, indent=2) + "\n")
    partial_path.replace(outputs_path)


def run_command_line() -> int:
    arguments = _parse_arguments()
    error_exit_code = _INVALID_EXIT_CODE
    try:
        target = load_target(arguments.workflow)
        plan = compile_target(target, load_inputs(arguments.inputs, target))
        with tempfile.TemporaryDirectory(prefix="handoff-wdl-") as directory:
            job = build_job(target.name, plan, Path(directory))
            if arguments.command == "validate":
                _print_plan(plan)
            if not arguments.no_containers:
                _refuse_images(plan)
            if arguments.command == "validate":
                if plan.calls:
                    Client().validate_job(job)
                return 0
            if arguments.local is not None:
                _check_local_gpu(plan)
            if "://" in arguments.results:
                raise WorkflowError(f"--results={arguments.results} is a URL, and only a directory is supported")
            outputs_path = Path(arguments.results).absolute() / "outputs.json"
            # The file must never describe results that a later run has replaced in part.
            outputs_path.unlink(missing_ok=True)
            if plan.calls and (exit_code := _run_job(job, Path(directory, "job.jsonl"), arguments)):
                return exit_code
        error_exit_code = _FAILED_EXIT_CODE
        _write_outputs(plan, outputs_path)
    except (WorkflowError, HandoffError, OSError) as error:
        print(f"handoff-wdl: {error}", file=sys.stderr)
        return error_exit_code
    print(f"Wrote {outputs_path}")
    return 0
