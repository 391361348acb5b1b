# A client for S3 and HTTP in a static program

## Problem

Workers have to read and write objects of hundreds of gigabytes, and every wait has to be cancellable. The program is
one static file, so a library needs a static archive in Debian, or no archive at all.

## Options

| Option | Result |
|---|---|
| libcurl | Debian's and conda-forge's `libcurl.a` refer to GSSAPI, which has no static archive (prototype of 0.5.0) |
| aws-c-s3 | conda-forge has only shared libraries (prototype of 0.5.0) |
| libevent's HTTP client, which the dashboard links | Worked against MinIO and SeaweedFS at 110 to 380 MB/s on one connection. After MinIO had closed a TLS connection, it could not reconnect (prototype of 0.5.0) |
| http-parser | Has a static archive, but its authors no longer maintain it. Not tried |
| **Boost.Beast's parser, on blocking sockets with OpenSSL** | Chosen. It is header-only and maintained, and it hands over the body without a copy |

Only `basic_parser` is used, so Boost's Asio does not meet the standalone one. Expat parses the XML, and Signature
Version 4 takes 30 lines, which two of Amazon's examples check. The cost is Debian's copyright file for Boost, which
adds 2 MB to the notices.

A transfer is split into parts of 8 MiB, up to eight of which are in flight. One thread reads or writes the local file in
order, so the checksum needs no second pass. Each object has one buffer of its own, and takes the others from 256 MiB for
the whole process. Each part has a `Content-MD5`, which buckets with Object Lock require anyway, so the payload is not signed.

## Measurements

`bench/storage/measure_storage.py`, with one object of 2 GiB, MinIO 2025-01-20 on loopback without TLS, and all files on tmpfs.
Other builds and tests kept the load average of the 32 cores near 40, so the CPU times are more reliable than the rates.
The programs ran alternately. Tuned rclone has eight connections and parts of 8 MiB, and computes no checksum of the whole file.

| Program | Upload, MB/s | CPU s | Download, MB/s | CPU s | Peak MiB |
|---|---|---|---|---|---|
| handoff | 485, 732, 930 | 5.4 to 5.9 | 606, 744, 689 | 3.4 to 4.3 | 74 |
| rclone 1.73 | 182, 191, 239 | 15.2 to 15.5 | 314, 299, 329 | 7.4 to 9.4 | 81 |
| Tuned rclone | 577, 589, 301 | 9.9 to 10.2 | 838, 901, 442 | 3.2 to 5.0 | 83 |

The limit of a download is the one thread that writes and hashes: `dd` wrote zeros to that tmpfs at 1.0 GB/s. Tuned rclone
is closer to it. One object of 6 GiB made the round trip intact in 74 MiB. The load average was then above 100, and
handoff downloaded at 268 MB/s, rclone at 269 and tuned rclone at 626: on a machine without a free core, the single thread costs more.

## What the servers do

- MinIO finds no incomplete upload by a directory prefix. A multipart upload to the store therefore has a marker
  `KEY.uploading`, by which the removal of a prefix finds the key.
- MinIO locks an object during a GET. The first test of a change during a download waited for itself for 30 s.
- SeaweedFS 4.18 fails `x-amz-copy-source-if-match` for an object that was uploaded in parts.
- A new SeaweedFS accepts one write, and the next one only after about 20 s. The first guesses, a second bucket and the growth
  of volumes, were wrong.
- A reply to HEAD has no body, so it does not tell a missing bucket from a missing key, or name what is wrong with a credential.
  A failed HEAD is therefore repeated as a GET of one byte. Using only that GET would refuse an archived object, whose
  version a resume still needs.
