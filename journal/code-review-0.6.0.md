# Review of the last changes for 0.6.0

The reviewer is a model that wrote none of the changes. It read the changes of `src`, `python` and the existing tests from `e7764206` to `2de59994`, and `9c330cc2`.
It ran the simulator and one experiment on real processes, but no sanitizer and no browser. Nobody else has reviewed its one edit of a check, `010bf865`.

## Code

It found no lost output, wrong result, hang or security hole, and one cost.

**Since `44d16ed7`, a healthy worker can repeat a task that has a pipeline.** On a busy machine with little free space, the watchdog pauses the tasks after
a few megabytes, which include writes outside the sandbox. A pause that cuts a write to a pipe short kills the attempt without using a retry, and suspends the worker for 1 s.
Each task below ran `head -c 40MB /dev/zero | cat | tee FILE | dd bs=1M of=FILE.2` three times, with files outside the sandbox. The worker had 4 CPUs, and the load average
was about 140 on 32 cores. Every result was right.

| Worker | `--disk-limit` | Repeated attempts in each job of 24 tasks |
|---|---|---|
| Before the change | 40 MB | 0, 0, 0 |
| After it | 40 MB | 3, 1, 0, 1, 0 |
| After it | 400 MB and 4 GB | 0 and 0 |

It is a known issue. It has no script, because it needs a late measurement and a pause inside a write.

| Commit | Question | Answer from the code |
|---|---|---|
| `44d16ed7` | Can the real-time threads starve the machine? | Each loses that priority once it has used 15 ms more than a quarter of a CPU |
| `44d16ed7` | Can a task stay stopped? | The pause ends after the next measurement of every sandbox. A child that is stopped before its `execve` holds no lock that a measurement needs |
| `4fe2b9fa` | Nonces and replay | The key depends on the page's random nonce, and each response has a random IV. A replay yields only ciphertext |
| `4fe2b9fa` | Plain HTTP from another host, and Prometheus | Both still send the token, as the manual says |
| `bf2ccfc2` | Can a stalled client change a later job's result? | It changes results only by a fenced export. The objects `definitions-EPOCH` are never merged, so a resume reads one for each submit that added definitions |
| `8a8ad209` | Can a sync be reported early? | Only a complete replica that is no cache copy is reported, and that is durable |
| `9a8c71fc` | Can a restart read records that are not on disk? | Recovery still syncs the segments and drops their cached pages |

## Changed checks

| Commit | Check | Verdict |
|---|---|---|
| `2cc141a6` | `check_store_order` | **Weaker.** Any spill passes while a job's collector has yet to start and its results take over half of all disks. Promise 6 assumes enough space, but the check does not ask whether the disks are really full |
| `f2d289af` | `test_reference_is_read_a_few_times_for_many_tasks` | **Weaker.** One extra read passes unless it occurs in eight jobs in a row, which would have hidden the bug of `8a8ad209`. That bug now has a deterministic unit test. The repetition stays, because `FileVerifier::record_hash` must still distrust pages that another program's sync has cleaned |
| `8c1f5d57` | `list_stray_files` | **Slightly weaker.** Once the load has deleted a result, its name and its backups are never stray again. Other missing results have a new test |
| `d252b59d` | `test_task_that_outlasts_the_workers_fails` | **Weaker in timing.** Allocations last 8 s instead of 4 s, and the timeout is four times as long. The assertions are the same, and `63694af0` tests the rule on a simulated clock |
| `b775e704` | `check_protection` | Follows the rule of `95fd83aa`. It skips only an output that has no copy and that no task can read |
| `abb04462` | The WDL example with lost workers | Follows the promise, which covers one loss at a time. It no longer reuses the workers' names, or kills the second before the uploads have a new copy |
| `59775236` | The tests of the working directory | Follows a rule. The deleted script's case is a test of the default. With the key set, `$PWD` is still no unique name |
| `4fe2b9fa` | The dashboard's tests | Follows a rule: they check the leader's view instead of its URL. The relay's test is stricter than the deleted script |
| `bf2ccfc2` | The script of the stalled submit | Stricter: two tests replace it |
| `2a6b358d` | The abort of an unknown upload | Stricter: it demands the request that aborts it |
| `74e15ab0` | The lost upload of an absent result | Equal. It expects one upload instead of two before the kill, because the new case aborts the second. The final assertion is the same |
| `0b7da945` | `.ci/run` | Equal: the same steps in sequence. No compiler loads the machine during the tests any more |
| `5306644d` | The script of a long outage | Follows a fix for downloads. It now shows the upload, which is still open |
| `e98262a3`, `57856918`, `7ade9d53` | Scripts of open bugs | Equal: a lower threshold for the remaining leak, and new seeds. All five simulated bugs showed on `f520ed71`, and none with a store |
| `5d35a5b3`, `57856918`, `f3aff000`, `636f01ba`, `63694af0`, `534cd6db` | Patterns of planted bugs, fixtures and helpers | Equal |

## The checks that [earlier reviews](code-review-rule-checks.md) left weaker

A build without each excuse ran on `e3c02ece` or `74e15ab0`.

| Check | Now |
|---|---|
| `observe_space_wait`: a saving task with a lost attempt, and an adopted `never` task (`79193742`) | **Restored** by `010bf865`. It holds on `simulation_test`, on CI's 13,200 seeds, and on 3,000 others in each of `--minimal-disks`, `--hold --minimal-disks`, `--hold`, `--hold --store`, `--store`, `--exports` and `--policy hostile`. `describe_fit` still allows for an adoption |
| The exception for an overlong task (`dace1614`) | **Restored** by the four cases of `OverlongTaskTest` in `63694af0` |
| `observe_space_wait` with reruns | Not restored. Seed 2966 of `--minimal-disks` needs it, as do seed 368 and 5 of 3,000 others of `--hold --minimal-disks` |
| `check_store_order` before all workers have joined (`79193742`) | Not restored. Seed 471160 of `--store` still needs it, although 6,000 new ones do not |
| The stored copy of a stale task | Not restored. Seed 52102114 of `--hold --store` needs it, 1 of 9,000 new ones |
| `DiskDemand`, the six tests with a store, and the order of flushes | Not tried: each follows its rule |
| The two rows of deleted `simulated_*` scripts | Not restored. They need new scenarios |
