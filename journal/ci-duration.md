# The duration of CI

`.ci/run` took 34.5 minutes on 32 cores, against a limit of 25. All figures here are from a shared 32-core machine at load averages
of 40 to 150. The new total is a prediction from them, not a measurement.

## Where the time went

| Step, with warm builds | Seconds | Bound by |
|---|---|---|
| Package | 33 | |
| Tests without sanitizers | 356 | The process suite: 3,100 s of tests in 11 processes, with only 1,480 s of CPU time |
| Waiting for the lint | 149 | clang-tidy 19 |
| ASan | 739 | Two shards of simulations, and the process suite (654 s) |
| TSan | 1,011 | 8,000 s of unit tests, of which 6,400 s were simulations and state machines |
| Open bugs | 272 | One script whose setup failed three times, after 90 s each |

## Changes

| Change | Gain by itself |
|---|---|
| TSan omits the [tests without threads](../docs/testing.md#sanitizers) | 6,400 s of tests, and 73 of 587 compiled files |
| The process suite has 20 processes instead of 11, and the fault suite 13 instead of 17 | Predicted: 45% of the process suite's time |
| Tests that took 15 s or more in the last run start in the first half | Up to one slow test per suite, which takes 73 s under TSan. The first run in a checkout has no durations |
| The two slowest sweeps and the group's 40 seeds are split, and the simulations have 20 shards instead of 7 | The longest shard takes 34 s instead of 76 s. ASan runs every timing again, and the unit tests' timeout is 900 s again |
| clang-tidy 22, which does not search system headers | 12 s instead of 41 s of CPU time for `tests/unit/scheduler/storage_test.cc`. All 572 files take 65 CPU minutes. Six of its 19 new checks flag idioms and are off |
| The open bugs run while the sanitizer builds and the lint finish | Up to their whole time, with an empty compiler cache |

## Rejected

| Option | Why |
|---|---|
| Every tenth timing of the sweeps under sanitizers, and a timeout of 2,400 s | Both were in use briefly. They checked less, and TSan still took 17 minutes |
| One pytest run for the process and fault suites | Each suite's fixture enters a network namespace, so a shared S3 server would be unreachable from the second |
| Sorting all tests by duration, or sending them one at a time | All processes would run similar tests at once, such as 20 browsers. Not measured |
| The ASan and TSan suites at the same time, or builds beside them | That load [has failed a test](bug-builds-slow-sanitizer-tests.md) |

## Wrong guesses

- The simulations seemed to start no thread. A probe in `pthread_create` showed threads in `plan_test`, `policy_test`, `scheduler_test` and
  `simulation_test`, all from the compiler of job files. A list of such tests would grow with each large graph, so the guard
  accepts that compiler's threads. `group_test` also seemed single-threaded, but its simulations start threads, so TSan still runs it.
- A job that waits for space seemed to cost only idle steps. In `faults --hold --minimal-disks --seed 230`, which takes 9 s, about 60% of the
  samples are in the planner, which planned the waiting job again and again. Since it backs off for a job without progress,
  that seed takes 1.3 s, and the slowest shard of simulations that we measured again takes 17 s.

## Programs from conda-forge

Without micromamba, `make test` skipped the S3 and WDL tests and passed. Debian 12 has neither micromamba nor those programs, and a
download would have to name a host. So `make test` now fails before the build, and says what to install.
