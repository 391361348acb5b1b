# A resume took quadratic time if every task named a result

**Found by** a tester (a model). A dry run of a gather, scatter and gather job with 30,002 tasks took 14 s.

**Cause.** `Ancestry::is_ancestor` searched the graph once per task.

**Fix.** Once the searches from or for one task have visited 8 edges per task of the job, a bitmap of that task's ancestors and descendants answers. The dry run takes 0.3 s.

**Test.** `tests/integration/test_resume_named_directories.py`.

**Cost.** 8 bytes per task, and one bit per task for each bitmap. Many named results that each need a long search still take quadratic time.
