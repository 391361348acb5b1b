# A link with a target of over 2 KB kept its job collecting for ever

- **Found by:** A developer (a model), in the code.
- **Symptom:** MinIO refused the link's object with `MetadataTooLarge`, and the workers repeated the export without end. No wrong byte was written.
- **Cause:** The target is user metadata, which S3 limits to 2 KB, and the refusal counted as one that an operator can lift.
- **Fix:** That error fails the job and names the link, like a key that is too long.
- **Rejected:** A fixed limit would refuse what a server with a higher one accepts. The target in a second object would add a key to the user's result.
- **Tests:** `test_link_whose_target_exceeds_the_metadata_limit_fails_the_job`.
- **Cost:** None.
