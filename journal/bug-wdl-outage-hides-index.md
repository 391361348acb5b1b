# An outage was taken for a missing index

- **Found by:** A tester (a model), by reading the code.
- **Symptom:** If the look-up of `File bai = bam + ".bai"` met an outage, the index was neither staged nor tracked, and a command could succeed without it.
- **Cause:** `has_file` took every error of `handoff storage size` for a missing file.
- **Fix:** That command marks an outage in its message. The submit then fails, if the path is built from that of a `File`.
- **Rejected:** Failing for every URL. One in a branch that is not evaluated may be unreachable for good, and the runner refuses it if it is used.
- **Tests:** `test_outage_is_not_taken_for_a_missing_index` in `test_wdl_files.py`.
- **Cost:** None. The test lasts for the 20 s of retries.
