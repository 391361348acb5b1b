"""The tools in bench/ that measure changing fleets, mass events and the use of the machines' time."""

import re
import subprocess
import sys

import pytest
from harness import REPOSITORY, TIMEOUT_SECONDS
from mass_events import find_recovery_seconds
from test_benchmark import run_script
from test_simulation_tools import SIMULATOR

SAMPLE_COLUMNS = "unix_seconds,core_count,busy,idle,io_wait,steal,tasks,worker,network_threads,disk_threads,tunnel"


def simulate_faults(directory, fault_text, *options):
    """Runs eight tasks of 100 s on two workers with one CPU."""
    line = '{"name":"t%d","command":["synthetic_task","t","--sleep-ms","100000"]}\n'
    (directory / "job.jsonl").write_text("".join(line % index for index in range(8)))
    (directory / "faults").write_text(fault_text)
    command = [SIMULATOR, "performance", "job.jsonl", "--workers", "2", "--fault-file", "faults", *options]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


@pytest.mark.parametrize(
    ("fault_text", "expected_bound_seconds", "min_makespan_seconds"),
    [
        ("", 400, 400),
        ("200 start 1 0 0\n", 500, 500),
        ("150 empty_disk 1 100 0\r\n\n", 450, 500),
        ("50 slow_cpu 1 0 10\n", 50 + 700 / 1.1, 700),
        ("50 hang_task 1 1000 0\n", 400, 1100),
    ],
)
def test_fault_file_changes_the_bound_and_the_makespan(
    tmp_path, fault_text, expected_bound_seconds, min_makespan_seconds
):
    figures = dict(re.findall(r"(\w+)=(\S+)", simulate_faults(tmp_path, fault_text).stdout))
    assert figures["state"] == "finished"
    assert float(figures["alive_bound_s"]) == pytest.approx(expected_bound_seconds, abs=1)
    assert float(figures["makespan_s"]) >= min_makespan_seconds


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("1 flood 0 0 0", "kind=flood"),
        ("1 drain 2 0 0", "worker=2"),
        ("1 drain 0", "expected"),
        ("-1 drain 0 0 0", "negative"),
    ],
)
def test_bad_fault_file_is_refused_with_its_line(tmp_path, line, cause):
    result = simulate_faults(tmp_path, f"0 zone 0 0 1\n{line}\n")
    assert result.returncode == 2
    assert re.search(f"faults:2: .*{cause}", result.stderr)


def test_fleet_benchmark_runs_a_simulated_night():
    generator = f"{sys.executable} -B {REPOSITORY}/bench/generate_night.py --cohorts 1 --size-scale 0.01"
    result = run_script("run_fleet.py", "notice", "--simulator", SIMULATOR, "--workers", 10, "--generator", generator)
    assert result.returncode == 0, result.stdout + result.stderr
    assert float(re.search(r"ratio=(\S+)", result.stdout)[1]) >= 1


@pytest.mark.parametrize(
    ("rates", "expected_seconds"),
    [([10] * 30, 0), ([0] * 8 + [10] * 22, 8), ([10] * 10 + [0] * 8 + [10] * 12, 18), ([10] * 10 + [5] * 20, None)],
)
def test_recovery_ends_with_the_first_fast_window_after_the_slowest(rates, expected_seconds):
    reports = [{"finished_attempt_count": sum(rates[:second])} for second in range(len(rates) + 1)]
    assert find_recovery_seconds(reports, expected_rate=10) == expected_seconds


def test_time_report_counts_a_lost_machine_and_a_repeat(tmp_path):
    (tmp_path / "job.jsonl").write_text('{"name":"a-1","inputs":[]}\n{"name":"b-1","inputs":["a-1/x"]}\n')
    logs = {
        "lost": (10, "0 a-1 1 start\n10 a-1 1 finish\n"),
        "alive": (40, "20 a-1 2 start\n30 a-1 2 finish\n30 b-1 1 start\n40 b-1 1 finish\n"),
    }
    for name, (end_seconds, log) in logs.items():
        lines = [f"{SAMPLE_COLUMNS},received_bytes,sent_bytes,disk_read_bytes,disk_written_bytes"]
        for second in range(end_seconds + 1):
            busy_seconds = second if name == "lost" else max(0, second - 20)
            lines.append(f"{second},1,{busy_seconds},{second - busy_seconds},0,0,{busy_seconds}" + ",0" * 8)
        (tmp_path / name).mkdir()
        (tmp_path / name / "samples.csv").write_text("\n".join(lines))
        (tmp_path / name / "tasks.log").write_text(log)
    report = run_script("report_time_use.py", tmp_path / "job.jsonl", tmp_path).stdout
    for row in ("lost | 2, 1 |", "alive, s | 10 |", "repeats | 3, 1 |", "| Tasks | 60 |", "| Waiting for work | 40 |"):
        assert row in report
