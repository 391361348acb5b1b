# Uploading kept results as they are needed

## The problem

0.2.0 treated a result that `--resume` kept like a `[files]` entry, which must fit on the workers twice. A campaign whose
results exceed half of the disks could not add one sample. `tests/integration/test_resume_uploads.py` has the shape: five
samples with 16 outputs of 1 MB each, one joint task per region, one report, and two disks of 20 MB.

## What had to change

The first guess was that it is enough to drop the refusal, since admission already grants uploads in the serial order.
It is not:

| Obstacle | Change |
|---|---|
| An upload is held until no task that is connected to its consumers can rerun. One report connects them all, so nothing was ever released | A kept result counts as an object that can be remade, by another upload. It goes after its last consumer |
| The outputs of one task become available together, so the first region waited for all regions of all samples | The resumed graph has one upload task per output that is read |
| Uploads were ordered before all tasks, so they filled both disks and no task ran | Each comes just before its first consumer |
| With 20 kept alignments that 48 regions read, the order went by region and needed all of them at once | A second order runs all consumers of an upload together. It is chosen if it at least halves the peak of uploaded bytes, whose sizes are known |
| Two copies | One. The results directory is the other |
| A submitter that left failed the job after 60 s, and Ctrl-C during uploads cancelled it. Uploads now last as long as the job | Only `[files]` belong to the submit. Any collector uploads kept results, and the job waits for one |

`[files]` keep their two copies, because `submit` promises that the user may leave, or delete them, once it has returned.
A resume always has a collector, and that collector's directory is the source.

## Cost

One sample added to 1,000, each with 48 kept outputs of 2 KB, so 48,000 uploads. Each figure is one run on a 32-core
machine at a load of about 40, so it shows only that an upload task per output costs no more than before.

| Program | Workers | Job time | Copied between workers |
|---|---|---|---|
| 0.2.0 | `--local 4` | 19.5 s | 113 MiB |
| This design | `--local 4` | 15.7 s | 4.6 MiB |
| This design | Two with 2 CPUs and 20 MB, for 96 MB of uploads | 35.4 s | 1.1 MiB |

The simulator's random scenarios also run with kept results instead of `[files]`; seeds 60 to 4,859 passed.

## Lost `[files]`

An attached client asks once per second, and its request reopens the uploads that are lost. That alone was not enough when
the partition also cuts the client off: `--missing-input-timeout` expired before it could ask. So a client says that it
stays, and the wait does not expire within 60 s of its last request. The cost is a later error after such a client is killed.

A file that has changed since the submit fails its consumers with that cause, at once, and other branches continue.
