# Design journal

Each entry records one problem, the options that were tried with their measurements, and the wrong guesses. An entry
describes the code of its time, so it can name files and switches that are gone. [The manual](../README.md#documentation)
describes the present.

## Scheduling

| Entry | Subject |
|---|---|
| [planner](planner.md) | Predicting each worker's timeline, in place of stealing and balancing |
| [waves-and-bytes](waves-and-bytes.md) | Fewer open groups, a price for bytes on fast links, and planning large fleets |
| [backup-attempts](backup-attempts.md) | A second attempt for a straggler, of which only one commits |
| [cost-model](cost-model.md) | One cost function in place of a rule for each slow case |
| [scheduler-core](scheduler-core.md) | Testing the core with a hostile policy, and making admission hold |
| [placement](placement.md) | Placing tasks before their sizes and run times are known |
| [graph-partitioning](graph-partitioning.md) | Splitting a group so that few bytes cross workers |
| [job-end](job-end.md) | The idle tail of a job: its real bound, overdue paths and backfill |
| [task-order](task-order.md) | Deriving groups and the task order from the graph |
| [task-run-times](task-run-times.md) | Estimating each task's run time, and how much that can gain |
| [dispatch-rules](dispatch-rules.md) | File order, time limits, scarce resources, and the rules that dispatch can do without |
| [work-stealing](work-stealing.md) | Which steals pay, and slow workers |
| [disk-admission](disk-admission.md) | Jobs that write many times the disks |
| [replication](replication.md) | The first rule for second copies |
| [risk-model](risk-model.md) | Copies under bursts, zones and time limits; which losses count against a task; drains |
| [scheduler-figures](scheduler-figures.md) | Figures of the scheduler and the data port that the release did not measure again |
| [final-tuning](final-tuning.md) | Copies that filled the disks after a mass loss, large plans for short tasks, and the margin of long paths |
| [risk-tuning](risk-tuning.md) | The time at risk, false zones, bytes across zones against the loss of one, and the limit for tasks of hours |
| [broadcast](broadcast.md) | Chains and trees for an object that every worker reads |
| [priorities](priorities.md) | Job priorities in a worker's own queue |
| [scheduler-throughput](scheduler-throughput.md) | The scheduler's throughput, CPU time and stalls |
| [scheduler-cache-misses](scheduler-cache-misses.md) | The state machine at scale: polling, scans and cache misses |
| [mass-events](mass-events.md) | Restarts, losses and drains with 2 million tasks, and the least that a turn could cost |
| [recovered-homes](recovered-homes.md) | Homes follow from the replicas after a restart or a new split |
| [protected-objects](protected-objects.md) | One rule for the copies of what cannot be recomputed, in place of mirroring and third copies |
| [stalls-per-job](stalls-per-job.md) | Four steps for a job without disk space, whatever other jobs do |

## State and recovery

| Entry | Subject |
|---|---|
| [held-jobs](held-jobs.md) | Keeping a failed job's outputs, and handing them to the corrected job |
| [checked-deletes](checked-deletes.md) | Asserting promise 3 at every delete, and protecting irreplaceable data on full disks |
| [journal-design](journal-design.md) | What the scheduler's journal syncs, and how it recognizes damage |
| [consensus](consensus.md) | The replicated journal, and the choice of etcd |
| [journal-histories](journal-histories.md) | Continuing only a journal that provably contains the others |
| [group-liveness](group-liveness.md) | Answering whenever two members are healthy; the memory of etcd; the latency of a group |
| [graph-format](graph-format.md) | The stored form of a job's graph |
| [location-tracking](location-tracking.md) | Knowing each object's holders through restarts |
| [reference-counting](reference-counting.md) | Deleting an object as soon as nothing needs it |
| [never-task-repeats](never-task-repeats.md) | Waiting for the outputs of a `never` task before it runs again |
| [stored-copies](stored-copies.md) | Replicas at a URL, their cleanup, and exports in place of a collector |
| [early-spills](early-spills.md) | Keeping the CPUs busy in a job that exceeds the disks |
| [imports](imports.md) | Inputs from URLs as tasks, how far they run ahead, and writes that land late |
| [rollback](rollback.md) | Reruns that change bytes |
| [absent-outputs](absent-outputs.md) | Scatters and gates that tasks decide, in a static graph |
| [heartbeats](heartbeats.md) | Keeping leases while the scheduler is saturated |
| [io-threads](io-threads.md) | Connections outside the event loop, leases across a restart, and the cost of a restore |
| [scheduler-memory](scheduler-memory.md) | Where the scheduler's memory goes at 2 million tasks |

## Workers

| Entry | Subject |
|---|---|
| [supervisor](supervisor.md) | Stopping tasks when a lease lapses or the worker dies |
| [background-processes](background-processes.md) | Processes that outlive their command |
| [one-reaper](one-reaper.md) | One rule for those processes, with and without a wrapper |
| [kept-logs-are-files](kept-logs-are-files.md) | Failing a task that reopens a log, in place of pipes and a second attempt |
| [temporary-directory](temporary-directory.md) | A `TMPDIR` that containers have and that sockets fit in |
| [constant-directory](constant-directory.md) | One working directory for all attempts, so that CRAM files are reproducible |
| [containers](containers.md) | Versions, unpacking and disk space of images, and what a container sees |
| [task-inputs](task-inputs.md) | Copies, overlays and links for inputs |
| [task-overhead](task-overhead.md) | The worker's cost per task |
| [empty-slots](empty-slots.md) | The time between two tasks |
| [output-syncing](output-syncing.md) | Making many small outputs durable |
| [early-copies](early-copies.md) | Sending outputs while they are being synced |
| [disk-limit](disk-limit.md) | Enforcing `--disk-limit` without privileges |
| [page-cache](page-cache.md) | Virtual machines on which fresh memory is costly |
| [cpu-bound-workers](cpu-bound-workers.md) | Where the time goes on one-core workers |
| [worker-profile](worker-profile.md) | Every CPU second of a one-core worker, and the changes that gained nothing |

## Network

| Entry | Subject |
|---|---|
| [storage-client](storage-client.md) | A client for S3 and HTTP in a static program |
| [storage-limits](storage-limits.md) | What limits small exports, listings and interrupted downloads |
| [transfer-design](transfer-design.md) | The data port and its relays |
| [swarms](swarms.md) | A broadcast that no slow pair of machines limits |
| [zones](zones.md) | Finding racks and sites with probes, and keeping exchanges within them |
| [transfer-cost](transfer-cost.md) | The CPU time of a transferred byte, and the record layer |
| [tls-design](tls-design.md) | Authentication and framing |
| [tls-against-sendfile](tls-against-sendfile.md) | What encryption costs against `sendfile` |
| [cipher-speed](cipher-speed.md) | AES-GCM with vector instructions |
| [addresses](addresses.md) | Which addresses a process binds, advertises and tries |

## Jobs and results

| Entry | Subject |
|---|---|
| [export-fencing](export-fencing.md) | Keeping a superseded worker from replacing a result, and finding 100,000 receipts |
| [axis-matching](axis-matching.md) | Matching tasks through sample sheets |
| [declared-values](declared-values.md) | Refusing summary rows and absent values, in place of guessing |
| [explicit-bindings](explicit-bindings.md) | Rules in place of guesses for bindings, join keys and sections of sheets |
| [submit-speed](submit-speed.md) | Compiling a large job quickly |
| [large-job-clients](large-job-clients.md) | The submit, the listings and the collector at 2 million tasks |
| [collector](collector.md) | Collecting results durably |
| [result-ownership](result-ownership.md) | Which job owns a result path |
| [replaced-files](replaced-files.md) | Keeping what a result replaces; the group and ACL of results; partial results |
| [result-versions](result-versions.md) | A resume that reads no result |
| [results-at-a-url](results-at-a-url.md) | Epochs, receipts and resumes without a collector |
| [resume-audit](resume-audit.md) | Ways in which `--resume` kept a wrong result |
| [resume-equivalence](resume-equivalence.md) | Giving a resume the results and the exit code of a fresh run |
| [resume-choices](resume-choices.md) | Changes outside the job file, naming a change, and repeated submits |
| [resume-uploads](resume-uploads.md) | Uploading kept results as they are needed |
| [failure-diagnosis](failure-diagnosis.md) | The logs and inputs of a failed attempt |
| [dashboard-eta](dashboard-eta.md) | Estimating when a job ends |
| [dashboard-failover](dashboard-failover.md) | One token for a group, following its leader, and a log that never blocks |
| [slurm-allocations](slurm-allocations.md) | Following the end of an allocation, and asking Slurm what was allocated |
| [pools](pools.md) | Starting, replacing and releasing workers as the jobs need them |
| [private-files](private-files.md) | File modes, and cleanup under Slurm |
| [external-inputs](external-inputs.md) | Declaring what tasks read outside the sandbox, in place of searching for paths |
| [wdl-front-end](wdl-front-end.md) | Compiling WDL to one job, and which examples of the specification pass |

## Measurements

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | The commit that later versions are compared with |
| [peer-baselines](peer-baselines.md) | The settings of other schedulers, and the hardware's limits |
| [namespace-benchmark](namespace-benchmark.md) | Benchmarks with limited links on one machine |
| [full-campaign](full-campaign.md) | The runs of the full campaign on real machines |
| [time-use](time-use.md) | Where the time of the full campaign goes while workers are lost |
| [fleet-measurement](fleet-measurement.md) | Measuring changing fleets and mass events |
| [client-timing](client-timing.md) | The commands on inputs that nobody tuned for |
| [simulator-calibration](simulator-calibration.md) | The simulator against real machines |

## Tests and reviews

| Entry | Subject |
|---|---|
| [simulator](simulator.md) | The simulator's design |
| [simulator-bugs](simulator-bugs.md) | The bugs that it found |
| [release-seeds](release-seeds.md) | The seeds of release 0.6.0, and what they found |
| [planted-bugs](planted-bugs.md) | Whether it finds bugs that were added on purpose |
| [history-checker](history-checker.md) | Checking the promises against recorded histories |
| [bucket-history](bucket-history.md) | Checking storage against recorded histories, and the uploads that it found left behind |
| [fault-tests](fault-tests.md) | What the fault tests found |
| [fault-runs](fault-runs.md) | The checker's runs on real machines, and the soak tests |
| [promise-check-0.6.0](promise-check-0.6.0.md) | A model's check of each promise of release 0.6.0 on recorded histories |
| [fresh-install](fresh-install.md) | A fresh Debian, the systemd units, and the files of earlier releases |
| [ci-duration](ci-duration.md) | Shortening CI, and which tests TSan runs |
| [intermittent-tests](intermittent-tests.md) | Failures in repeated runs on a busy machine, and the time and disk space of CI |
| [code-review](code-review.md) | A model's review of the worker, the journal and the job compiler |
| [code-review-scheduler](code-review-scheduler.md) | A model's review of the scheduler, the server, the dashboard and the clients |
| [code-review-second](code-review-second.md) | A model's review of the planner, the benchmarks and the simulator |
| [code-review-policy](code-review-policy.md) | A model's review of the policy and the cost model |
| [code-review-release](code-review-release.md) | A model's review of everything outside the scheduler and the planner, for 0.3.0 |
| [code-review-rules](code-review-rules.md) | A model's review of the rules for bindings, sheets, resumes and background processes, for 0.4.0 |
| [code-review-checks](code-review-checks.md) | A model's review of the changed tests and checkers and of the TLS record layer, for 0.4.0 |
| [simulator-checks-of-drains](simulator-checks-of-drains.md) | The simulator's checks of drains and kept files, and the seeds that still fail |
| [wrapper-terminator](wrapper-terminator.md) | Why a `wrapper` may end with `;` |
| [fix-costs](fix-costs.md) | The time that the fixes after 0.4.0 cost |
| [restored-checks](restored-checks.md) | The tests and bounds that were made as strict as before |
| [code-review-changed-checks](code-review-changed-checks.md) | A model's review of the tests and checkers that the fixes after 0.4.0 changed |
| [code-review-rule-checks](code-review-rule-checks.md) | A model's review of the tests and checkers that the rules after 0.5.0 changed |
| [code-review-0.6.0](code-review-0.6.0.md) | A model's review of the last fixes and changed checks for 0.6.0 |

## Bugs

Each entry says who found the bug, its cause, the fix, its test and its cost. The testers were models.

| Entry | Subject |
|---|---|
| [bug-abandoned-history-wins-restart](bug-abandoned-history-wins-restart.md) | The directory of a member that a recovery had abandoned won a restart of all three |
| [bug-access-create-replaces-link](bug-access-create-replaces-link.md) | `access create` replaced a symbolic link |
| [bug-acknowledged-output-is-hashed-again](bug-acknowledged-output-is-hashed-again.md) | An output whose sync ended before its commit was acknowledged was read twice |
| [bug-all-files-input](bug-all-files-input.md) | `files/*` was sorted by name, and could match nothing |
| [bug-anonymous-file-exceeds-disk-limit](bug-anonymous-file-exceeds-disk-limit.md) | An anonymous temporary file is not counted in a container (open) |
| [bug-assignment-hides-use-of-column](bug-assignment-hides-use-of-column.md) | Text that looked like an assignment hid the use of a column |
| [bug-assumed-environment](bug-assumed-environment.md) | A resume without a connected worker kept or mixed results of another environment |
| [bug-attach-ignores-changed-container](bug-attach-ignores-changed-container.md) | `--resume` attached to a running job whose step had another image |
| [bug-attach-ignores-changes](bug-attach-ignores-changes.md) | A resume that attached ignored changed variables and files |
| [bug-attach-uses-outdated-claim](bug-attach-uses-outdated-claim.md) | An attach failed on moved or touched files, and on a truncated claim |
| [bug-back-to-one-scheduler](bug-back-to-one-scheduler.md) | Going back to one scheduler, and to a group again, dropped acknowledged jobs |
| [bug-blocked-access-file](bug-blocked-access-file.md) | A blocked access file stopped the healthy members |
| [bug-blocked-rename](bug-blocked-rename.md) | A blocked rename stopped a worker's heartbeats |
| [bug-brief-outage-restarts-client-transfer](bug-brief-outage-restarts-client-transfer.md) | Brief outages kept a client's transfer from ending |
| [bug-bucket-keeps-leftovers](bug-bucket-keeps-leftovers.md) | Incomplete uploads and noncurrent versions stay in a bucket (open) |
| [bug-builds-slow-sanitizer-tests](bug-builds-slow-sanitizer-tests.md) | Builds in the background failed a test under ASan |
| [bug-bystanders-fail-with-worker-killer](bug-bystanders-fail-with-worker-killer.md) | Tasks failed together with a task that killed their worker |
| [bug-cancel-waits-for-hashing](bug-cancel-waits-for-hashing.md) | A cancel waited for the hash of a large output |
| [bug-capturing-wrapper-hides-writers](bug-capturing-wrapper-hides-writers.md) | A wrapper that reads the command's streams hid its background processes |
| [bug-case-insensitive-results](bug-case-insensitive-results.md) | One result replaced another on a case-insensitive file system |
| [bug-catch-up-taken-for-hang](bug-catch-up-taken-for-hang.md) | A member took its own catch-up for a hang |
| [bug-cell-is-also-files-source](bug-cell-is-also-files-source.md) | A replaced file went unnoticed if it was also a source of `[files]` |
| [bug-changed-attributes-of-shared-input](bug-changed-attributes-of-shared-input.md) | `chmod` or `touch` on an input changed another task's result |
| [bug-check-of-other-bytes](bug-check-of-other-bytes.md) | A resume exited with 0 although its check had not seen the delivered bytes |
| [bug-checker-rejects-correct-histories](bug-checker-rejects-correct-histories.md) | The simulator's checker rejected two correct histories |
| [bug-client-descriptors](bug-client-descriptors.md) | A client ran out of descriptors on 160 workers |
| [bug-client-error-cancels-job](bug-client-error-cancels-job.md) | An error of the client deleted finished results and held outputs |
| [bug-client-waits-for-closed-port](bug-client-waits-for-closed-port.md) | A client waited for a closed data port without end |
| [bug-clone-takes-identity](bug-clone-takes-identity.md) | A copy of a worker's directory replaced the original |
| [bug-closed-terminal-ends-drain](bug-closed-terminal-ends-drain.md) | Closing a worker's terminal ended its drain |
| [bug-cluster-start-follows-link](bug-cluster-start-follows-link.md) | `cluster start` rewrote another cluster's access file |
| [bug-cluster-start-with-fewer-workers](bug-cluster-start-with-fewer-workers.md) | `cluster start` with fewer workers failed unfinished jobs |
| [bug-cluster-start-with-long-lease](bug-cluster-start-with-long-lease.md) | `cluster start` never succeeded after a restore with a lease of 100 s or more |
| [bug-cluster-stop-strands-collector](bug-cluster-stop-strands-collector.md) | `cluster stop` after `wait` strands the collector (open) |
| [bug-collect-in-restored-directory](bug-collect-in-restored-directory.md) | `collect` in a restored results directory delivered everything and exited with 1 |
| [bug-collect-overwrites-moved-source](bug-collect-overwrites-moved-source.md) | `collect --overwrite` replaced a source that had moved |
| [bug-collect-without-claim](bug-collect-without-claim.md) | `collect` never uploaded kept results without the claim of the submitter |
| [bug-collector-cannot-reach-holder](bug-collector-cannot-reach-holder.md) | A job never ended if its collector could not reach a result's holder |
| [bug-collector-ignores-write-errors](bug-collector-ignores-write-errors.md) | The collector confirmed results that were not written |
| [bug-collector-waits-for-other-tasks](bug-collector-waits-for-other-tasks.md) | Tasks that could not help kept a collector from giving up |
| [bug-column-resource-drops-container](bug-column-resource-drops-container.md) | A step with resources from a column lost its container |
| [bug-command-line-changes-values](bug-command-line-changes-values.md) | The command line changed or consumed arguments |
| [bug-command-path-with-delimiters](bug-command-path-with-delimiters.md) | A resume missed a literal path with `=`, `:` or `,` |
| [bug-comment-becomes-sample](bug-comment-becomes-sample.md) | A comment or a Markdown rule became a sample |
| [bug-compaction-repeats-verification](bug-compaction-repeats-verification.md) | Memory compaction made a worker verify a reference again |
| [bug-compare-ignores-external-input](bug-compare-ignores-external-input.md) | `reproduce --compare` called changed inputs identical |
| [bug-concurrent-only-jobs-mix-runs](bug-concurrent-only-jobs-mix-runs.md) | Two live jobs with `--only` mixed runs of a random step |
| [bug-concurrent-submits-share-url](bug-concurrent-submits-share-url.md) | Two submits for one results URL both made a job |
| [bug-conditional-assignment-hides-column](bug-conditional-assignment-hides-column.md) | An assignment that may not run hid the use of a column |
| [bug-confirmation-hides-changed-variable](bug-confirmation-hides-changed-variable.md) | The confirmation of a resume's environment hid a later change, and failed unchanged resumes |
| [bug-conflicting-column-is-unset](bug-conflicting-column-is-unset.md) | A column with several values was silently unset |
| [bug-container-has-other-mounts](bug-container-has-other-mounts.md) | A container had other files at its mount points than the job named |
| [bug-container-hides-writers](bug-container-hides-writers.md) | A container hid a failed writer, or ended before it |
| [bug-container-task-misses-capable-worker](bug-container-task-misses-capable-worker.md) | A container task fails although a worker can run it (open) |
| [bug-copied-results-directory](bug-copied-results-directory.md) | A copy of a results directory took the job's results |
| [bug-copies-on-one-machine](bug-copies-on-one-machine.md) | Both copies of an input file ended on one machine |
| [bug-copy-replaces-original-after-partition](bug-copy-replaces-original-after-partition.md) | After a partition of the scheduler, a copy of a worker's directory replaced the original |
| [bug-cpu-worker-hides-changed-variable](bug-cpu-worker-hides-changed-variable.md) | A CPU worker with the earlier value hid a changed variable of the GPU workers |
| [bug-crash-of-largest-disk-fails-job](bug-crash-of-largest-disk-fails-job.md) | A brief crash of the worker with the largest disk failed a job that needs that disk |
| [bug-crashed-holder-awaited-in-vain](bug-crashed-holder-awaited-in-vain.md) | The wait for a crashed holder had no end in a local run or an empty pool |
| [bug-damaged-follower-destroys-group](bug-damaged-follower-destroys-group.md) | One damaged follower made all three members delete a graph |
| [bug-damaged-graph-on-longest-journal](bug-damaged-graph-on-longest-journal.md) | One damaged graph on the member with the longest journal stopped the group |
| [bug-damaged-handshake-ends-client](bug-damaged-handshake-ends-client.md) | One damaged handshake ended a collector |
| [bug-damaged-last-record](bug-damaged-last-record.md) | Damage to the last acknowledged record was cut silently |
| [bug-damaged-partial-download](bug-damaged-partial-download.md) | A consumer read a download that had changed before its end |
| [bug-dashboard-busy-loop](bug-dashboard-busy-loop.md) | One request without the token made the dashboard spin and leak a descriptor |
| [bug-dashboard-token-to-other-ports](bug-dashboard-token-to-other-ports.md) | The dashboard's page sent its token to ports that another user may own |
| [bug-deep-rollback-saturates-scheduler](bug-deep-rollback-saturates-scheduler.md) | The rollback of a long chain saturates the scheduler (open) |
| [bug-deleted-optional-input-refuses-resume](bug-deleted-optional-input-refuses-resume.md) | A deleted optional external input refuses the resume (open) |
| [bug-deleted-url-repeats-epoch](bug-deleted-url-repeats-epoch.md) | After a results URL was deleted, the old job overwrote the next job's result |
| [bug-deposed-leader-serves-old-metrics](bug-deposed-leader-serves-old-metrics.md) | A deposed leader served old state on `/metrics` |
| [bug-detached-collector-start](bug-detached-collector-start.md) | `submit` exited with 0 although its collector had not started |
| [bug-detached-resume-always-fails](bug-detached-resume-always-fails.md) | A detached resume fails on every new cluster (open) |
| [bug-dev-stderr-truncates-logs](bug-dev-stderr-truncates-logs.md) | `> /dev/stderr` erased the logs that `keep_logs` delivers |
| [bug-directories-and-env-paths](bug-directories-and-env-paths.md) | Directories and paths in `env` were not compared |
| [bug-directory-marker-fails-resume](bug-directory-marker-fails-resume.md) | A directory marker in an S3 result fails every resume (open) |
| [bug-disk-calls-of-ended-streams](bug-disk-calls-of-ended-streams.md) | A slow or blocked disk call stopped transfers that did not depend on it |
| [bug-disk-pause-harms-tasks](bug-disk-pause-harms-tasks.md) | The pause for the disk limit deadlocks or repeats tasks (open) |
| [bug-disturbed-attempt-saved](bug-disturbed-attempt-saved.md) | A disturbance excused a failure, but never rejected a success |
| [bug-dns-timeout-delays-lookups](bug-dns-timeout-delays-lookups.md) | One DNS timeout delayed the connections to all members |
| [bug-dot-value-in-output-name](bug-dot-value-in-output-name.md) | `*` skipped an output whose name starts with a gathered dot value |
| [bug-dotted-key-crash](bug-dotted-key-crash.md) | A dotted key with an escaped quote crashed `validate` |
| [bug-drain-deletes-retained-copies](bug-drain-deletes-retained-copies.md) | A drain deleted what a job still kept |
| [bug-drain-fails-job-with-never-task](bug-drain-fails-job-with-never-task.md) | `worker drain` failed a job whose `rerun = "never"` task had to run on that worker |
| [bug-drain-ignores-peer-in-store-outage](bug-drain-ignores-peer-in-store-outage.md) | A drain left the only copy of a `never` output behind during a store outage |
| [bug-drain-keeps-needless-replicas](bug-drain-keeps-needless-replicas.md) | A stopped worker keeps replicas that a peer in its handshake also has |
| [bug-drain-past-kill-deadline](bug-drain-past-kill-deadline.md) | A drain past its `--kill-after` and a job waited for each other |
| [bug-drain-reserves-unusable-space](bug-drain-reserves-unusable-space.md) | A drain reserved space for a task that could not use it |
| [bug-drain-trusts-damaged-copy](bug-drain-trusts-damaged-copy.md) | A drain deleted the only intact copy |
| [bug-drain-wait-approves-only-copy](bug-drain-wait-approves-only-copy.md) | `worker drain --wait` exited with 0 for a worker whose directory had the only copy |
| [bug-drain-wait-ignores-stopped-worker](bug-drain-wait-ignores-stopped-worker.md) | `worker drain --wait` ignored a stopped worker of the same name |
| [bug-drain-wait-misses-loss](bug-drain-wait-misses-loss.md) | `worker drain --wait` exited with 0 after a loss, or never returned |
| [bug-duplicate-signal-skips-drain](bug-duplicate-signal-skips-drain.md) | One stop that delivered two signals skipped the drain |
| [bug-earlier-fault-ends-copy-wait](bug-earlier-fault-ends-copy-wait.md) | An earlier fault of a peer ended the wait for a second copy |
| [bug-empty-cell-moves-optional-file](bug-empty-cell-moves-optional-file.md) | One empty cell moved an optional file of every task |
| [bug-empty-object-lacks-checksum](bug-empty-object-lacks-checksum.md) | An empty result cannot be exported to a bucket with Object Lock (open) |
| [bug-event-pages-skip-rows](bug-event-pages-skip-rows.md) | `events --offset` skipped rows |
| [bug-eviction-of-held-output](bug-eviction-of-held-output.md) | An eviction can take a held output whose rerun will be rejected |
| [bug-eviction-order](bug-eviction-order.md) | Evictions took a held job's last copy before a cache copy |
| [bug-exhaustion-taken-as-fact](bug-exhaustion-taken-as-fact.md) | Exhaustion was taken as a fact about data |
| [bug-exit-codes-filtered](bug-exit-codes-filtered.md) | Exit codes were filtered by guesses |
| [bug-export-exceeds-descriptor-limit](bug-export-exceeds-descriptor-limit.md) | An export opens all results of a task at once (open) |
| [bug-external-url-lacks-size](bug-external-url-lacks-size.md) | An external HTTP input changed its size unnoticed |
| [bug-failed-takeover-rename-deletes-replica](bug-failed-takeover-rename-deletes-replica.md) | A failed rename in a takeover deleted the replica |
| [bug-failing-job-mishandles-receipts](bug-failing-job-mishandles-receipts.md) | A failing job ends before its receipts, or never (open) |
| [bug-file-store-exposes-copies](bug-file-store-exposes-copies.md) | Other local users could read the copies in a `file://` store |
| [bug-file-taken-for-directory-marker](bug-file-taken-for-directory-marker.md) | A file named `.handoff-empty-directory` vanished from an import |
| [bug-final-check-trusts-directory](bug-final-check-trusts-directory.md) | Exit code 0 with results that the scheduler had not delivered |
| [bug-flapping-worker-stops-progress](bug-flapping-worker-stops-progress.md) | A flapping link restarts a rerun without end, or fails a task (open) |
| [bug-follower-with-damaged-graph](bug-follower-with-damaged-graph.md) | A member with a damaged graph was listed as a follower |
| [bug-foreign-write-to-linked-input](bug-foreign-write-to-linked-input.md) | An attempt read another program's write to its linked input |
| [bug-full-member-keeps-rejoining](bug-full-member-keeps-rejoining.md) | A member with a full disk kept rejoining |
| [bug-gpu-pool-serves-cpu-job](bug-gpu-pool-serves-cpu-job.md) | A GPU pool keeps a worker for a job without GPU tasks (open) |
| [bug-graph-stops-all-members](bug-graph-stops-all-members.md) | A graph that did not fit stopped all three members |
| [bug-group-accepts-other-release](bug-group-accepts-other-release.md) | A group accepted a member of another release |
| [bug-group-access-file-hides-scheduler](bug-group-access-file-hides-scheduler.md) | A running scheduler could not be reached with the access file of its future group |
| [bug-growing-linked-input](bug-growing-linked-input.md) | Appending to a linked input passed the disk limit |
| [bug-guard-misses-paths](bug-guard-misses-paths.md) | A job without `[external]` was resumed although it read an absolute path |
| [bug-handshake-overload](bug-handshake-overload.md) | Workers never joined a scheduler whose handshakes were overloaded |
| [bug-hard-link-uses-retry](bug-hard-link-uses-retry.md) | A tool's refusal of a hard link used a retry |
| [bug-harmless-exit-codes](bug-harmless-exit-codes.md) | A killed helper, or `grep` without a match, failed its task |
| [bug-header-letter-case](bug-header-letter-case.md) | A header edit from `ref` to `REF` outdated nothing |
| [bug-healthy-holder-blamed](bug-healthy-holder-blamed.md) | A healthy holder was excluded for the fault of one peer |
| [bug-held-job-supersedes-new-job](bug-held-job-supersedes-new-job.md) | A held job failed a new job at a deleted results URL |
| [bug-hello-condemns-current-journal](bug-hello-condemns-current-journal.md) | One worker's `Hello` made the current state directory unusable for good |
| [bug-helper-waits-for-shell](bug-helper-waits-for-shell.md) | `tail --pid $$ &` never ended |
| [bug-hold-drops-saving-output](bug-hold-drops-saving-output.md) | A held job dropped the output of a task that was saving |
| [bug-http-import-has-other-bytes](bug-http-import-has-other-bytes.md) | An import from a web server had bytes that were not the source's |
| [bug-hung-disk-evicts-member](bug-hung-disk-evicts-member.md) | A member left its generation while its disk hung |
| [bug-hung-mount-blocks-storage-orders](bug-hung-mount-blocks-storage-orders.md) | A hung `file://` mount blocks jobs and their cleanup (open) |
| [bug-identical-delivery-loses-backup](bug-identical-delivery-loses-backup.md) | A rerun destroyed the result of an earlier job without a backup |
| [bug-idle-connections-lock-out-peers](bug-idle-connections-lock-out-peers.md) | Idle connections without the secret lock peers out |
| [bug-idle-pool-survives-takeover](bug-idle-pool-survives-takeover.md) | `--max-workers 0` does not end an idle pool (open) |
| [bug-idle-timeout-deletes-last-copies](bug-idle-timeout-deletes-last-copies.md) | Idle workers left with the last copies of results |
| [bug-idle-worker-without-scheduler](bug-idle-worker-without-scheduler.md) | An idle worker waited for the scheduler without a limit |
| [bug-ignored-column-exempts-path](bug-ignored-column-exempts-path.md) | `--ignore-env COLUMN` exempted another column with the same path |
| [bug-image-exceeds-disk-limit](bug-image-exceeds-disk-limit.md) | A task's own image is missing from its reservation (open) |
| [bug-import-changes-links](bug-import-changes-links.md) | An imported directory had an empty file for a link, or lacked an entry |
| [bug-import-with-same-time-keeps-stale-result](bug-import-with-same-time-keeps-stale-result.md) | A resume kept the results of an import that had other bytes |
| [bug-incomplete-takeover-deletes-held-outputs](bug-incomplete-takeover-deletes-held-outputs.md) | An incomplete submit deleted the held outputs if the corrected job had no hold_on_failure |
| [bug-inline-program-reads-ambiguous-column](bug-inline-program-reads-ambiguous-column.md) | A command read a column that its task did not get |
| [bug-input-copy-takes-needed-space](bug-input-copy-takes-needed-space.md) | The copy of an input can take space that a task or a job needs |
| [bug-input-copy-takes-space-of-hint](bug-input-copy-takes-space-of-hint.md) | A copy of an input took the space of a disk hint |
| [bug-input-list-has-encoded-values](bug-input-list-has-encoded-values.md) | `HANDOFF_INPUTS` had encoded or hashed values for `[files]` |
| [bug-irreplaceable-last-copy-deleted](bug-irreplaceable-last-copy-deleted.md) | Three deletes removed last copies that no rerun could replace |
| [bug-job-exceeds-exec-limits](bug-job-exceeds-exec-limits.md) | Jobs that the kernel cannot execute were accepted |
| [bug-job-waits-for-copy-of-result](bug-job-waits-for-copy-of-result.md) | A job that fits one disk waits without end for the second copy of a result |
| [bug-jobs-that-fit-deadlock](bug-jobs-that-fit-deadlock.md) | Two jobs that each fit the disk deadlock, and one fails for space (open) |
| [bug-join-of-sheets](bug-join-of-sheets.md) | The join depended on the order of `tables`, and empty keys matched |
| [bug-kept-index-is-older-than-its-file](bug-kept-index-is-older-than-its-file.md) | A kept index in S3 can be older than its BAM file (open) |
| [bug-large-assignments-close-connection](bug-large-assignments-close-connection.md) | Large assignments made the scheduler close a worker's connection in a loop |
| [bug-large-job-loses-successes](bug-large-job-loses-successes.md) | A large job loses the record of its last successes (open) |
| [bug-large-record-fails-over](bug-large-record-fails-over.md) | A record of over 256 MiB made a group fail over without end |
| [bug-late-declaration-keeps-stale-result](bug-late-declaration-keeps-stale-result.md) | A resume kept outdated results when a task listed a new external entry |
| [bug-late-request-damages-result](bug-late-request-damages-result.md) | A request of a superseded export took effect late, and damaged a newer result |
| [bug-leader-with-mtu-mismatch](bug-leader-with-mtu-mismatch.md) | A leader that cannot receive large packets stays the leader (open) |
| [bug-leader-without-contact](bug-leader-without-contact.md) | A leader that received no status kept leading |
| [bug-library-logs-block](bug-library-logs-block.md) | libprotobuf's own log blocked the scheduler |
| [bug-limits-without-privileges](bug-limits-without-privileges.md) | Two bugs that need privileges |
| [bug-link-target-keeps-marker-file](bug-link-target-keeps-marker-file.md) | A link's target keeps its marker file (open) |
| [bug-link-tree-has-endless-walk](bug-link-tree-has-endless-walk.md) | A walk that follows links never finishes the tree of constant paths |
| [bug-local-cluster-access-file](bug-local-cluster-access-file.md) | `cluster start` and `cluster stop` trusted the access file too far |
| [bug-local-cluster-launcher](bug-local-cluster-launcher.md) | `run --local` hung without its launcher, and an early signal left its directory |
| [bug-log-directory-blocks-repair](bug-log-directory-blocks-repair.md) | A log in the results directory blocked the repair of any result |
| [bug-long-link-target-blocks-export](bug-long-link-target-blocks-export.md) | A link with a target of over 2 KB kept its job collecting for ever |
| [bug-long-rerun-cancelled](bug-long-rerun-cancelled.md) | A long rerun was cancelled at the end of each exclusion |
| [bug-lookup-crashes-at-exit](bug-lookup-crashes-at-exit.md) | A DNS lookup that failed during the exit crashed the process |
| [bug-many-blocked-files](bug-many-blocked-files.md) | Blocked reads of many files stopped all transfers of a worker |
| [bug-mapped-write-after-put](bug-mapped-write-after-put.md) | A write through a mapping after `handoff put` went unnoticed |
| [bug-mapped-write-keeps-modified-result](bug-mapped-write-keeps-modified-result.md) | A resume kept a result that was modified through a mapping |
| [bug-member-hangs-at-exit](bug-member-hangs-at-exit.md) | A member hung instead of exiting after a fatal error |
| [bug-member-journal-is-mounted](bug-member-journal-is-mounted.md) | A member whose `journal/` was a mount point or a symbolic link never rejoined |
| [bug-memory-measured-wrongly](bug-memory-measured-wrongly.md) | `memory` killed a task for pages that it mapped twice, and missed another |
| [bug-mirror-copies-unprotected](bug-mirror-copies-unprotected.md) | Mirror copies lacked the protection of the output that they replaced |
| [bug-mirrored-output-on-one-machine](bug-mirrored-output-on-one-machine.md) | Outputs of a job that mirrors, or is held, stayed on one machine |
| [bug-missing-journal-deletes-graphs](bug-missing-journal-deletes-graphs.md) | A start without the journal deleted the graphs, and any other file beside them |
| [bug-misspelled-excluded-value](bug-misspelled-excluded-value.md) | `status!=faild` only warned |
| [bug-misspelled-optional-output-name](bug-misspelled-optional-output-name.md) | A misspelled cell in an optional input's name was ignored |
| [bug-mount-below-external-input](bug-mount-below-external-input.md) | A container could write to a mount below an external input |
| [bug-moved-input-changes-result](bug-moved-input-changes-result.md) | A write through a moved input changed another task's result |
| [bug-named-result-makes-resume-quadratic](bug-named-result-makes-resume-quadratic.md) | A resume took quadratic time if every task named a result |
| [bug-never-output-has-one-copy](bug-never-output-has-one-copy.md) | On full disks, the fault of one worker destroys a `never` output |
| [bug-never-task-overtakes-blocked-task](bug-never-task-overtakes-blocked-task.md) | A job that fits waited for ever after another job had held space |
| [bug-new-column-recomputes-samples](bug-new-column-recomputes-samples.md) | The advice for a new column cannot be followed (open) |
| [bug-octal-job-id](bug-octal-job-id.md) | `cancel 010` cancelled job 8 |
| [bug-old-worker-deletes-promoted-copies](bug-old-worker-deletes-promoted-copies.md) | A 0.2.0 worker deleted durable replicas of a newer directory |
| [bug-omitted-worker-is-awaited](bug-omitted-worker-is-awaited.md) | A job waits for a worker that `cluster start` has left out |
| [bug-one-copy-while-peer-is-away](bug-one-copy-while-peer-is-away.md) | An output had one copy while its peer was suspended or restarting (K4) |
| [bug-only-dates-file-after-index](bug-only-dates-file-after-index.md) | A resume left an index older than its file |
| [bug-only-mixes-runs](bug-only-mixes-runs.md) | `--only` left results of different runs of a random step |
| [bug-only-without-resume-reruns-upstream](bug-only-without-resume-reruns-upstream.md) | `--only` without `--resume` reran current upstream tasks |
| [bug-other-pool-confirms-environment](bug-other-pool-confirms-environment.md) | A worker that could run no task decided on the environment of a resume |
| [bug-outage-at-task-end](bug-outage-at-task-end.md) | A storage outage at a task's end repeats the task (open) |
| [bug-outdated-journal-reuses-job-id](bug-outdated-journal-reuses-job-id.md) | An outdated journal reuses a job id that no worker has seen (open) |
| [bug-outdated-member-supersedes-group](bug-outdated-member-supersedes-group.md) | A journal that a single scheduler had refused as outdated superseded two current ones |
| [bug-output-placeholder-drops-inputs](bug-output-placeholder-drops-inputs.md) | A placeholder in an input dropped producers that have `where` |
| [bug-outputs-without-hint-discarded](bug-outputs-without-hint-discarded.md) | Finished outputs without a hint are discarded on a nearly full disk |
| [bug-overlapping-absences-block-stall](bug-overlapping-absences-block-stall.md) | Overlapping absences blocked a job that fits |
| [bug-partial-rerun-replaces-result](bug-partial-rerun-replaces-result.md) | A resume replaced a complete result with a partial one, or mixed the two |
| [bug-pause-cuts-device-read](bug-pause-cuts-device-read.md) | A pause cut short a read of `dd` |
| [bug-pause-cuts-socket-write](bug-pause-cuts-socket-write.md) | A pause cut short a write to a socket or a terminal |
| [bug-paused-drain-copies-without-end](bug-paused-drain-copies-without-end.md) | A paused drain copied one object without end |
| [bug-pending-signal-hides-exit-code](bug-pending-signal-hides-exit-code.md) | Under load, the error of a killed writer was ignored |
| [bug-placeholder-binding-reads-other-families](bug-placeholder-binding-reads-other-families.md) | `map[role={parent}]` read every family |
| [bug-pool-fails-task-of-half-an-allocation](bug-pool-fails-task-of-half-an-allocation.md) | A pool fails a task that needs just over half of an allocation (open) |
| [bug-pool-ignores-demand-for-disks](bug-pool-ignores-demand-for-disks.md) | A pool does not start the workers that a job's files need (open) |
| [bug-pool-waits-for-silent-workers](bug-pool-waits-for-silent-workers.md) | A pool starts no worker while all workers are silent (open) |
| [bug-proxy-password-digest](bug-proxy-password-digest.md) | A digest of a proxy's password reached the scheduler and the results |
| [bug-purged-directory-readable](bug-purged-directory-readable.md) | A purged `jobs/` was recreated readable by every user |
| [bug-purged-image-changes-result](bug-purged-image-changes-result.md) | Tasks ran in an image from which a purge had deleted files |
| [bug-purged-put-socket](bug-purged-put-socket.md) | After a purge of the worker's directory, every put fails (open) |
| [bug-push-outlasts-upload](bug-push-outlasts-upload.md) | A job hung behind a push that its submitter had abandoned |
| [bug-put-misses-writers](bug-put-misses-writers.md) | `handoff put` saved a file before its last write |
| [bug-python-client-changes-values](bug-python-client-changes-values.md) | The Python client changed paths, and lost exit codes and job ids |
| [bug-python-options-change-meaning](bug-python-options-change-meaning.md) | Two arguments of the Python client silently meant something else |
| [bug-python-overrides-bytes](bug-python-overrides-bytes.md) | The Python client's `overrides` refused bytes |
| [bug-quote-in-ignored-text](bug-quote-in-ignored-text.md) | A double quote in ignored text refused a sheet |
| [bug-read-error-deletes-replica](bug-read-error-deletes-replica.md) | A brief read error deleted intact replicas |
| [bug-read-error-outdates-result](bug-read-error-outdates-result.md) | An error in reading a result replaced that result |
| [bug-read-only-worker-counts-as-usable](bug-read-only-worker-counts-as-usable.md) | A worker with a read-only disk counts as usable (open) |
| [bug-reaper-rules-differ](bug-reaper-rules-differ.md) | A wrapper changed which errors of background processes count |
| [bug-reconnect-shrinks-disk](bug-reconnect-shrinks-disk.md) | A reconnect made a temporarily full disk count as small for good |
| [bug-redundancy-waived-for-job](bug-redundancy-waived-for-job.md) | After `disks_full`, a whole job kept one copy (K1) |
| [bug-refused-thread-aborts](bug-refused-thread-aborts.md) | The programs aborted if they could not start a thread |
| [bug-rejected-secret-is-retried](bug-rejected-secret-is-retried.md) | A worker kept retrying with a rejected secret |
| [bug-relative-link-from-constant-directory](bug-relative-link-from-constant-directory.md) | A relative link from the constant directory missed its target |
| [bug-relay-reads-dashboard-token](bug-relay-reads-dashboard-token.md) | A relay passed the dashboard's challenge and got the token |
| [bug-reopened-log-repeats-never-task](bug-reopened-log-repeats-never-task.md) | A reopened log repeated a task with `rerun = "never"` |
| [bug-reopened-upload-ignores-absent-holders](bug-reopened-upload-ignores-absent-holders.md) | A reopened upload did not wait for its holders |
| [bug-reordered-members](bug-reordered-members.md) | Reordered addresses stopped a group |
| [bug-repaired-disk-counts-as-failing](bug-repaired-disk-counts-as-failing.md) | A worker with a repaired disk still counted as no holder |
| [bug-replaced-journal-without-hard-links](bug-replaced-journal-without-hard-links.md) | A member could not catch up where hard links fail |
| [bug-replaced-worker-is-awaited](bug-replaced-worker-is-awaited.md) | A job waited 10 minutes for a worker whose directory had been replaced |
| [bug-report-that-names-result-reruns](bug-report-that-names-result-reruns.md) | Open: a report that names its ancestor's result reruns in every resume |
| [bug-reproduce-recomputation](bug-reproduce-recomputation.md) | `reproduce` mixed runs, dropped healthy inputs and left a held job |
| [bug-reproduce-repeats](bug-reproduce-repeats.md) | A repeated `reproduce` installed an outdated input, or was refused |
| [bug-reproducible-step-stays-nondeterministic](bug-reproducible-step-stays-nondeterministic.md) | A step that has become reproducible stays marked as nondeterministic (open) |
| [bug-rerun-discards-unsaved-never-output](bug-rerun-discards-unsaved-never-output.md) | A rerun deleted an unsaved `never` output while the original's holder restarted |
| [bug-rerun-env-misses-derived-results](bug-rerun-env-misses-derived-results.md) | `--rerun-env` kept results that were made from outputs of the old value |
| [bug-reservation-fails-upload](bug-reservation-fails-upload.md) | A small job failed for space beside another job's first task |
| [bug-resets-restart-transfers](bug-resets-restart-transfers.md) | Periodic connection resets prevented a client's transfers |
| [bug-restart-discards-syncing-attempt](bug-restart-discards-syncing-attempt.md) | A scheduler restart discarded a finished attempt (K29) |
| [bug-restart-forgets-decisions](bug-restart-forgets-decisions.md) | A scheduler restart forgot decisions that were only in memory |
| [bug-restart-forgets-disk-need](bug-restart-forgets-disk-need.md) | A restart forgot the disk need of a task (K32) |
| [bug-restart-forgets-scratch-peak](bug-restart-forgets-scratch-peak.md) | A scheduler restart discards an output that is within its reservation (open) |
| [bug-restored-directory-runs-job-twice](bug-restored-directory-runs-job-twice.md) | A resume in a restored results directory ran a live job again |
| [bug-restored-scheduler-runs-job-twice](bug-restored-scheduler-runs-job-twice.md) | After a restore of the scheduler, a resume ran a live job a second time |
| [bug-result-causes-mirroring](bug-result-causes-mirroring.md) | An uncollected result makes a job mirror although its tasks fit |
| [bug-result-of-replaced-ancestor](bug-result-of-replaced-ancestor.md) | Results of two versions met after a concurrent job or a move, and current ones were recomputed |
| [bug-results-in-uploaded-directory](bug-results-in-uploaded-directory.md) | A job whose `[files]` directory contained its results directory always failed |
| [bug-resume-attaches-to-stopped-job](bug-resume-attaches-to-stopped-job.md) | A resume attached to a job that an incomplete submit had stopped, and failed |
| [bug-resume-fails-in-outage](bug-resume-fails-in-outage.md) | A resume that had connected failed in a scheduler outage |
| [bug-resume-ignores-new-file](bug-resume-ignores-new-file.md) | A resume ignored a file that appeared |
| [bug-resume-ignores-search-path](bug-resume-ignores-search-path.md) | A resume kept results after `PATH` had selected another program |
| [bug-resume-overwrites-after-refused-collect](bug-resume-overwrites-after-refused-collect.md) | A resume overwrote current results with those of an older job |
| [bug-resume-overwrites-file-in-command](bug-resume-overwrites-file-in-command.md) | `--resume` replaced a file that the command reads |
| [bug-resume-overwrites-named-result](bug-resume-overwrites-named-result.md) | A resume overwrote a result that a cell named as an input |
| [bug-resume-overwrites-other-files](bug-resume-overwrites-other-files.md) | `--resume` overwrote inputs, other results and directories of the user |
| [bug-resume-plan-takes-quadratic-time](bug-resume-plan-takes-quadratic-time.md) | The plan of a resume takes quadratic time for overlapping windows (open) |
| [bug-resume-refuses-collected-job](bug-resume-refuses-collected-job.md) | `--resume` refused the same running job after a killed `collect` |
| [bug-resume-reruns-finished-job](bug-resume-reruns-finished-job.md) | An unchanged resume of a finished job ran tasks again |
| [bug-resume-sees-change-that-is-none](bug-resume-sees-change-that-is-none.md) | A resume took harmless differences for changes |
| [bug-resume-waits-for-expired-allocation](bug-resume-waits-for-expired-allocation.md) | A resume waited for a Slurm worker whose directory was deleted |
| [bug-retry-returns-to-failed-worker](bug-retry-returns-to-failed-worker.md) | Every retry ran on the worker on which the task had failed |
| [bug-reused-generation-number](bug-reused-generation-number.md) | Two recoveries reached one generation number, and a history was deleted without a copy |
| [bug-reused-results-url-aborts-scheduler](bug-reused-results-url-aborts-scheduler.md) | Two jobs at one results URL aborted the scheduler |
| [bug-right-results-are-outdated](bug-right-results-are-outdated.md) | An unchanged resume replaced results that were right |
| [bug-rollback-dates-file-after-index](bug-rollback-dates-file-after-index.md) | A rollback dated a file after its index |
| [bug-rollback-fails-job-that-fits](bug-rollback-fails-job-that-fits.md) | A rollback makes a job that fits fail for space (open) |
| [bug-rollback-input-deleted](bug-rollback-input-deleted.md) | An output with `rerun = "never"` was deleted while an open rerun could still need it |
| [bug-rollback-input-evicted](bug-rollback-input-evicted.md) | A stall evicted the last copy of a `never` output that a rollback then needed |
| [bug-row-moves-input-paths](bug-row-moves-input-paths.md) | One new row moved the input paths of all samples |
| [bug-sanitizer-file-exceeds-disk-hint](bug-sanitizer-file-exceeds-disk-hint.md) | A sanitizer's temporary file exceeded a task's disk hint |
| [bug-saved-output-differs](bug-saved-output-differs.md) | The saved output was not what the task had left |
| [bug-scan-counts-idle-sandboxes](bug-scan-counts-idle-sandboxes.md) | The disk scan counted idle sandboxes as orphans |
| [bug-scan-per-object-blocks-scheduler](bug-scan-per-object-blocks-scheduler.md) | A task with many objects blocked the scheduler for longer than a lease |
| [bug-scancel-deletes-last-copy](bug-scancel-deletes-last-copy.md) | The Slurm script deletes last copies when its allocation ends |
| [bug-second-batch-refuses-resume-of-first](bug-second-batch-refuses-resume-of-first.md) | A second sample sheet made the resume of the first one fail |
| [bug-second-header-drops-samples](bug-second-header-drops-samples.md) | A second, wider header dropped every sample above it |
| [bug-second-takeover-deletes-replica](bug-second-takeover-deletes-replica.md) | A worker that missed two takeovers deleted a needed replica |
| [bug-secret-change-misses-copies](bug-secret-change-misses-copies.md) | A new secret did not reach every holder of the old one |
| [bug-server-quota-truncates-output](bug-server-quota-truncates-output.md) | A file server's quota truncated an output |
| [bug-service-starts-on-unmounted-disk](bug-service-starts-on-unmounted-disk.md) | The worker's service could start before its disk was mounted |
| [bug-shared-inputs-fail-other-tasks](bug-shared-inputs-fail-other-tasks.md) | Shared directories made other tasks fail |
| [bug-sheet-header-is-guessed](bug-sheet-header-is-guessed.md) | The sheet reader took the best-scoring header and separator |
| [bug-sheet-rows-shift-or-vanish](bug-sheet-rows-shift-or-vanish.md) | Rows of a sheet were shifted, swallowed or dropped |
| [bug-short-absence](bug-short-absence.md) | A short absence of a worker was final |
| [bug-sigkill-reported-as-out-of-memory](bug-sigkill-reported-as-out-of-memory.md) | Any SIGKILL was reported as out of memory after an unrelated kill |
| [bug-sigpipe-truncates-put](bug-sigpipe-truncates-put.md) | SIGPIPE in a background job truncated a put or a log, or skipped a sample |
| [bug-silence-of-all-workers-not-shown](bug-silence-of-all-workers-not-shown.md) | The silence of all workers was not shown |
| [bug-single-scheduler-on-empty-member](bug-single-scheduler-on-empty-member.md) | Step 2 of "To go back" started a new cluster on a member that had not caught up |
| [bug-skipped-never-task-rejects-rerun](bug-skipped-never-task-rejects-rerun.md) | A skipped `never` task rejected a rerun that had not caused its skip |
| [bug-skipped-result-has-no-environment](bug-skipped-result-has-no-environment.md) | The absent result of a skipped task outlasted `--rerun-env` |
| [bug-slow-cleanup-after-cancel](bug-slow-cleanup-after-cancel.md) | The cleanup after a cancel can take over 30 s (open) |
| [bug-slow-cleanup-counts-as-stuck](bug-slow-cleanup-counts-as-stuck.md) | A slow cleanup counted as stuck |
| [bug-slow-pause-overlaps-attempts](bug-slow-pause-overlaps-attempts.md) | The pause of thousands of processes comes after their reassignment (open) |
| [bug-slow-sync-prevents-leader](bug-slow-sync-prevents-leader.md) | A group on slow disks never kept a leader |
| [bug-slow-worker-delays-job](bug-slow-worker-delays-job.md) | A slow worker costs more than a dead one (open) |
| [bug-slurm-script-changes-variables](bug-slurm-script-changes-variables.md) | The Slurm script changed the variables that tasks inherit |
| [bug-slurm-script-directory](bug-slurm-script-directory.md) | The Slurm script deleted files behind a mount, and left the data of crashed nodes |
| [bug-slurm-script-options](bug-slurm-script-options.md) | The Slurm script refused worker options and queried another job |
| [bug-slurm-signal-skips-drain](bug-slurm-signal-skips-drain.md) | Two ways of ending a Slurm allocation skip the drain (open) |
| [bug-small-leaks](bug-small-leaks.md) | Three small leaks (two are open) |
| [bug-small-results-cause-mirroring](bug-small-results-cause-mirroring.md) | Jobs mirrored although their waiting tasks fitted |
| [bug-snapshot-deletes-foreign-prefix](bug-snapshot-deletes-foreign-prefix.md) | After a restart from a snapshot, a job deleted an unrelated S3 prefix |
| [bug-snapshot-over-2-gib](bug-snapshot-over-2-gib.md) | A snapshot of over 2 GiB could not be restored |
| [bug-space-failure-without-proof](bug-space-failure-without-proof.md) | Jobs that fit failed for space, or hung |
| [bug-spinning-leader](bug-spinning-leader.md) | A leader whose scheduler thread spun was not replaced |
| [bug-ssh-agent-outlives-job](bug-ssh-agent-outlives-job.md) | A set-group-ID program outlives its job (open) |
| [bug-stale-reader-of-log](bug-stale-reader-of-log.md) | The reader of a log stayed current after its task ran again |
| [bug-stale-worker-stops-moved-scheduler](bug-stale-worker-stops-moved-scheduler.md) | A worker that has joined an old copy stops the current scheduler once (open) |
| [bug-stall-ends-swarm-membership](bug-stall-ends-swarm-membership.md) | A stall of 200 ms ends a worker's membership in a swarm (open) |
| [bug-stall-stops-too-much](bug-stall-stops-too-much.md) | A stall stopped more work than it had to |
| [bug-start-on-full-disk](bug-start-on-full-disk.md) | A worker that started on a full file system counted as small |
| [bug-stopped-job-blocks-upload](bug-stopped-job-blocks-upload.md) | The upload of a new job waited beside a stopped job |
| [bug-stopped-job-drops-result](bug-stopped-job-drops-result.md) | A stopped job deleted its uncollected results when their holder restarted |
| [bug-stopped-job-fails-reader](bug-stopped-job-fails-reader.md) | A stopped job reports the reader of a lost result as failed |
| [bug-stopped-worker-repeats-never-task](bug-stopped-worker-repeats-never-task.md) | A stopped worker repeats a `never` task that it has not reported (open) |
| [bug-storage-error-fails-import](bug-storage-error-fails-import.md) | A brief storage error fails a job's imports (open) |
| [bug-stuck-cleanup-blocks-job](bug-stuck-cleanup-blocks-job.md) | A worker that stayed `connecting` blocked its jobs |
| [bug-submit-confirms-unsaved-files](bug-submit-confirms-unsaved-files.md) | `submit` exited with 0 although no worker had the files |
| [bug-submit-waits-after-failover](bug-submit-waits-after-failover.md) | After a failover, a silent worker delayed a submit by 1.2 leases |
| [bug-submit-waits-for-hung-mount](bug-submit-waits-for-hung-mount.md) | A submit waited for a hung mount that a command names |
| [bug-summary-with-first-value-becomes-sample](bug-summary-with-first-value-becomes-sample.md) | A summary row with the first row's value became a sample |
| [bug-survivor-lacks-records](bug-survivor-lacks-records.md) | Recovery from one survivor can lose the last records |
| [bug-survivor-looks-like-new-member](bug-survivor-looks-like-new-member.md) | The survivor of a new group could look like a new member |
| [bug-swarm-downloads-twice](bug-swarm-downloads-twice.md) | The members of a swarm downloaded an object twice after one of them died |
| [bug-swarm-forgets-owners](bug-swarm-forgets-owners.md) | A swarm on slow links forgot the owners of its ranges |
| [bug-takeover-after-rerun](bug-takeover-after-rerun.md) | A takeover at a URL left adopted results outdated |
| [bug-takeover-after-rerun-edit](bug-takeover-after-rerun-edit.md) | An edit of only `rerun` discarded the held job's finished tasks |
| [bug-takeover-compares-only-manifest](bug-takeover-compares-only-manifest.md) | A takeover adopted outputs of another file |
| [bug-takeover-dates-file-after-index](bug-takeover-dates-file-after-index.md) | A takeover dated a file after its index |
| [bug-takeover-during-promotion](bug-takeover-during-promotion.md) | A takeover deleted a replica that was being promoted or verified |
| [bug-takeover-of-mirroring-job](bug-takeover-of-mirroring-job.md) | A resume of a held job that mirrors deleted all of its outputs |
| [bug-takeover-rejects-rerun-of-held-job](bug-takeover-rejects-rerun-of-held-job.md) | A takeover discarded the rerun of a held job, and then failed |
| [bug-takeover-relies-on-deleted-export](bug-takeover-relies-on-deleted-export.md) | A takeover adopted a task whose exported result was deleted |
| [bug-takeover-repeats-download](bug-takeover-repeats-download.md) | A copy that finishes during a takeover is downloaded again (open) |
| [bug-takeover-repeats-never-task-below-kept-result](bug-takeover-repeats-never-task-below-kept-result.md) | A takeover repeats a `never` task below a kept result (open) |
| [bug-takeover-reruns-task-of-current-result](bug-takeover-reruns-task-of-current-result.md) | After a takeover, a task reruns for a result that is current (open) |
| [bug-takeover-rollback-needs-deleted-output](bug-takeover-rollback-needs-deleted-output.md) | After a takeover, a rollback needed a `never` output that mirroring had deleted |
| [bug-takeover-rolls-back-never-task](bug-takeover-rolls-back-never-task.md) | A takeover fails when it rolls back an adopted `never` task (open) |
| [bug-takeover-separates-log-and-reader](bug-takeover-separates-log-and-reader.md) | A takeover kept the reader of a replaced log |
| [bug-takeover-single-copy](bug-takeover-single-copy.md) | A takeover misjudged an output with one copy (K2) |
| [bug-task-index-unset-in-scripts](bug-task-index-unset-in-scripts.md) | `HANDOFF_TASK_INDEX` was unset for some uploaded scripts |
| [bug-task-surroundings](bug-task-surroundings.md) | Waiting and `handoff put` failed in unusual surroundings |
| [bug-task-writes-to-replica](bug-task-writes-to-replica.md) | A task could destroy the saved copy of its input |
| [bug-tasks-names-wrong-worker](bug-tasks-names-wrong-worker.md) | `tasks` named the worker of a cancelled rerun |
| [bug-tasks-observe-the-pause](bug-tasks-observe-the-pause.md) | Tasks observed the pause of a scheduler outage |
| [bug-tasks-share-constant-path](bug-tasks-share-constant-path.md) | All tasks with a container or `constant_directory` had one `$PWD` |
| [bug-test-fills-stale-free-space](bug-test-fills-stale-free-space.md) | A test could not fill its file system |
| [bug-test-leaves-collector](bug-test-leaves-collector.md) | A test left a detached collector running |
| [bug-test-port-taken-by-other-program](bug-test-port-taken-by-other-program.md) | Another program took a test's reserved port |
| [bug-third-copy-evicts-input](bug-third-copy-evicts-input.md) | Third copies cost a mirroring job the input of its reruns |
| [bug-thread-limit-blocks-reconnect](bug-thread-limit-blocks-reconnect.md) | A worker at its thread limit could not reconnect |
| [bug-throttled-transfer-restarts](bug-throttled-transfer-restarts.md) | A throttled import or export restarts without end (open) |
| [bug-torn-tail-on-full-disk](bug-torn-tail-on-full-disk.md) | A torn write that had filled the disk kept the scheduler from starting |
| [bug-touch-of-large-input-fails-job](bug-touch-of-large-input-fails-job.md) | `touch` on an input without room for a copy fails the job |
| [bug-two-summary-rows](bug-two-summary-rows.md) | Two summary rows became samples |
| [bug-two-zones-on-one-machine](bug-two-zones-on-one-machine.md) | Two copies on one machine counted as two zones |
| [bug-uncollected-result-blocks-admission](bug-uncollected-result-blocks-admission.md) | An uncollected result of two bytes blocked a job that fits |
| [bug-uncollected-result-blocks-stall](bug-uncollected-result-blocks-stall.md) | An uncollected result blocked a job that fits |
| [bug-undeletable-file-keeps-sandbox](bug-undeletable-file-keeps-sandbox.md) | One undeletable file keeps the rest of a sandbox (open) |
| [bug-undeletable-sandbox](bug-undeletable-sandbox.md) | One undeletable sandbox blocked its worker |
| [bug-uneven-outputs-fail-job](bug-uneven-outputs-fail-job.md) | A job that fits fails if the outputs of its tasks differ greatly in size (open) |
| [bug-unexamined-seeds](bug-unexamined-seeds.md) | Failing seeds of the release's last simulator run |
| [bug-unexplained-unfinished-runs](bug-unexplained-unfinished-runs.md) | Three runs that had not finished, without a known cause |
| [bug-unkillable-process](bug-unkillable-process.md) | An attempt never ended while a process could not be killed |
| [bug-unknown-manifest-version](bug-unknown-manifest-version.md) | A results directory of an unknown version was modified |
| [bug-unlisted-keys](bug-unlisted-keys.md) | Keys that the server did not list were replaced without a backup |
| [bug-unmounted-workers-lose-results](bug-unmounted-workers-lose-results.md) | Workers without a mount declare intact results lost (open) |
| [bug-unreachable-worker-prevents-stall](bug-unreachable-worker-prevents-stall.md) | An unreachable worker prevented the steps that free disk space |
| [bug-unreadable-journal-record](bug-unreadable-journal-record.md) | One results URL made the journal unreadable |
| [bug-unrelated-absent-worker](bug-unrelated-absent-worker.md) | An unrelated absent worker let a resume adopt an output without a copy |
| [bug-unrelated-task-blocks-mirroring](bug-unrelated-task-blocks-mirroring.md) | A task of another job keeps a job from mirroring |
| [bug-unreproduced-tasks-flood-journal](bug-unreproduced-tasks-flood-journal.md) | Unreproduced tasks flood the journal (open) |
| [bug-unsynced-download-counts-as-copy](bug-unsynced-download-counts-as-copy.md) | A download that a power loss had damaged counted as a second copy |
| [bug-upgrade-after-stopping-workers](bug-upgrade-after-stopping-workers.md) | An upgrade failed a running job if the old workers stopped before the old scheduler |
| [bug-upgrade-forgets-checks](bug-upgrade-forgets-checks.md) | After an upgrade, a resume reran every check, failed, and replaced right results |
| [bug-upgrade-keeps-incomplete-results](bug-upgrade-keeps-incomplete-results.md) | Results that 0.3.0 made from a dropped or skipped file stay current |
| [bug-upgrade-outdates-results](bug-upgrade-outdates-results.md) | An upgrade outdated results although nothing had changed |
| [bug-upgrade-refuses-edit-after-resume](bug-upgrade-refuses-edit-after-resume.md) | Open: the edit of a step that names its result of 0.4.0 is refused after an unchanged resume too |
| [bug-upgrade-replaces-put](bug-upgrade-replaces-put.md) | After an upgrade, tasks of the old worker run the new `handoff put` (open) |
| [bug-upgrade-splits-attempt](bug-upgrade-splits-attempt.md) | Results of one attempt counted as two after an upgrade |
| [bug-upload-repeats-to-unreachable-worker](bug-upload-repeats-to-unreachable-worker.md) | An upload went to an unreachable worker without end |
| [bug-upload-saved-with-one-copy](bug-upload-saved-with-one-copy.md) | An upload counted as saved with one copy |
| [bug-url-lacks-path-checks](bug-url-lacks-path-checks.md) | At a results URL, a result replaced other results, the user's files or an import |
| [bug-url-receipts-grow-quadratically](bug-url-receipts-grow-quadratically.md) | The receipts at a results URL grow quadratically (open) |
| [bug-valid-job-refused-by-new-checks](bug-valid-job-refused-by-new-checks.md) | Two new checks refuse jobs that 0.6.0 accepted |
| [bug-validate-accepts-unreadable-import](bug-validate-accepts-unreadable-import.md) | `validate` accepted imports that could not be read |
| [bug-vptr-check-needs-descriptors](bug-vptr-check-needs-descriptors.md) | UBSan reported a valid object in a process without descriptors |
| [bug-wait-runs-while-nobody-can-return](bug-wait-runs-while-nobody-can-return.md) | Waits ended although no holder could have returned |
| [bug-waiting-job-blocks-another](bug-waiting-job-blocks-another.md) | A job that waited for a worker blocked others without end |
| [bug-waiting-jobs-block-later-job](bug-waiting-jobs-block-later-job.md) | Sixteen jobs that waited for a GPU blocked every later job |
| [bug-waits-without-limit](bug-waits-without-limit.md) | Two waits for a copy have no limit (open) |
| [bug-wdl-declaration-swaps-queries](bug-wdl-declaration-swaps-queries.md) | A declaration swapped URLs that differ in their query |
| [bug-wdl-declared-file-not-tracked](bug-wdl-declared-file-not-tracked.md) | A File that a task declared itself was not tracked |
| [bug-wdl-dot-in-call-directory](bug-wdl-dot-in-call-directory.md) | sub() matched the dot in a task's name |
| [bug-wdl-empty-optional-output](bug-wdl-empty-optional-output.md) | An empty path failed an optional output |
| [bug-wdl-equal-written-files](bug-wdl-equal-written-files.md) | Two written files with equal contents were one file |
| [bug-wdl-float-has-exponent](bug-wdl-float-has-exponent.md) | A small Float of WDL 1.0 got an exponent |
| [bug-wdl-folding-drops-dependency](bug-wdl-folding-drops-dependency.md) | A call started before the scatter that it followed |
| [bug-wdl-folding-drops-failure](bug-wdl-folding-drops-failure.md) | Folding dropped a failure and a nonempty constraint |
| [bug-wdl-glob-ignores-braces](bug-wdl-glob-ignores-braces.md) | glob() ignored braces |
| [bug-wdl-longer-stem-translated](bug-wdl-longer-stem-translated.md) | The path of S10.vcf was translated for S1.vcf |
| [bug-wdl-memory-step-exceeds-worker](bug-wdl-memory-step-exceeds-worker.md) | Open: a call's memory step exceeds a worker that fits the call |
| [bug-wdl-outage-hides-index](bug-wdl-outage-hides-index.md) | An outage was taken for a missing index |
| [bug-wdl-output-directories-merged](bug-wdl-output-directories-merged.md) | The output directories of one call were merged |
| [bug-wdl-outputs-json-without-backup](bug-wdl-outputs-json-without-backup.md) | handoff-wdl deleted an outputs.json without a backup |
| [bug-wdl-outputs-of-one-call-separated](bug-wdl-outputs-of-one-call-separated.md) | Outputs of one call appeared in two directories |
| [bug-wdl-own-item-inferred-from-reads](bug-wdl-own-item-inferred-from-reads.md) | A shard waited for too little, or was outdated by an added sample |
| [bug-wdl-path-normalized-as-text](bug-wdl-path-normalized-as-text.md) | Paths and URLs were normalized as text |
| [bug-wdl-path-that-leaves-its-call](bug-wdl-path-that-leaves-its-call.md) | A path of one call's working directory named a file of another |
| [bug-wdl-private-file-names-client-file](bug-wdl-private-file-names-client-file.md) | A private File delivered the client's file instead of the computed one |
| [bug-wdl-runner-changes-locale](bug-wdl-runner-changes-locale.md) | The runner changed the locale of its command |
| [bug-wdl-small-float-becomes-zero](bug-wdl-small-float-becomes-zero.md) | A small Float of WDL 1.0 became zero |
| [bug-wdl-string-beside-call-output](bug-wdl-string-beside-call-output.md) | A path beside a call's output was never uploaded |
| [bug-wdl-upgrade-fails-with-traceback](bug-wdl-upgrade-fails-with-traceback.md) | A running job of 0.6.0 failed with a TypeError after an upgrade |
| [bug-wdl-url-document-keeps-cr](bug-wdl-url-document-keeps-cr.md) | A document from a URL kept its carriage returns |
| [bug-wdl-valid-text-refused](bug-wdl-valid-text-refused.md) | Checks of paths, patterns and numbers refused valid workflows |
| [bug-wdl-value-outside-its-type](bug-wdl-value-outside-its-type.md) | Values passed that their types do not have |
| [bug-wdl-written-file-through-split](bug-wdl-written-file-through-split.md) | A written file lost its paths in a split task |
| [bug-wide-task-starves](bug-wide-task-starves.md) | Tasks with many CPUs or several GPUs starved behind other jobs |
| [bug-worker-changes-user-files](bug-worker-changes-user-files.md) | The worker changed files that it had not created |
| [bug-worker-counters-restart-at-zero](bug-worker-counters-restart-at-zero.md) | A worker's counters fell to 0 at a scheduler restart |
| [bug-worker-kills-inherited-children](bug-worker-kills-inherited-children.md) | The worker killed the children that it had inherited |
| [bug-worker-memory-charged-to-task](bug-worker-memory-charged-to-task.md) | A starting task was killed for the worker's own memory |
| [bug-zeroed-journal-tail](bug-zeroed-journal-tail.md) | Damage that zeroed the end of the journal lost acknowledged jobs silently |
