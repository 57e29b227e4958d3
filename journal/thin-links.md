# A thin link delays only its own site

## The problem

With 32 reader hosts at each of two sites, a change crossed the link 15 times, and went back 5.6 times. The trainer's site was up to 6 times slower than alone.
Twins, owners, relays and couriers all come from the roster, and the roster knew no sites.

## What each step gained

| `two-sites --link-mbit 200`, with 100 Mbit/s between the sites | A whole version: crossings in, back | Its time, s | A change: in, back |
|---|---|---|---|
| One roster | | Over 75 | |
| A roster for each site | 1.10, 0.04 | 6.7 | 1.08, 0.15 |
| With [keepers](../docs/operations/keepers.md), [coding](coding-on-thin-links.md) and the rules below | 0.69, 0.03 | 5.1 | 1.10, 0.13 |

I had expected rosters to be a first step. They were nearly all of the gain, since owners already take each extent once.
What goes back is requests, heartbeats and acknowledgements: about 12 kB for each host in a sync. That is 0.13 of this change of 3 MB, which misses the aim of 0.05. With 16 hosts and 6 MB it is 0.02 to 0.04.

With 16 hosts at each site and a model of 134 MB, the trainer's site took 4.95 s for a whole version against 4.61 alone, and a median of 0.27 s for a change against 0.255. Those are single runs, side by side on one machine.

## At a store

I found these by reading, and didn't time each alone. A parcel for a thin link may take minutes to leave, and until then it held:

| What | Who waited for it |
|---|---|
| One of 32 turns to send, for up to 1 s | Every near host's whole parcels |
| One of 16 permits for rebuilt extents | Repair, near owners, and a store that finds a delta for a writer |
| The extent's buffer in the store's budget | The next publish |
| The store's count of duties | Near hosts that would borrow the store |
| The store's note of traffic | Repair, saving and compaction |

Now the store copies or codes such a parcel into memory that is counted for its site alone, and lets go of the rest at once. The rival was to stream each extent from its chain, chunk by chunk, with no memory.
That reads a chain's deltas again for each chunk, or keeps them for as long.

Holds needed no change, since a cut-off site's lease already yields to a publish. Rollouts did: one slow replica kept every site from the next version for 30 s. Each site now has its own, so `--max-paused` counts in each site.

## At a host

[Takeover](takeover.md) supposes that another source brings more bandwidth. Behind one link it doesn't, and what is cancelled crosses twice. So a host never leaves a near source for a far one to gain time.
It leaves a far store only for 4 s of silence, or if that store is the last and has taken eight times as long as the slowest other. The cost is that a slow keeper delays its site.
A [later rule](the-worst-sync.md) leaves a silent store sooner, if another one answers.

Heartbeats share the link's queue, and no option of a socket gives them priority at a router. So the queue must stay short. A host's window opens only while its requests come as fast as on an idle link, and every connection's patience grows by three measured round trips.
With 32 hosts behind 10 Mbit/s and 150 ms, a whole version of 17 MB took 11.6 s, against 13.4 s for its plain bytes. Changes of 0.75 MB took 0.9 to 1.2 s, against 0.6 s of link time. The leader still calls a node dead after 3 s of silence, so a queue of over 2 s would unsettle the rosters.
