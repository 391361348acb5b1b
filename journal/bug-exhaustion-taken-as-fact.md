# Exhaustion was taken as a fact about data

Testers, which are models, found each case. The tests are in `tests/faults/test_exhaustion.py`.

| Case | Cause | Fix |
|---|---|---|
| EMFILE in a promotion deleted the intact last copy | Every error counted as corruption | A lack of descriptors, memory or space repeats the promotion each second, for as long as the scheduler keeps the replica. A takeover's rename is repeated for 60 s |
| A crashed writer and an undeclared chunk were overlooked | An unreadable `/proc` or `out/` counted as empty | In a `ShortageScope`, an open or a listing waits for up to 10 s in all. After that the attempt is a worker error. The scope also covers staging, puts, outputs, syncs and downloads |
| The supervisor reported live tasks as gone | Its kill sockets took the last descriptor, and a failed scan counted as empty | It keeps 16 spare, and a failed scan proves nothing |
| 120 workers with 224 descriptors dropped intact replicas | 512 idle outgoing connections, and any number of incoming ones | Each direction gets an eighth of `RLIMIT_NOFILE`. Idle connections are closed, and a request that crosses the close is repeated. EMFILE on a connect is retried and never blames the source |
| A task that used up `ulimit -u` aborted its worker | `std::jthread` throws | `run_in_parallel` continues with the threads that it has. A name lookup without a thread fails like any other |
| A worker could not restart on a full disk | The log's replay treated ENOSPC as fatal | The record stays in memory and in the log, and is listed as a replica. The scheduler's deletes free space, and the remaining records are then written |

## Rejected

- Waiting alone. A writer that crashed during the wait then counted as having ended before the command, so a delayed first look at
  the background processes now exempts none that has ended.
- A hard limit on outgoing connections. Relays wait for each other behind keep-alives, so a cycle of full pools would never end.
  A peer that has waited for 1 s may exceed the budget.
- Skipping a record without space. After a power loss it is the only copy.
- Retrying a promotion on its thread. The replica stays pinned meanwhile, so a full disk could never delete it.

## Costs

- With more peers than the budget, a worker repeats TLS handshakes.
- A thread may wait for 10 s where it failed at once.

## Still open

- A takeover drops a replica whose rename has failed for 60 s.
- A logged replica without its file cannot be read until there is space, so its readers fail as with a bad disk.
- Incoming connections with open streams, such as `logs --follow`, are not limited.
- The scheduler and the clients still abort if they cannot start a thread.
