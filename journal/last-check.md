# The last independent check

## The problem

The [check before](check-of-racks-keepers-and-archive.md) left out followers, a finished upgrade and models over 8 MB. It also had no forced majority, memory durability or full disk beside the new features.
Since then, keepers' checks, the rebuilding of chains, the leader's watchers, spill files and quotas have changed. A model that wrote none of this read most of those changes, recorded Python clients on real processes under faults, and judged the records.

**No read gave a wrong byte, and no saved version was lost within the fault model.** One command gave a wrong answer, which is fixed.

## What ran

A *loaded run* has some 50 to 70 clients on three models, under random faults. A *walk* has 6 stores in 3 racks, 3 voters, 7 reader hosts at 3 sites, and 4 fake engines with a `reshard follow` each.
It plays one event at a time, and then readers and replicas must get the right bytes with no later publish to help. The walks' models had up to 128 MiB. The first walk had no engines, and three had one voter.

| Code | Kind | Runs | Faults or events | Commits | Reads compared | Engines' loads | Restores |
|---|---|---|---|---|---|---|---|
| edd8ea00 to a6b764c6 | Loaded: 237,572 calls | 10 | 151 | 8,249 | 62,263 | among the reads | 0 |
| The same | Walks | 15 | 684 | 2,322 | 8,039 | 5,452 | 11 |
| 83744dc3 and 9ad14f22 | Loaded: 291,284 calls | 9 | 96 | 10,438 | 89,318 | among the reads | 330 |
| The same | Walks | 8 | 446 | 1,588 | 5,447 | 3,432 | 17 |

9ad14f22 adds two small fixes to 83744dc3. Only one loaded run and one walk had them. Some of a walk's events do nothing, such as a second `finish`.
On 83744dc3, three more programs compared 2,732 reads of random views from spill files that were often damaged, 1,632 reads across relaunches with other layouts, and 16,576 answers of a leader that was putting calls off. All were right.

## The promises

| Promise | How it was judged | Outcome |
|---|---|---|
| An acknowledged version is on two hosts, in two racks, or on three stores. | A parser of our own reads the stopped stores' files. Stores and racks are wiped at the acknowledgement. Power cuts ran on the earlier code only. | Kept |
| A read is exact, and a failed one changes nothing. | Checksums against the trainer's, through keepers, far sites, spill files and false `assume=` | Kept |
| Uncommitted versions are invisible, `latest` only grows, and no number is reused. | The order of all calls | Kept |
| A fault only delays or refuses. | Every error's kind, and recovery after each fault | Kept |
| A held or pinned version stays, and the rest is freed. | Holders read throughout. Files and memory are counted at the end. | Kept |
| An unsaved version survives one fault, also on a stand-in. None is both saved and lost. | One holder misses deltas while another store is wiped. | Kept |
| `wait_applied` counts only readers that have the version. A team sees only its own models. | Each reader's own record, and forbidden calls | Kept |
| A replica loads exact bytes, catches up, and goes back only with its pin. | Each load's checksum, while engines, followers and nodes are killed | Kept |
| Replicas with `--max-paused 1` pause in turn. One that is empty, behind or without its follower is unready. | The times of the loads, and `/health` twice a second | Kept |
| Two releases work together. `--finish` passes once no old process is left, and old ones are then refused. | Nodes, trainers, readers and followers of both releases | **Broken**, and fixed |
| A force keeps what the survivor had, and numbers leap. A promoted commit is exact. | 76 forces in the walks, which parked 27 commits | Kept |
| Memory durability survives a clean stop, and a later version on disk survives a crash of all stores. | Both, the first with stand-ins | Kept |
| A full disk loses nothing. | A real ext4 is filled, and another store is then wiped. | Kept |
| An archived version restores bit for bit, repair uses it, and a sick bucket fails no publish. `rescue` commits the right bytes or nothing. | As in the check before, also on data of 0.4.0 | Kept |
| A quota lets a steady trainer go on, and its refusal commits and deletes nothing. | One more pin at the quota, also across an election | Kept |

The checkers caught all the lies that we planted in records: 39 in a loaded run's, and 13 in a walk's. The lie that was missed last time only shortened a wait, which needn't make it false. It now moves the wait before the version.

## What was found

[An upgrade couldn't be finished beside many clients](bugs/many-clients-block-an-upgrade.md), and live voters were said not to answer. Every walk had finished its upgrade, and so had the first loaded run. It showed only when we added three reader hosts for another reason.

Three alarms were documented limits:

- An engine died without a node, and the leader changed within 30 s. Its lease kept a removed, unreadable version, so `status --check` went on failing. The steps for a rescue now name `release`.
- With every copy of some bases spoiled, versions stayed unsaved for up to 70 s after the faults had ended.
- A restore called the archive damaged while the proxy garbled its downloads. The same version restored exactly afterwards.

The other alarms were our own mistakes. Two walks needed their only voter while it was down, two formatted a disk while the other holder was down, and one put two voters in a rack. One rule still expected writers to outlive a force.
One census took a restored copy for its original, since both have one run and step, and so found no files for 18 versions. All were of such runs, and eight were read exactly afterwards. The corrected census was clean, with another seed.

## The changed tests

| Test | Verdict |
|---|---|
| `rolling.rs` | It excuses a loss only if the error says that the version was removed, and the load had begun to remove that very version. That outcome is documented, and "both saved and lost" still fails. It also skips a torn last line. Otherwise as strict. |
| `a_keeper_that_waits_for_the_link_is_not_left_for_its_second` | **Narrower, since the rule changed.** It had one slow keeper, which is now left on purpose. It has two. New tests bound how often a lone one is left in vain. |
| `a_far_keeper_that_reaches_only_the_leader_holds_up_one_sync_at_most`, `damaged_bytes_are_never_served` | Stricter. The first is no longer an expected failure, and damage no longer makes a keeper forget its checks. |
| The leader's rig, in `resume` | It applies all proposals before any barrier. No assertion changed. |
| `bench.rs`, `every_request.rs`, `commits.rs`, `test_quantising.py` | As strict, or stricter |
| Nine refreshed mutants | They break the same rules. The keeper's now covers packed parcels alone, and a new one whole pieces. We read them, and didn't run them. |

## Not checked

Speed, and the real counts of ranks and hosts. Real engines, PyTorch, JAX and GPUs. Amazon's S3 and `hf://`. TLS. A real second release, since the next one is pretended.
Damage to a keeper's memory, which only the simulation causes. The pacing that begins with hundreds of nodes. Restored backups, and leases that yield or expire. Loaded runs with five voters, full disks or damaged files had only the earlier code.
