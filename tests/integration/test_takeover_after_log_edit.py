"""A resume takes over a held task after an edit of `keep_logs`, unless it needs logs that were not kept."""

import pytest
from harness import read_tree
from test_resume_lineage import make_copy, make_split, resume


@pytest.mark.parametrize("keeps_logs", [False, True])
def test_takeover_after_an_edit_of_keep_logs(cluster, results, keeps_logs):
    def write_job(keep_logs, prefix):
        split = make_split(is_result=False, keep_logs=keep_logs)
        return cluster.write_job([{"name": "job", "hold_on_failure": "1h"}, split, make_copy("call", prefix=prefix)])

    resume(cluster, write_job(not keeps_logs, "false"), results, exit_code=1)
    resume(cluster, write_job(keeps_logs, "true"), results)
    assert read_tree(results)["call/x"] == ("2.1\n" if keeps_logs else "1.1\n")
