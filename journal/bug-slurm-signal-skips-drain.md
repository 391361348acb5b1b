# Two ways of ending a Slurm allocation skip the drain (open)

**Found by** a tester, which is a model, on 0.6.0.

**Symptom.** After `scancel --batch --signal=TERM`, the worker took tasks for 20 s more and was killed. After the cancel of a suspended allocation,
its finished task ran again although the job had a store, and its directory stayed.

**Cause.** The TERM trap of `handoff-worker.sbatch` assumes that Slurm has signaled the worker too. In a suspended allocation, neither the worker nor
the script runs before Slurm kills them.

**Open.** No fix was tried. Proposed rule: The trap forwards the signal. The next allocation on that node removes abandoned directories. No way is
known to save the outputs of a suspended one after its cancel.

**Tests.** In `tests/known_bugs`: `pools/slurm_batch_signal_skips_drain.py`, `pools/cancelled_suspended_allocation_loses_outputs.py`.
