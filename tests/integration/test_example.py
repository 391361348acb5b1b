"""Runs examples/variant_calling with the real bwa, samtools and bcftools."""

import gzip
import os
import subprocess
from pathlib import Path

import pytest
from example_runner import copy_example, generate_data
from harness import BINARY, REPOSITORY, TIMEOUT_SECONDS, Cluster
from object_store import Bucket
from test_constant_directory import start_worker

EXAMPLE_DIRECTORY = REPOSITORY / "examples" / "variant_calling"
CALLS_PATH = "concat/cohort.vcf.gz"


@pytest.fixture
def example(tmp_path: Path) -> Path:
    return copy_example(EXAMPLE_DIRECTORY, tmp_path / "example")


def run_serially(example: Path, work_directory: Path) -> Path:
    """Returns the path of the calls of a plain shell script."""
    work_directory.mkdir()
    subprocess.run([Path(__file__).with_name("call_variants.sh"), example], cwd=work_directory, check=True)
    return work_directory / "cohort.vcf.gz"


def read_alignments(example: Path, cram_path: Path) -> bytes:
    """Omits the header, which has the path of the reference."""
    return subprocess.check_output(["samtools", "view", "--reference", example / "data/ref.fa", cram_path])


def check_calls(example: Path, results: Path, work_directory: Path) -> None:
    assert (results / CALLS_PATH).read_bytes() == run_serially(example, work_directory).read_bytes()
    cram_paths = sorted(work_directory.glob("*/merged-*.cram"))
    assert len(cram_paths) == len(list(results.glob("merge/*/*/merged.cram"))) >= 9
    for path in cram_paths:
        result_path = results / "merge" / path.parent.name / path.stem.removeprefix("merged-") / "merged.cram"
        assert read_alignments(example, result_path) == read_alignments(example, path)
    query = ["bcftools", "query", "-i", 'GT="alt"', "-f", r"[%CHROM\t%POS\t%REF\t%ALT\t%SAMPLE\t%GT\n]"]
    called = subprocess.check_output([*query, results / CALLS_PATH], text=True).splitlines()
    planted = (example / "data/planted.tsv").read_text().splitlines()
    assert len(planted) > 50
    assert sorted(called) == sorted(planted)


def test_demo_calls_equal_serial_run_and_planted_variants(tmp_path: Path) -> None:
    directory = tmp_path / "demo with spaces"
    output = subprocess.check_output(
        [EXAMPLE_DIRECTORY / "run_demo.sh", directory],
        env=os.environ | {"HANDOFF_BINARY": str(BINARY)},
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert "planted genotypes" in output
    assert "Rejected sample S3, which has 600 read pairs." in output
    check_calls(directory, directory / "results", tmp_path / "serial")


def test_resume_aligns_only_an_added_sample(cluster: Cluster, example: Path, results: Path, tmp_path: Path) -> None:
    cluster.run("run", example / "job.toml", "--results", results)
    finished_tasks = [task["name"] for task in cluster.get_json("tasks", 1, "--state", "finished")]
    assert [name for name in finished_tasks if name.startswith("align/S1/")] == [
        *(f"align/S1/L001/{chunk}" for chunk in range(3)),
        *(f"align/S1/L002/{chunk}" for chunk in range(2)),
    ]
    assert [name for name in finished_tasks if "/S3" in name] == ["gate/S3"]
    assert cluster.get_json("run", example / "job.toml", "--results", results, "--resume")["attempt_count"] == 0
    with (example / "samples.csv").open("a") as sheet:
        sheet.write("S4,L001\n")
    generate_data(example)

    status = cluster.get_json("run", example / "job.toml", "--results", results, "--resume")

    executed_tasks = {name for name, task in cluster.get_tasks(status["id"]).items() if task["attempt_count"] > 0}
    expected_tasks = {"index", "gate/S4", "split/S4/L001", "concat", *(f"align/S4/L001/{chunk}" for chunk in range(3))}
    expected_tasks |= {f"{prefix}/chr{number}" for prefix in ("merge/S4", "call") for number in (20, 21, 22)}
    assert executed_tasks == expected_tasks
    check_calls(example, results, tmp_path / "serial")


def test_cram_files_are_the_same_after_a_rerun_on_another_worker(start_cluster, example: Path, tmp_path: Path) -> None:
    cluster = start_cluster(worker_count=0)
    contents = {}
    for name in ("first", "second"):
        start_worker(cluster, name, cpus=4)
        cluster.run("run", example / "job.toml", "--results", tmp_path / name)
        cluster.run("worker", "drain", name, "--wait")
        paths = (tmp_path / name).glob("merge/*/*/merged.cram")
        contents[name] = {path.relative_to(tmp_path / name): path.read_bytes() for path in paths}
    assert len(contents["first"]) == 9 and all(content.startswith(b"CRAM") for content in contents["first"].values())
    assert contents["first"] == contents["second"]


def test_example_runs_from_a_bucket_to_a_bucket_without_a_client(
    bucket: Bucket, cluster: Cluster, example: Path, results: Path
) -> None:
    for path in (example / "data").iterdir():
        bucket.put_object(f"data/{path.name}", path.read_bytes())
    job = example / "bucket.toml"
    job.write_text((example / "job.toml").read_text().replace('"data/', f'"{bucket.url}/data/'))
    arguments = [job, "--results", f"{bucket.url}/out", "--resume"]

    def compare_with_local_run() -> None:
        cluster.run("wait", cluster.run("submit", *arguments).stdout.strip())
        cluster.run("run", example / "job.toml", "--results", results, "--resume")
        paths = [path for path in results.glob("[!.]*/**/*") if path.is_file()]
        assert results / CALLS_PATH in paths
        for path in paths:
            assert bucket.get_object(f"out/{path.relative_to(results)}") == path.read_bytes(), path

    compare_with_local_run()
    reads = min((example / "data").glob("*.fq.gz"))
    reads.write_bytes(gzip.compress(b"".join(gzip.decompress(reads.read_bytes()).splitlines(keepends=True)[800:])))
    bucket.put_object(f"data/{reads.name}", reads.read_bytes())
    names = [task["name"] for task in cluster.get_json("run", *arguments, "--dry-run")["tasks"]]
    samples = {name.split("/")[1] for name in names if name.startswith(("align/", "merge/"))}
    assert samples == {reads.name.split("_")[0]}
    compare_with_local_run()
