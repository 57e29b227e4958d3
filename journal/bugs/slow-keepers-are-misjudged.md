# The leader passed sound keepers over, and took a slow one back

## Found by

`two_far_keepers_limp_by_degrees` on other seeds, with each host's verdicts printed. On one seed a change crossed 1.29 times, in the sync after two keepers had been found slow.

## How it showed

- On each of four seeds, one or two of twelve sound keepers were passed over for five minutes, before any fault. They kept no spare copies, and used up the quarter that may be passed over.
- On one seed ten hosts called two keepers slow, and one of the two was still a keeper in the next sync.

Every read was right.

## Cause

The false verdicts came from one whole version. That fills every link, so some keeper is last by half a second, and its spare is sometimes quicker.
My first guess was that one host had erred, and that two witnesses would do. But up to three agreed.

The leader forgot a verdict as soon as the keeper's heartbeats paused for 3 s, which a slow link can cause. Hosts tell only new verdicts, so it never heard that one again.
I found this by reading, and showed it in the leader's test. I didn't see the pause itself in that seed.

## Fix

A verdict from whole versions goes to the leader only the second time in a row. The host itself acts on the first, as before. A verdict lasts for its five minutes, unless the keeper restarts.

The worst sync of that story crossed 1.29 times on 29 seeds before, and 1.20 times on 12 seeds now. A sync of patches can still blame a sound keeper.

These are the first four syncs after keepers fall to a tenth of their links, over the undisturbed one, on one seed. The crossings include what the slow hosts fetch for themselves.

| Slow keepers of twelve | Time before | Now | Crossings before | Now |
|---|---|---|---|---|
| 3 | 8.1, 1.0, 1.0, 1.2 | 1.6, 1.0, 1.0, 0.9 | 2.1, 1.3, 1.0, 1.0 | 1.2, 1.3, 1.3, 1.2 |
| 5 | 12.0, 5.4, 2.7, 1.1 | **5.9**, 1.3, 0.9, 1.1 | 3.3, 1.9, 1.4, 1.5 | **2.6**, 1.3, 1.2, 1.2 |

## Tests

`one_whole_version_proves_no_keeper_slow_to_the_leader` in `crates/transfer/src/schedule/far/tests.rs`, and `a_slow_keeper_that_was_silent_is_passed_over_until_it_restarts` in `crates/leader/src/keepers/tests.rs`.
