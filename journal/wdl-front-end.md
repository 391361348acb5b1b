# A WDL front end

## Problem

Validated pipelines are written in WDL, and nobody rewrites one to try a scheduler. handoff needs the whole graph at the submit,
so that it knows each file's last reader.

## Design

`python/handoff/wdl` is a partial evaluator over miniwdl's syntax tree. It inlines subworkflows, unrolls scatters and folds what
depends on no call. The rest becomes terms, which a runner evaluates in the sandbox of the consumer.

| Question | Choice | Rejected |
|---|---|---|
| Who schedules | One job, with a task per shard | miniwdl's state machine yields a call only after its inputs exist |
| What a task receives | Its own syntax tree as JSON, without positions | A pickle of the document, as in a prototype on 0.5.0: any edit outdates every task |
| Workflow outputs | The producers' outputs are the results. The client evaluates the terms, or for a URL a last task that reads only records | A task per output gathers the cohort, so an added sample would rerun every shard |
| Paths in commands | The inputs are renamed in the sandbox | Symbolic links: a model that tested as a user got 0 lines from `mv FILE x; cat x`, and an archive of links from `tar` |
| A call's `File` as a `String` in the workflow | It is staged if the task uses the `String` outside `basename`, and paths with the stem of a staged file are translated. Other such text fails | Failing all of them, as at first, rejects `String input_bam` and the prefix of an index. Staging the files behind every `String` would download a BAM for the name in its struct, or for a name that `sub` builds |

miniwdl 1.13.1 rounds the quotient of two Floats down, strips only one line break in `read_string`, parses numbers as Python does, and turns
`None` into an empty String. We correct those. It also reads the literal `010` as ten, and accepts `prefix` of nested arrays, `true` for an `Int`
and unknown struct members in the inputs. We refuse those. WARP's joint genotyping assigns an `Int?` to an `Int`, so WDL 1.0 gets miniwdl's lenient type check.

## A path that leaves its call

Inside a task, a `File` that becomes a `String` is a path in that call's sandbox, and an output can carry it to another call. Every call numbered its input
directories from `inputs/0`. So wherever two calls had the same working directory (a container, `--constant-directory` or a reused sandbox), the second read its
own input of that basename, with exit code 0.

| Option | Result |
|---|---|
| A `String` output that starts with such a path fails whatever uses it | Built first (`a13585e1`), and kept for its clear message. A model's review found that `"-- " + file` still passed, and showed the wrong result with a test |
| Fail every `String` that contains such a path | Rejects the common `read_string` of `md5sum FILE` or `wc -l FILE` |
| **Each call's inputs are below a number of its own, the CRC-32 of its task's name** | Chosen. The path names no file in another call. It is the same in a rerun, and digits keep `sub(path, ".bam", ...)` from matching a task's name |

Two limits remain. The first rule also fails a valid workflow whose `String` output merely starts with an input's path, such as a line of `grep -H`. And a call that
printed `$PWD/x` gave a later call the path of that call's own `x`, until [each call got its own working directory](bug-wdl-path-that-leaves-its-call.md).

A workflow's output that is built from a call's `File`, as in `sub(call.bam, "bam$", "bai")`, failed after the run, because only the inputs of calls fetched the
other `File` outputs of that producer. Outputs now use the same rule, so all of those files are delivered.

## Sections that a call decides

A **split task** evaluates the array or the condition, and writes one optional record per item. A shard requires its record, and so is skipped without it.

| Question | Choice | Rejected |
|---|---|---|
| How a gather reads shards that may be skipped | `optional_inputs`. The split's record has the width, so a missing record below that width is a failure, and fails the gather | Each entry of `inputs` would skip the gather. `optional_inputs` alone would drop a failed shard silently |
| A false condition | A skip | A task per call that only evaluates the condition needs the call's memory, image and input files |
| A scatter over another's outputs | Its shards reuse the other's gates | A split would download the cohort's files to one worker, and limit the cohort to `--max-scatter` |
| The files of an item | The producer stores each item as an output of its own. A split copies files only for an array that an expression builds | See below |
| `memory` that depends on a call | A doubling list, and the launch script fails at once with too little | Refusing it: WARP computes it from a BAM's size. The price is that a real failure uses the remaining steps too |
| An unknown width | Always `--max-scatter` | A first job that computes widths which depend on no sample was not built: it needs a client that stays |

The first version stored every output as a directory, and each split copied its items. We had assumed that a hard link into `out/` costs nothing. But the
worker packs a directory, unpacks it for its readers, and copies a file that has a second link. With two samples, the example's peak was 72 MB beside
miniwdl's 30 MB. Now a `File` is a plain output unless it is delivered, and the runner removes the original.

## Containers

| Option | Result |
|---|---|
| The runner is the step's `wrapper`, and gets the command that starts the container | Chosen. The worker composed the two already, and only refused them |
| The runner calls Apptainer itself | Repeats the image cache, the digests and the mounts, and the image is in no fingerprint |
| The worker's Python, mounted in the image | Needs the image's C library, and its version would be read twice per attempt |
| Three tasks per call | Stores and may transfer the whole working directory |

The command's streams and exit code pass through FIFOs in the sandbox, so an image needs no `tee` or `cat`, and one rule for background processes holds
with and without one. None of the rejected options was built.

## URLs

Python has no S3 client, and another one would repeat `--storage`. So `handoff storage` reads a sample sheet.

`outputs.json` belongs at the top of the URL, and a result was always at `TASK/OUTPUT`.

| Option | Result |
|---|---|
| The last task also writes the file with a plain request | Built first, and removed with `handoff storage write`. It had no fence, did not wait for the other exports, and outlived a failed resume |
| An ordinary result, which `run` copies to the top | After `submit` there is no such file |
| A task key that moves results | Changes the graph's encoding for one user |
| A reserved task name, `.handoff-summary`, whose results have no directory | Chosen. Fencing, receipts and resumes apply unchanged. The scheduler only delays its export until all other results are delivered |

## The examples of the 1.1 specification

We ran the 161 examples of the specification's 1.1 branch (722b44e) with `--local 1 --no-containers` and the data of openwdl/wdl-tests. Files were compared by name.
A second run on the final code of 0.6.0 gave the same counts. It did not repeat the corrected examples, and left out the last row.

| Count | Outcome | Examples |
|---|---|---|
| 120 | Expected outputs | |
| 3 | Expected outputs only once `greetings.txt` ends with a line break, because they count its lines with `wc -l` | `other`, `test_hints_task`, `ex_paramter_meta_task` |
| 20 | The expected error | |
| 3 | Fail earlier, for a typing error in the example. With that corrected, they give the expected error | `test_prefix_fail`, `test_suffix_fail`, `test_as_map_fail` |
| 5 | Fail as expected, but with the parser's general error. It accepts no literal with a radix | `invalid_hexadecimal_digit`, `invalid_binary_digit`, `invalid_octal_digit`, `malformed_numeric_prefix`, `incomplete_exponent` |
| 7 | miniwdl does not load them | `numeric_literals`, `string_to_primitives`, and five with `Object` |
| 1 | Refused, because `disks` has mount points | `multi_mount_points_task` |
| 2 | Need their image or a GPU | `runtime_container_task`, `test_gpu_task` |

## Published pipelines

| Pipeline | Result |
|---|---|
| WARP (4ace722), whole genome and exome | `validate` passes with the plumbing inputs, with 333 and 327 tasks. Each `gs://` URL was replaced by a local stub file |
| The two DRAGEN modes of the whole genome | Refused, because a `cpu` depends on a file's size, until the inputs file overrides it |
| WARP, joint genotyping | `validate` passes with all six plumbing inputs, with 410 to 10,710 tasks. Its HTTPS import was changed to a copy on a loopback HTTP server |
| biowdl's BamMetrics | Its three test inputs run, with Debian's Picard behind a script named `picard`, and `--no-containers` |

No WARP pipeline was run, and no image came from a public registry.

## Speed

The figures are in [the manual](../docs/wdl.md#performance). Before these changes, on the same machine and alternating, 200,001 calls took 61 to 64 s and one call 161 to 173 ms.
The changes of each row were measured only together.

| Goal | Changes |
|---|---|
| Compile time | The garbage collector is off. Requirements that need no declaration are computed once per task, an expression with the operands of the previous shard is not evaluated again, and syntax trees are encoded once |
| Cost of a call | `bootstrap.py` imports only miniwdl's evaluator, without the parser, asyncio, logging or `regex`. The runner's modules avoid `dataclasses`, `pathlib` and `subprocess` |

The goal of 50 ms more than a TOML task was missed by 7 to 9 ms. We found only afterwards that `PYTHONDONTWRITEBYTECODE` is set in our environment, so each task compiles the runner's
modules. With their bytecode, as `pip` installs it, a call's CPU time on a busy machine fell from 83-89 ms to 70-76 ms (three alternating runs). The benchmark now caches
bytecode, and has not been repeated on a quiet machine.

The Debian package had no bytecode, and now compiles it when it is installed. These are the median CPU times of the runner's start, over 60 alternating runs on a busy machine:

| Variant | ms | Used |
|---|---|---|
| Without bytecode for `handoff.wdl` | 65.4 | |
| With it | 52.3 | Yes |
| With it, and no garbage collection | 49.1 | Yes, during the imports |
| With it, and `-S` | 51.4 | No: the job would have to name miniwdl's directory |
| With it, and `-I` | 52.8 | No |
| An interpreter that imports nothing | 16.8 | |

On the final code with bytecode, at a load average of about 90 on 32 cores, a call took 78.1, 79.7 and 65.8 ms beside 11.9, 8.8 and 9.9 ms for a TOML task. That does not decide
the goal. By `-X importtime`, the imports that could still be deferred (`copy`, `signal`, `warnings`) take about 3 ms, and nothing was changed for those.

A call still starts an interpreter. Compiling simple calls to Bash would avoid that, but the rendering of commands and the rules for outputs would then exist twice.

The example's peak disk use is no lower than miniwdl's. We have not measured why, nor a cohort that exceeds the disks.
