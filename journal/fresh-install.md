# A fresh Debian, the systemd units, and the files of earlier releases

Every test had run as root on a development machine that had all packages. An earlier `make test` in a chroot had 9
failures, the systemd units had never been started, and no test opened a file that an earlier program had written. All
times here are from a shared 32-core machine at a load average of 20 to 75.

## The README's commands

The root was `debootstrap --variant=minbase bookworm` plus `make`, and in some runs `sudo` and `git`. It was entered
with `unshare` and `pivot_root`.

| Environment | Commit | `make demo` | `make test` |
|---|---|---|---|
| root, 8 cores | `df242f7` or just after | 231 s | Passed, 345 s |
| root with a container's default capabilities, 6 cores | the same build | | Passed, 7 skipped |
| root in a plain chroot, fault tests only | the same build | | 5 failed |
| A user with sudo, 2 cores | Before `3210864` | 375 s | 2 failed, 11 skipped |
| The same, after the fixes, twice | After `db49a41` | | Passed, 15 skipped, 284 and 282 s without the build |
| root, 4 cores | `dc131cc` | 298 s | Passed, none skipped, 391 s |
| A user with sudo, 8 cores | `dc131cc` | 140 s | Passed, 15 skipped, 284 s |
| root, 10 cores | `d29a513` | 153 s | Passed, none skipped, 290 s |
| root, 12 cores | `61367dd` | 121 s | Passed, none skipped, 247 s |
| root, 16 cores, on tmpfs | `a2a46dc` | 144 s | Passed, none skipped, 214 s |
| root, on tmpfs; builds on 16 cores, tests on 2 | `2fddafb` | 128 s | Passed, none skipped, 356 s |
| root, 10 cores | `5226433` | 242 s | Passed, none skipped, 691 s with the build |
| The same root, 16 cores | `4b42ca2` | Passed | Passed, none skipped |

| Failure | Cause | Fix |
|---|---|---|
| 5 mount tests in a chroot | `setns` resets the root directory, so `nsenter --mount` left the chroot | `--root --wd` |
| `chmod 0` on a shared input broke a concurrent attempt, in 9 of 9 runs as a user | The mode belongs to the hard-linked inode, and root ignores it | The worker reruns the file's users. One CI run drops `CAP_DAC_OVERRIDE` |
| 10.5 to 11.5 MB on a worker with a limit of 10 MB, in 3 of 10 runs of the tight-disk tests on 2 cores | A task without a `disk` hint outgrows the disk between two samples, which is a documented limit | The test is less strict: it accepts an excess while such a task runs. 0 of 20 runs since |
| The Slurm test timed out | `slurmctld` listens on the address of the host name: 127.0.1.1 on Debian, and possibly a LAN address elsewhere. `slurmd` also needed `/sys/fs/cgroup` | A UTS namespace named `localhost`, and a fixed cgroup plugin |
| `make test-package` compiled everything again without `LANG` | Python exports `LC_CTYPE` in the C locale, and ccache hashes it | `PYTHONCOERCECLOCALE=0`: 213 s became 19 s |
| Skips had no visible reason | pytest hides them | `-ra` |

The one needless rerun of the earlier chroot run remains unexplained. Its log was not found, and it did not recur in 19
runs of the fault suite, 8 of them on 2 cores.

One test was flaky until the fix in [disk-admission.md](disk-admission.md). In 1 of those 20 runs on 2 cores, `test_producers_wait_for_slow_consumers` saw a second attempt of
`producer-9`, and it allows that only for the first 8. The attempt had reserved 1.9 MB for an output of 2 MB. It recurred
in 1 of 34 further runs, with `producer-8` as the only repeated task, on a worker that stored five outputs. So the first
producers, which outgrew their guessed reservations, probably displaced a later one; [disk-admission.md](disk-admission.md#guessed-reservations)
has the confirmation and the fix.

A wrong guess: the peer's `Permission denied` after `chmod 0` looked like the loss of a sole copy. The worker then verifies
the replica, which restores the mode, so it costs one failed download.

## systemd

The package was installed under `systemd-nspawn --boot --private-network`. A job of 25 tasks gave the right checksum with
no rerun of a finished task in each case: a restart and a SIGKILL of the scheduler, a SIGKILL of the worker, a stop of the
worker with a peer (6.4 s), a restart of the only worker, a reinstall of the package, and a shutdown and boot.

| Finding | Choice |
|---|---|
| Tasks could not write to `$HOME`, because systemd creates `/var/lib/handoff` for root | A second state directory is `HOME` |
| Removing the package left both services running and enabled | A `prerm` script. An upgrade does not restart them, because a restart drains the worker |
| The manual's `/scratch/handoff` made the worker fail and restart forever | The manual creates the directory |
| Stopping the only worker takes the whole 60 s of its drain, and systemd records a failure | Documented. A peer may still join in that time, and the replicas stay |

CI checks the units' syntax, `HOME` and the removal, but boots no systemd.

## Files of earlier releases

Building each release in CI would test the real old program, but costs a full build per release and needs the git history.
Instead each release has an archive of 20 kB. It is not a plain tree because git keeps neither mode 0600, empty
directories nor hard links, and a segment is 1 MiB of mostly zeros. Each ended and running job is in it twice, in the
snapshot and in the segment after it. Commands take paths from the worker's environment, so that none is stored.

Two planted changes show that the test can fail: another fingerprint constant failed 4 of its 7 cases, and another field
number in `TaskRecord` failed 5. It covers only the jobs of its generator. It did not notice that 0.2.0 changed the
fingerprint of commands that name `HANDOFF_TASK_INDEX`, because the archive of 0.1.0 has none; that of 0.2.0 has one.

## The cost of CI

| Step | CPU seconds | Seconds on 8 cores |
|---|---|---|
| Build: plain, ASan and UBSan, TSan | 1,438, 2,454 and 1,419 with an empty cache | 153, 397 and 407 with a partly filled one |
| `make test-package` | 27 | 18 |
| Tests: plain, ASan and UBSan, TSan | 465, 1,279 and 1,280 | 211, 397 and 413 |
| `make lint` | 2,466 | 499 |

`.ci/run` passed at `db49a41` in the fresh root in 24 min 38 s on 8 cores, where each build and the lint overlap a test
run. The 10,800 CPU seconds are 340 s of 32 cores, but the tests mostly wait. A run on 32 free cores was not measured.
