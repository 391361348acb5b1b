# The group never chooses between histories

## The problem

When all three members restart, they must pick the journal that the next generation continues. Release 0.5.0 ordered the journals by
generation and position, and then corrected that order with [six fixes](bug-abandoned-history-wins-restart.md): a vote of two members,
reserved numbers as a second witness, `ended-generation`, a digest of the contents, a worker's mark, and a list of 16 ancestors. Each fix
left a case in which an abandoned journal replaced the current one. Two scripts showed that, and the README listed three more cases. All
had one cause: where the ids proved nothing, the code still chose.

## The rule

Each generation and each start of a single scheduler is an epoch with a random id, and a journal stores the id and the end of all its
epochs. Two journals share the records up to the lower end of any epoch that both have. The members continue a journal that shares all
records of the other two. Otherwise they wait for `--confirm-journal`.

A failover compares nothing. After a power cut, every journal is still a prefix of the latest base or continues it, so one contains the rest.

## Options

| Question | Option | Result |
|---|---|---|
| Who decides | Keep the order, and add a seventh fix | Rejected: each of the six had exposed the next case |
| | Sync etcd, and let Raft decide | Rejected on a prototype of 0.5.0. A durable etcd 3.4.23 served without an acknowledged write after one member was restored from a backup while another was down |
| | Containment only | Chosen. A prototype of 15 lines on 0.5.0 passed 60 seeds of `group_test` |
| One survivor beside two empty disks | It contains the others, so continue | Rejected: the lost disks may have had more. Two members that have never joined a generation now need a confirmation, unless the third journal is a single scheduler's, which has all its records |
| A survivor without records | Continue, since all three journals are empty | The first version. A test paused a member right after the group's start, and the group later started empty without asking |
| | Ask if its journal has a generation's number | Chosen. The number is stored with the first entry of the log, which proves that a second member had joined |
| | Ask if it has only reserved a number | Rejected by argument: a power cut during the first start leaves the same three disks. A survivor that stopped before the first entry therefore stays undetectable, unless a worker has joined the group |
| A power cut just after a confirmation | Keep the option on the command line | Rejected by argument: the code covers the three journals, and the confirmed one changes with its first record. A journal with a worker's mark also needs the same option for another code |
| | The other members set their journals aside when they join | Rejected by argument: if the confirmed journal then proves to be damaged, three empty members would start a new cluster |
| | The new history names the journals that were given up | Chosen. The entry has the exact epoch and position, and ends at the first comparison in which no member has that journal |
| Journals of 0.3.0 and 0.4.0, which have no ids | Trust equal generation numbers | Rejected: [two recoveries reach one number](bug-reused-generation-number.md) |
| | Always ask | Rejected: every healthy group would need a confirmation to upgrade |
| | Compare a running digest of the last 4,096 records | Chosen. Each digest acts as an epoch of one record, so the rule has no second case. Only the three final digests enter the history |

## Measurements

3,000 new seeds of `group_test` passed, with 19,261 generations. The members waited 19 times. The test checks by the records themselves that
each wait had an old or empty disk, and either two diverged journals or only one that was not empty. The prototype's 60 seeds had suggested
that one bad disk never causes a wait. It does if a backup has records that were never acknowledged, or if the third member had not yet stored
anything.

A history takes 15 bytes per epoch. Members send it only while one of them is outside the generation, and never to workers. One run on a busy machine:

| Epochs | Start of a single scheduler | Start of a group | One submit to the group |
|--:|--:|--:|--:|
| 2 | 0.04 s | 1.1 s | 23 ms |
| 1,000 | 0.03 s | 0.9 s | 23 ms |
| 100,000 | 0.06 s | 2.3 s | 501 ms |

The last figure probably comes from copying the history in memory with each status. That stays, because it needs 100,000 successful starts.

## Costs

- Two members no longer outvote a third, and a journal with a worker's mark no longer yields. Both need a confirmation.
- A recovery from one survivor needs a confirmation.
- A single scheduler writes one small file at each start.

## etcd's snapshot files

etcd 3.8 removes `--max-snapshots`, so the members no longer pass it. etcd 3.4.23 then purges down to five files instead of one, every 30 s. Each has 9 KB, and a
member of a busy group had at most seven in three samples.
