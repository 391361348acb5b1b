# `--resume` attached to a running job whose step had another image

**Found by:** A tester, which is a model: `attach_ignores_changed_container`.

**Symptom:** In a job with an external input, the command said "is the same job" and exited with 0 and the result of the earlier image.

**Cause:** The digest of a definition covers the later fields of a task only through its fingerprint. With external inputs it zeroed the
fingerprints, because they cover the versions. So it lacked the container and the skip conditions.

**Fix:** It covers the fingerprints without the versions, which the same function computes. A new field of a fingerprint needs no second change.

**Test:** `ExternalTableTest.EachFieldOfAFingerprintChangesTheDefinition`.

**Rejected:** Adding the two fields to the digest would repeat the mistake with the next field.

**Cost:** One more pass over a copy of the graph, for a job with external inputs. If 0.6.0 submitted such a job as a resume or to a URL,
`--resume` does not attach to it after the upgrade; `collect` and `wait` do.
