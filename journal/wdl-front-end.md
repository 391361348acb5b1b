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
| File outputs | One directory per WDL output, which may be empty | One file per output needs optional outputs for `File?` and for skipped calls |
| Workflow outputs | The producers' outputs are the results, and the client evaluates the terms | A task per output gathers the cohort, so an added sample would rerun every shard |
| Paths in commands | Links in the sandbox | The prototype mounted each sandbox at a fixed path, which needs namespaces |

miniwdl 1.13.1 rounds the quotient of two Floats down, strips only one line break in `read_string`, reads `010` as ten, and accepts
`true` for an `Int` and unknown struct members in the inputs. We correct the first two and refuse the others.

## The examples of the 1.1 specification

We ran the 161 examples of the specification's 1.1 branch with `--local 1 --no-containers`. Files were compared by name.

| Count | Outcome | Examples |
|---|---|---|
| 117 | Expected outputs | |
| 25 | Expected failure | Some fail in miniwdl's parser or type checker before they reach the intended error, such as `test_prefix_fail`, `test_suffix_fail` and `test_as_map_fail` |
| 7 | miniwdl does not load them | `numeric_literals`, `string_to_primitives`, and five with `Object` |
| 1 | Refused | `multi_mount_points_task` |
| 2 | Fail in `read_int` or `read_float`, which read only decimal numbers | `read_int_task`, `read_float_task` |
| 2 | Succeed but must fail: a leading zero is read as decimal | `read_int_legacy_octal_task`, `read_float_legacy_octal_task` |
| 1 | Succeeds but must fail: its `write_json` is unused, and so never evaluated | `write_json_fail` |
| 3 | Count 2 lines instead of 3 in a data file without a final line break | `other`, `test_hints_task`, `ex_paramter_meta_task` |
| 2 | Need their image or a GPU | `runtime_container_task`, `test_gpu_task` |
| 1 | Not run, because it names a URL | `test_containers` |

## Measurements

Single runs on a busy machine: `validate` of 200,001 calls took 46 s, including `handoff validate`. Importing miniwdl takes 0.23 s,
which every task pays.

## Open

- Containers: `Requirements.image` has the image, and `_run_command` is the one place that starts the command.
- Scatters that a task sizes: `_expand_section` refuses them. Unrolled to a maximum, each shard would get a condition, as under an `if`.
  Optional outputs would then replace the tasks that only evaluate a false condition.
- `size` of a call's output transfers the file, and a consumer of one item of an `Array[File]` output gets all of them.
