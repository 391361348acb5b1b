# An upgrade outdated results although nothing had changed

Both cases were found by testers, which are models. No release has them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A resume of results of 0.3.0 was refused for `CUDA_HOME=/usr/local/cuda`, a symbolic link | `PATH` was resolved before `was_exempt_variable` searched it for `VALUE/bin` | Only the digest uses the resolved `PATH` | `InstallationThatRelease030ExemptedIsFoundInUnresolvedPath` |
| After a job with the reader of a log had continued across the upgrade from 0.4.0, the next resume recomputed the log's producer and its descendants | The old collector had recorded a digest with the logs. The new scheduler sent one without them, which counted as a change | A job whose stored graph has version 3 or earlier keeps the old digest, and gets no separate one for those logs | `JobOfRelease040KeepsTheDigestThatCoversItsLogs` |

**Cost.** The logs of such a job have no digest of their own, as in every job that 0.4.0 has finished.
