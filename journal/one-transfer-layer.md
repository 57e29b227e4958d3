# One transfer layer

## The problem

A review found the same decisions written several times in other words. Four pieces of code fetched an extent from one of several holders, and three of them built their own `Ask`.
Ten places decided whether a peer was slow. Ten files handled a connection themselves, and cancelled by hanging up, so nothing could be put beneath them.
The writer's round mixed its decisions with futures and the clock, and had no test of its own. The stager had a circle of 8 files and folders, and the writer one of 15 files.

The next step puts one connection with streams between each pair of nodes. It should have to change one file to do that, and not ten.

## What there is now

| Question | Its one place | What it replaced |
|---|---|---|
| What carries a call, and how does it end? | `PeerCall`, which is finished or cancelled | `Session::connect`, `connect_for`, and each caller's `recycle` |
| Who sends `Ask`, and counts what crosses? | `fetch/ask.rs` | The puller's, the keeper's and the fill's |
| Which of several sources gives one thing? | `Fetch` | The loops of the fill, of a rescue, three of a keeper and four of repair |
| Which source gives which of many parcels? | `schedule` and `pull` | Nothing. The puller has left the stager, and knows its peers through a trait. |
| When is a peer late? | `Margin` over `Usual` | Six factors, with three ways to scale or double them |
| Which peers have failed or been late? | `Lateness` | Seven sets and maps |
| Which store is offered an extent next? | `put::Round`, with events in and actions out | The same rules, inside a future |
| How does an uncut extent come in, and how is a whole one cut? | The stager's `uncut` | One sink and one cutter each for owners and keepers |

`PeerCall` lies in `reshard-session` and not in `reshard-transfer`, because a session asks nodes for layouts and voters, and the leader calls stores. All of those will share the connection.

## The ten judgements of slowness

| Place | Now |
|---|---|
| A pull's laggard, and its last source | `Margin::SOURCE` and `LAST_SOURCE` |
| The last far store | `Margin::FAR_STORE` over `Usual` |
| A chain's holder | `Margin::HOLDER` over the same `Usual`, and `Lateness` |
| A whole extent's stores | `Margin::WHOLE_PUT` and `PUT_ON_A_CHAIN`, and `Lateness` |
| A fill's source | `Margin::BEATEN`, and `Lateness` |
| A quiet far store | Another question: is it the store, or the link? Only a rival's answer tells. Pulls and keepers share it in `fetch`. |
| The last keeper of a far site | Another question: is it sick, or does it have most of the change? Only a trial of its second tells. |
| The leader's confirming, and its saving | Another question: which of several stores that began the same work at once is behind? No history is needed. The leader also must not depend on a crate with I/O. |
| The leader's slow hosts | Another question: is a host too slow at *receiving* to serve others? |

The margins still differ. Each pays for something else: a second request, a second crossing, a stand-in, or a copied chain. Changing them would be speed work, with its own measurements.

One rule did change. A fill used to forget a slow store after 10 s, and then waited 3 s for it again. It now follows the writer's rule: a late store is raced at once until it wins.

## Options

| Option | Outcome |
|---|---|
| Fills, keepers and repair all use the pull scheduler, as the review proposed | Not built. The scheduler judges a source by the transfer's other requests, cancels it, and never gives up. A fetch of one thing has nothing to compare with, must race, and must give up. Each difference would be a switch in the scheduler. So there are two searches, over one way to ask. |
| One record of lateness for a whole process, for reads and puts | Not built. A full store refuses puts and serves reads, so a fill would skip its best source. A store that failed a fill would also lose its share of whole extents. Each kind of work has its own record, of the one type. |
| `Fetch` takes a closure that reads and checks the bytes | Dropped on paper. Each caller reads into another kind of memory, and repair changes its own state on a failure. `Fetch` gives one answer at a time, and the caller's loop reads it. |
| One cache, in which an owner is a keeper with a short memory | **Not done.** They share the way in and the way out, but keep two policies. An owner evicts by who has asked, and paces its intake by that. It must work with `--keep-memory 0`, and the leader deals buckets by what a keeper reports. One map would need a flag at each of those places. It may pay once two keepers have each extent, and owners could go altogether. |

## Figures

These are the sums over all stories of `cargo test -p reshard-sim --lib fleet -- --nocapture --test-threads=1`, which prints each figure. Times are virtual seconds, and a sync's read includes the 3 s in which its readers wait.

| Stories | Commits | Before | After | Reads | Before | After | Bytes before | After |
|---|---|---|---|---|---|---|---|---|
| `keepers`, without the sick keeper's | 224 | 48.10 | 47.96 | 334 | 810.9 | 809.2 | | |
| `links` | 29 | 6.57 | 6.56 | 30 | 145.2 | 143.5 | 13,799,204 | 13,790,096 |
| `pauses` | 101 | 27.57 | 26.21 | 90 | 322.9 | 319.8 | | |
| `tests` | 17 | 4.11 | 4.11 | 19 | 88.5 | 87.1 | 14,006,209 | 14,004,468 |
| `crowds` | 12 | 5.69 | 6.01 | 11 | 51.6 | 53.0 | | |
| `restless` | 120 | 21.29 | 21.54 | 619, then 707 | 1,001.6 | 995.1 | | |

"Before" already has the split messages. Other changes to the tree lie between the two, such as the new feature level, and each deals the delays anew. `crowds` is the one row that got worse. Its six stories share one deal,
and 1.0 s of the difference is in the one with a killed leader. I didn't separate that from the other changes. Nothing was timed on real processes.

The round's rewrite by itself left 39 of the 43 stories equal to the millisecond. Four differ, but other commits changed the lengths of messages at the same time.

## What the guard found

The simulated fleets were meant to show that nothing changed. I expected equal figures, and that was wrong: one random stream serves a whole run, so any change to a message's length or to the log deals all delays anew.

- The test of a sick far keeper failed before this work began, with 29.7 s against 5 s, and passed after its first step. That was luck both times. Running its story on 445 seeds showed [an old bug](bugs/sick-keeper-is-kept-after-a-new-table.md) in 11 of them.
- `a_thin_site_holds_up_nobody_and_repeats_nothing` failed on two of this work's intermediate commits, with 815 ms against 719 ms and 813 ms against 699 ms. It compares two single syncs, and allows a tenth. I ran its story on 24 seeds. A sync at home takes 738 ms on average, from 695 to 782 ms, and 757 ms beside the thin site. So the site costs 2.6%, and the test failed on one of those seeds by noise. It has since been [replaced](check-of-the-transfer-layer.md#the-thin-sites-test).
- The simulation doesn't cover a rescue's placement. That clears its rank's host, so that one store doesn't get the whole model, and my first outlook had its own copy of the host. I saw it only while resolving a conflict. The host now has one place.

## What is left for streams

- `PeerCall` changes from a connection to a stream, and sends the frame that cancels when it is dropped. `lend` and `limit_window` act on the socket, so their calls need a connection for bulk.
- A priority is one more argument of `PeerCall::open`. Requests for ranges of extents change `fetch/ask.rs`, and the scheduler's `launch`.
- The serving side still takes a `Connection`: the node's `data.rs`, the store's server and ingest, and the source's outlet.
- A reader's conversations with its own node don't use `PeerCall`. They pass descriptors, and their end has a meaning.
