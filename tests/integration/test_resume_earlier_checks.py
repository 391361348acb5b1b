"""The `check` lines of release 0.4.0 count unless the check may have read other outputs than the results."""

from harness import read_tree
from test_resume_lineage import check_nothing_remains, make_copy, make_split, make_task, resume

REVISION_INDEXES = {"file": 8, "digest": 3, "checked": 2}


def downgrade_manifest(results):
    """Rewrites a manifest in which no digest of a result's ancestor has changed as release 0.4.0 wrote it."""
    path = results / ".handoff/manifest"
    rows = [line.split("\t") for line in path.read_text().splitlines()]
    rows = [row for row in rows if row[0] not in ("checked_digest", "planned")]
    assert any(row[0] == "checked" for row in rows)
    for row in rows:
        if row[0] in REVISION_INDEXES:
            row[REVISION_INDEXES[row[0]]] = "0"
        if row[0] == "checked":
            row[0] = "check"
    path.write_text("".join("\t".join(row) + "\n" for row in rows))


def test_check_of_the_job_that_made_the_results_does_not_run_again(cluster, results):
    check = make_task("check", "test -s in/split/x", ["split/x"])
    job = cluster.write_job([make_split(is_result=False, rerun="never"), check, make_copy("call")])
    resume(cluster, job, results)
    downgrade_manifest(results)
    assert " and 0 remain" in resume(cluster, job, results)
    assert read_tree(results) == {"call/x": "1.1\n"}


def test_check_of_a_job_that_kept_the_results_does_not_run_again(cluster, results):
    tasks = [make_split(), make_copy("call")]
    resume(cluster, cluster.write_job(tasks), results)
    job = cluster.write_job([*tasks, make_task("check", "test -s in/split/x", ["split/x"])])
    resume(cluster, job, results)
    downgrade_manifest(results)
    check_nothing_remains(cluster, job, results)


def test_check_of_other_outputs_runs_again(cluster, results):
    check = make_task("check", "grep -qx 1.1 in/split/x", ["split/x"])
    job = cluster.write_job([make_split(is_result=False), check, make_copy("call", prefix="[ $HANDOFF_JOB_ID != 1 ]")])
    resume(cluster, job, results, exit_code=1)
    resume(cluster, job, results, "--only", "call")
    downgrade_manifest(results)
    assert "check: it has no results" in cluster.run("run", job, "--results", results, "--resume", "--dry-run").stdout
    resume(cluster, job, results, exit_code=1)
