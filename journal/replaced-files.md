# Moving replaced files aside

**Problem.** A delivery replaced whatever was at its result path, and the client tried to foresee whether the user still
needed those bytes. It compared result paths with the cells, `env` values and command words of the job, hashed possible
sources to recognize moved ones, and searched the graph for readers: about 425 lines. Testers (models) still lost files
in two ways, an input that was both edited and renamed and a result that its own task read through a directory. Three
further scripts showed refusals of harmless resumes.

| Option | Outcome |
|---|---|
| More analysis | Each of [three](bug-resume-overwrites-named-result.md) [earlier](bug-collect-overwrites-moved-source.md) [rounds](bug-log-directory-blocks-repair.md) traded a loss for a wrong refusal. A command can compute any path |
| Refuse every replacement of a modified result | Keeps edits, but not an unmodified result that is now an input, and a truncated result needs a manual delete |
| **Rename the occupant to `.handoff/replaced/`** | No guess. 67 µs per replaced result on a prototype of 0.5.0, and its space |

**Rule.** The collector discards only bytes that equal the new result, or its own job's earlier delivery. Both are
established by reading the file, not by its [version](result-versions.md), because a wrong answer here cannot be undone.
A file of another size is not read. The renames are synced before the manifest record, and the path is examined again just before
the result takes it. The path is therefore absent for the duration of two syncs when a backup is made. The refusals that are exact
stay: the job file, sheets, `[files]`, other results and directories with foreign content.

## Group and ACL

`chmod 0700 .handoff` cleared the set-group-ID bit, so downloads, which are created below it, got the user's own group.
Keeping the bit fixes only a new directory whose settings never change. A file inherits from the directory in which it is
created, and the user may have set `out/align` differently, or `out` later.

| Option | Outcome |
|---|---|
| Download beside the result, as rsync does | Exact, but a crash leaves partial files all over the user's tree |
| `chown` and set the ACL of each file afterwards | Repeats the kernel's inheritance rules, for each entry of a directory result |
| **One staging subdirectory per combination of group and default ACL** | The kernel applies its own rules. Two more system calls per result |

## Partial results

A resume used to infer which tasks belong to one sample, so that only those optional inputs became required. A task that
leads to two gathered steps has the same edges as a shared index, so two shapes still mixed a complete result with a partial one.
Now all ancestors of a reader of a kept complete result require their optional inputs. The cost: a report on a complete
batch and a new one with a failed sample fails until the complete result is moved away.

An aligner whose CRAM differed from its first run failed as not reproduced, the joint call took it for an absent
optional input, and a callset of one sample replaced that of three. Requiring in the client every input that descends from a task
with an expected digest was rejected: with a shared index, that is every input. The scheduler now fails the pending descendants
of such a task together with it.

That job then needed three resumes: the first gave the added sample a current result, and the second failed on that sample's aligner, which
was not yet known to vary. Now one task that varies stands for all with its command. This can only recompute more.
