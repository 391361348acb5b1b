# A call started before the scatter that it followed

- **Found by:** A tester (a model), with a script on the real programs.
- **Symptom:** A call with the input `length(load.done)` or `load.done[0]`, or in a subworkflow with an input for ordering, ran early, and also if a shard
  failed.
- **Cause:** Dependencies came from the folded terms, and folding removes outputs.
- **Fix:** `prerequisites.py` derives them from the expressions. Whatever the terms do not read becomes an input of the task. The shards of a scatter wait
  through one barrier task. `length()` is now folded within larger expressions too, so `length(a.out) - 1` no longer makes each shard read every shard.
- **Rejected:** Waiting for the whole scatter also in a shard that takes its own item, as the specification has it. A fingerprint covers everything upstream, so
  an added sample would recompute every such shard of the cohort. That shard waits for its item alone, and the manual says how to wait for all.
- **Tests:** `test_call_waits_for_every_shard_that_it_names`, `test_added_sample_outdates_no_shard_that_takes_its_own_item`,
  `test_shards_wait_for_a_scatter_through_one_task` in `test_wdl_folding.py`. `test_wdl_generated.py` compares values, failures and the order of calls with a
  reference; 400 seeds passed, and CI runs 24.
- **Cost:** With all fixes of WDL, `validate` of 200,001 calls takes 33 to 40 s and 1.6 GB instead of 23 to 27 s and 1.2 GB (three runs side by side, on a
  saturated machine). That of 1,000 shards with `length(a.out) - 1` fell from 2.9 to 0.7 s (one run
  each). A reader of a subworkflow's output now waits for all its calls, and is outdated with them.
