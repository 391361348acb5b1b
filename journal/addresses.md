# Which addresses a process binds, advertises and tries

## Problem

Debian maps a machine's own name to 127.0.1.1. A worker on the scheduler's machine therefore connected over loopback, and
advertised the local end of that connection to its peers. `tests/integration/test_networks.py` builds nine networks from
namespaces to look for more of this kind. 0.2.0 failed on all nine, for four causes:

| Cause | Fix |
|---|---|
| A worker on the scheduler's machine advertised loopback | It advertises the host of the access file, which every peer already uses to reach that machine |
| The addresses of a name were tried in sequence under one timeout, so a silent first address used all of it | The next attempt starts after 250 ms, beside the first |
| The default listener was IPv4 unless the access file had a numeric IPv6 host, and `--listen NAME` bound the first address only | The default is one dual-stack socket. A name binds each of its local addresses |
| A dual-stack or dual-homed worker advertised one address, which a peer with only the other network cannot reach | It advertises its source address for each address of the scheduler |

## Options that were rejected, on paper

- **Advertise every interface.** Container bridges have the same address on every machine. With a fixed data port, a peer
  would reach its own worker there, authenticate, and be told that the object does not exist.
- **Advertise the machine's own host name.** Compute nodes often cannot resolve each other's names.
- **Let the scheduler substitute its own interface address.** It has the same choice to make among several, and its state
  machine would need to know about sockets.
- **Refuse to start without `--advertise`.** The default has to work.

An IPv4-only and an IPv6-only worker still cannot exchange objects. That needs a relay, and the scheduler must not be one.
