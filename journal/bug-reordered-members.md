# Reordered addresses stopped a group

- **Found by:** A tester (a model).
- **Symptom:** A replacement was appended to the access file instead of taking the lost member's position. The two healthy members
  lost their majority.
- **Cause:** A member ignored only a file that changed its own address, so one dropped its connection to the other.
- **Fix:** `access create --secret-from` refuses to move an address of a group. A member also ignores a file, such as an edited one,
  that moves a member to which it is connected.
- **Tests:** The last two of `test_access_changes.py`.
- **Cost:** To reorder a stopped group, edit the file. A member that starts with a wrong file still cannot join.
