# A purged `jobs/` was recreated readable by every user

- **Found by** a tester, which is a model.
- **Symptom:** a scratch cleaner removed the empty `jobs/` of a running worker in a shared directory. Another user could then read
  its outputs.
- **Cause:** the store and the downloads created missing ancestors with the umask.
- **Fix:** both use `make_private_directories`. It also restricts a job directory that a task's `mkdir -p` has recreated.
- **Test:** `tests/integration/test_purged_directory.py`.
- **Cost:** one `stat` for each new sandbox.
