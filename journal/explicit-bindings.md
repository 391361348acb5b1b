# Rules in place of guesses for bindings, joins and sheets

## Problem

0.3.0 decided what brackets mean from which values happened to be unique in the sheet, and searched for a missing join
column when an optional input matched nothing. Each search for counterexamples added a case, and these still ended with
exit code 0:

| Input | Outcome in 0.3.0 |
|---|---|
| `map[patient={patient}]`, with both arrays over `patient` and `sample` | Only the task's own file |
| An optional `map[status=normal]` over `sample`, where the normal's own task matches | Every tumor ran without its normal |
| A sample that the second sheet lacks, or spells `S.1` for `S-1` | It dropped out of the joint call |
| `[Cloud_Settings]` after `[BCLConvert_Data]`, padded with commas | Tasks named `[Cloud_Data]` |
| `chr chromStart chromEnd` above a table with `columns`; the one-column row `Homo sapiens, GRCh38` | An interval; half a value |

## Bindings

`find_input_scope` no longer reads a cell. An axis that the brackets leave out is matched only for literals in `inputs`,
because there the other reading matches nothing and so fails. A wildcard does not count as a literal: `map[sample=*]` in a
task over `patient` and `sample` matches something under both readings.

Whatever both versions accept must select the same files, and `where` made that hard. 0.3.0 dropped the conditions if the
bound value determined their column, or one of the task's axes. With `where = "role=child"`, `align[lane=L1]` gave the
children, but `align[sample=A]` gave the mother A. The two have the same form, so no rule over the job file gives both.

| Option | Outcome |
|---|---|
| Always apply `where` there | An optional `align[sample=A]` silently loses its files. So does a required `align[sample=B]` under `where = ["family=F1", "lane=L1"]`, which had all lanes |
| Never apply it | `align[lane=L1]` silently gains the mothers |
| Keep the uniqueness test, only to refuse | Accepts the most, but a new row could turn a valid job into an invalid one, and the rule cannot be stated briefly |
| Refuse brackets that fix one axis of the producer, gather another and do not name the columns of `where` | Chosen |

`COLUMN=*` is refused if a cell is `*`, as a strand can be, because 0.3.0 selected those rows.

The unit test compares 2,500 seeded cases with a brute-force join under both rules. Once, 9,000 random inputs on 150 pairs
of sheets went through both programs, with `[files]`, output placeholders and empty cells:

| Accepted by | Inputs | |
|---|---|---|
| Both | 3,153, of which 2,299 had `where` | All 5,290 tasks had the same paths and bytes, in the same order |
| 0.3.0 only | 779 | 766 are ambiguous, and 13 now match nothing |
| The new rule only | 2 | |
| Neither | 5,066 | |

## Joins

Comparing each pair of sheets misses a key whose columns come from two other sheets. The check therefore walks the joined
rows, and reports each sheet that has no part in a row although the row has a value for one of its columns. That replaces
the comparison of spellings, since `S1` beside `s1` is just a key without a partner.

## Sheets

The first version took a section for a table if it had a column that the job uses or more than two columns. It passed
every variant of an Illumina sheet, but dropped a second batch of one column without a header. Now only the names that
Illumina gives its settings are skipped.

Further cells of a table with `columns` are ignored only after a tab. Comparing the widths of rows would miss a list in which
every name has a comma. A first row without a number is refused if half of the rows have one; requiring one later number
would refuse the list `A`, `B`, `007`. A title or header above a list of words still becomes a row, as nothing tells them apart.
