# An external HTTP input changed its size unnoticed

- **Found by:** A developer (a model), who had fixed the same mistake in imports.
- **Symptom:** An `[external]` URL got another size under the same strong ETag, as when a redirect moves. A resume kept its results, and a running task succeeded.
- **Cause:** The version was only the ETag, which is unique within one resource.
- **Fix:** The version that workers compare has the size. The manifest records the first and the last size of each URL and ETag. Any size but the first enters
  the fingerprint, so the results of 0.6.0 stay current. The last one serves a resume that attaches to a live job, or whose input has disappeared.
- **Rejected:** The size in every fingerprint would outdate the results of 0.6.0. Refusing the resume, as for a `file://` import, leaves no way on, because
  a user cannot `touch` a URL.
- **Limits:** A change before the first resume of an earlier release's results stays unnoticed. `--dry-run` gives only the general reason for such a task.
- **Tests:** `test_external_url_with_another_size_and_the_same_etag_outdates_results`, `test_external_url_whose_size_changes_during_the_job_fails_its_task`.
- **Cost:** No request. Two more pairs of hashes in the manifest per URL and ETag.
