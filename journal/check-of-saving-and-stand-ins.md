# An independent check of saving, stand-ins and origins

## The problem

Committing before saving, the linear sum in the seal, stand-ins, filled snapshots and origins were built side by side, and their checkers were changed with them. This check had no part in any of that.
It looked for lost data, wrong answers and endless waits, above all where two of them meet.

## What was checked

The [record of real clients](record-check.md) kept its rules, with two copies due from the first news that a version is saved. It gained these:

- No version is both saved and lost, and a lost one stays hidden.
- Only a removal, or damage to every copy, loses a version.
- The files of a committed version, joined, outlive any one store.
- `status --check` passes only once the earlier commits are saved.
- A publish's pin has moved once its version is saved.
- Saving ends within 30 s without a fault. The guarantees name no such time.

Three launches in four waited only for commits, and six in ten took a new layout. New faults had one holder miss deltas while the other was killed, wiped or drained, or while the leader died.
Another spoiled every copy of some bases in silence. All runs used unoptimised builds on a busy machine.

| Method | Size | Result |
|---|---|---|
| Reading the changes against the guarantees | The leader, the catalog, the verifier, the writer and the reader's bridge | Three bugs |
| The record | 21 runs, 310 faults, 556,918 calls, 25,429 commits, 749 launches and 132,472 compared reads | No wrong byte and no undue loss. One bug, and one slow path. |
| Lies told in one record | 38 | The checker caught 37, and missed one about `wait_applied`. |
| Relaunches with added, grown, swapped and transposed tensors, and with removals, reverts and kills under the fill | 982 versions and 5,797 reads, 1,697 of them patched across a relaunch | No wrong byte |
| The simulation with stricter judges | The 100 default seeds, and 200 others | Nothing |

## What it found

- [A version was lost while its stand-in was only away](bugs/version-lost-while-its-stand-in-is-away.md), and an empty store could replace such a stand-in unasked.
- [The advice to unpin could delete a saved version](bugs/advice-to-unpin-deletes-a-saved-version.md).
- [A holder with a slow disk kept repair from replacing it](bugs/slow-holder-keeps-its-chain-busy.md).

Those are fixed. Two things stay as they are.

**Giving a version up is slow.** Each version needs a failed repair of its own, and each such repair tries every step of the chain. Under steady traffic one took up to 37 s, and a new leader begins again.
Versions were still unsaved over a minute after the last fault, which breaks the last rule above. They count towards the bound on unsaved versions meanwhile. The obvious cure is to stop at the first step that fails. But any later step may be whole in a file that has lost
its header, so that would trade a wait for a loss. A store could instead tell the leader which other versions the same attempt has ruled out.

**A `pin` with a reader's credential** first waits for the version, and so gets `NotFound` for a missing one, where it used to get `Denied`. It can still pin nothing. That [has since been fixed](bugs/lookup-comes-before-the-role.md).

## The replaced tests

| Change | Verdict |
|---|---|
| The simulation excused any loss once two machines had lost any file. | Too weak: a power cut with one model in memory excused all unsaved versions on disk. Both losses must now be on one chain of that version. |
| It didn't judge the freeing of an unsaved version's surplus copy. | Not needed. The old rule is back. |
| `discarded` and `reverted` wanted two good holders, and not all. | The same today, but weaker with a third copy. The old rules are back. |
| A superseded version could stay unsaved for ever. | Its writer would wait for ever. It must now be settled if the stores' files can give it. |
| Chaos wants two whole chains only from the acknowledgement on. | Right for the new promise. |
| The scenario of a lost version no longer ended with a healthy cluster. | That check is back. |
| The tests of relaunches, stand-ins and vLLM's engine | As strict or stricter. But vLLM's case "no room" has another loader now, so none in its table has the plain loader, layerwise, without room. |

## Wrong guesses

- Spoiling both files of a base lost no version in 14 tries, presumably since the stores mended them from memory. The fault now kills the stores too.
- The slow giving up looked at first like retries that starve the older versions. The logs showed steady progress.
- A closed hold seemed to stay. Its node had been killed, and the probe fell at the end of the 30 s after which a new leader frees such a hold.
- A worker that polled a pin with 10 ms got nothing in three runs. In the one that was measured the catalog's median answer took 19 ms, and the guide says to allow for it.
- `/readyz` passed for 7 s on a node that could hear but not send. It had probably heard the leader for the first 2 s. That wasn't confirmed.
