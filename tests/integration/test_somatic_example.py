"""Runs examples/somatic_calling with the real bwa, samtools and bcftools."""

import csv
import tomllib
from pathlib import Path

import pytest
from example_runner import copy_example, generate_data, run_task_command
from harness import REPOSITORY, Cluster

REPORT_PATH = "report/mutations.tsv"


@pytest.fixture
def example(tmp_path: Path) -> Path:
    return copy_example(REPOSITORY / "examples" / "somatic_calling", tmp_path / "example")


def run_serially(example: Path, work_directory: Path) -> dict[str, Path]:
    """Runs the commands of job.toml one by one, without handoff, and returns the calls by result path."""
    job = tomllib.loads((example / "job.toml").read_text())
    with (example / "samples.csv").open(newline="") as sheet:
        rows = list(csv.DictReader(sheet))
    intervals = [line.split("\t") for line in (example / "intervals.bed").read_text().splitlines()]

    def run_task(name: str, inputs: dict[str, Path], **variables: str) -> Path:
        command = job["tasks"][name.partition("/")[0]]["command"]
        return run_task_command(command, work_directory / name, inputs, job["env"] | variables)

    index = run_task("index", {"files/ref.fa": example / "data/ref.fa"})
    lanes: dict[str, dict[str, Path]] = {}
    for row in rows:
        sample, lane = row["sample"], row["lane"]
        reads = {f"files/r{end}.fq.gz": example / row[f"fastq_{end}"] for end in (1, 2) if row[f"fastq_{end}"]}
        aligned = run_task(f"align/{sample}/{lane}", {"index/bwa": index / "bwa", **reads}, sample=sample, lane=lane)
        lanes.setdefault(sample, {})[f"align/{lane}/lane.bam"] = aligned / "lane.bam"
    bams = {sample: run_task(f"markdup/{sample}", inputs) for sample, inputs in lanes.items()}
    normals = {row["patient"]: row["sample"] for row in rows if row["status"] == "0"}
    calls = {}
    for tumor, normal in {row["sample"]: normals[row["patient"]] for row in rows if row["status"] == "1"}.items():
        inputs = {f"index/{name}": index / name for name in ("ref.fa", "ref.fa.fai")}
        for name in ("sample.bam", "sample.bam.bai"):
            inputs |= {f"markdup/{name}": bams[tumor] / name, f"markdup/{normal}/{name}": bams[normal] / name}
        parts = {}
        for chrom, start, end, interval in intervals:
            called = run_task(f"call/{tumor}/{interval}", inputs, chrom=chrom, start=start, end=end)
            parts[f"call/{interval}/calls.vcf.gz"] = called / "calls.vcf.gz"
        calls[f"concat/{tumor}/somatic.vcf.gz"] = run_task(f"concat/{tumor}", parts) / "somatic.vcf.gz"
    return calls | {REPORT_PATH: run_task("report", calls) / "mutations.tsv"}


def list_planted_mutations(example: Path) -> list[str]:
    """Returns the lines of planted.tsv that lie in an interval."""
    intervals = [line.split("\t") for line in (example / "intervals.bed").read_text().splitlines()]
    rows = (line.split("\t") for line in (example / "data/planted.tsv").read_text().splitlines())
    return [
        "\t".join(row)
        for row in rows
        if any(chrom == row[1] and int(start) < int(row[2]) <= int(end) for chrom, start, end, _ in intervals)
    ]


def check_calls(example: Path, results: Path, work_directory: Path) -> None:
    expected_calls = run_serially(example, work_directory)
    assert {str(path.relative_to(results)) for path in results.glob("concat/*/*")} | {REPORT_PATH} == set(
        expected_calls
    )
    for path, expected_file in expected_calls.items():
        assert (results / path).read_bytes() == expected_file.read_bytes(), path
    planted = list_planted_mutations(example)
    assert len(planted) > 20
    assert (results / REPORT_PATH).read_text().splitlines() == planted


def resume_job(cluster: Cluster, example: Path, results: Path, *options: str) -> set[str]:
    """Returns the names of the tasks that ran."""
    status = cluster.get_json("run", example / "job.toml", "--results", results, "--resume", *options)
    return {name for name, task in cluster.get_tasks(status["id"]).items() if task["attempt_count"] > 0}


def list_tasks_of_tumor(tumor: str) -> set[str]:
    """Returns the tasks that must run for a new tumor with one lane."""
    calls = {f"call/{tumor}/{interval}" for interval in ("KRAS_1", "KRAS_2", "TP53")}
    return {"index", f"align/{tumor}/L001", f"markdup/{tumor}", *calls, f"concat/{tumor}", "report"}


def test_calls_equal_serial_run_before_and_after_a_tumor_is_added(
    cluster: Cluster, example: Path, results: Path, tmp_path: Path
) -> None:
    cluster.run("run", example / "job.toml", "--results", results)
    check_calls(example, results, tmp_path / "first serial run")
    sheet = example / "samples.csv"
    new_row = "P2,P2-metastasis,1,L001,data/P2-metastasis_1.fq.gz,data/P2-metastasis_2.fq.gz,\n"
    sheet.write_text(sheet.read_text().replace("notes\n", "notes\n" + new_row).replace("archived", "restored"))
    generate_data(example)

    # The new row is the first, so it moves the other tasks.
    assert resume_job(cluster, example, results, "--ignore-env=HANDOFF_TASK_INDEX") == list_tasks_of_tumor(
        "P2-metastasis"
    )
    check_calls(example, results, tmp_path / "second serial run")


def test_report_omits_a_failed_sample_until_it_is_repaired(
    cluster: Cluster, example: Path, results: Path, tmp_path: Path
) -> None:
    # bwa refuses mates from another sample.
    (example / "data/P1-relapse_L001_2.fq.gz").write_bytes((example / "data/P1-blood_L001_2.fq.gz").read_bytes())
    cluster.run("run", example / "job.toml", "--results", results, exit_code=1)
    expected_lines = [line for line in list_planted_mutations(example) if not line.startswith("P1-relapse\t")]
    assert (results / REPORT_PATH).read_text().splitlines() == expected_lines
    generate_data(example)

    assert resume_job(cluster, example, results) == list_tasks_of_tumor("P1-relapse")
    check_calls(example, results, tmp_path / "serial")
