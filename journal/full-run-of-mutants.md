# A full run of the mutants

CI checks only that each patch in `testing/mutants/` applies. A run of `scripts/mutants` over all of them found mutants that their checks no longer caught.
It ran on 2b29800d, and 408 of 424 were caught. The machine was overloaded, and its disk was full for five minutes, so a check on real processes may have failed for that and not for its mutant.

## The survivors

Each test in the last column was seen to pass without its mutant and to fail with it. No mutant was deleted, and none still survives.

| Mutant | Why it survived | What catches it now |
|---|---|---|
| `chain-hand-over-unlisted` | Its scenario passes whether or not a fetched ancestor is listed. Probably a later repair order lists it. | `a_base_that_was_fetched_as_an_ancestor_is_listed_and_outlives_what_rested_on_it`, on a store alone |
| `returning-store-waits-for-a-pause` | Its story passes even if the repair gives way to syncs. | `only_a_repair_that_lacks_a_base_gives_way_to_a_sync`, on a paused clock |
| `far-askers-get-plain-bytes` | A keeper asks the stores for a far reader, so the reader's own request didn't matter. | `a_reader_at_another_site_needs_no_keeper_for_coded_bytes`, with `--no-relay` |
| `keeper-rebuilds-unchecked` | A keeper checks its bytes again when it serves them. The mutant only leaves damage unnoticed until a joiner needs the base. | `a_fold_that_meets_damage_has_the_base_fetched_again` |
| `sim-keeper-rebuilds-from-damage` | The same second check. | Its old check. The mutant now also seals the damaged bytes anew, so that they reach a reader. |
| `founder-formats-at-an-upgrade` | Isolated tests replaced `PYTHONPATH`, and so ran the installed package and not the mutant. | Its old check. Isolated tests keep the caller's path. |
| `keeper-serves-unchecked-pieces` | No later check covers a whole piece, but the test never had a damaged keeper serve one. A keeper that must first rebuild the version finds the damage then. | `a_piece_that_is_pulled_whole_has_no_damage`, in which a joiner now has the version rebuilt before the damage. Three other tests passed with the mutant and were dropped: damage between two reads of fingerprints, during one, and before a laggard's read across a dense version. |
| `partial-site-judged-at-once` | Its test starts all hosts at once, so few cuts cross before the keepers know of them all. | `hosts_that_start_after_the_commit_and_a_second_apart_take_one_copy`: 0.76 copies cross, and 1.27 with the mutant. One early host of four wasn't enough, so three of eight are early. |
| `chaos-acknowledge-one-copy` | Probably the second put, which the mutant doesn't wait for, still arrives before a survey. A pause only delays it. | Chaos with `--faults slow-disk,power-cut-all`: 21 violations in one run, and none in one without the mutant. The simulation's `every_promise_is_kept` catches it too. |
| `sim-mirror-trusts-the-origin` | A mirror is translated as its origin is, so only damage gives it other sums. The check before each copy from the mirror then finds that, and the mutant costs only a whole read. | `test_a_flip_in_a_mirror_that_moves_to_a_new_layout_costs_only_its_piece` |
| `upgrade-finishes-by-itself` | Since there is a second level, its test's cluster never had the first, so the mutant changed nothing there. | Its old check. The mutant now drops the guard at any level. |
| `stand-in-of-old-is-no-source` | Not known. Its story passes without that source. | `repair_asks_the_stand_in_of_the_version_before_too`, on the leader alone |
| `publish-without-a-step` | On an overloaded machine, 30 s of chaos gave no such commit, in two runs. | `one_ranks_publish_fails_and_the_trainer_carries_on`, which depends on no timing |
| `node-lets-go-of-a-lent-buffer` | Likewise, no buffer was reused under a paused reader. | `a_full_stager_refuses_and_evicts_nothing_that_is_held` |
| `chaos-retention-keeps-one-more` | It met the full disk. | Its old check, in another run |
| `sim-owner-takes-damaged-extent` | Owners and keepers check their bytes again when they serve them. A rescue doesn't, so the first check matters. | `an_extent_that_its_sender_has_damaged_is_refused` |

## Undoing a patch

Two patches, `label-retirement-is-ignored` and `saving-takes-a-pin-back`, reversed into the wrong place, so later mutants ran on a wrong tree.
The script now undoes a patch from copies of the files. Both patches also have more context.

## Stricter judges

- Chaos rejects any commit of ranks that gave no step, even if they happened to be in step.
- In the simulation, a version that waits for a rack may be called lost only after more faults than a saved version must survive.
- Damage that a machine's other files hide excuses a loss only if it hit a whole file that hasn't been written again.
