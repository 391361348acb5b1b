# The dashboard through a failover

## Problem

In 0.3.0, the page of a dead leader said "Failed to fetch" and still listed that member as the leader. Each member had its
own token, so the user had to find the new leader, log in there and read its `dashboard-url`.

## The token

| Option | Outcome |
|---|---|
| A random token in the replicated journal | It could be changed alone, but a member with an empty disk would have none, exactly when its page must say why nothing leads |
| A field of the access file | A new format version, and every copy of the file would have to be replaced |
| **An HMAC of the cluster's secret** | Members and clients know it without a message. It changes only with the secret |

A single scheduler keeps its random token, because bookmarks and Prometheus hold it.

## Finding the leader

| Option | Outcome |
|---|---|
| An HTTP redirect from a follower | It does nothing for a page whose member is dead, and sends a user with one tunnel to a port that is closed |
| Followers proxy the leader's view | One tunnel would do until its member dies, which is the case to solve. It also needs a second protocol between the members |
| **The page asks the other members itself** | It works while any member is reachable. It moves only to a member that answers with a current view of its own scheduler |

The members publish their URLs in their status, and the page remembers them. Three machines had the same default URL,
`127.0.0.1:7071`, so each member now has its own default port. 7072 was the first choice for the second, but the manual uses
it for a worker's data port.

The search sends the token to loopback ports that may have no tunnel. Another user of the browser's machine could listen
there. A challenge before the token needs `crypto.subtle`, which browsers withhold from plain HTTP outside loopback. The manual
states the risk. Since 0.6.0, the page [neither sends the token nor moves](bug-relay-reads-dashboard-token.md).

## The log

A full stderr pipe blocked the event loop. spdlog's asynchronous logger can drop lines instead of blocking, but it does not
report them, and it joins its thread at exit, so SIGTERM would hang on the same pipe. `O_NONBLOCK` changes the descriptor for
every process that shares it, and does nothing for a hung disk. The scheduler therefore has a sink of its own, with a queue of
1 MiB. Lines that are queued at a SIGKILL are lost.
