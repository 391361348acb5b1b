# A shard waited for too little, or was outdated by an added sample

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A shard that took its own item of one array, or had a call-decided `if`, started before another array that it named. A shard that took only
  `pair.left` of `zip(names, align.out)` ran again for each added sample.
- **Cause:** Whether a shard takes its own item was inferred from the records that it reads. Those include gates and other arrays, and lack an item that is
  folded. An input of a subworkflow had no prerequisites of its own.
- **Fix:** A prerequisite has an `item_level`, which a subscript or the scatter's variable sets, and which passes on to the calls and sections that name it. An
  array applies unless an item is taken at a deeper level. An input of a subworkflow has the prerequisites of its argument.
- **Rejected:** Giving each condition's task the prerequisites of its scatter: an added sample would outdate all shards behind a shared condition.
- **Tests:** `test_call_waits_for_every_shard_that_it_names`, `test_added_sample_runs_only_its_own_shard` in `test_wdl_folding.py`.
- **Cost:** A call that takes only `names[i]` in a scatter over `range(length(align.out))` still waits for all of `align`, because it cannot be told from one
  that is ordered that way.
