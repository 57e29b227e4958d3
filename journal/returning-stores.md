# A store that returns regains its chains

## The problem

[On twelve machines](syncs-on-twelve-machines.md), a relaunch after an outage of 25 s took 11 s, against 5 without one, and saving trailed for 35 s after the store was back. We had guessed that repair had moved chains off their writers' hosts.

The simulation can count that. It had four stores, each beside a rank with 32 extents, on links that carry a host's part of the model in 13 s, as those machines' did. In the 5 s between the leader's giving up and the store's return, repair moved 25 of that host's 32 chains.
Then three things went wrong:

- The store freed its bases, since they were surplus or their versions were deleted. Levelling copied them back whole, in a fifth of the time.
- Levelling stopped once the stores were within an eighth of each other. Six chains never came back, so that host sent those deltas twice from then on.
- Even a job that needed one delta waited for a pause between syncs, and a store ran two jobs at a time.

## Options

| Option | Why not, or why |
|---|---|
| Wait longer than 20 s | It only moves the edge, and a real loss leaves one copy for longer. |
| Keep the silent store in the manifest as a third holder | Saving, `status` and surplus would all need a holder that doesn't count. |
| The store itself keeps its files for a while after a start | A store that was paused or cut off doesn't start. And every restart would hold on to a dense version's room. |
| The writer applies remote deltas to a local base | It would repeat the store's code for chains, and the store would still lack the deltas for the next put. |
| **The leader remembers what it took, and the store catches up** | Chosen |

The leader notes each chain that repair takes from an absent store. When that store is back, the leader withholds the frees of those publishes, for a minute at most, and levelling returns the chains whatever the loads.
A job that needs only deltas doesn't give way, and sixteen run at a time. A fill doesn't wait for any of this: it asks its own store to catch up, which refuses if it has no base.

When one of two racks returns, every extent has both copies in the other. Repair leaves those chains to levelling, since it would copy them whole to the emptiest store.
A rack's stores don't return in the same second, and at first the earliest got every chain. So repair also gives the others 20 s to follow. After that it leaves only the chains [that levelling is really returning](bugs/returned-rack-waits-a-minute-for-its-copies.md).

The note is soft state. After an election the store frees its files, and ordinary levelling takes over.

## What it gained

These are virtual seconds, from one seed. Bytes are what the host received from the others, over its own part of the model.

| | Before | With two jobs at a time | With sixteen |
|---|---|---|---|
| A relaunch just after the return: commit | 8.2 s | 1.5 s | 1.0 s |
| Its bytes | 0.65 | 0.06 | 0.03 |
| A relaunch four versions later | 7.2 s | 0.8 s | |
| A relaunch fourteen versions later | 3.1 s | 0.8 s | |
| All chains are home, with a version every 2.2 s | Never | 11 s | |
| The same with no pause between versions, and `retain` 1 | | 9 of 32 in 15 s | 7.3 s |

The last row showed a second flaw, which was fixed together with the number of jobs. Retention often deleted a version before its move was logged, and the writer was then not told, although the store had the chain.

Each part was also taken out by itself, as a mutant:

| Without | Effect |
|---|---|
| The fill's request to catch up | The relaunch commits in 2.9 s, and receives 0.16. |
| The withheld frees | After 15 s of versions with no pause, all 32 chains are still away. |
| The return whatever the loads | 19 are. |
| The exemption from giving way | 22 are. |

## A store that is being drained

The same simulation showed the cost of a drain. The writer no longer listed that store, so the next publish copied all its chains while readers waited. Now the store counts as an absent holder, a stand-in takes its deltas,
and repair moves the chains between syncs. Commits beside a drain take 0.7 to 0.8 s, against 0.5 undisturbed and 20.5 before. Those versions are saved only once their chains have moved.

The leader accepts such a holder only while the newest version still names the store. Otherwise `drain` may already have said that it can be removed.

A holder that is full still has its chain copied by the publish. A stand-in would let that version commit, but if no store had room for the chain it could never be saved, and the trainer would wait where it now gets `Full`.

## A model that is under a second old

The note was dropped if repair moved a chain before the first scan had seen its model. Only an idle machine is that quick: there the scenario of a returning store was still waiting after 8 s in 36 of 36 runs, though it passed under load.
Repair now makes levelling follow the model first, and 48 of 48 runs passed.
