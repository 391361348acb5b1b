# Design journal

Each entry records one problem, the options that were tried with their measurements, and the wrong guesses. An entry
describes the code of its time, so it can name files and switches that are gone. [The manual](../README.md#documentation)
describes the present.

## Scheduling

| Entry | Subject |
|---|---|
| [planner](planner.md) | Predicting each worker's timeline, in place of stealing and balancing |
| [cost-model](cost-model.md) | One cost function in place of a rule for each slow case |
| [scheduler-core](scheduler-core.md) | Testing the core with a hostile policy, and making admission hold |
| [placement](placement.md) | Placing tasks before their sizes and run times are known |
| [graph-partitioning](graph-partitioning.md) | Splitting a group so that few bytes cross workers |
| [task-order](task-order.md) | Deriving groups and the task order from the graph |
| [task-run-times](task-run-times.md) | Estimating each task's run time, and how much that can gain |
| [dispatch-rules](dispatch-rules.md) | File order, time limits, scarce resources, and the rules that dispatch can do without |
| [work-stealing](work-stealing.md) | Which steals pay, and slow workers |
| [disk-admission](disk-admission.md) | Jobs that write many times the disks |
| [replication](replication.md) | Which objects get a second copy |
| [broadcast](broadcast.md) | Chains and trees for an object that every worker reads |
| [priorities](priorities.md) | Job priorities in a worker's own queue |
| [scheduler-throughput](scheduler-throughput.md) | The scheduler's throughput, CPU time and stalls |

## State and recovery

| Entry | Subject |
|---|---|
| [held-jobs](held-jobs.md) | Keeping a failed job's outputs, and handing them to the corrected job |
| [checked-deletes](checked-deletes.md) | Asserting promise 3 at every delete, and protecting irreplaceable data on full disks |
| [journal-design](journal-design.md) | What the scheduler's journal syncs, and how it recognizes damage |
| [consensus](consensus.md) | The replicated journal, and the choice of etcd |
| [group-liveness](group-liveness.md) | Answering whenever two members are healthy; the memory of etcd; the latency of a group |
| [graph-format](graph-format.md) | The stored form of a job's graph |
| [location-tracking](location-tracking.md) | Knowing each object's holders through restarts |
| [reference-counting](reference-counting.md) | Deleting an object as soon as nothing needs it |
| [rollback](rollback.md) | Reruns that change bytes |
| [heartbeats](heartbeats.md) | Keeping leases while the scheduler is saturated |

## Workers

| Entry | Subject |
|---|---|
| [supervisor](supervisor.md) | Stopping tasks when a lease lapses or the worker dies |
| [background-processes](background-processes.md) | Processes that outlive their command |
| [temporary-directory](temporary-directory.md) | A `TMPDIR` that containers have and that sockets fit in |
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
| [axis-matching](axis-matching.md) | Matching tasks through sample sheets |
| [explicit-bindings](explicit-bindings.md) | Rules in place of guesses for bindings, join keys and sections of sheets |
| [submit-speed](submit-speed.md) | Compiling a large job quickly |
| [collector](collector.md) | Collecting results durably |
| [result-ownership](result-ownership.md) | Which job owns a result path |
| [resume-audit](resume-audit.md) | Ways in which `--resume` kept a wrong result |
| [resume-equivalence](resume-equivalence.md) | Giving a resume the results and the exit code of a fresh run |
| [resume-choices](resume-choices.md) | Changes outside the job file, naming a change, and repeated submits |
| [resume-uploads](resume-uploads.md) | Uploading kept results as they are needed |
| [failure-diagnosis](failure-diagnosis.md) | The logs and inputs of a failed attempt |
| [dashboard-eta](dashboard-eta.md) | Estimating when a job ends |
| [dashboard-failover](dashboard-failover.md) | One token for a group, following its leader, and a log that never blocks |
| [private-files](private-files.md) | File modes, and cleanup under Slurm |

## Measurements

| Entry | Subject |
|---|---|
| [baseline](baseline.md) | The commit that later versions are compared with |
| [peer-baselines](peer-baselines.md) | The settings of other schedulers, and the hardware's limits |
| [namespace-benchmark](namespace-benchmark.md) | Benchmarks with limited links on one machine |
| [full-campaign](full-campaign.md) | The runs of the full campaign on real machines |
| [client-timing](client-timing.md) | The commands on inputs that nobody tuned for |
| [simulator-calibration](simulator-calibration.md) | The simulator against real machines |

## Tests and reviews

| Entry | Subject |
|---|---|
| [simulator](simulator.md) | The simulator's design |
| [simulator-bugs](simulator-bugs.md) | The bugs that it found |
| [planted-bugs](planted-bugs.md) | Whether it finds bugs that were added on purpose |
| [history-checker](history-checker.md) | Checking the promises against recorded histories |
| [fault-tests](fault-tests.md) | What the fault tests found |
| [fault-runs](fault-runs.md) | The checker's runs on real machines, and the soak tests |
| [fresh-install](fresh-install.md) | A fresh Debian, the systemd units, and the files of earlier releases |
| [intermittent-tests](intermittent-tests.md) | Failures in repeated runs on a busy machine, and the time and disk space of CI |
| [code-review](code-review.md) | A model's review of the worker, the journal and the job compiler |
| [code-review-scheduler](code-review-scheduler.md) | A model's review of the scheduler, the server, the dashboard and the clients |
| [code-review-second](code-review-second.md) | A model's review of the planner, the benchmarks and the simulator |
| [code-review-policy](code-review-policy.md) | A model's review of the policy and the cost model |
| [code-review-release](code-review-release.md) | A model's review of everything outside the scheduler and the planner, for 0.3.0 |
| [code-review-rules](code-review-rules.md) | A model's review of the rules for bindings, sheets, resumes and background processes, for 0.4.0 |
| [code-review-checks](code-review-checks.md) | A model's review of the changed tests and checkers and of the TLS record layer, for 0.4.0 |
