# Checking the window between commit and saving

## The problem

A version is to be readable before its copies have been read back. Every checker took visible for saved, which failed in two ways. Chaos's rule `copies` and the simulation's
judge of commits would call a right stand-in a violation. And the simulation allowed a destructive fault only while every extent had two whole chains, so it would never have struck the state that is new.

## Options

| Option | Verdict |
|---|---|
| Apply the old rules to saved versions, and none to the others | A product that never saved would pass, and so would one that committed a single copy. |
| Believe the manifest about stand-ins | The checker would share the product's mistakes. |
| Join the files that are on the disks | Chosen. It needs no knowledge of stand-ins: a delta counts if some store can rebuild its parent. |

## The rules

The product's word that a version is saved only ever adds duties. In the simulation that word is the log's entry. In chaos it is the first of a writer's `wait`, a pin, a revert, or any
description that says `saved`. The harness also lists the versions after each recovery, so a version whose writers died is held to two whole chains too.

"Any one fault loses nothing" is checked twice. Faults strike in the window, and the version must not be lost. But that samples few windows, so the checkers also take each host away on paper and join the rest:
the simulation at every commit and patrol, and chaos at every survey. Without that, a commit with too few copies would merely never be struck, since the simulation allows a loss only where one is survivable.

A version may be logged as lost only if two machines have lost files since the cluster was last whole. Two stores that are merely away are no reason. Chaos destroys one store's data at a time, so there no version on disk may be lost,
unless a user removed it or a forced majority forgot its saving.

A fault at a random moment would seldom meet a window of some milliseconds. The simulation therefore aims a fault at one unsaved commit in four. In chaos a rank asks for its version's state after the commit, and marks a file if
that is unsaved. Half or more of the kills, pauses, wipes, power cuts and flips wait for such a mark, and a survey comes before each is undone.

## What is weaker than before

- Chaos holds a version to two whole chains only once some client has heard that it is saved. Before, any sight of its number was enough.
- A version that is only in memory must be listed from its acknowledgement on, and no longer from its commit.
- The simulation no longer asks for two good copies when a store frees a surplus file of an unsaved version. The joined files must still outlive any one host.

## How the rules were tested

The checkers were changed before the product had a window. So each rule has a test with a made-up record (`chaos/src/check/tests/window.rs`), or with made-up entries over a real cluster's disks (`sim/src/judge/tests.rs`).

## Wrong guesses

The first run against a product with a window failed 22 of 100 seeds, all through the judge's fault. It compared each version's state before and after an entry, and so missed a version that one entry saves and deletes (18 seeds).
It also didn't expect that a version which a user removes in its window is logged as lost (4 seeds).

At first every rank waited for each saving, if only in the background. The leader hurries repair for a caller that waits, so the usual trainer's case would never have run. A third of the launches now only look.

After those changes the 100 default seeds commit 6,458 unsaved versions, and strike 290 of them: 106 elections, 85 deaths of the writers, 39 crashes, 35 wipes and 25 cases of silent damage to bases.
