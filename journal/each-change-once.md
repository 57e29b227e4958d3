# A host gets each change once

## The problem

A host asked for one cut for each of its views, and only views with equal stencils shared one. But a rank's stencil has all that it takes of an extent. So eight ranks that each hold one tensor whole,
beside their own slice of another, have eight stencils, and the first tensor's changes came eight times. With half of a model replicated, the host received 4.5 times what was published.
Attention in a mixture of experts has that shape, and so do adapters. The roofline is the delta itself, since the host wants all of it.

## Options

| Option | Bytes on the link | Work | Outcome |
|---|---|---|---|
| The host takes the delta uncut, and cuts it itself | The whole delta | Every host decodes and encodes all that its readers get | Not built. It only pays for a host that wants most of each extent. |
| The source cuts for the host's demand, and the host cuts that again for each view | Once | [14 ns for each change](cutting-deltas.md#for-each-view-or-for-each-host) that a reader gets, on every host | Not built. A fast link carries a change in under 2 ns, so this would slow a sync. The reader's check would also rest on a sum from its own host. |
| Stencils share their equal pieces | Once for equal boxes only | None | Not built. It misses rows beside columns, and two replicas that are cut differently. |
| **Disjoint strands, which the reader puts together** | Once | The reader copies each decoded change once more | Built |

## Strands

The node lays its views' boxes over each other, in the tensors' own coordinates. All cells that the same views want make one *strand*, which is an ordinary stencil. So sources, relays, keepers and notices are unchanged.
A source now cuts a replicated tensor once, and hosts that differ only in their slices share that cut.

A view takes all of a strand or none of it. The strand's *place* is a second stencil, which would take it from the view's packed bytes. The node hands a reader the places and the strands' cuts in one string of bytes,
and never decodes them. The one function that decodes cuts lays the strands' runs in the view's order, and gives the same list and layers as a plain cut would. So no kernel of the reader has changed.

- **The check is the same.** Sums are linear, so the values that the source gave the strands add up to the view's. The reader takes its own sum where it would put each change, so a wrong place fails that.
  The places must fill the piece exactly, which catches a lost strand. Each value has the hop between the two digests, so the reader expects that once for each strand.
- **Whole pieces** come as strands too, and the node puts those together. It checks the parcel after it has made the message's checksum, as before.
- **Disjoint views cost the same in a sync.** They get their own stencils. Planning compares the boxes of each block once for each layout, and looks at single tensors only where two boxes overlap.
- **Any overlap is woven.** I first meant to ask for a least share of the extent. But an adapter is a small share of the bytes and all of the changes.
- Views that cross in over 262,144 runs of one extent, or need over 256 strands, get a cut each as before. The reader's work follows the runs, and so does its memory.

## Figures

Eight ranks on one host, with 40 tensors whole on each and 40 in columns. 2% changes in each version.

| | Received over published |
|---|---|
| Before | 4.50, 4.50 |
| With strands | 1.02, 1.01 |

The rest is each cut's count and sum, and the messages.

With a fifth of a model of 105 MB replicated on eight ranks, the old and the new code ran twice in turn, on a busy machine. Times are processor milliseconds in a sync.

| Changed | | Received over published | The stager | All readers |
|---|---|---|---|---|
| 2% | Before | 1.40 | 16, 18 | 102, 111 |
| | With strands | 1.00 | 18, 17 | 112, 104 |
| 20% | Before | 1.40 | 33, 29 | 151, 144 |
| | With strands | 1.00 | 29, 30 | 160, 151 |

So readers may pay 5% for a dense step, whose masks they copy once more. That is on loopback, where the saved bytes gain nothing.
