#!/usr/bin/env python3
"""Measures handoff-wdl: its compile time, the cost of a call, and the variant-calling example beside other runners.

It needs the miniwdl and the Apptainer that `make test` installs, and user namespaces.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

REPOSITORY = Path(__file__).absolute().parents[1]
sys.path.append(str(REPOSITORY / "tests/integration"))

from container_images import create_image_directory  # noqa: E402

MINIWDL_DIRECTORY = Path(os.environ.get("HANDOFF_TEST_MINIWDL") or REPOSITORY / "build-miniwdl")
SERVER_DIRECTORY = Path(os.environ.get("HANDOFF_TEST_SERVERS") or REPOSITORY / "build-servers")
HANDOFF_WDL = [str(MINIWDL_DIRECTORY / "bin/python"), "-m", "handoff.wdl"]
# Apptainer runs without privileges. The private network keeps miniwdl from pulling an image.
LAUNCHER = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
LAUNCHER += ["unshare", "--map-user=1000", "--map-group=1000"]
IMAGE_PROGRAMS = ["bcftools", "bwa", "cp", "dirname", "grep", "gzip", "samtools", "split", "wc", "zcat"]
CALL_COUNT = 300

COHORT_WDL = """version 1.1
task align {
  input { String name  Int lane  File reference }
  command <<< echo ~{name} ~{lane} ~{reference} > out >>>
  output { File bam = "out" }
  runtime { cpu: 2  memory: "2 GiB" }
}
task merge {
  input { Array[File] bams  Int gigabytes = 4 }
  command <<< cat ~{sep(" ", bams)} > out >>>
  output { File bam = "out" }
  runtime { memory: "~{gigabytes} GiB" }
}
workflow cohort {
  scatter (index in range(20000)) {
    scatter (lane in range(9)) { call align { input: name = "S~{index}", lane, reference = "cohort.wdl" } }
    call merge { input: bams = align.bam }
  }
  call merge as merge_all { input: bams = merge.bam }
  output { File bam = merge_all.bam }
}"""
CALLS_WDL = f"""version 1.1
task copy {{
  input {{ Int index  File data }}
  command <<< cat ~{{data}} > out; echo ~{{index}} >> out >>>
  output {{ File out = "out" }}
}}
workflow calls {{
  scatter (index in range({CALL_COUNT})) {{ call copy {{ input: index, data = "calls.wdl" }} }}
  output {{ Array[File] out = copy.out }}
}}"""
CALLS_TOML = f"""axes.index = {CALL_COUNT}
files.data = "calls.wdl"
[tasks.copy]
for = ["index"]
inputs = ["files/data"]
outputs = ["out"]
results = ["out"]
command = 'cat in/files/data > out/out; echo $index >> out/out'
"""


def measure_command(command: list[str], directory: Path, samples_disk: bool = False) -> tuple[float, int]:
    """Returns the seconds, and the peak bytes below scratch/, which has the cluster and the results."""
    scratch = directory / "scratch"
    shutil.rmtree(scratch, ignore_errors=True)
    scratch.mkdir()
    peak_bytes, start = 0, time.monotonic()
    with tempfile.TemporaryFile() as log:
        environment = os.environ | {"TMPDIR": str(scratch)}
        process = subprocess.Popen(command, cwd=directory, env=environment, stdout=log, stderr=log)
        while samples_disk and process.poll() is None:
            usage = subprocess.run(["du", "--summarize", "--block-size=1", scratch], capture_output=True).stdout
            peak_bytes = max(peak_bytes, int(usage.split()[0]))
            time.sleep(0.05)
        if process.wait() != 0:
            log.seek(0)
            sys.exit(f"{command} has failed: {log.read()[-1500:].decode(errors='replace')}")
    return time.monotonic() - start, peak_bytes


def measure_compilation(directory: Path) -> None:
    (directory / "cohort.wdl").write_text(COHORT_WDL)
    seconds, _ = measure_command([*HANDOFF_WDL, "validate", "cohort.wdl"], directory)
    print(f"compile: call_count=200001 seconds={seconds:.1f}")


def measure_calls(directory: Path) -> None:
    """The tasks run one at a time. The start of the client and of the cluster is included."""
    (directory / "calls.wdl").write_text(CALLS_WDL)
    (directory / "calls.toml").write_text(CALLS_TOML)
    options = ["--results", "scratch/results", "--local", "1"]
    one_cpu = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    for name, command in {"wdl": [*HANDOFF_WDL, "run", "calls.wdl"], "toml": ["handoff", "run", "calls.toml"]}.items():
        seconds, _ = measure_command([*one_cpu, *command, *options], directory)
        print(f"call: format={name} milliseconds={1000 * seconds / CALL_COUNT:.1f}")


def measure_example(directory: Path, sample_count: int) -> None:
    shutil.copytree(REPOSITORY / "examples/variant_calling", directory, dirs_exist_ok=True)
    lanes = {f"P{index}": ["L001", "L002", "L003"] for index in range(sample_count)}
    (directory / "samples.csv").write_text(
        "sample,lane\n" + "".join(f"{sample},{lane}\n" for sample in lanes for lane in lanes[sample])
    )
    subprocess.run([sys.executable, directory / "generate_data.py", directory], check=True)
    inputs = json.loads((directory / "inputs.json").read_text())
    inputs["variant_calling.samples"] = [
        {"name": sample, "reads": [f"data/{sample}_{lane}.fq.gz" for lane in lanes[sample]]} for sample in lanes
    ]
    (directory / "inputs.json").write_text(json.dumps(inputs))
    # miniwdl finds the image `tools` at this path of its cache.
    image = create_image_directory(directory / "images/docker___tools.sif", "tools", IMAGE_PROGRAMS)
    # bwa loads this library when a thread exits.
    shutil.copy(subprocess.check_output(["cc", "-print-file-name=libgcc_s.so.1"], text=True).strip(), image / "lib")
    text = (directory / "workflow.wdl").read_text().replace('  runtime {\n    cpu: 2\n    memory: "1 GiB"\n  }\n', "")
    # miniwdl 1.13.1 may fail an assertion if its first two calls start at once.
    text = text.replace("call count_pairs", "call count_pairs after index_reference")
    for name, value in {"handoff": image, "miniwdl": "tools"}.items():
        runtime = f'  >>>\n  runtime {{ container: "{value}"  memory: "1 GiB" }}\n'
        (directory / f"{name}.wdl").write_text(text.replace("  >>>\n", runtime))
    (directory / "miniwdl.cfg").write_text(
        f'[scheduler]\ncontainer_backend = singularity\n[singularity]\nexe = ["apptainer"]\n'
        f'run_options = ["--containall", "--no-mount", "hostfs"]\nimage_cache = {image.parent}\n'
    )
    options = ["--results", "scratch/results", "--local", "1"]
    run_wdl = [*HANDOFF_WDL, "run", "handoff.wdl", "--inputs", "inputs.json", *options]
    run_miniwdl = [str(MINIWDL_DIRECTORY / "bin/miniwdl"), "run", "miniwdl.wdl", "--input", "inputs.json"]
    commands = {
        "miniwdl": [*run_miniwdl, "--cfg", "miniwdl.cfg", "--dir", "scratch"],
        "handoff-wdl": run_wdl,
        "handoff-wdl-without-image": [*run_wdl, "--no-containers"],
        "toml-without-image": ["handoff", "run", "job.toml", *options],
    }
    for name, command in commands.items():
        seconds, peak_bytes = measure_command([*LAUNCHER, *command], directory, samples_disk=True)
        calls_path = min((directory / "scratch").glob("**/cohort.vcf.gz"))
        site_count = subprocess.check_output(["bcftools", "view", "--no-header", calls_path]).count(b"\n")
        print(f"example: runner={name} seconds={seconds:.1f} peak_mb={peak_bytes / 1e6:.0f} site_count={site_count}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=("compile", "call", "example"))
    parser.add_argument("--samples", type=int, default=48, help="of the example (default: %(default)s)")
    parser.add_argument("--python-directory", type=Path, default=REPOSITORY / "python", help="the client to measure")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="wdl-benchmark-") as name:
        directory = Path(name)
        os.environ["PATH"] = f"{REPOSITORY / 'build'}:{os.environ['PATH']}:{SERVER_DIRECTORY.absolute() / 'bin'}"
        os.environ["PYTHONPATH"] = str(arguments.python_directory.absolute())
        # An installation has the bytecode of its modules, which a checkout may lack.
        os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
        os.environ["PYTHONPYCACHEPREFIX"] = str(directory / "bytecode")
        os.environ["APPTAINER_CONFIGDIR"] = str(directory / "apptainer")
        if "compile" in arguments.parts:
            measure_compilation(directory)
        if "call" in arguments.parts:
            measure_calls(directory)
        if "example" in arguments.parts:
            measure_example(directory, arguments.samples)


if __name__ == "__main__":
    main()
