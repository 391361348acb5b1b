# The command line changed or consumed arguments

**Found by.** A tester, which is a model, on real processes at 722ee2e.

**Symptom.** `--array ... -- grep -v '[Nn]'` ran `grep -v Nn`. `--results=$UNSET --dry-run` ran the job into
`./--dry-run`. `events --kind` refused four kinds that exist.

**Cause.** CLI11 reads brackets in a list option as a list, and takes the next argument for an empty value. The list of
kinds was outdated.

**Fix.** The program's arguments bypass CLI11, and no option takes several values at once. `--name=` is an empty value,
and an option of the command is never the value of another.

**Test.** `test_arguments.py::test_array_command_keeps_brackets`, `test_missing_value_does_not_consume_next_option` and
`test_events_accepts_every_kind`.

**Cost.** `--array` needs the documented `--` before a command with arguments.
