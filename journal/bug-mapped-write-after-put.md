# A write through a mapping after `handoff put` went unnoticed

**Found by** a tester, which is a model, on 0.6.0. A program filled a mapped file, put it too early, and exited with 0. The result had zeros in place of the later bytes.

**Cause.** A write to a page that is dirty already raises no inotify event and changes no time.

**Fix.** The worker hashes the files of a source before the copy and after the command. Hashing only files that are open for writing was rejected on paper, because the lease
that shows this needs the file's owner, and may miss a mapping behind an overlay.
A file whose size is not that of its contents is not compared: the first version failed `handoff put x /proc/meminfo`, as a tester found.

**Not fixed.** Such a write to a source that is then deleted or renamed. Keeping it open would keep its blocks beyond the disk limit.

**Test.** `test_write_to_a_dirty_mapped_page_fails_the_attempt` in `tests/integration/test_put_sources.py`.

**Cost.** One more pass over a source, and another one if it still exists at the end.
