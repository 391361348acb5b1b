# The benchmark in network namespaces

Loopback hides the network, and real machines are scarce. `bench/run_benchmark.py --link-rate 100` gives each worker a
namespace behind a `tc tbf` link. The namespaces are routed rather than bridged, because a bridge needs a neighbour entry
per pair of workers and the kernel's default limit is 1,024.

## First results

Commit 2a774ec, 16 workers, seed 1, default sizes, one run each, all verified. **The 32-core machine had a load average of
25 to 95 from compilers and other tests**, so the bytes are reliable and the seconds are not: joint took 11.5 s in one
run and 18.9 s in another.

| Workload | Lower bound, s | handoff, s | TaskVine, s | Moved per byte: handoff | TaskVine | Block placement |
|---|--:|--:|--:|--:|--:|--:|
| joint | 0.6 | 18.9 | 24.3 | 0.41 | 1.48 | 0.45 |
| independent | 0.6 | 8.8 | 27.0 | 0.01 | 1.43 | 0.01 |
| shuffle | 2.5 | 11.7 | 13.5 | 1.19 | 1.45 | 1.07 |
| control (8 workers) | 0.4 | 1.6 | 24.0 | 0.07 | 1.17 | 0.07 |
| full | 1.1 | 23.9 | 31.9 | 0.24 | 1.41 | 0.25 |
| random-order | 0.6 | 13.0 | 21.8 | 0.42 | 1.48 | 0.45 |
| broadcast | 4.9 | 16.5 | 20.2 | 15.1 | 15.1 | 14.9 |
| broadcast-large, `--scale 0.2` | 5.1 | 12.4 | 23.3 | 15.1 | 15.0 | 15.0 |
| chains | 5.1 | 12.4 | 15.7 | 0.00 | 0.34 | 0.02 |
| splits | 4.6 | 11.7 | 17.3 | 0.81 | 0.89 | 0.76 |
| barriers | 3.7 | 11.0 | 23.3 | 0.06 | 0.69 | 0.03 |
| hot-objects | 4.0 | 8.7 | 19.5 | 8.0 | 9.4 | 10.3 |
| stragglers | 6.8 | 8.7 | 10.1 | 0.03 | 0.78 | 0.00 |
| mixed-cpus | 6.1 | 8.7 | 9.3 | 0.28 | 1.14 | 0.00 |
| stencil | 4.7 | 9.1 | 11.3 | 0.03 | 0.76 | 0.03 |
| large-objects | 3.1 | **16.4** | **8.6** | 0.27 | 0.11 | 0.20 |

Broadcast: the last worker had 20 MB after 0.35 s (TaskVine 2.4 s) and 500 MB after 5.9 s (20.3 s), where one transfer
takes 5 s. No worker sent more than 1.02 copies (4.0). With one link at 20 MB/s, the other 15 had 500 MB after 6.6 s.

| handoff alone | Seconds | Moved per byte | Without that condition |
|---|--:|--:|---|
| disk-limited (peak 85 of 94 MB) | 35.9 | 0.03 | 32.5 s, 0.01 |
| tight-disks (peak 77 of 79 MB) | 55.2 | 1.40 | 14.3 s, 0.17 |
| joint, one link at 10 MB/s | 28.1 | 0.43 | 11.5 to 18.9 s |
| stragglers, one worker 5 times slower | 9.0 | 0.02 | 8.7 s |
| joint, a worker replaced every 3 s (29 losses, 1,954 reruns) | 89.7 | 1.23 | 11.5 to 18.9 s |
| stencil, the same (29 losses, 2,699 reruns) | 88.8 | 0.80 | 9.1 s |

## What it gets wrong

TaskVine's bytes on joint match the real machines (1.48 against 1.55). But all workers share one disk, and only handoff
syncs its outputs, so the disk limits handoff before the links do. At commit 2ac24a4, one run each:

| Workload | Synced, s | `--no-sync`, s |
|---|--:|--:|
| joint | 13.1 | 5.4 |
| shuffle | 9.1 | 5.4 |
| chains | 10.5 | 6.9 |
| large-objects | 20.2 | 13.8 |

Compare placement policies with `--no-sync`, or with `--directory` on a tmpfs.
