# An import from a web server had bytes that were not the source's

**Found by:** A tester, which is a model, in three ways. Each job exited with 0.

| Symptom | Cause | Fix |
|---|---|---|
| The status message of a `202 Accepted` was imported as the file | Every 2xx counted as the resource | Only 200 and 206 do. 202 is an outage, and any other a refusal |
| An input had 8 MiB of one file and 4 MiB of another, after `/latest` had moved | Each part followed the redirect again, and only the ETag was compared, which is unique only within one resource | All parts go to the first target, and each must report the recorded size |
| With `"{server}/{lane}.fq"`, the lanes `run7#1` and `run7#2` both imported `/run7` | Only a template that started with `http` had its values encoded | The expanded URL decides. Only the value that holds its scheme stays as it is |

A relative `Location` also lost its empty segments, so `/a//b` was requested as `/a/b`. It is now resolved as in RFC 3986.

**Tests:** `tests/integration/test_import_contents.py`.

**Cost:** One request fewer per part and redirect. If the first target refuses a part, as when its signature has expired, the redirect is followed
again. Requiring the same path then failed every import from a server with a token in its path, as a tester (a model) found. So after another path, one
request gets the whole file, and the import continues if that starts with the bytes so far. It repeats those bytes, on one connection, and every web
import hashes its bytes once more (not timed). Trusting the ETag and the size there would bring back the mixed file.

**Rejected:** Making the target a part of the version. Mirrors and signatures change it with every request, and all recorded imports would be
outdated. So a redirect that moves between the submit and the import, to a file with the same size and ETag, still goes unnoticed.
`tests/known_bugs/storage/moved_redirect_changes_import.py` shows it. Comparing only the target's path, and only between submit and import, would fail
every import from a server that redirects to mirrors or to paths with a token. A checksum would make each submit download its sources.
