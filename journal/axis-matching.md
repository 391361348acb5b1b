# Matching tasks through sample sheets

## Problem

A TOML job enumerates tasks, expands outputs, matches inputs and sets variables, and all four depend on which values
occur together in its sheets. Sandbox paths and fingerprints must not change when an unrelated row is added, or commands
break and `--resume` realigns everything.

## Choice

Sheets that share a column form one relation, and an entry of `[axes]` is a relation with one column. One operation,
`Selection`, lists the distinct values of some axes given values of others. A seeded test compares it with a brute-force
list of all assignments. These alternatives were considered, not built:

| Alternative | Why not |
|---|---|
| The product of all axes as one table | Its size is the product of axes that no array combines |
| An inner join of sheets | A sample that is missing from a second sheet would be dropped without a message |
| No directory for a gathered axis that has one value | `in/align/*/x.bam` would depend on whether a sample has a second lane. Only a file's column that is in no `for`, such as a path, is left out |
| Set a column as a variable only if it is determined for the whole array | A new sample with two lanes would remove `$lane` from every other sample's merge, and outdate their results |
| Set the columns of a one-row sheet for tasks without its axes | The second row would change the fingerprint of the reference index, and so of every task |

Variables per task have a cost: a command could work for some samples and meet an unset variable for others. The
compiler therefore refuses a command that expands a column on which the rows of one of its tasks disagree.

## Found by trying 73 variants of one sheet

An upper-case header added a second spelling of each variable and so changed every fingerprint; fingerprints now ignore
the case of these names. A `Total` row was refused only because it lacked a lane, and would otherwise have become a sample;
it is now an error of its own.

## Bindings on columns outside the producer's axes

In 0.2.0 a binding either replaced all of the consumer's axes in its table or, if the consumer had the producer's axis,
had no effect. So `map[role=child]` in a task over families gathered the children of every family, and
`map[family={family},role=mother]` in a task over samples returned the task's own file. The seeded test of `Selection`
missed both, because the fault was in which axes were passed to it.

| Option | Outcome |
|---|---|
| A literal binding always filters within the consumer's rows | Breaks `map[sample=A]`, a shared control, in a task over another family, which works in 0.2.0 |
| A binding on a producer's axis always leaves the consumer's rows | `align[lane=L1]` in a task over families then mixes families |
| It leaves them only if it names the producer, and a placeholder on another column replaces the matching | Chosen for 0.3.0, and replaced in [explicit-bindings](explicit-bindings.md) |

1,500 seeded sheets and bindings are compared with a join of all pairs of rows.

## Mistakes that ended with exit code 0

| Input | Outcome before | Now |
|---|---|---|
| `role=mohter`, or a `control` that is no sample, under `optional_inputs` | A warning, and the task ran without the input | An error. The reverse lookup `control={sample}` is exempt if every control is a sample |
| An optional `map[patient={patient},status=normal]` with `map` over `patient` and `sample`, where `sample` stays matched | A warning, and every tumor ran without its normal | An error. Joining on such a placeholder would make `align[lane={lane},role=child]` mix families |
| `Child` beside `child`; `s1` and `S1` in two sheets | The row was left out | An error. Matching them would merge values that are distinct text |
| `007` and `7` in two sheets; `s1` in one lane of a sample that both sheets otherwise call `S1` | The row was left out | An error, unless both sheets have both spellings |
| A `Total` row without empty cells | A task | An error if it is last and has only numbers. `total` is also a kind of RNA library, so not every such row is refused |
| `cat a.csv b.csv` with a byte order mark or another case in the second header | A sample named `sample` | The row is ignored, or is an error if its order differs |
| `chr start stop` above a table without a header | A task | An error if one of the names is in `columns` |

`status!=faild` still only warns, because it cannot be told from `status!=failed` on a sheet without failures.
