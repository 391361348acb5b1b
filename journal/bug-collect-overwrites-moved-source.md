# `collect --overwrite` replaced a source that had moved

**Found by** a tester (a model). After a project was renamed, a result replaced the job's own input file.

**Cause.** The graph knew the job file, the sheets and the sources of `[files]` only by their paths at the submit.

**Fix.** The graph also has the size and checksum of each. `collect --overwrite` refuses a result path that has the content of a
source which is no longer at its path. It also refuses one with which the path of a missing source ends, which covers a file that
was edited after the rename, the files of cells, and jobs of which only the paths are known.

**Test.** `tests/integration/test_moved_sources.py`. `OverrideTest` now compares graphs without the checksum of the job file, whose
text differs on purpose.

**Cost.** About 25 bytes per source in the graph. The command reads the existing results that have the size of a source. An earlier
result that is a copy of a deleted source has to be deleted first.

**Directories.** A tester (a model) found three moved directories that were not recognized: one that had gained a file, one behind a symbolic link,
and a renamed one. The graph now also has a link's target. If a source directory is missing, `collect --overwrite` refuses an unrecorded
file in a directory with its name, and compares the checksum of each directory that holds an unrecorded file at a result path. That
reads those directories once per level. Test: `test_source_directory_that_was_moved_and_changed_is_kept`.

**What no rule can fix.** docs/commands.md lets `--overwrite` replace files that the job did not deliver, except its inputs. A source that was
both edited and renamed has neither the path nor the content of an input. Take one user who does that, and one who deletes the source and has an
old result with the same bytes: their files are equal, and the right outcomes differ. An inode number does not separate them, because a new file
reuses it and an editor replaces it. Refusing whenever a source is missing would disable the option on every other machine.
`collect_overwrites_edited_source` in `tests/known_bugs` shows it.
