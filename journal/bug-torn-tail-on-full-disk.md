# A torn write that had filled the disk kept the scheduler from starting

**Found by:** A tester, which is a model, by reading. A unit test with a limit on file sizes then showed it.

**Cause:** Recovery [copies a torn tail](bug-damaged-last-record.md) before it cuts it, and failed if that copy did not fit. The
tail may be the only space that can be freed.

**Fix:** If the copy fails for lack of space, recovery cuts the tail without one, and its warning says so.

**Test:** `FullDiskTest.CutsTornTailWhoseCopyDoesNotFit`.

**Cost:** On a full disk, damage that looks like a torn write leaves no bytes for a manual repair.
