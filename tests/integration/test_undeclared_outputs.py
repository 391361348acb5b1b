"""Files in out/ that fit a pattern of `outputs` without being declared."""

import json

import pytest
from harness import read_tree

JOB = """
[axes]
sample = ["S[1]*"]
chunk = 3

[tasks.split]
for = ["sample"]
outputs = {outputs}
results = "*"
command = '''
while IFS=$'\\t' read -r path _; do [ "$path" = out/qc ] || touch "$path"; done < "$HANDOFF_OUTPUTS"
cd out; {command}
'''
"""


@pytest.mark.parametrize(
    ("outputs", "command", "expected_text"),
    [
        (["{chunk}.fq"], "touch 3.fq", "wrote out/3.fq,"),
        (["{chunk}.fq"], "touch {10..21}.fq", "out/19.fq and 2 more"),
        (["{sample}_{chunk}.fq"], 'touch "$sample"_3.fq', "wrote out/S[1]*_3.fq,"),
        (["parts/{chunk}/r.fq"], "mkdir parts/3; touch parts/3/r.fq", "wrote out/parts/3/r.fq,"),
        (["parts/{chunk}"], "mv parts ..; ln -s ../parts; mkdir parts/3", "wrote out/parts/3,"),
        (["{chunk}.fq"], "(sleep 1; touch 3.fq) &", "wrote out/3.fq,"),
    ],
)
def test_undeclared_chunk_fails_the_task_by_name_without_a_retry(cluster, results, outputs, command, expected_text):
    job = cluster.write_job(JOB.format(outputs=json.dumps(outputs), command=command))
    assert expected_text in cluster.run("run", job, "--results", results, exit_code=1).stderr
    assert cluster.get_status(1)["attempt_count"] == 1
    assert read_tree(results) == {}


@pytest.mark.parametrize(
    ("outputs", "command", "expected_count"),
    [
        (["{chunk}.fq"], "mkdir scratch; touch 3.fq.fai log scratch/3.fq", 3),
        (["{sample}.fq"], "touch S1.fq other.fq", 1),
        (["{sample}_{chunk}.fq"], "touch S1_3.fq 'S[1]x_3.fq'", 3),
        (["{chunk}", "logs/a"], "true", 4),
        (["{chunk}/r.fq", "qc"], "mkdir qc; touch qc/r.fq", 4),
    ],
)
def test_other_files_are_ignored(cluster, results, outputs, command, expected_count):
    job = cluster.write_job(JOB.format(outputs=json.dumps(outputs), command=command))
    cluster.run("run", job, "--results", results)
    assert len(read_tree(results)) == expected_count
