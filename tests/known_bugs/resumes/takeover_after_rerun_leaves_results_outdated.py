"""After a takeover exits with 0, an unchanged --resume recomputes and replaces the results.

A worker was lost in the held job, and a rerun repeated the bytes of one delivered result. Its record is renewed only
if that job finishes, and the takeover does not renew it either. With --control, the first job does not fail.
"""

from harness import IS_CONTROL, run_scenario
from rerun_helper import check_resume_after_loss

run_scenario(lambda: check_resume_after_loss("consistent", is_held=not IS_CONTROL))
