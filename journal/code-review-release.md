# A model's review for 0.3.0

A model read all of `python/` and of `src/` except `scheduler`, `plan` and most of `protocol`, at commit `0d744d8`. It
looked for faults first, and then for repeated logic and dead code. Each fault has a test that fails without its fix.

## Faults

| Fault | Cause | Test |
|---|---|---|
| `run <&- >&- 2>&-` wrote its messages into the socket of its launcher. A result or the journal could have had that descriptor | Only the worker reserved closed standard descriptors | `test_cli.py` |
| `run --local` and `cluster start` offered the whole machine inside a container or Slurm job | A second computation of CPUs and memory, without cgroups | `test_worker_resources.py` |
| `worker drain --wait` exited with 0 after the worker was lost | `lost` and `drained` both ended the wait | `test_task_controls.py` |
| A killed worker was lost only after its lease, once the leader was a member that had been added or replaced | The supervisor kept the addresses from the worker's start | `test_group.py` |
| In an overlay, an output that links to `/dev/stdout` counted as an error of the worker and ran again despite `retries = 0` | `RESOLVE_IN_ROOT` alone refuses such a link with another error number. openat2(2) says to add `RESOLVE_NO_MAGICLINKS` | `test_inputs.py` |
| The script of `reproduce` failed if a column's name started with a digit | It set variables with `export` | `test_reproduce.py` |

Three of the six came from one rule that was written, or applied, in only one of two places. A search for repeated lines
found none of them, because the two places shared no text.

## Repeated logic

Now written once: the openat2 call (three times before), `/proc/self/fd` paths (seven), a sleep that a stop request ends
(seven), a periodic timer, and the test for a writable descriptor.

## Left as it is

| Finding | Why it stays |
|---|---|
| `--sync-each-record`, `--fsync-delay`, `--replication`, `--no-sync`, `--plaintext-data` | Each still selects a working alternative |
| `needs_host_namespaces` looks for the names of eight programs in a command | A miss costs one attempt, and the retry gets copies |
| `vector_cipher.cc` is an OpenSSL provider of our own | Debian 12's OpenSSL lacks the vector instructions; see [cipher-speed](cipher-speed.md). It can go with a newer OpenSSL |
| A task that SIGKILL ends counts as out of memory if the kernel has just killed any process of the machine | Tasks have no cgroups of their own |
| One thread resolves all host names of an event loop, so a DNS timeout for one member delays connections to the others | Found by reading and not reproduced. Numeric addresses avoid it |
