# A leader with 2,048 hosts

## The problem

We ran 3 voters, 32 stores and 2,048 stagers as processes on one VM of 32 cores, with the leader confined to two cores and a model of 64 KiB. The leader used 1.45 cores while nothing happened.
The launch took 47 s. After the leader was killed, the next syncs hadn't ended when the run was cut off at 110 s.

On a crowded machine, a debug build with only 512 hosts did worse. The voters elected a successor and kept it, and yet 80 s later hosts still logged that they reached no leader. For a minute the leader's own node did too.

## The roofline

In a profile of that debug build while it idled, 43% of the time was in `sendmsg`, and no function of the state machine had over 1.2%. So an idle leader pays for packets, at about 65 µs each on our VM. Some of that is the receiver's half
of the network stack, which a real fleet would run elsewhere. Each host got 7.8 packets a second: the answers to 2 heartbeats, 0.5 reports and 0.33 renewals, and 5 keepalives for its two waiting calls.
The goal of 0.15 cores allows about one. We had expected scans to be the idle cost, and were wrong. They were the cost of a launch.

## Three changes

**No event of one host looks at the others.** Reading found these:

| Event | Looked at | Now |
|---|---|---|
| A watch, a hold or a release | Every watcher | Watchers are indexed by what they wait for. |
| A join or a leave | Every host, twice hashed | Only its part of the roster is built again. |
| The same | Every host and bucket, for the keepers | A table stands for 25 ms for each 128 hosts. |
| A report of a pull | Every host, sorted twice | Hosts are compared after a 32nd of them have reported, or at the next tick. |
| A first report of readers, the end of a lifeline, a hang-up | Every reader, holder or pending read | Indexes. |
| A hold | Every extent, to list, encode and hash the manifest | The last manifest is copied and compared. |

**Nodes pace themselves by the fleet's size**, which each heartbeat's answer gives. The times grow smoothly with it, so small clusters run the same code with waits of milliseconds.
[The architecture](../docs/internals/architecture.md#many-hosts) lists them. Only a node's heartbeat looks for a lost leader. Before, each of its five or so calls tried every voter, on connections of its own,
and gave a handshake up after 1.5 s, which the voter then made all the same. We take that loop for the collapse above, but didn't profile it. A server now drops a connection whose client has hung up before it makes any key.

**An overloaded leader puts polls and joiners off.** The caller marks the calls that may wait, so the leader needs no list of them, and a caller that stops marking after four tries can't starve.
Overload is a count of waiting work. A time in the queue would also fire after any stall of the machine, when there is nothing to shed.

## What each gains

Release builds at 2,048 hosts. The first two columns are one run each, and the third is two, of which the second ran under a profiler.

| | Before | Without the scans | With all changes | Goal |
|---|---|---|---|---|
| The leader's CPU-s for the launch | 95 | 32 | 15.5, 15.6 | 10 |
| The launch's first sync, s | 47 | 14 | 7.3, 7.9 | |
| Its cores, idle | 1.45 | 1.04 | 0.53, 0.61 | 0.15 |
| Its cores while 5 hosts a second come or go | 1.74 | 1.71 | 0.61, 0.69 | 0.3 |
| What it sends then, MB/s | 14.6 | 14.4 | 7.6, 7.4 | |
| Syncs back to back, median of 5, s | 2.08 | 0.93 | 0.73, 0.90 | 0.2 |
| Syncs 1.5 s apart, median of 3, s | 0.90 | 0.80 | 0.71, 0.80 | 0.2 |
| The sync after the leader is killed, s | Cut off | Cut off | 4.7, 5.7 | 2 |

**Every goal is missed.** The first column's idle leader was probably still sending the launch's rosters, at 19 MB/s. Pacing, shedding, the dropped handshakes and the heartbeat's omitted empty fields were not timed apart,
and we don't know whether any call was put off in these runs.

With the whole fleet on 10 cores, the stagers themselves are short of cores. The old code didn't finish five syncs. The new code took 4.3 to 6.7 s for each, and that run was cut off before its failover had ended.

## Not built

| Option | Why not |
|---|---|
| Followers or couriers gather heartbeats, reports and renewals | It is the only way to one packet a host. But a stalled gatherer would make healthy hosts look dead, and needs a failure detector of its own. |
| Heartbeats every 2 s or more | They are what notices a paused leader now, so each second between them is a second more in the worst sync. At 1 s that is already up to 0.5 s, from 2,000 nodes on. |
| Sending a roster's changes | A part has up to six hosts for each host that one store serves. So with a fixed number of stores, the bytes of a join grow with the square of the fleet. They are most of the 7.5 MB/s above, but cost only 0.08 cores. |
| More threads for the catalog | They would hide the work. |

A sync still costs the leader about 1.1 CPU-s, in five exchanges with each host, and the stagers 13. On this one machine either explains most of its 0.7 s.
The price of rare keepalives is that a waiting call whose connection alone goes silent takes up to 8 s to notice, against 1.5 s in a small cluster.

## How CI counts

Seconds can't be asserted, and allocations miss a scan. So the leader's large maps count the entries that their scans cover. `many_hosts.rs` plays a fleet's life to the state machine with 512 and with 4,096 hosts, and
a store for every 16. Eight times the hosts may cost ten times the answers, bytes and entries. The highest ratio is 8.9, for the bytes of a launch. A scan of a plain map isn't counted, so a new map of hosts must be a `Metered`.

The simulation's `crowds.rs` runs twelve real nodes that believe in 2,048 others. It counts their packets while idle and their calls in a failover, whom an overloaded leader puts off,
and that a roster gets exactly one copy of a manifest, also past a dead courier.
