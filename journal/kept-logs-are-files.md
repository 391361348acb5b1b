# Kept logs are always files

## The problem

`> /dev/stderr` truncates a log that is a file. Release 0.5.0 [ran such a task again with a pipe](bug-dev-stderr-truncates-logs.md), which
brought four open bugs: nonblocking writers lost text and `fsync` failed, a shorter second log used a retry, a pause repeated a blocked writer, and a task with
`rerun = "never"` still lost its text.

A second special case was the log of an `equivalent` task that another task reads. A rerun keeps that task's consumers and replaces
its log, so the delivered log could differ from the one that was read. A takeover [searched the graph](bug-takeover-separates-log-and-reader.md) for such readers,
and two cases with `never` tasks stayed open.

## Options

No option was timed; the open bugs decided.

| Option | Outcome |
|---|---|
| Pipes for all kept logs, or for a second attempt | Both were built, and have the faults above |
| Deliver the truncated log with a note | A wrong result with exit code 0 |
| Fail only after a truncation | By reasoning: inotify does not show the flags of an open, and a writer without `O_APPEND` also overwrites text |
| **Fail a task that opens a log again for writing** | Chosen. It uses no retry, because the cause is in the command, and the error says what to write |
| **Refuse the log of an `equivalent` task as an input** | Chosen. `2> out/log` makes the text an output, which `equivalent` then covers |

A worker without a free inotify instance or watch reports an error of its own, so the task runs elsewhere.

## What stored jobs need

A live job of 0.5.0 can have `TakeoverRecord.reruns_log_readers`, so a commit still obeys that flag. Removing the fields
`file_log_mask` and `log_bytes` from `AttemptExit` was a mistake: stored reports have them and `handoff logs --json` prints them, which
the compatibility tests noticed.
