"""With an s3:// results URL, a resume gives a task an index that is older than its BAM file.

Each `merge` task writes sample.bam, and 0.2 s later sample.bam.bai. In the first run, the consumer sees that order. The
resume changes only the consumer, which then gets the Last-Modified times of the two objects, whose uploads were
completed concurrently. docs/workers.md promises that inputs keep their modification times.

With --control the results URL is a file:// URL.

Requires: minio
Duration: 10 s
"""

from scenario import IS_CONTROL, run_scenario
from storage_support import start_bucket

SAMPLE_COUNT = 24
JOB_TEMPLATE = """
external = {{}}
axes.sample = {sample_count}

[tasks.merge]
for = ["sample"]
outputs = ["sample.bam", "sample.bam.bai"]
results = "*"
command = 'head -c 9M /dev/zero > out/sample.bam; sleep 0.2; echo "$sample" > out/sample.bam.bai'

[tasks.call]
inputs = ["merge/*"]
outputs = ["outdated_indexes"]
results = "*"
env.VERSION = "{version}"
command = '''
for bam in in/merge/*/sample.bam; do
  if [ "$bam" -nt "$bam.bai" ]; then echo "$bam.bai"; fi
done > out/outdated_indexes
'''
"""


def show_bug(cluster):
    bucket = start_bucket(cluster)
    cluster.start_scheduler()
    cluster.start_worker(cpus=4)
    cluster.start_worker(cpus=4)
    results_url = f"file://{cluster.directory}/results" if IS_CONTROL else f"{bucket.url}/results"
    for version in (1, 2):
        job_file = cluster.write_job(JOB_TEMPLATE.format(sample_count=SAMPLE_COUNT, version=version))
        cluster.run("run", job_file, "--results", results_url, "--resume", timeout=180)
    if paths := cluster.run("storage", "read", f"{results_url}/call/outdated_indexes").stdout.split():
        return f"{len(paths)} of {SAMPLE_COUNT} indexes were older than their BAM file in the resume"


run_scenario(show_bug)
