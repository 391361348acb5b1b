# The speed of the cipher

## Problem

In a profile of a one-core worker on joint, AES-GCM was a third of the data port's time and 6% of the machine's busy time.
OpenSSL 3.0, which Debian 12 has, does not use VAES or VPCLMULQDQ, and reaches 2.2 to 2.9 GB/s on these processors.

## Options

| Option | Assessment |
|---|---|
| ChaCha20-Poly1305 | 3.8 against 2.8 GB/s in `openssl speed` here, where it has AVX-512. Not built |
| A newer OpenSSL | Debian 12 has none to link |
| Kernel TLS | The test machines' kernel lacks it |
| Our own record layer | Not built: it would replace reviewed code |
| An OpenSSL provider with the AES-GCM of Intel's IPsec library | **Chosen.** The protocol and the bytes on the wire stay the same, and other processors keep OpenSSL's cipher |

## Measurements

`transfer_bench chain --objects 100` on three idle 8-core machines, in CPU seconds per GB for both ends:

| Network threads | OpenSSL's cipher | The provider |
|---|---|---|
| 1 | 2.29, 3.37, 3.20 | 1.53, 2.64, 1.58 |
| 4 | 2.59, 3.62, 3.21 | 1.70, 2.74, 2.06 |

On joint the network thread of a one-core worker took 1.8 to 1.9 s in three runs, and 2.5 s in one without the provider.
That is 3% of the makespan, and less than the difference between runs. The library adds 13 MB to the program.

In 0.4.0 a record layer that calls the library directly replaced the provider: see [transfer-cost.md](transfer-cost.md).
