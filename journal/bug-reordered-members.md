# Reordered addresses stopped a group

- **Found by:** A tester (a model).
- **Symptom:** A replacement was appended to the access file instead of taking the lost member's position. The two healthy members
  lost their majority.
- **Cause:** A member ignored only a file that changed its own address, so one dropped its connection to the other.
- **Fix:** `access create --secret-from` refuses to move the address of a running member. A member also ignores a file, such as an edited one,
  that moves a member to which it is connected.
- **Regression:** The first fix refused every move. Another tester (a model) showed that a replacement at the wrong index could then not
  be corrected. The files alone do not tell a correction from the mistake, so the command now asks whether the moved member runs.
- **Second regression:** A tester (a model) moved a member that was silent for 2 s. Once it answered, the correction was refused, because
  the command took the index from the source file. It now takes it from the member's status.
- **Tests:** The last four of `test_access_changes.py`.
- **Cost:** The command accepts the move of a member that it cannot reach. A member that starts with a wrong file still cannot join.
