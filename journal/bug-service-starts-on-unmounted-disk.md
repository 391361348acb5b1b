# The worker's service could start before its disk was mounted

**Found by** a tester, which is a model, by reading the unit.

**Symptom.** A worker that starts on an empty directory at the path of a stopped one replaces it. The scheduler then stops waiting for the real directory, and
fails the jobs that need its files. This was reproduced by moving the directory away, not under a running systemd. At a boot, it takes a `nofail` mount whose mount
point the user `handoff` can write.

**Cause.** The unit did not depend on the mount of `HANDOFF_WORKER_DIRECTORY`.

**Fix.** `ExecStartPre` fails, and the service restarts, while the directory has no identity and lies below an unmounted entry of `/etc/fstab`.
`RequiresMountsFor=` cannot name a variable of the environment file. The same check in the worker would also refuse local runs on machines with a stale entry.

**Test.** `test_worker_service_awaits_its_disk` in `tests/packaging/test_distribution.py`.

**Cost.** To run the service on the root disk below such a mount point, remove the entry or give it `noauto`. A disk that only a `.mount` unit names is not covered.
