# A wait passed over a paused reader that nobody could speak for

This stays open for a silence of over an hour.

## Found by

The developers, from a tester's lead (a model).

## How it showed

A paused reader left the list of readers, so `wait_applied` without `count` returned while it had an old version. That happened 40 s after its node had died,
or, if it had no node, 40 s after a change of leader. A reader that was cut off for 40 s went the same way.

## Cause

The leader took 40 s of silence for death. A second cause showed only once that was fixed: the voters copied the list twice a second, so a new leader
never knew a reader that had only just opened.

## Fix

The rule is now [that of holds](../lapsed-holds.md#silence-is-not-death). A silent reader stays until it is known to be gone, an operator runs `release`, or an hour has passed.
So that ordinary deaths hold no wait up, a node gives each listed reader a [claim](paused-reader-whose-node-dies.md), and renews its id among those of the holds.

| What happens | How the leader learns of it |
|---|---|
| A reader ends, and its node runs | The node says so, as before. |
| A reader without a node ends | Its lifeline closes, as before. That is now opened before its first report, and a report that arrives after its end doesn't hide that. |
| A node and its readers end together | The node's lifeline closes with the last claim. A reader that runs on gives its claim up once it has reported by itself, and each gets a new one after a change of leader. |
| A reader ends while its node, or the whole cluster, is down | The node's next process leaves the claim out. |

A voter's call for the list now waits for a change, and a new reader's report is answered only once the voters have asked for the next revision. One that is
silent for a second is left out.

## Options that were not built

| Option | Why not |
|---|---|
| Each reader keeps a lifeline to every voter | It fails if the voters restart during the pause, and does nothing for a reader that is cut off. |
| The leader connects to a port of the reader's | Containers are often out of its reach, and a firewall's refusal looks like a death. |
| No limit on the silence | Each lost host would stop all waits until an operator acted. |

A wait with `count` was never wrong.

## Test

`python/tests/faults/test_paused_readers.py` and `crates/proto/tests/proto/fleets.rs`, where `a_reader_that_is_silent_for_over_an_hour_is_still_waited_for` is expected to fail.

## Cost

- A death that leaves no sign holds up waits without `count` for an hour, or until `reshard release MODEL`, where it was 40 to 60 s:
  - a host that crashes or is lost;
  - a reader without a node that ends while it has no lifeline to the leader, as during an election or while the cluster is down;
  - a node that ends for good together with its readers, if one of them was in another network namespace or the leader changes too.
- A listed reader with a node keeps one more descriptor and one empty file. Opening waits for the voters' copies, which is one round trip and at most one of the leader's ticks.
- Protocol 5. The voters keep their copy in a new file, `census`, and no longer read `readers`.

**How it ended.** No wait rests on the list any more: [the caller says whom to wait for](../whom-to-wait-for.md). `a_silent_reader_is_forgotten_but_still_waited_for_and_comes_back_if_it_lives` asserts that.
