# A publish that one rank left out mixed two steps in every later version

## Found by

The documents admitted it, and an independent tester (a model) wrote a script that showed it.

## How it showed

Two ranks published after each step without `step=`, and one skipped step 3. Every later version was acknowledged, with
two steps in it.

## Cause

The k-th publish of every rank forms a version, and nothing else said which step a rank was at.

## Fix

A publish of several ranks must give `step` or `version`. The rank refuses it otherwise, before it copies anything, and
the error says what to add. The leader already compared both.

Most of [the rules for reopening](../reopening-in-step.md) counted calls in order to guess whether ranks without steps were
level. They are gone. What is left only decides whether a new group levels its ranks first.

A checkpoint has no step. Its ranks agree on each save and draw a run name for it, so it tells its writer that this one
publish is safe. The unruly trainer of chaos still runs launches without steps, which must commit nothing. The other
trainers of chaos, and some of the simulation's, give a constant step, so that comparing steps can't hide a mix from
their checks.

## Tried and rejected

| Option | Why not |
|---|---|
| A warning | The mix is still acknowledged. |
| Infer the step | Counts, times and contents all look the same for a rank that is slow and one that has skipped. |
| Have `Publisher` agree in a collective | A rank that leaves the call out leaves the collective out too, and meets the others a step later. |

## Test

`test_several_ranks_must_say_which_step_they_publish` in `python/tests/test_recovery.py`, and the mutant
`publish-without-a-step`. The tests of ranks that reopen without steps were replaced by these.

## Cost

Programs that followed the old documents must add `step=`. A step that never changes gives no protection. The opening's
message is shorter.
