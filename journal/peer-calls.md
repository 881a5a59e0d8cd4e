# Calls between nodes

A query makes several rounds of calls within 3 CPU ms in all, so a call should cost tens of microseconds. A node has one port.
A paused peer must be noticed well within the 400 ms target, and a slow handler must not look like one.

## The choice

Frames with a 13-byte header, over one connection a peer that is upgraded from the HTTP port. One task reads and writes each
connection, so a call is one write and one read on each side. HTTP/1 has no multiplexing and no ping. HTTP/2 has both, with
header coding and flow-control windows on top; it was not measured.

On loopback, 1 KiB each way, four runs on 32 shared cores under a load average of 30:

| Calls at once | Time a call | CPU, both sides together |
|---|---|---|
| 1 | 10, 16, 58 and 121 µs | 10, 15, 48 and 94 µs |
| 16 | 10 to 15 µs | 11 to 22 µs |

The spread of single calls was not traced. The likely cause is the cost of waking a thread on another core.

## A wrong guess

Cutting large messages into 64 KiB frames, and letting small ones pass, seemed enough to keep small calls quick. It was not:
the task wrote frames until tokio's budget for its turn ran out, and had none left to read the next request.

| Small calls beside replies of 64 MiB | Median | Worst | One large reply |
|---|---|---|---|
| Write until the turn ends | 26 ms | 71 ms | 82 ms |
| One frame and one read a turn (three runs) | 0.6 to 1.2 ms | 14 to 24 ms | 90 to 111 ms |

## Silence

SWIM takes seconds to drop a node. So a link that is owed a reply pings after 50 ms without a byte, and suspects the peer
after 150 to 200 ms. The connection's task answers pings, so a slow handler raises no suspicion. Silence is counted in timer
ticks, so a node that wakes from a pause does not blame everyone. After 5 s the connection is replaced, because TCP's
back-off would delay recovery from a long cut. A link keeps probing a suspect, since nobody else would call it.

## Trust

Nodes are named by IP address, which certificates rarely hold, so ordinary TLS verification would need more settings and a
private authority. Instead each side's proof of the cluster key covers the certificate that the callee showed, and anyone in
the middle must show another. The cost is that a weak key can be guessed offline from a proof or a membership packet.

Figures: `cargo run --release -p lakepin-cluster --example costs`.
