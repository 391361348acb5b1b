"""With a results URL, a resume repeats the tasks of a sample whose split wrote more chunks in a rerun.

The receipt of a chunk that was absent in both attempts precedes the rerun, so the resume does not trust it.
With --control, the job has a results directory.
"""

from scenario import IS_CONTROL, make_wait_command, read_tree, run_scenario, wait_until

JOB = """
axes.chunk = 4
external = {{}}

[tasks.split]
optional_outputs = ["{{chunk}}.fq"]
command = 'echo split >> {runs}; for chunk in $(cat {chunks}); do echo "$chunk" > "out/$chunk.fq"; done'

[tasks.align]
for = ["chunk"]
inputs = ["split/{{chunk}}.fq"]
outputs = ["bam"]
results = ["bam"]
command = '''
echo "align/$chunk" >> {runs}
[ "$chunk" != 1 ] || {wait_command}
cat in/split/*.fq > out/bam
'''
"""


def show_bug(cluster):
    cluster.start_scheduler("--lease", "2s")
    worker = cluster.start_worker()
    runs, chunks, release, results = (cluster.directory / name for name in ("runs", "chunks", "release", "results"))
    job = cluster.write_job(JOB.format(runs=runs, chunks=chunks, wait_command=make_wait_command(release)))
    arguments = ["run", job, "--results", results if IS_CONTROL else f"file://{results}"]
    chunks.write_text("0 1")
    client = cluster.spawn("client", *arguments)
    wait_until(lambda: (results / "align/0/bam").exists())

    chunks.write_text("0 1 2")
    worker.kill()
    release.touch()
    cluster.start_worker()
    assert cluster.wait_for_command(client) == 0, cluster.read_log("client")
    assert read_tree(results) == {f"align/{chunk}/bam": f"{chunk}\n" for chunk in range(3)}

    runs.write_text("")
    cluster.run(*arguments, "--resume")
    repeated_names = runs.read_text().split()
    return repeated_names and f"the unchanged resume ran {repeated_names}"


run_scenario(show_bug)
