# Reference counting

## Problem

Every copy of an object must go as soon as nobody needs it, and never earlier. The full campaign writes 12 TB onto
2.6 TB of disk, so a leak stops it, and an early delete reruns work or fails a consumer.

## What existing systems do

| System | Who counts | Weakness for us |
|---|---|---|
| HyperQueue (to 0.25) | The server, one integer per output | Not persisted; ids have no attempt number |
| TaskVine | The application, by undeclaring files | A forgotten call leaks until the worker exits |
| Ray | The submitting process, with borrowers | The owner's death is final; a distributed protocol that a declared graph does not need |
| Dask | The scheduler, as a set of waiting tasks | Nothing persisted; a set per object costs memory |
| Spark | The driver's garbage collector | Deletion time is unpredictable |

## Options

The choice was made on paper; only the third was built.

1. Increment and decrement messages from workers. They can be lost or repeated, so they need sequence numbers and
   journal records: 3 million for one campaign.
2. A set of consumers per object, as in Dask. Releases are idempotent, but 2 million sets cost several hundred MB.
3. **Chosen:** an integer that is a function of journaled state: open consumers, plus one for an undelivered result.
   One function, `update_task`, changes a task's row and adjusts the counts exactly when the task crosses between open
   and closed. A restart recomputes the counts, and `check_invariants` compares the two in the simulator.

## Holds

What cannot be remade must stay "while any rerun could need it". The first idea was to propagate a *settled* flag
backwards: a task is settled when its outputs are unreferenced and its consumers are settled. That is wrong. If a
nondeterministic producer reruns for one consumer, its other, settled consumer must rerun too, and needs its input
file again. The closure of "may cause a rerun of" goes both up and down the graph, so it is the connected component over
objects that can be remade. Each component has a counter of open tasks and undelivered results, and its holds are
released when that reaches zero. A chain of `rerun = "never"` tasks is a chain of separate components, so it still frees
its intermediates at once. Hot objects use the same holds, with two copies.

## Order of deletes and reruns

Handlers put objects on two worklists, lost and unreferenced. No unreferenced object is deleted while a lost one is
unprocessed or while the grace period after a restart lasts, since the rerun may need exactly that object.
