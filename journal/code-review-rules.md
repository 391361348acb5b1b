# A model's review of the rules of 0.4.0

A model that wrote none of the code reviewed it once, at commit `38876c2`. It ran bindings, joins, sheets, undeclared outputs,
replaced files, background processes, inherited variables, `TMPDIR`, `--only`, `--set` and `memory` lists on real processes, alone
and in combination, and read most of their code. The mount fallback and the resume beside a job of 0.2.0 were checked only by
their tests, and the repeated submit only by reading. bubblewrap stood in for Apptainer.

## Fixed

With `columns = ["chrom"]`, the tab-separated header `chr chromStart chromEnd` became the task `chr`. The header check ran after
the other columns, which held all the numbers, were dropped. It now also sees the whole rows (`ReadsTablesWithoutHeader`).

After a random `split`, `--only train` and then `--resume --only test` silently left results of different splits. Whether `split`
varies is known only after it has run, so `run` now compares the manifest's revisions at its end and names the outdated arrays
(`test_only_warns_about_results_of_a_changed_ancestor`). `submit`, `collect` and `wait` do not warn.

With `--local`, a `memory` list advanced to a value above the machine's memory, because the workers offered the largest request.
Such later values are now dropped from the graph (`test_local_retry_does_not_exceed_machine_memory`). Only lowering the offer would
make a task that was killed for its memory wait forever for a larger worker.

## Not changed

| Behavior | Why it remains |
|---|---|
| `echo a > out/o; (sleep 1; false; echo b >> out/o) &` delivers `a` with exit code 0 | As in 0.3.0, a background process's exit code counts only while an output is missing, open or changing |
| A header without `columns`' names is data if no row has a number, as with `name path` above `A a.fq` | Nothing distinguishes it from a row |
