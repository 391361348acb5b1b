# An imported directory had an empty file for a link, or lacked an entry

**Found by:** A tester, which is a model. A job imported a directory result from S3 whose link `current` led to a subdirectory. It arrived as an empty
file, and a task that searched through it found nothing. A `file://` directory of links lost the sample whose target was purged. Both jobs exited with 0.

**Cause:** An import took each object for its bytes, but the object of a link to a directory has only metadata. A `file://` listing skipped dangling
links and special files, which an upload refuses.

**Fix:** An empty object with a link's metadata becomes that link if the kernel resolves it to a directory inside the import (`RESOLVE_BENEATH`).
If its target is missing or outside, the import fails by name. A `file://` import is refused for a dangling link or a special file.
An `[external]` directory is not, because a task may never touch that entry.

**Tests:** `test_link_to_a_directory_in_an_s3_result_is_restored_or_fails_the_import`,
`test_link_in_the_metadata_of_an_object_imports_no_file_of_the_worker` and `test_directory_with_an_entry_that_cannot_be_imported_is_refused`.

**Cost:** No request.

**Rejected:** Restoring every link, as for a kept result. Whoever can write to the bucket could then import the worker's own files. And links to
files would change the checksums of imports that were right, so that a resume would take them for changed.

**Regression:** A tester (a model) found that the import of a link to an empty file failed, because its object looks like that of a link to a directory.
The import now follows such a link through the bucket's keys, with one HEAD per component, and yields an empty file if it ends at one. New metadata
would not have covered the exports of 0.6.0. The test is `test_link_to_an_empty_file_outside_the_import_is_an_empty_file`.
