# One connection for each pair

## The problem

A connection carried one call, and to cancel was to hang up. So a host kept three sockets for each peer: 407 among 128 hosts, and 900 among 1,024.
Each late source cost a TLS handshake. When all hosts stalled for 0.6 to 2 s at a time, each made 5 to 11 new connections in a sync, which lengthened the stalls.
And nothing put one call before another, so small models' p99 beside a whole sync was five times their p99 alone.

## The roofline

A connection of its own is the bound. A plain payload is copied twice, both times by the kernel, and a short call takes one write and one read at each end.
A shared connection can add at best 8 bytes for each frame. Anything that reads frames into its own buffer adds a third copy of every byte.

## A library, or frames of our own

`cargo run --release -p reshard-net --example calls` has a client and a server with two threads each, over loopback. The commit "Time calls on h2 and on yamux" has the same cases on both libraries,
with frames of 256 KiB. I didn't build on QUIC, which would give up the kernel's TCP, its offloads and lending, and needs UDP open. The machine was overloaded, so these are CPU times of both ends. Each cell has the range of two or three runs.

| Plain TCP | A connection for each call | Our frames, one connection | Our frames, with more for heavy calls | h2 | yamux |
|---|---|---|---|---|---|
| 2 KiB, one caller, µs a call | 20 to 25 | 32 to 35 | | 18 to 34 | 37 to 70 |
| 2 KiB, 32 callers | 17 to 18 | 20 to 26 | | 19 to 31 | 30 to 48 |
| 64 KiB, 8 callers | 37 to 44 | 43 to 50 | | 58 to 83 | 70 to 85 |
| 16 MiB, one caller, s/GB | 0.34 to 0.37 | 0.34 to 0.41 | 0.34 to 0.36 | 0.56 to 0.65 | 0.81 to 0.86 |
| 16 MiB, 8 callers | 0.38 to 0.42 | 0.44 to 0.52 | 0.47 | 0.69 to 0.78 | 0.72 to 1.22 |

h2 is the stronger library, and as good or better for the shortest calls, though its figures have no messages, patience or credentials in them. It costs half as much again for whole bytes, because of the third copy.
It also can't lend pages, doesn't rank its streams, and couldn't tell a stream that waits behind others from one that hangs. So the frames are ours.

**Sharing isn't free.** A short call costs 3 to 15 µs more than on a connection of its own, and up to 22 µs more with TLS. It starts a task at the server, and each answer wakes the connection's task before the caller's.
Whole bytes cost the same for one caller, and up to a fifth more for eight. With TLS, whose cost is the cipher's, one run gave 0.78 s/GB against 0.81.

## The design

**A stream is a `Link`**, like a socket or the simulation's wire. Messages, patience, keepalives, coded payloads and revocation lie above that, so no caller and no handler changed.

**The stream's own task reads the socket.** A long frame is left in the kernel, and its stream is woken to read it into place. If it doesn't come within 4 ms, the frame is put aside, and so are its next ones until it reads again.
Its window bounds those. The first version had frames of 256 KiB and 4 ms for all, and took 0.45 s/GB against 0.40 for one caller, and 0.55 against 0.41 for eight.
Frames of 1 MiB for plain bytes, and 40 ms for a stream that is alone, gave the table's figures. I made both changes together, and didn't separate them.

**A blocked write is copied into a queue**, and the connection's task sends the queues by rank. Handing turns to the writers would save that copy, but a writer that is never polled again would keep its turn.
A stream that is alone waits without the copy. `TCP_NOTSENT_LOWAT` keeps the kernel's share of the queue at a few milliseconds, and at least 16 KiB.

**Silence is still judged for each call.** If any bytes on the connection counted as life, heartbeats would hide a hung call for ever. If none did, a thin link would fail the calls that wait behind others.
So the sender marks a frame that others wait behind, and only such frames count for them.

**A finished call's end leaves with the next write**, so it costs no packet. A cancel leaves at once, with a ping.

**A stall and a black hole differ in the kernel.** A stalled process's kernel still acknowledges. So a connection whose ping is unanswered is replaced after 1.4 s only if TCP is resending, and otherwise after 2.8 s.
A proxy that acknowledges and forwards nothing is therefore noticed one patience later than before.

| Option | Outcome |
|---|---|
| Pool streams as connections were pooled | Not built. Idle streams would keep their widened windows, which can't be taken back, and a call couldn't choose its connection or its rank. |
| One window for the whole connection | Not built. Streams that nobody reads would use it up, and stop the others. |
| Use a connection in both directions | Not built. A server knows its client's credential, but not that it owns an address. So two hosts that call each other have two. |
| Race a new handshake against the ping | Not built. It opens a connection in every stall. |
| Limit bulk by the receiver's credit | Not built. A stream without credit can't send keepalives either. |

## Priorities

A call's rank comes from its kind and its model's size. But ranks order only one connection's frames, while a link's queue is filled by all of a host's connections.
So a process that has had a more urgent call in the last 10 s sends its other parcels in slices, as it already did a joiner's, and gives them separate turns. A fleet with one model and no joiner pays nothing.
Writers' uploads, bundles of short patches, and parcels for another site are ranked on their connection, but not sliced.

## On real processes

Each case ran once on release 0.6 and once on this work, with 20 Mbit/s for each host, on an overloaded machine. The new side also has the leader's single watch and requests for many extents, so the sockets aren't this work's gain alone.

| 6 reader hosts, 32 small models and one of 48 MiB | 0.6 | Now |
|---|---|---|
| Sockets of the leader, and of a stager | 422, 160 | 81, 22 |
| Small models alone, p50 and p99 in s | 0.22, 0.62 | 0.23, 0.61 |
| Beside sparse syncs | 0.45, 2.17 | 0.37, 0.68 |
| Beside a whole sync | 0.94, 2.52 | 0.65, 2.11 |
| That whole sync, s | 12.5 | 11.4 |
| A stager's cores during it | 0.03 | 0.12 |

The goal was 1.5 times the p99 alone. It is met beside sparse syncs, and **missed beside a whole one**, with 3.5 times. I suspect the writers' uploads, which fill the stores' links and aren't sliced, but didn't trace it.
The stager's extra time is probably the polling for each slice's end.

| 12 reader hosts, each stalled a quarter of the time | 0.6 | Now |
|---|---|---|
| No stalls: median sync in s, and CPU-ms of a host | 0.26, 12 | 0.26, 15 |
| Stalls of 0.6 s: median sync, and new connections of a host in a sync | 3.3, 2.7 | 3.4, 0.2 |
| Stalls of 2 s | 19.9, 7.2 | 12.4, 0.1 |

The handshakes have nearly gone. But **the sync is no shorter with stalls of 0.6 s**, and 0.6 times as long with those of 2 s, whose six syncs spread from 3 to 16 s. I had expected half for both.

## Wrong guesses

- I added the model's size to a request's goal without sending it. An owner compares a goal with its own, so it then refused every request, and all bytes came from the stores. Three scenarios caught that.
- Callers first waited for a handshake on a `watch`, which wakes in a random order. The simulation no longer replayed.
- A test of a rescue's placement failed, since the rescue now continued the version's chains and placed nothing. It now rescues without deltas.
- A wait for a drain slept for an eighth of its time so far. The simulation's links had never had anything to drain, and at zero that held its clock still.

## An independent check

A model that hadn't written this ran it on real processes in namespaces, with and without TLS, on an overloaded machine. The leader was paused, killed, rebooted, cut off, and had only its open connections black-holed. Every read was exact.
Descriptors and memory were level over 30 syncs, 1,500 threads called at once, and forked children left their parent's connections alone. A killed reader's hold ended, and those of a paused, a reset and a cut-off one stayed.
It found [a stream that waits behind a later one](bugs/stream-waits-behind-a-later-one.md), and [a connection that hung calls fill](bugs/hung-calls-fill-a-connection-for-good.md).
With stores on links of 10 Mbit/s, a read of 512 KiB took 0.2 s alone and 3 s beside one of 32 MiB. Release 0.6 took 0.3 s and 3.5 s.

The scenario of readers that are paused in mid-transfer counted the stores' sockets, which now stay open. It counts the calls that the stores log as given up, and waits to see that count rise.

## Open

- The simulation's `disks_that_cannot_keep_up_slow_every_publish_and_stop_none` fails on streams. One of its paced syncs takes 43.7 s beside others of 14 to 17 s, and the pacing then ends. It isn't traced, so either the streams or the pacing may be at fault.
- The stories of the thin site and of the sick far keeper each missed a limit on one intermediate commit, by 1.8% and 0.8%, and passed on a later one without a fix. A keepalive now takes 12 bytes and not 4, which may count on a thin link.
