"""An assignment in a branch, a function or a pipeline hides a later use of a column, which gets its default.

With --control, the command lacks the assignment, and the job is refused because `columns` does not list the column.
"""

from scenario import IS_CONTROL, read_tree, run_scenario

JOB = """
tables = ["samples.csv"]

[tasks.align]
for = ["sample"]
columns = []
outputs = ["header"]
results = ["header"]
command = '''
LINE
echo "${platform:-ILLUMINA}" > out/header
'''
"""
LINES = ["if false; then platform=ONT; fi", "set_platform() { platform=ONT; }", "echo ONT | read platform"]


def show_bug(cluster):
    cluster.start_scheduler()
    cluster.start_worker()
    (cluster.directory / "samples.csv").write_text("sample,platform\nA,PACBIO\n")
    hiding_lines = []
    for index, line in enumerate(["true"] if IS_CONTROL else LINES):
        results = cluster.directory / f"results-{index}"
        result = cluster.run("run", cluster.write_job(JOB.replace("LINE", line)), "--results", results, exit_code=None)
        if result.returncode != 0:
            assert "platform" in result.stderr, result.stderr
        elif read_tree(results) != {"align/A/header": "PACBIO\n"}:
            hiding_lines.append(line)
    return hiding_lines and f"a PACBIO sample is delivered as ILLUMINA after each of {hiding_lines}"


run_scenario(show_bug)
