# Step 2 of "To go back" started a new cluster on a member that had not caught up

**Found by:** A tester, which is a model. The command that should only print the position ran a scheduler with a new `cluster_id`,
and the three directories then formed no group.

**Cause:** The refusal looked only at `journal/generation`, which a member gets with its first journal.

**Fix:** A single scheduler also refuses an empty journal beside `group-generation`, and prints generation and position 0.

**Test:** `test_single_scheduler_refuses_a_member_that_has_not_fetched_the_journal`.

**Cost:** A single scheduler on a former member's directory reads its journal twice at each start.

**Second case:** Another tester, also a model, used a member that had only waited for the others, and so had no `group-generation`. A
member now writes that file with 0 when it starts on an empty journal. The same test covers it, with `has_joined=False`.
