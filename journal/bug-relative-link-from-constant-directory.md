# A relative link from the constant directory missed its target

- **Found by:** A reviewer (a model), who read how the runner of `handoff-wdl` links an output that is outside the sandbox.
- **Cause:** `ln -sr /data/f out/x` counts its `..` from `/var/opt/handoff-task/work/out`. The worker followed the link in the task's mount namespace,
  but started at the sandbox's real path, which has another depth. The task failed with "did not write out/x". If the other path had named a file, that
  would have become the output.
- **Fix:** The worker starts at the path that the task has, as it already did for a container.
- **Test:** `test_relative_links.py`, with and without an overlay.
