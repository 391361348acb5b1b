# Logs and inputs of a failed attempt, when the workers keep nothing

## The problem

A tool's first error is often thousands of lines before its last words, and 0.2.0 kept 4 KiB. A command that exited with 0
and wrote no output kept only 1 KiB, because its logs were read as those of a success. And the usual next step, to enter
the task's directory and run it by hand, was impossible: promise 4 deletes that directory.

No option below was chosen for speed, so they were judged by the cases that they leave open. Only the chosen ones were built.

## Where the logs live

| Option | Verdict |
|---|---|
| On the worker's disk | Under `jobs/` they go with the job, whose end is usually the failure itself. Elsewhere they are job data that outlives the job |
| In the worker's memory | Slurm workers exit when they are idle, which is just after the failure |
| The collector fetches them | `submit` without `--results` and plain arrays have no collector, and the job's end would have to wait for one |
| In every `AttemptFinished` | A typo in a job of 200,000 tasks fails 600,000 attempts. At up to 2 MiB each, the journal cannot take that |
| **The scheduler asks for them** | Chosen |

The worker reports the 4 KiB tails and the size of the whole. If a token bucket allows it, the scheduler answers with
`RequestLogs` and otherwise ignores that report; the worker sends it again with the logs. The failure and its logs are thus
one journal batch, and `logs` cannot race with the end of the job. The exchange adds no state: after a reconnect, the worker
repeats the short report as it always did.

Logs are no objects, so promise 6 holds, and the limits keep it true in spirit: a command that prints a BAM file to stdout
and fails sends 1 MiB of it. The limit per job is half of the total, so one job cannot evict all the logs of another.

The heading stays `end of stderr`, because the quick start of 0.2.0 searched for it.

## How the inputs reach the user

| Option | Verdict |
|---|---|
| Keep failed sandboxes for a while | Breaks promise 4 |
| Download the inputs of each failed task before the job ends | Exact bytes, but by default it copies genomes that nobody asked for, and as an option it must be known before the failure |
| **Recompute them from the job file** | Chosen. It works days later, after `--local` and on another cluster, and the scheduler holds nothing for it |

Recomputing has two costs. The task's ancestors run again, which current results and `[files]` cut short. And the bytes
may differ, so each failure report has a digest of its inputs' checksums, which `--compare` checks.

## Usage

The figures are three more fields of the task row, so they are journaled with a record that is written anyway. The client
sums the rows page by page, which keeps a query from scanning a whole job in one event. When an old job's rows are
released, the sums per array take their place.
