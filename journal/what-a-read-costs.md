# Showing what a version costs

Ordinary set-ups fell to whole transfers in silence: f32 masters, engines that overwrite their weights, a stale `state_dict()`. `show` reported 0.8 MB for a
host that had pulled 68, since only its first transfer of a version was counted.

## A reader's bytes

| Option | Why not, or why |
|---|---|
| The process's TCP counters | With a node they see nothing, and readers share them. |
| The node's count for the transfer | It covers the neighbours' views too, so one reader's figure would depend on the others. |
| **The patches and pieces that reach this view** | Chosen. It is the same with and without a node, and the reader can count it alone. |

Without a node it is within 1% of the sockets' count, or 0.2% of the view. The host's own figure, in `show`, is the sum of all its transfers of that version.
A node can't tell why a reader has no base, so the reader names the cause in its request.

## A version's footprint

The writers count changes as they encode. An extent that goes whole is never compared in full, and a full count would slow the dense case, so its share comes from
the sample that decides to send it whole: 16 to 64 windows of 64 bytes. Calling such a version "not compared" was the alternative, but one hot tensor would then
hide the figure for the whole model. Stores report their files' sizes, since after a relaunch only they know the delta.

The sum is stored with the version, which took a third format of the catalog. Keeping it in the leader's timeline would have needed none, but `info` would lose it
at each election. The timeline does keep the history of deleted versions, now for each model, so that a busy model doesn't push out a slow one's.

The warning about equal versions comes from the leader's answer to the commit. One rank can't tell: under LoRA or in a pipeline, its own part may be frozen.

## Engines that sleep

With `mirror=True` the mirror is patched during `stage`, if no other version is staged. Otherwise an engine that stages and never applies would fall further behind
each time. A version that is copied from keeps the mirror that it was copied from. Before, two staged versions took turns at the one mirror, and pulled 17 times the
model; now they pull it once, for a second copy in memory while both are open.

The PyTorch layer's shards were detached aliases, which kept a parameter's old memory alive after its `.data` was swapped. Rebinding for each call would examine every
tensor again. Instead the aliases point at an empty tensor between calls. That also replaced the publisher's guess at which tensors were temporary copies.

## Random fleets

A seeded test has up to four readers on each of three hosts follow, lag, skip and sleep, on a model of 16 MiB. Its first run found that one sleeper's whole read made other hosts take
in whole extents as owners: 4.5 MB beside a patch of 48 KB. That is mended. Two more things came from owners taking in what they don't want:

- A host that cuts for others receives up to twice what its readers tell. So the test compares `last_read` with the sockets only in rounds in which the host served nobody and
  had no new reader.
- A host that reads a version whole received up to twice its demand, in 2 of 6 seeds on a busy machine, against the aim of 1.1 times. On an idle one 40 seeds passed, probably since
  first reads were over before the roster came. The host took in the extents that it owned, which nobody else asked for. A whole read now has owners only if it began before
  the commit, and only for extents that were stored whole: that is when all hosts take them. The price is that hosts with unequal demands which start together on an existing version share nothing
  but through twins, as in 0.3.0. That was not the only cause, and may not have been the first: under load a host again received 27 MB for 17. It was the twin of a host whose laggard read an old version, and as its
  relay could begin to stage that version for nobody of its own. I inferred this from the fleet and the code, not from a trace. A relay now serves only what its own readers want, as an owner does, so a twin that starts late no longer helps an early one. A fleet that follows whole versions still trades the 1.1 for [its stores' links](owners.md#small-fleets).
