"""Calls the commands of the `handoff` program."""

from __future__ import annotations

import json
import os
import re
import signal
import subprocess
import tempfile
import warnings
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any, Literal

from handoff.job import Job, _resolve_path, _to_argument_list, _to_text

PathArgument = str | os.PathLike[str]

_INVALID_JOB_EXIT_CODE = 2
_WARNING_MARKER = "handoff: warning: "


@dataclass(frozen=True)
class JobStatus:
    """The main fields of `handoff status --json`."""

    id: int
    name: str
    state: Literal["running", "collecting", "held", "finished", "failed", "cancelled"]
    task_counts: Mapping[str, int]
    attempt_count: int
    rerun_count: int
    bytes_written: int
    bytes_transferred: int
    peak_bytes_stored: int
    errors: list[str]
    notes: list[str]
    backup_count: int = 0
    stragglers: list[Mapping[str, Any]] = field(default_factory=list)


class HandoffError(Exception):
    """A command failed. The message is its stderr."""


class InvalidJobError(HandoffError):
    """The job or an argument is invalid, and nothing was submitted."""


class JobFailedError(HandoffError):
    """The job has the state `failed`, `held` or `cancelled`."""

    def __init__(self, status: JobStatus) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        return "\n".join(
            [f"job {self.status.id} has state={self.status.state}", *self.status.errors, *self.status.notes]
        )


def _parse_status(text: str) -> JobStatus:
    values = json.loads(text)
    return JobStatus(**{entry.name: values[entry.name] for entry in fields(JobStatus)})


def _to_absolute_path(path: PathArgument) -> Path:
    return Path(os.fsdecode(path)).absolute()


@contextmanager
def _open_job_file(job: Job | PathArgument) -> Iterator[Path]:
    if not isinstance(job, Job):
        yield _to_absolute_path(job)
        return
    with tempfile.TemporaryDirectory(prefix="handoff-") as directory:
        path = Path(directory, "job.jsonl")
        job.write_file(path)
        yield path


def _format_option(name: str, value: object) -> list[str]:
    return [] if value is None else [name, str(value)]


def _format_names_option(name: str, names: str | Iterable[str] | None) -> list[str]:
    if names is None or isinstance(names, str):
        return _format_option(name, names)
    return _format_option(name, ",".join(names) or None)


def _format_toml_string(value: object) -> str:
    return json.dumps(_to_text(value), ensure_ascii=False).replace("\x7f", "\\u007f")


def _is_toml_job(job: Job | PathArgument) -> bool:
    return not isinstance(job, Job) and Path(os.fsdecode(job)).suffix.lower() not in (".jsonl", ".ndjson", ".json")


def _format_toml_value(value: object, key: list[str], job: Job | PathArgument) -> str:
    """`key` has the parts of the value's key. A path stands for one file: it is neither shell text nor a pattern."""
    if len(key) == 3 and key[0] == "tasks" and key[2] in ("command", "wrapper"):
        value = _to_argument_list(value)
    if isinstance(job, Job) and key[0] in ("files", "external", "container"):
        value = _resolve_path(os.fsdecode(value) if isinstance(value, bytes) else value)
    if isinstance(value, Mapping):
        members = (
            f"{_format_toml_string(name)} = {_format_toml_value(member, [*key, name], job)}"
            for name, member in value.items()
        )
        return "{" + ", ".join(members) + "}"
    if isinstance(value, (list, tuple)):
        return "[" + ", ".join(_format_toml_value(element, [*key, ""], job) for element in value) + "]"
    if isinstance(value, os.PathLike):
        value = _to_text(_to_absolute_path(value))
        if key[0] in ("files", "external") and _is_toml_job(job):
            value = value.replace("{", "{{").replace("}", "}}")
    return _format_toml_string(value) if isinstance(value, str | bytes) else json.dumps(value)


def _format_override(job: Job | PathArgument, key: str, value: object) -> str:
    parts = [part.strip("\"'") for part in re.findall(r""""[^"]*"|'[^']*'|[^.\s]+""", key)] or [""]
    return f"--set={key}={_format_toml_value(value, parts, job)}"


def _format_job_options(
    job: Job | PathArgument, overrides: Mapping[str, object] | None, only: str | Iterable[str]
) -> list[str]:
    options = [_format_override(job, key, value) for key, value in (overrides or {}).items()]
    return options + [f"--only={name}" for name in ([only] if isinstance(only, str) else only)]


def _format_results_options(
    results_directory: PathArgument | None,
    resume: bool = False,
    ignore_env: str | Iterable[str] | None = None,
    rerun_env: str | Iterable[str] | None = None,
    verify: bool = False,
    discard_replaced: bool = False,
) -> list[str]:
    options = _format_option("--results", None if results_directory is None else os.fsdecode(results_directory))
    flags = {"--resume": resume, "--verify": verify, "--discard-replaced": discard_replaced}
    options += [flag for flag, is_set in flags.items() if is_set]
    return options + _format_names_option("--ignore-env", ignore_env) + _format_names_option("--rerun-env", rerun_env)


def _format_entry_options(
    keep_external: str | Iterable[str] | None, rerun_external: str | Iterable[str] | None
) -> list[str]:
    return _format_names_option("--keep-external", keep_external) + _format_names_option(
        "--rerun-external", rerun_external
    )


def _issue_warning(message: str, *, can_raise: bool) -> None:
    """If warnings are errors, raising one after a submit would lose the job's id or status, so it is only shown."""
    try:
        warnings.warn(message, stacklevel=5)
    except UserWarning as warning:
        if can_raise:
            raise
        warnings.showwarning(warning, UserWarning, __file__, 0)


class Client:
    """Runs `program` once per call. Every `job` is a Job or the path of a job file.

    `access_file` defaults to the environment variable HANDOFF_ACCESS. A `timeout_seconds` that expires raises
    TimeoutError and leaves the job running.
    """

    def __init__(self, access_file: PathArgument | None = None, *, program: PathArgument = "handoff") -> None:
        self._program = os.fspath(program)
        self._environment = {} if access_file is None else {"HANDOFF_ACCESS": str(_to_absolute_path(access_file))}

    def validate_job(
        self, job: Job | PathArgument, *, overrides: Mapping[str, object] | None = None, only: str | Iterable[str] = ()
    ) -> dict[str, Any]:
        """Returns the output of `handoff validate --json`. Needs no scheduler."""
        with _open_job_file(job) as path:
            return self._run_json_command("validate", str(path), *_format_job_options(job, overrides, only))

    def submit_job(
        self,
        job: Job | PathArgument,
        *,
        results_directory: PathArgument | None = None,
        resume: bool = False,
        verify: bool = False,
        discard_replaced: bool = False,
        ignore_env: str | Iterable[str] | None = None,
        rerun_env: str | Iterable[str] | None = None,
        keep_external: str | Iterable[str] | None = None,
        rerun_external: str | Iterable[str] | None = None,
        overrides: Mapping[str, object] | None = None,
        only: str | Iterable[str] = (),
    ) -> int:
        """Returns the job id. A detached process collects to `results_directory`; to a URL, the workers write."""
        options = _format_results_options(results_directory, resume, ignore_env, rerun_env, verify, discard_replaced)
        options += _format_entry_options(keep_external, rerun_external)
        with _open_job_file(job) as path:
            return int(self._run_command("submit", str(path), *options, *_format_job_options(job, overrides, only)))

    def run_job(
        self,
        job: Job | PathArgument,
        results_directory: PathArgument,
        *,
        resume: bool = False,
        verify: bool = False,
        discard_replaced: bool = False,
        ignore_env: str | Iterable[str] | None = None,
        rerun_env: str | Iterable[str] | None = None,
        keep_external: str | Iterable[str] | None = None,
        rerun_external: str | Iterable[str] | None = None,
        local_worker_count: int | None = None,
        overrides: Mapping[str, object] | None = None,
        only: str | Iterable[str] = (),
    ) -> JobStatus:
        """Submits and collects, on a temporary cluster if `local_worker_count` is set. Raises JobFailedError."""
        options = _format_results_options(results_directory, resume, ignore_env, rerun_env, verify, discard_replaced)
        options += _format_entry_options(keep_external, rerun_external)
        options += _format_option("--local", local_worker_count)
        with _open_job_file(job) as path:
            return self._finish_job("run", str(path), *options, *_format_job_options(job, overrides, only))

    def plan_resume(
        self,
        job: Job | PathArgument,
        results_directory: PathArgument,
        *,
        verify: bool = False,
        ignore_env: str | Iterable[str] | None = None,
        rerun_env: str | Iterable[str] | None = None,
        keep_external: str | Iterable[str] | None = None,
        rerun_external: str | Iterable[str] | None = None,
        local_worker_count: int | None = None,
        overrides: Mapping[str, object] | None = None,
        only: str | Iterable[str] = (),
    ) -> dict[str, str]:
        """Returns the reason for each task that `resume=True` would run. Changes nothing and needs no scheduler."""
        with _open_job_file(job) as path:
            options = _format_results_options(results_directory, True, ignore_env, rerun_env, verify)
            options += _format_entry_options(keep_external, rerun_external)
            options += _format_option("--local", local_worker_count) + _format_job_options(job, overrides, only)
            plan = json.loads(self._run_command("run", str(path), *options, "--dry-run", "--json"))
        return {task["name"]: task["reason"] for task in plan["tasks"]}

    def collect_results(
        self,
        job_id: int,
        results_directory: PathArgument,
        *,
        discard_replaced: bool = False,
        timeout_seconds: float | None = None,
    ) -> JobStatus:
        """Fetches results until the job ends. Raises JobFailedError."""
        options = _format_results_options(results_directory, discard_replaced=discard_replaced)
        return self._finish_job("collect", str(job_id), *options, timeout_seconds=timeout_seconds)

    def wait_for_job(self, job_id: int, *, timeout_seconds: float | None = None) -> JobStatus:
        """Returns when the job has finished, which needs a collector if it has results. Raises JobFailedError."""
        return self._finish_job("wait", str(job_id), timeout_seconds=timeout_seconds)

    def get_status(self, job_id: int) -> JobStatus:
        return _parse_status(self._run_command("status", str(job_id), "--json"))

    def get_usage(self, job_id: int) -> dict[str, Any]:
        """Returns the output of `handoff usage --json`: the lists `arrays` and `tasks`."""
        return self._run_json_command("usage", str(job_id))

    def get_report(self, job_id: int, task_name: str, *, attempt: int | None = None) -> dict[str, Any]:
        """Returns `last_report` of `handoff logs --json`: how `attempt`, or the last one, ended, and its logs."""
        options = _format_option("--attempt", attempt)
        report: dict[str, Any] = self._run_json_command("logs", *options, "--", str(job_id), task_name)["last_report"]
        return report

    def reproduce_task(
        self,
        job: Job | PathArgument,
        task_name: str,
        directory: PathArgument,
        *,
        results_directory: PathArgument | None = None,
        failed_job_id: int | None = None,
        local_worker_count: int | None = None,
        overrides: Mapping[str, object] | None = None,
    ) -> Path:
        """Puts the task's inputs in `directory`, and returns the path of a script that runs its command there."""
        target = _to_absolute_path(directory)
        options = [
            *_format_option("--directory", os.fsdecode(directory)),
            *_format_results_options(results_directory),
            *_format_option("--compare", failed_job_id),
            *_format_option("--local", local_worker_count),
        ]
        with _open_job_file(job) as path:
            self._run_command(
                "reproduce", *options, *_format_job_options(job, overrides, ()), "--", str(path), task_name
            )
        return target / "run"

    def cancel_job(self, job_id: int) -> JobStatus:
        return _parse_status(self._run_command("cancel", str(job_id), "--json"))

    def _finish_job(self, *arguments: str, timeout_seconds: float | None = None) -> JobStatus:
        process = self._run_process(*arguments, "--json", timeout_seconds=timeout_seconds)
        if process.stdout and (status := _parse_status(process.stdout)).state in ("held", "failed", "cancelled"):
            raise JobFailedError(status)
        return _parse_status(self._check_exit_code(process))

    def _run_json_command(self, command: str, *arguments: str) -> dict[str, Any]:
        values: dict[str, Any] = json.loads(self._check_exit_code(self._run_process(command, "--json", *arguments)))
        return values

    def _run_command(self, *arguments: str) -> str:
        return self._check_exit_code(self._run_process(*arguments))

    def _run_process(self, *arguments: str, timeout_seconds: float | None = None) -> subprocess.CompletedProcess[str]:
        # The kernel would discard the exit code, and `subprocess` would report 0.
        if signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:
            raise HandoffError("SIGCHLD is ignored, which hides exit codes; call signal.signal(SIGCHLD, SIG_DFL) first")
        try:
            process = subprocess.run(
                [self._program, *arguments],
                env={**os.environ, **self._environment},
                stdin=subprocess.DEVNULL,
                capture_output=True,
                encoding="utf-8",
                errors="surrogateescape",
                timeout=timeout_seconds,
            )
        except subprocess.TimeoutExpired as error:
            raise TimeoutError(f"handoff {arguments[0]} exceeded timeout_seconds={timeout_seconds}") from error
        except OSError as error:
            raise HandoffError(f"cannot execute program={self._program!r}: {error.strerror}") from error
        # An exception's message must be printable.
        process.stderr = process.stderr.encode("utf-8", "surrogateescape").decode("utf-8", "backslashreplace")
        for line in process.stderr.splitlines():
            if line.startswith(_WARNING_MARKER):
                _issue_warning(line.removeprefix(_WARNING_MARKER), can_raise=arguments[0] == "validate")
        return process

    @staticmethod
    def _check_exit_code(process: subprocess.CompletedProcess[str]) -> str:
        """Returns the stdout of a successful process."""
        if process.returncode == 0:
            return process.stdout
        error_type = InvalidJobError if process.returncode == _INVALID_JOB_EXIT_CODE else HandoffError
        raise error_type(process.stderr.strip() or f"{process.args} exited with code {process.returncode}")
