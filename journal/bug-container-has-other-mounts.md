# A container had other files at its mount points than the job named

- **Found by:** A tester (a model): `container_mounts_other_external_file`, `site_bind_shares_tmp_between_tasks`,
  `site_bind_makes_external_input_writable` and `tmp_and_var_tmp_are_one_directory`, and a lead about overlay partitions.
- **Symptom:** With exit code 0, a task read another reference, shared `/tmp` with other tasks, erased `/tmp/x` by writing `/var/tmp/x`, or
  ran without the files of its SIF file's overlay. A site's bind let it overwrite an external input.
- **Cause:** The worker trusted Apptainer to mount what it asked for. Apptainer removes `..` lexically, also from an image's path. It sorts
  the mounts by depth, and of two with one target it keeps that of `APPTAINER_BIND`. One directory served both temporary paths.
  `apptainer build --sandbox` unpacks only the system partition.
- **Fix:** Before the command, the reaper compares the device and inode at each mount point with the worker's, and checks that no mount in an
  external input is writable. Otherwise the container counts as unavailable. So that ordinary sites pass, the worker resolves each link
  that precedes `..`, drops the site's binds with such targets, and makes those read-only that reach an external input through links.
  An input is also mounted at its real path, unless the image has that: the new check showed that Apptainer skips a mount on an absolute link.
  Those second mounts are omitted if they would exceed Apptainer's 128 KiB of targets.
  `/var/tmp` has its own directory, unless the image links it to `/tmp`. A SIF file with an overlay partition is refused.
- **Rejected:** Spelling the target as `/tmp/.` makes Apptainer 1.4.5 mount both, with ours on top. But then `APPTAINER_MOUNT` wins instead, a
  deeper bind still does, and a mount of a file failed. Canonical paths for all inputs would move those that commands name by their own path.
- **Tests:** `test_container_mounts.py`.
- **Cost:** Three system calls per external input and one read of the mount table, and a second mount for a path with links. A task whose `wrapper` sets a conflicting bind now fails.
  Fingerprints are unchanged, so a resume does not recompute what was wrong.

## An image whose `/tmp` is a link

The check first refused every task in an image whose `/tmp` is a link to `/var/tmp`, because only the opposite link was known to give both mounts one target. A tester, which is a model, found that.
The targets of both paths are now compared. `test_tmp_and_var_tmp_differ_unless_the_image_links_them` covers both directions.
