# Repair reads every series

## The problem

Repair took an extent from the archive only if the catalog listed its version as archived in the present series. After a force that list is wrong twice: the survivor
[may lack the last entries](bugs/recovery-recipe-marks-a-sound-archived-version-removed.md), and [the next series starts it anew](bugs/archive-set-after-a-force-ends-repair-from-it.md).

## The rule

The catalog trusts its list only for a series that runs. Any version that a stopped or ended series has reached may be there, and so may the original of a restored copy.
A manifest's name follows from the series, the number and the version, so the leader names those places and a store looks. A version is unreadable only once all have failed.

The catalog knows no URL but the present one. So the leader holds back a change of the URL, or `--no-archive`, while repair may still need that bucket for an extent.

## The options

These were weighed on paper.

| Option | Why not, or why |
|---|---|
| Keep each ended series' URL and archived numbers in the catalog | It takes a new feature level, so a cluster would lack the fix until `upgrade --finish`. It also leaves out what only the lost voters knew. |
| Refuse every new series while an archived version lacks a copy | The recovery's last step would wait minutes for repair, and nothing would be archived meanwhile. |
| `configure` gives `Conflict` for a sound version above the newest readable one | The recipe's `rm` comes before it. |
| A store lists the bucket, and finds the extent by its digest | It reads every manifest of the model for each extent. |
| The leader tries one place for each order | No field is added to the order, but each place that has nothing costs a round through repair's queue. |
| **The order lists the places** | Built. A store of 0.7.0 reads only the first, which is the surest. |

## What it costs

- A place that has nothing costs one request. An order has at most 64, and only if no store has a sound copy.
- After a force or a restore, a version with no copy stays `unknown` while the bucket doesn't answer.
- `unknown` now goes before `unreadable`, since the recipe waits for the first word to go. `status` still names each unreadable version at once.
