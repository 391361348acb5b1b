# Two copies on one machine counted as two zones

- **Found by:** A tester (a model), once.
- **Symptom:** With two stated zones, both copies of a `rerun = "never"` output were on one machine, whose second worker had no `--zone`.
- **Cause:** `predict_protection` compared only the zones' names.
- **Fix:** For protection, the workers of one machine are in one zone: the highest name that any of them states.
- **Test:** `SecondCopyTest.WorkersOfOneMachineAreInOneZone`.
- **Cost:** One hash table of the machines with a stated zone each time the pool is measured.

Only requiring another machine for two zones is not enough. A set of copies is compared with its first member alone, so with two zones on one machine
the result would depend on the order of the workers, and tasks could wait for a protection that the workers can give.
