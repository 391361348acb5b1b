# A doubtful value of a sheet must be declared

## The problem

A row `Total,12` may be a summary or a library of total RNA. `status!=bad` may exclude nothing because this batch is clean, or because the
sheet calls those samples `failed`. In each pair the two users' files are equal byte for byte, so no analysis of them can be right for both.

Release 0.5.0 tried anyway. It [recomputed sums and means](bug-two-summary-rows.md), parsed units and missing values, and recognized sheets
of methods. It [compared stems and endings](bug-misspelled-excluded-value.md) of excluded words. Every refinement refused a correct sheet or
let another summary through. At the end, a `Total` that was not the sum, a last row `Mean,NA,NA` and `status!=bad` still gave wrong results
with exit code 0.

## The rule

A row whose first filled cell is one of eight labels is refused, and so is a value in `where` that no row has. The table's key `values`
lifts both refusals for the exact values that it lists. The error prints that key. About 200 lines of guessing are gone.

| Option | Result |
|---|---|
| More arithmetic, or more word forms | Rejected: the entries above record the failures |
| A warning | Rejected: `status!=bad` had one, and the failed samples were processed |
| A switch that turns the check off for a table | Rejected by argument: it would also admit the `Mean` row that somebody adds later |
| Refuse `N`, `SD`, `min` and `max` too | Rejected by argument: `N` commonly names a normal sample. A block of statistics with a mean or a total is refused for that row |
| Suggest the nearest value in the error | Tried, and dropped: it asked `did you mean "1"?` for `3`. The error lists the column's values |
| Declared values | Chosen. A prototype of the refusals on 0.5.0 passed both scripts of the open bugs |

The label check now follows the choice of the header and the separator, so a summary cannot make another reading of the sheet the only valid one.
It also sees columns without a name, where an exported index has its `Total`. Before, such a row became a sample if its other cells were filled.

## Cost

A sheet of methods such as `mean` and `median`, and a job whose `status!=failed` meets a clean batch, need `values` once. An entry of
`[axes]` has no such key, because its values are in the same file as the condition.

Validating a sheet of 500,000 rows took 1.6 s, and 1.4 s with 0.5.0, in one run each on a busy machine.
