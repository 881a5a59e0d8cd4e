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

[What a call costs](call-cost.md) has later changes to who writes and reads a connection, and to the times of pings.

## Against libraries

The rule was to delete these calls if a library came within 20%. `experiments/transports` echoes 512 bytes over TLS between two runtimes of four threads.
Each figure is the median of five passes of 16,000 calls, with their range, on a shared VM under a load average of 28.

| CPU µs a call, both sides | Ours | `h2` | `tarpc` |
|---|---|---|---|
| One at a time | 38 (38 to 41) | 52 (38 to 58) | 113 (52 to 137) |
| 4 at once | 30 (29 to 34) | 62 (61 to 62) | 57 (40 to 81) |
| 16 at once | 19 (18 to 24) | 78 (55 to 80) | 31 (28 to 33) |

`h2` can match a single call, where the kernel takes most of the time, but it costs two to four times as much once calls overlap, and that is when CPU is short.
tonic adds to `h2`. Ours stays.

## The target of 40 µs

It is met in isolation when calls overlap or the cores are awake, and **missed end to end**. On an idle 32-core VM the same echo took 121 µs one at a time, and 23 µs
at 16 at once. `bench/calls.py` compares a small search on eight nodes with the same search on one, and found 262 µs a call at 800 queries a second and
178 µs at 4,000 (one run), and 187 µs at 800 in a later run on a quieter host. That includes all that a node does once for each call, on cold CPU caches. So the cost is in waking idle cores, twice for each call, and not in the framing.

Calls that are ready at the same moment share one write, one TLS record and one wake-up, in both directions. Holding a call back for company was not built.
At 800 queries a second on three nodes, a link carries a call about every millisecond, so a batch of three would add 2 ms each way to each of three rounds. On 100 nodes a link carries one every
50 ms, and no tolerable delay finds it company. What helps there is making fewer calls, as [the directory](directory-runs.md#runs) does.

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

At first calls were in clear unless the operator supplied certificates, and each side proved the cluster key with a tag over the certificate that the callee showed.
Membership packets were signed and never encrypted.

| Option | Verdict |
|---|---|
| Keep that, with a certificate that each node makes up | It keeps a hand-written proof and a verifier that accepts anything |
| Noise with a pre-shared key | A second cryptographic stack, and framing of our own |
| Derive one Ed25519 key and certificate from the cluster key, and use TLS 1.3 with that as the only root on both sides | Chosen. rustls's standard verifiers do all the checking |

A peer's first byte is one that neither HTTP nor TLS starts with, so the port needs no HTTP upgrade, and HTTPS for clients is a separate matter. A tag follows it,
without which the callee shows no certificate. Otherwise anyone who could connect could test guesses of the key offline. One who records traffic still can.

The name of the protocol enters every derived key. Releases with different calls therefore cannot see each other at all, and form two clusters that each answer correctly.
Negotiating a version would keep the caches warm through an upgrade, but every call would need its old form kept.

Figures: `cargo run --release -p lakepin-cluster --example costs`.
