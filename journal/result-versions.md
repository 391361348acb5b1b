# A resume that reads no result

**Problem.** Every resume, and every `--dry-run`, hashed every result. At 0.5 GB/s that is days for a cohort of genomes.

**Rule.** The manifest records that a file with a certain version has a certain checksum. The version covers the inode, the
size, and the modification and change times, of a directory those of all entries. A result with an unknown version is read,
and its new version is recorded if the checksum matches. So a copy, a `chmod` or a restore costs one read and no recomputation.

| Option | Outcome |
|---|---|
| Size and modification time, as in make | `cp -p`, `rsync -t` and `touch -r` hide a change |
| The version in the result's line | That line precedes the rename, which sets the change time |
| A line per result with its path and version | Must be carried along when a record is renewed, and doubles the manifest |
| **A set of 64-bit hashes of (version, checksum)** | 17 bytes per result, independent of order and paths. Release 0.5.0 ignores the lines and reads everything, so the format keeps its version |

Cases that needed care:

- A write between the rename and the `stat` would be recorded as the delivered version. The inode, size and modification time
  are therefore compared with those of the staged file.
- On a file system with whole seconds, a file that was modified in the last two gets no version.
- A resume that dates a kept result changes its version. It records the new one, or touching a reference would cost a full read.
- A write through a memory mapping on tmpfs ([elsewhere it does](bug-mapped-write-keeps-modified-result.md)), or a failing disk, changes no version. `--verify` finds it, and revokes the
  version, so that the result stays outdated if that resume fails.

## Measurements

`run --resume --local 1` of an unchanged job, three runs of each program in turn, with a warm page cache. The 32 cores had a load
average of about 65, so the wall times are noisy.

| Results | Release 0.5.0 | With versions |
|---|---|---|
| 100,000 of 7 bytes | 4.2 to 5.6 s | 2.6 to 2.9 s |
| The same with `--dry-run` | 2.5 to 3.5 s | 1.3 to 1.5 s |
| 8 of 500 MiB, `--dry-run`, CPU time | 0.9 s | Under 0.01 s |

The overlap check first made three serial `stat` calls per result, and the resume took up to 8.3 s under that load. It now makes one, on eight threads.
