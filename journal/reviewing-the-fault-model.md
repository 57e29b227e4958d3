# A review of the limits of the fault model

## The problem

Fifteen rows of the known issues were said to have no fix: they lie outside the fault model, or an operator has chosen them. "No fix" had been wrong before, as for [versions that were deleted in vain](a-backlog-keeps-its-room.md).
So a reviewer (a model) who had written none of the arguments tried to refute each. The question for each was whether one crash, pause or cut suffices with default settings, and whether any rule tells the bad run from a sound one.

Their expected failures were no evidence either. Many weren't strict, and all passed on any error, also on a rig that didn't start. Each is now a passing test of what happens, and of what still holds.

## The rows

None of these is fixed. They are in the [fault model](../docs/guarantees.md#the-fault-model).

| Limit | The attempt to refute it | Result | Test |
|---|---|---|---|
| Old disks pass for current ones | A counter outside the disk would show a snapshot. | Nothing outside is trusted to last: clocks and boot ids also change in a power cut. Copies on gVisor could be refused, but only with every restart there. | `test_a_cluster_that_is_restored_without_a_force_gives_a_number_again_only_from_snapshots`, `test_copies_out_of_reach_give_the_originals_numbers_only_if_they_are_disk_images`, `test_without_times_of_birth_or_handles_only_the_recipes_marks_tell_a_copy` |
| A force or a restore loses commits | The stores still have the bytes. | They have no layout, number or pins, and most voters are gone, which is more than one fault. The lost number isn't given again. | `test_a_force_loses_a_commit_that_its_survivor_never_got_and_passes_its_number`, `test_a_restore_onto_new_disks_leaps_but_stays_below_a_far_number_that_a_writer_chose` |
| A version that readers have is lost | One fault might do. | With one damaged copy it is saved. With two, the wait says `Lost`, and the reader's next version is exact. A rack is one fault, but nothing was acknowledged. | `test_a_version_that_a_reader_has_is_saved_unless_both_copies_are_damaged` |
| The check passes on unread damage | The check could read. | It would be out of date as it returned, and the damage and the loss are two faults. | `test_the_check_passes_on_damage_until_something_reads_it` |
| `--trust-disk` and memory durability | They might give wrong bytes, and not only lose some. | Both fail the read, and leave the arrays alone. | `test_a_trusted_disk_saves_a_version_on_damage_and_no_read_gives_wrong_bytes`, `test_a_version_in_memory_dies_with_both_its_stores_and_the_next_is_whole` |
| Lost voters answer behind a cut | A partition alone must give no wrong answer. | It also takes a force that calls a live majority lost. They give way when the cut ends. | `test_voters_that_were_called_lost_give_their_old_latest_until_the_cut_ends` |
| An import of two steps | One killed save is one fault. | That save is refused. It takes a copy that drops the times, or an overwrite in a bucket, and the files then equal a sound checkpoint's. Only hashes from the saver could tell, and no saver writes any. | `test_a_copy_without_the_files_times_is_imported_as_it_is` |
| The list counts mixed shared arrays | One killed reader suffices, and the mix lasts, so it isn't a confirmation that was merely overtaken. | **The argument was too short, and the limit stands for another reason.** Readers of one version write the same bytes, so a kill leaves the survivor's arrays whole. It takes a process that writes another version, and then only a wait for the older one is wrong. To notice, a reader would have to read the caller's memory between calls, which [crashed](bugs/roll-call-sums-memory-after-close.md). | `test_the_list_keeps_the_last_write_for_arrays_that_another_has_half_written` |
| A spill file fails in mid-apply: the mix, and the wait | One fault might do. | With the stores up, the read finishes from them. It takes both, and no read returns a mix. | `test_a_read_whose_version_is_lost_while_its_spill_file_fails_raises`, `test_a_spill_file_that_fails_after_its_check_holds_the_read_until_it_is_whole` |
| A death in the vote; a sticky balancer | The first takes one crash, and the second none. | No call gives a wrong answer in the first: the rank that can't know raises and has no version. In the second, the hidden replica exchanges no byte with the trainer. | `test_a_rank_that_cannot_learn_a_votes_outcome_raises_and_has_no_version`, `test_a_send_misses_a_replica_that_a_sticky_balancer_gives_only_to_others` |
| A caller's slips | They take no fault. | In each, torch's own call does the same with the same arguments. | `python/tests/torch_sync/test_open_edges.py`, `test_device_memory_that_is_mapped_twice_is_refused_unless_the_module_loads_it` |
| A node forges weights | Signed hashes would stop it. | **It has a fix, which is a feature:** a new stored format, and readers that pull whole chunks to check a slice. Nodes that lie were never among the faults. | `a_seal_catches_damage_but_not_bytes_that_were_made_to_match_it` |
| Three voters stall | Plain Raft goes on if one restarts while another is down. | It would lose a commit if that restart was from an old disk, which is among our faults. The stall ends by itself when the other returns. After a lost disk a force ends it, and nothing is lost. | The first two in `python/tests/faults/test_forgetful_voters.py` |
| Slurm's first host dies at the start | It takes one crash. | It costs an allocation's time, and no answer. Only Slurm runs on the other hosts then. | `test_a_job_that_loses_its_first_host_at_its_start_stays_empty_until_it_is_cancelled` |

The tests ran, and the attempts at other rules were argued and not built.
