# Seeing why a sync was slow

## The problem

A sync is as slow as its slowest host, and with 96 hosts a counter per node doesn't say which one that was, or who held
it up. The catalog is the one place that all hosts talk to, but a version already costs it 1,700 to 1,800 messages of
the 2,000 allowed, so one more exchange per host (128 messages) would have used up most of the margin.

## Getting the reports to one place

| Option | Cost | Verdict |
|---|---|---|
| A report message per host and version | 128 messages a version | Too near the limit. Not built. |
| The page asks every node | 96 to 640 handshakes a view, and the slow host is the one that doesn't answer | Not built. |
| Prometheus only | Needs a label per version to show one sync, and another server | Kept for trends. |
| **Ride on the heartbeat** | No message. 2 B when idle, 31 B while readers wait, and once 10 B a source: 1,312 B at the cap of 128 | Chosen. |

The sizes are from the test in `reshard-proto/src/timeline.rs`. Heartbeats aren't counted in the benchmark's
`catalog_bytes`; by these sizes they add at most 64 kB a version with 96 hosts, and 670 kB with 512 reader hosts. A source
is named by 4 bytes of its address's checksum, since its address would have been most of the report. The leader's time
with 640 hosts was not measured.

Hosts send durations and ages, never times, so their clocks needn't agree. A host reports while its readers still wait,
because the worst straggler never finishes. The leader keeps the reports outside the log, so they go with the
leadership.

Hosts are ranked by how long their readers waited, not by when they finished. Otherwise a replica that starts an hour
later would be every version's slowest host.

## Did it find a slow host?

96 namespaces on one busy machine (load average about 300), links of 100 Mbit/s, 16 MiB a host. One host's link was
cut to 30 Mbit/s.

| | Median host | Slowest host |
|---|---|---|
| Before, 4 versions | 1.24 to 1.33 s | 1.55 to 1.72 s, three different hosts |
| After, 2 versions | 1.43 and 1.44 s | 4.27 and 4.38 s, the slow one |

The next seven hosts all named it as the source that they had given up on, and it is a red column in the traffic
matrix. I had expected a red row too, and had written that in the guide. There is none: a host with a slow link sees all
its sources as equally slow, and cancels nothing. The page was 378 kB and took 7 ms.

## Who may look

The first plan was to paste the cluster URL into the browser. That sends a signing key over HTTP and stores it in
Prometheus's configuration, when nothing else in the system ever sends it. The page takes a signature made with that
key instead, which opens nothing else and is revoked with the credential. It is still a bearer token, so other hosts must
use HTTPS. The cluster's own TLS couldn't serve for that, since it uses raw public keys, which browsers don't accept.

The page is rendered by the node, with no script. That lets the content policy forbid all scripts, and makes
"names stay text" a property of the template library.

## What trying it turned up

- `status --check` could not gate a rolling restart. By the code, it passed for 3 s after a node had stopped, and before
  a restarted voter had recovered. Nodes now say goodbye, and report their recovery.
- `drain` counted only committed extents, so an open publish could have committed onto a store just called empty.
- A pin's name was checked when its entry was applied, so a reader could have put 256 MiB into the Raft log.
- My recipe for a lost majority had the second survivor delete its log and vote again. It never came back: a voter that
  was left out is retired by id, on purpose. It now stays on as a store.
- After that recipe `status` said that one extent had no copy, but not of which version. It now names the versions.
- The first rolling test waited for the load to reach all six stores, which versions of four extents never did. It now
  publishes one wide version too.
