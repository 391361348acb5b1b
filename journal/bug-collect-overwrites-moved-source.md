# `collect --overwrite` replaced a source that had moved

**Found by** a tester (a model). After a project was renamed, a result replaced the job's own input file.

**Cause.** The graph knew the job file, the sheets and the sources of `[files]` only by their paths at the submit.

**Fix.** The graph also has the size and checksum of each. `collect --overwrite` refuses a result path that has the content of a
source which is no longer at its path. It also refuses one with which the path of a missing source ends, which covers a file that
was edited after the rename, the files of cells, and jobs of which only the paths are known.

**Test.** `tests/integration/test_moved_sources.py`. `OverrideTest` now compares graphs without the checksum of the job file, whose
text differs on purpose.

**Cost.** About 25 bytes per source in the graph. The command reads the existing results that have the size of a source. An earlier
result that is a copy of a deleted source has to be deleted first. A source that was both edited and given another name is not
recognized, nor is a directory that was renamed itself: nothing but a read of every result could tell it from any other.
