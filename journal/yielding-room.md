# What yields its room to a publish

## The problem

A rank that was about to get `Full` made every silent lease and every version that waited for an archive yield, in all models. So a publish that could never fit
[deleted another team's versions](bugs/hopeless-publish-deletes-another-teams-due-versions.md), or [waited for its leases](bugs/another-teams-lease-delays-full.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Only the publisher's own models yield | Another team's dead bucket or vanished reader would stop a trainer. |
| Compare the version's size with the room | A sparse publish needs a small part of that, and would be refused though it fits. |
| Compare only the refused extent with the room | A publish that is far too large would take one model after another. |
| **Each rank says what it has yet to store, and the leader adds that up** | Both all of it and the refused extent must fit. |

The need is a lower bound and the room an upper one, so a publish that could fit is not refused. The catalog has no extent's length: a store frees at most 32 MiB for each extent, or the version's size, and twice that if there are deltas. Consecutive versions [share that](bugs/hopeless-publish-deletes-sparse-due-versions.md).
So a publish that misses narrowly can still make versions yield in vain.

The first rank to ask knows only its own part. The leader therefore waits until each rank has asked or closed, for 4 s at most. It then takes the publisher's model, the others of its credential, and the rest from the largest down,
until they could be enough. Nothing more yields for 5 s, since the stores report the freed room late.
