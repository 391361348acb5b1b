# `chmod` or `touch` on an input changed another task's result

**Found by** a tester, which is a model, on 0.6.0.

**How it showed.** One task ran `chmod +x` on a file of a directory input. Another one saw that mode, and its exit reset the mode under the first. Beyond the limit of leases,
`touch -c` made another task's index look outdated. Both jobs exited with 0.

**Cause.** A readable mode counted as harmless, and only leased files had their attributes compared.

**Fix.** The mode, owner and time of every linked file are compared when an attempt starts, puts and ends, and periodically. If several attempts can have made a change, all
run again, and later readers get private copies. A sole author keeps its change until its outputs are stored. A `rerun = "never"` task gets private copies if the disk has room, and tasks behind an overlay share no unpacked directory with the others.

At first the repeated attempts demanded copies, so a tester's job that ran `chmod a-w` on an input of over half the disk failed for space. Such attempts now end with `OUTCOME_LINK_REFUSED`,
which demands none, and the worker admits one reader of that replica at a time until a copy fits. Ignoring the write permission was rejected on paper: it would not help `chmod +x`.
Waiting from the first change on, before it has ended any attempt, also held up readers for which a copy fitted.

**Not fixed.** A change that its author undoes between two comparisons. The change time and `IN_ATTRIB` cannot show it, because each link and unlink of another attempt raises both.

**Tests.** `test_attributes_of_a_shared_file_are_private` and `test_tasks_may_change_the_mode_of_an_input_without_space_for_a_copy` in `tests/integration/test_input_copies.py`, and `InputLinkerTest`.

**Cost.** Concurrent tasks that run `chmod` on a shared file run twice, and one at a time on a disk without room for a copy.
