# A publish's values go through votes

## The problem

`merge_lora` gathered the adapter on the mesh's groups, and `quantize` reduced its maxima on the publisher's. Those collectives [had no timeout](bugs/merge-lora-publish-ignores-timeout-and-ctrl-c.md),
and [paired with a failed rank's next one](bugs/merge-lora-strands-ranks-when-one-fails.md).

## Options

They were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A vote before the collective | `quantize` had that. A signal or a pause [fits between the two](bugs/fp8-publish-interrupted-after-its-vote-kills-the-job.md). |
| The values in the ballots | Every rank gets every ballot, so HSDP's replicas multiply the bytes. |
| A private group for each dimension of a mesh | A rank that fails before it has seen its tensors doesn't know which groups to tell. |
| An all-reduce at the end of a round of the [private votes](private-votes.md) | Chosen. The round's thread makes it, so a caller can leave at any time. |

## What follows

- The only reduction is the maximum. A shard's bytes among zeros gather by it, with any number of replicas. Replicas that differ would give all ranks the same garbage, so each rank checks that its own bytes came back.
- Pipeline stages have different tensors, so the ranks go through the union of their lists. They exchange the lists only when one has changed.
- A subscriber's vote waits for a rank that has left to call again. A publisher's never does, so its votes carry a number, and the roll says which number each rank last left for good.
