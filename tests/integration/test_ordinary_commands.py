"""Common shell idioms and tools succeed every time, although their processes race with the exit of the command.

HANDOFF_RUN_COUNT sets the number of runs of each. HANDOFF_WRAPPER adds the shell text of a further wrapper.
"""

import os
import random

import pytest
from harness import read_tree
from test_background_processes import CONTAINER, make_tasks

RUN_COUNT = int(os.environ.get("HANDOFF_RUN_COUNT", "5"))
WRAPPERS = {"plain": None, "env": "env", "container": CONTAINER}
if "HANDOFF_WRAPPER" in os.environ:
    WRAPPERS["custom"] = os.environ["HANDOFF_WRAPPER"]
READ_COUNT = 200
REFERENCE = "in/index/genome/ref.fa"
ALIGN = f"bwa mem {REFERENCE} in/index/genome/reads.fq"
# Each command writes the expected line to out/x.
CASES = {
    "input-substitution": ("paste <(seq 1000) <(seq 1000) | tail -n 1 > out/x", "1000\t1000"),
    "unread-substitution": ("head -n 1 <(seq 1000000) > out/x", "1"),
    "unread-pipeline": ("head -n 1 <(seq 1000000 | gzip | zcat) > out/x", "1"),
    "output-substitution": ("seq 100000 > >(wc -l > out/x)", "100000"),
    "tee": ("seq 100000 | tee >(gzip | zcat | wc -l > out/x) >(cksum > sum) > /dev/null", "100000"),
    "logging": ("exec > >(tee log) 2> >(grep ERROR >&2 || true); echo a | tee out/x", "a"),
    "head": ("{ seq 1000000 || [ $? = 141 ]; } | head -n 1 > out/x", "1"),
    "head-without-pipefail": ("set +o pipefail; seq 1000000 | head -n 1 > out/x", "1"),
    "kill": ("sleep 600 & seq 1000 | tail -n 1 > out/x; kill $!", "1000"),
    "kill-at-once": ("echo a > out/x; sleep 600 & kill $!", "a"),
    "kill-loop": ("while :; do date >&2; sleep 0.05; done & seq 1000 | tail -n 1 > out/x; kill $!", "1000"),
    "kill-in-trap": ("sleep 600 & trap 'kill $!' EXIT; seq 1000 | tail -n 1 > out/x", "1000"),
    "bwa": (f"{ALIGN} | tee >(samtools view -c -F 4 - > out/x) | samtools sort -o s.bam", str(READ_COUNT)),
    "samtools": (f"head -n 1 <({ALIGN} | samtools view -h) | cut -f 2 > out/x", "SN:chr1"),
    "bcftools": (
        f"bcftools mpileup -f {REFERENCE} <({ALIGN} | samtools sort) | bcftools call -mv "
        "| tee >(bcftools query -f '%POS\\n' > out/x) | bcftools view -Oz -o calls.vcf.gz",
        "1001",
    ),
}


def write_genome(directory):
    """Writes a reference, and reads that have another base at position 1001."""
    generator = random.Random(1)
    reference = "".join(generator.choices("ACGT", k=2000))
    sample = reference[:1000] + ("C" if reference[1000] == "A" else "A") + reference[1001:]
    (directory / "ref.fa").write_text(f">chr1\n{reference}\n")
    reads = [sample[9 * index : 9 * index + 100] for index in range(READ_COUNT)]
    (directory / "reads.fq").write_text("".join(f"@r{n}\n{read}\n+\n{'I' * 100}\n" for n, read in enumerate(reads)))


@pytest.mark.parametrize("wrapper", WRAPPERS.values(), ids=WRAPPERS)
def test_every_run_succeeds(start_cluster, tmp_path, results, wrapper):
    write_genome(tmp_path)
    index_command = f"mkdir out/genome; cd out/genome; cp {tmp_path}/{{ref.fa,reads.fq}} .; bwa index ref.fa"
    tasks = [{"name": "index", "command": f"{index_command}; samtools faidx ref.fa", "outputs": ["genome"]}]
    runs = {f"{name}-{index}": case for name, case in CASES.items() for index in range(RUN_COUNT)}
    commands = {name: command for name, (command, _) in runs.items()}
    tasks += make_tasks(commands, wrapper=wrapper, inputs=["index/genome"])
    cluster = start_cluster(worker_count=1, cpus=8)
    cluster.run("run", cluster.write_job(tasks), "--results", results, timeout=60 + 2 * RUN_COUNT)
    assert read_tree(results) == {f"{name}/x": f"{expected_line}\n" for name, (_, expected_line) in runs.items()}
