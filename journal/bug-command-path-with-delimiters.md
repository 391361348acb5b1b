# A resume missed a literal path with `=`, `:` or `,`

**Found by** a tester (a model). A result stayed current after a change of `/data/year=2026/ref` or of the file in `${REF:-/data/ref}`.

**Cause.** The scan cut a word at those characters and did not know default values. It also took every `>` before a path for a
redirection, as in `echo "ref -> /data/ref"` and `grep '>' /data/ref`.

**Fix.** A word gives each path that it may mean, and those that are regular files are recorded. A `>` that ends a quoted word or an arrow is no
redirection. `--rerun-env` and `--ignore-env` accept `=` in a path, and `%2C` for a comma, without which the refusal had no remedy.

**Test.** `CommandPathsTest` and `test_changed_file_with_delimiters_in_its_path_needs_a_choice`.

**Cost.** One more `stat` per delimiter in a path.

**Backslashes and `/dev/shm`.** Another tester (a model) showed that a path before an escaped quote or a line continuation was dropped as
computed, and one in `/dev/shm` as a device. Both get records now, so a scratch file that stays in `/dev/shm` needs a choice like one in `/tmp`.
`command_paths_test.cc` has the cases.
