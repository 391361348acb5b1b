# Recovery from one survivor can lose the last records

**Found by:** It was a documented limit. A review by a model added that a lost member that returns deletes the only other copy.

**The loss has no fix.** A group promises to answer within 5 s whatever one member does. Let C be paused. A and B must
acknowledge a submit, and no byte of it reaches C. If both their disks are then destroyed, the record exists nowhere, and C has
the same state as if there had been no submit. So a group cannot both continue without one member and survive the loss of the
other two. Waiting briefly for the third would narrow the window, and guarantee nothing.

**Fixed:** A returning member no longer deletes a journal that is not known to be a prefix of the group's. It keeps it with its
graphs as `journal-replaced-*`, a state directory that starts. The manual no longer says "the last milliseconds" of a survivor that
may have been behind for longer.

**Test:** `test_returning_member_keeps_records_that_the_group_lacks`.

**Cost:** The operator removes that directory.
