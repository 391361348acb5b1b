# A blocked rename stopped a worker's heartbeats

**Found by** a code review, and then shown on real processes by a tester. Both are models.

**Symptom.** A task appended to a linked input while the worker's renames took 10 s. With a lease of 3 s, the worker was
declared lost as soon as it was told to download anything.

**Cause.** `replace_file` and `remove_unknown_job` renamed under the store's mutex, to keep their precondition true. The event
loop takes that mutex in `begin_download` and `find_replica`.

**Fix.** No disk call happens under the mutex. The two mark the replica or the job while they rename, and only the calls that
conflict with them wait: `delete_replica`, `make_job_directory` and `finish_download`, which run on threads that may block.

**Cost.** `begin_download` cannot wait. A download that starts while the scan removes a stray directory with its job's id can
lose its partial file. It then fails and is repeated; a complete replica is never in that directory.

**Test.** `tests/unit/store/blocked_rename_test.cc`.
