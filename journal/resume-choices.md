# Changes outside the job file, and repeated submits

Only the chosen options were built; the others were rejected on paper.

## A replaced file that the sheet names

The manual recommends reading large inputs by a path in the sheet. 0.3.0 kept the old result after that file was replaced.

| Option | Outcome |
|---|---|
| Record the files in the client, when it submits | Misses `submit` without `--results`, followed by `collect`. So the graph carries them, and a later collector asks for them |
| Hash the files | Terabytes per resume |
| Put size and time into the fingerprint | Purged reads and every result of 0.3.0 become outdated. A user who ignores a column after the change has been recorded cannot get the earlier fingerprint back |
| Record every file for every job | A line per file and resume |
| Record a file when it changes, and each job's position among those changes | Chosen. One pass over the graph finds the latest change upstream of each task. A file that returns to its earlier state counts as changed, which costs a rerun |

Output digests are not enough to carry a change downstream: a step with `rerun = "equivalent"` has none. A digest that changes
together with a file is no evidence of a random step, as for the environment. Patterns in `--ignore-env` do not match columns,
or a `'*'` that was meant for a shell's variables would keep the result of replaced reads.

## Inherited variables

0.3.0 recomputed everything after `conda activate`, and its list of exempt names grew to prevent that, until it hid settings such
as `WINDOW`. A refusal makes an unknown name cost one question instead of a campaign, so the list could lose every name that a
user might choose and all four rules that looked at values. `PATH` and the bookkeeping of modules and conda stay, because the
manual says that installed programs do not count.

The environment is compared last, so that a result that is outdated anyway asks no question. The price is that a refused resume
has read every result.

| Option for records of 0.3.0, which lack the formerly exempt names | Outcome |
|---|---|
| Compare only the names that they have | No list is needed, but setting `REF` for the first time keeps a wrong result that 0.3.0 caught |
| Keep the old patterns in the client | The rules that looked at values cannot be applied to digests, so `JAVA_HOME` would count |
| The worker marks what 0.3.0 would have left out | Chosen. It is exact, but the old rules stay in the code, which therefore did not shrink |

## Naming a changed column

| Option | Outcome |
|---|---|
| Leave empty cells out of the fingerprint | `${note-default}`, `set -u` and an inherited variable of that name all tell empty from unset, and results of 0.3.0 with an empty cell become outdated. Instead, the resume names the new column and points to `columns`, which restores the fingerprints exactly |
| A digest per array and column | An added sample changes all of them |
| 16 bits per task and part, in an unsynced file that only explanations read | Chosen |

A submit of 210,000 tasks with ten columns and 10,000 external files took 1.06, 0.75 and 1.09 s, against 0.72, 0.77 and 0.75 s for
0.3.0 in alternating runs on an overloaded machine. The file had 17 MB.

## `--only`

The first version let an outdated result outdate its descendants even if its task was skipped. Since `--only` does not deliver
that result, every resume ran the selected array again. The seeded test of external files found it.

## A submit whose reply is lost

The scheduler forgot a job's token together with the job, after 1,000 later ones had ended.

| Option | Outcome |
|---|---|
| The client first asks for the highest job id, and a repeat is refused if a later job has been removed | No stored state, but a round trip per submit, and it refuses a job whose first request never arrived |
| The repeat carries its age | Compares clocks across a failover |
| Keep a hash of every token | Chosen. About 20 bytes per job, without a bound to explain |
