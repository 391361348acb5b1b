# A `wrapper` may end with `;`

A tester, which is a model, noted that with `wrapper = 'tool run IMAGE;'` the command runs after the wrapper, not inside it. The command
is appended to the text as `"$@"`, which after `;` or `&` is a command of its own.

Refusing such a text was tried and undone. `wrapper = 'module load bwa;'` follows the manual and works in every release. The refusal made
its users write `&&`, which changes the fingerprints, so a resume recomputed a whole campaign. The manual now says what a final `;` means.
