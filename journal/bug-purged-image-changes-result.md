# Tasks ran in an image from which a purge had deleted files

- **Found by:** A tester (a model): `purged_image_file_changes_result`.
- **Symptom:** Unpacked files keep the image's old times, so a purge by age deletes them at once. Later jobs exited with 0 and another result,
  or failed until the worker restarted.
- **Cause:** Nothing checked an unpacked image again.
- **Fix:** `UnpackedImage` records the change time and a hash of the names of each directory. An attempt checks them when it gets the image,
  and before and after its command. A damaged image is unpacked again, and an attempt that used it ends as an error of the worker.
- **Rejected:** New times on the files would invalidate Python's bytecode caches, and only delay the purge. The version of a directory image needs
  a `stat` of every file. A deletion during the unpacking stays unnoticed, because there is no list to compare with.
- **Tests:** `test_purged_image_is_unpacked_again`.
- **Cost:** Three `lstat` calls per directory of the image and attempt. With 5,000 directories, one check took 8.4 to 8.8 ms of CPU time.
- **Still open:** `tests/known_bugs/worker/purge_during_unpacking_changes_result.py` shows that deletion. A directory's modification time does not reveal it,
  because the unpacker sets it afterwards. Unpacking twice and comparing would double the cost, and one purge can delete the same files in both.
