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

## The run for 0.7

The patches had been cut to those of the five promises and of the rules, and moved with the crates. Most had never run in their new form. All 261 ran on 3f404b18, and one newer mutant on a later commit.
At first 252 were caught. No survivor showed a fault in the product, and none was deleted. Each was caught after the change in the last column.

| Mutant | Why it survived | What changed |
|---|---|---|
| `returned-staged-stays-a-lease` | **A gap.** The simulation and Python both name a tenure themselves, so nothing tested the one that Rust's `Reader::stage` chooses. | The new scenario `a_staged_version_is_only_leased_if_its_caller_says_so` |
| `rule-a-dicts-towers-are-quantised` | **A gap.** The test's model has two lists of blocks beside its language model, and the mutant lets only a single tower pass. | The test also tries a single tower. |
| `stream-passes-its-window` | Its test waited for ever for the connection to end. | The test fails after a minute. |
| `sim-free-surplus-unchecked` | Its check was 1,000 seeds, which we stopped after nine minutes. So it may not be a survivor. | It is now `surplus-is-freed-unchecked`, and a test of the leader alone catches it. |
| `chaos-serve-damaged-bytes` | A minute of chaos made only five flips, and no reader got wrong bytes. Whether the scrub came first or a later check caught them is not known. | It is now `store-serves-damaged-bytes`. Four of the store's tests catch it, and depend on no timing. |
| `saving-waits-for-a-dead-writer` | It was harmless. The leader also forgets a writer that has ended, and saves an unknown writer's versions at once. | It removes both rules. |
| `keeper-serves-unchecked-pieces` | A move had put it on the same line in another branch. There the whole extent goes to a host that checks its seal. | It is back on the pieces. |
| `reader-writes-before-pulling` | It applied, and no longer compiled. | It uses the new names. |
| `reader-trusts-its-cells` | Its Python test failed, but it had no `Expect` line, so the script looked for Rust's words. | It has the line, and so has `live-reader-trusts-its-check`. The dry run now refuses such a patch. |

The checks weren't run without their mutants here. That rests on CI, except for chaos, whose checks each name the rule that must be broken.

### What it cost

It took about 85 minutes, on 8 cores and for the last quarter on 14, in three lanes that each kept a tree and built incrementally. A driver with the rule of `scripts/mutants` ran them.

| Check | One mutant, on about three cores |
|---|---|
| A crate's own tests | 2 to 70 s |
| A scenario | 15 s for a change in the client, and up to 200 s for one in a crate below it |
| Chaos | 50 to 370 s |
| The simulation's 100 seeds | 40 to 500 s, since all seeds run even after one has failed |

We had expected compiling to take most of the time. With incremental builds, the simulations took as much. For the last third of their mutants we therefore ended each at its first expected failure, which took 6 to 77 s.
