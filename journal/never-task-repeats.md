# A `never` task that has succeeded waits for its outputs

## Problem

Two paths ran a task with `rerun = "never"` a second time although a worker had its outputs.

- Before its outputs had a second copy, the task was discarded as soon as the directory listed no replica. An exclusion for a closed data port
  unlists the replicas of a connected worker, so 1.5 leases of failed downloads repeated the task. So did a crash that systemd repairs in a second.
  A simulated scenario had been changed to expect the second attempt.
- A takeover waited only for workers that had announced a restart. After both holders had crashed, it ran the task again at once.

## Options

| Option | Assessment |
|---|---|
| Count every crashed worker as absent | One mechanism less, but consumers of a lost input would fail after 10 minutes instead of `--missing-input-timeout`, which is a promise |
| Never give up an output of `rerun = "never"` on a connected worker | Tried. With a lasting fault, consumers of a finished task then never fail, which `TransferFailureTest` rightly refuses: a failure names the input and repeats nothing |
| **A repeat needs the same wait as a failure** | Chosen. A lost output of a `saving` task enters the wait that a finished one has, with its absences and restarts. Only the outcome differs: nobody has read it, so the task runs again |

A takeover asks one question, `find_unlisted_holder`, which covers unreachable, absent and crashed workers. The separate list of the disks of
crashed workers went into the same table of departures.

## Costs

- After the real loss of a worker, its unprotected `never` tasks start again 20 s later than before.
- With a data port that stays closed and no store, such a task waits without a limit. `status` names the worker and its address.
- A resume after the real loss of both holders waits up to 10 minutes, unless they had `--ephemeral` or return with new disks.
