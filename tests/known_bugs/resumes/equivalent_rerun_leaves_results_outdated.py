"""After a job with one lost worker exits with 0, an unchanged --resume recomputes and replaces its results.

A rollback reran a task with rerun = "equivalent", which repeated the bytes of one delivered result. The records of such
a task are never renewed. With --control, the task has rerun = "consistent".
"""

from harness import IS_CONTROL, run_scenario
from rerun_helper import check_resume_after_loss

run_scenario(lambda: check_resume_after_loss("consistent" if IS_CONTROL else "equivalent", is_held=False))
