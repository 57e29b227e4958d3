# Leaving a version that can't be read

## The problem

Two of five stores died while workers were in `fetch(after=4)`. Those that had resolved version 5 [waited for it for ever](bugs/reader-stuck-on-a-lost-version.md), while the others took every later version.
Stores that are away aren't lost, so no error came either.

## Options

| Option | Why not, or why |
|---|---|
| Move on whenever a newer version commits | A reader whose staging outlasts the gap between versions would never finish one. |
| Move on after a time | No time fits both a joiner of a large model and a small step. |
| Ask the leader whether the version can be read | Every slow reader would poll it, and it can't know that this host alone is cut off from two stores. |
| **Move on when one parcel has had no source for 3 s, and the selector means another version** | Chosen. A stuck pull already resolves its version again twice a second, and that answer has the newest number and the pins. So it costs no message, and nothing while a sync is well. |

The time is each parcel's own. Counted from a pull's first trouble, two unrelated blips would throw away a long pull.

## One path

The pull fails with `NotFound`, as it does for a lost version, or for one that was deleted after its hold had ended. Any `NotFound` after the hold makes a read that named no number resolve again.
If that gives the same version twice, a selector that waits goes on waiting, and tries it again every 30 s. Any other raises. Raising in a watch too would crash workers in the seconds between a loss and the next version.

- A fetch may also be stuck after staging, while it pulls what overwritten arrays lack. It moves on from there too. `staged.apply` doesn't, since its caller has been given the number.
- Ranks of a replica lack different pieces. They used to catch up with the highest version by its number. Now a rank that can't read it moves on and votes again, and the others follow it. The highest
  would be wrong in that second vote, since a pin may have moved back.
