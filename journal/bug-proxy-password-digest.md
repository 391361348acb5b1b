# A digest of a proxy's password reached the scheduler and the results

**Found by:** A tester, which is a model, by reading the code.

**Cause:** The workers' environment is recorded as one digest per variable. Credentials are exempt by their names, but `HTTPS_PROXY` may have one in its value.
Whoever could read a manifest could test guesses of that password.

**Fix:** The digest of a variable whose name ends with `_proxy` omits the user and the password.

**Test:** `DigestOfAProxyOmitsItsCredentials`.

**Cost:** With such a proxy, the first resume of earlier results reports the variable as changed, and needs `--ignore-env`.

**Rejected:** Exempting the variable. Another proxy may lead a task to other data.
