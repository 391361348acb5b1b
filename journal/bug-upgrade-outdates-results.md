# An upgrade outdated results although nothing had changed

Both cases were found by testers, which are models. No release has them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A resume of results of 0.3.0 was refused for `CUDA_HOME=/usr/local/cuda`, a symbolic link | `PATH` was resolved before `was_exempt_variable` searched it for `VALUE/bin` | Only the digest uses the resolved `PATH` | `InstallationThatRelease030ExemptedIsFoundInUnresolvedPath` |
