# Timing the commands on inputs that nobody tuned for

One machine with ext4, 3 workers, and a load average of 25 to 60 on 32 cores, so only large ratios mean anything. Single
runs unless a range is given.

| Command | Input | Time | Beside |
|---|---|---|---|
| `run` | One `true`, running cluster | 13 to 28 ms (15 runs) | |
| `run --local 1` | One `true` | 94 to 131 ms (15 runs) | |
| `validate` | A sheet of 100,000 rows; 4,000,000 tasks | 0.34 s; 5.1 s | |
| Python: build, then submit | 200,000 tasks | 1.9 s, 0.5 s | |
| `tasks --json`; `objects --json` | 200,000 rows; 400,000 rows | 0.45 s; 1.6 s | Filtered or paged: 14 to 49 ms |
| `/metrics`, dashboard view | 400,000 live tasks | 18 ms, 30 ms | |
| `collect` | 50,000 small results, one per directory | 10.7 s; 27.8 s at a load near 110 | `cp -r` and `sync`: 9.8 s and 6.3 s, at other moments |
| `collect` | 2,000 directories of 10 files | 2.1 to 2.4 s, **now 1.1 to 1.7 s** (3 alternating runs) | `cp -r` and `sync`: 1.1 s |
| `run --resume` | 50,000 current results, nothing to run | 0.75 s | |
| `run --resume` | The same, and one task reads them all | 63 s, of which 48 s upload | |

## Directory results

One thread unpacked every archive between two syncs. It now uses up to 8, at 1.7 to 3.4 times the system time.
Unpacking in the download threads was not tried: a large archive would stall the other streams of that thread.

## Many small uploads

The first guess was the scheduler's window of 64 uploads. `submit` of 20,000 files of 3 bytes, two runs each:

| Window | Workers on ext4 | Workers on tmpfs |
|---|---|---|
| 64 | 9.9, 8.2 s | 3.1, 2.7 s |
| 1,024 | 8.5, 14.7 s | 2.8, 2.5 s |

The guess was wrong, and the change was dropped. In a profile of all processes, the largest system call is the workers'
`fdatasync` of each replica.

## Not done

`run --local` could skip the workers' syncs, since its cluster never restarts. Unsynced outputs stay a switch, so that
every default run exercises and measures the same path.
