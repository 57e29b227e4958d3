# Checking a record of calls

## The problem

The promises are about what clients are told and what is on the disks, so a test that asks the catalog proves little.
We needed one checker for a local run and for a real cluster, written without the product's code. All figures here
are from a 32-core machine that other builds kept at a load of 15 to 350.

## The promises, and the rule for each

The list was made afresh from the README, the pages under `docs/` and the faults that directed tests had found in
a release in which 30 minutes of random faults had found none. "Gap" marks what no rule or no fault reached then.

| Promise | Rule | Reached by |
|---|---|---|
| An acknowledged version is synced on two hosts, and survives one loss or a power cut of all | `copies` | `wipe`, `power-cut`, `power-cut-all` |
| Repair brings a copy back by itself, also under load | `progress`, within 90 s | `wipe`, `roll-back`, `flip-extents` |
| No last copy of a chunk is deleted | `copies`, `kept` | Gap: `flip-both` |
| A commit that was refused never happens; one that timed out may | `commits` | Every fault |
| A read gives one version's bytes | `bytes` | Every read |
| A read that fails leaves the arrays alone | `bytes` | Every read that fails |
| So does a cancelled read, and `reader.version` is right | `bytes` | Gap: the impatient readers |
| No version mixes launches | `commits`, `bytes` | Relaunches beside the old launch |
| Not even with a rank left from an earlier attempt under the same run name | The same | Gap: the load had killed such ranks |
| No version mixes steps after the documented recovery, or after a skip with `step=` | The same | Gap: the recovering trainer |
| Ranks that give `step=` get back in step; others are told how to | `errors`, `progress` | Gap: the same trainer |
| `latest` only grows, and commits are linearizable | `order` | Every fault |
| Also when a backup of a sole voter is restored, cut off or not | `order`, `kept`, `copies` | Gap: `old-backup`, `old-backup-cut` |
| No number names two contents, and no client's `latest` falls, after `force-majority` | `commits`, `order` | Gap: `force-majority` |
| `force-majority` loses only what the survivor lacked | `kept`, `order`, `copies` | Gap: the same |
| A fenced group commits nothing | `commits` | Relaunches |
| A fault delays or refuses, and blames no caller | `errors`, `crash` | Every fault |
| Work resumes once a fault is over | `progress` | Every fault |
| One broken link stops nobody | `progress`, during the fault | Gap: `broken-link`, `cut-link` |
| Changes of members work under load, and running processes learn of them | All, and `progress` during a crash | Gap: `replace-voter`, `regrow` |
| A true one-voter cluster restarts by itself | `progress` | Gap: `regrow` |
| A voter with an old, empty or damaged log catches up by itself | `order`, `progress` | `wipe`, `roll-back`, `flip-log` |
| A sound log is never called damaged | `errors` | Gap: `read-only-log` |
| `reshard up` survives one lost folder | `progress`, `copies` | Gap: `lose-up-folder` |
| A retained, pinned or held version stays; a deleted one stays deleted | `kept` | Holders and curators |
| A lapsed hold is taken again, or says that its version is gone | `kept` | Gap: the keepers, `cut-holders` |
| Space comes back | `freed` | The end of each run |
| Also that of copies that repair or `drain` moved | `freed` | Gap: `drain`. Removing every model had hidden them. |

Storing and sending changes added no call, but each of its rules guards one of those promises:

| Promise | Rule | Reached by |
|---|---|---|
| A copy is a whole chain on one store, with every ancestor synced | `copies` | Sparse steps, under `power-cut` and `power-cut-all` |
| Also when durability changes in mid-chain | `copies`, `kept` | The curator that switches it |
| A stored delta gives the bytes that were published | `copies`, `bytes` | Every survey rebuilds every state |
| An unchanged extent is a copy of its own | `copies` | Idle steps |
| `rm`, retention and aborted publishes free nothing that a listed version rests on | `copies`, `kept` | Curators, and the recovering trainer |
| A pin or a hold in mid-chain outlasts compaction | `kept`, `copies` | Curators and holders |
| Compaction loses nothing, wherever it is cut short | `copies` | Kills, power cuts and full disks that wait for a new base |
| Chains are compacted, and their space comes back | `freed`; the report shows the longest | Launches with no dense step |
| The survivor hands a chain to a new holder | `copies`, `progress` | `kill`, `wipe` and `roll-back`, under a steady load |
| A damaged base or delta is never served, and is repaired | `bytes`, `progress` | `flip-extents` |
| So are two chains that are damaged in different places | `copies` | `flip-both` |
| Stores turn a relaunched trainer's extents into exact deltas | `copies`, `bytes` | Launches that share a layout and most elements |
| Readers that skip, go backwards, restart, cast or meet a new layout get exact bytes | `bytes` | The readers' habits, and relaunches |
| So do those whose arrays were moved or overwritten, wholly or in one element | `bytes` | The nicking and the overwriting reader, and now and then all others |
| Staged versions can be applied in any order, and copied from | `bytes` | The juggling readers |
| A patch that fails or is cancelled has written nothing | `bytes` | Every read; the impatient readers nick their arrays first |
| A view that doesn't fit in memory is read, and so are its neighbours' | `bytes`, `progress` | The stager with 2 MiB |

These are still outside chaos:

| Promise | Why | Checked instead by |
|---|---|---|
| A Python call that is cancelled or gets Ctrl-C has written nothing, or returns | The clients are in Rust, where cancelling is dropping a future | The Python tests |
| Two builds agree on a plan's byte order | A run has one build | Golden files |
| `after=` after `rm` of the newest version | The order rule takes the end of a list for the latest, so curators spare the newest | Tests of the catalog |
| A refused `import` fences nobody; `export` mixes no versions | The load uses no files | The commands' tests |
| Bad inodes, locks across NFS clients, containers on one kernel | They need other mounts and hosts | Scenarios and the commands' tests |
| `status --check` fails when repair or the scrub is overdue | Chaos bounds repair, but doesn't judge that warning | Scenarios |
| No number is used twice by a model that was first made in the lapse of a forced majority | All of the load's models are older than any drill | Scenarios |
| Pins that move | The rule for pins relies on each name being used once | Tests of the catalog |
| No call *fails* during a change of members | Chaos allows timeouts and refusals at any time | `scripts/recipes`, the test of rolling restarts |
| A spill file that fails in mid-write sets `version` to `None` | Stagers' disks get no faults | Scenarios |
| A new durability applies from the next version on | The checker believes what `info` says of each version | The simulation |
| Live bases are scrubbed every 15 minutes | `flip-extents` ends with a restart, which scrubs at once | Nothing here |
| Ranks vote between the check and the write | Votes are in Python | The Python tests |
| Credentials, TLS, budgets and speed | They are no promises about faults | Their own tests, and the benchmark |

## Choices

**Recipes are drills, and overlap no other fault.** A recipe has many steps, each of which waits for the cluster, and a
random fault in the middle of one soon passes what is promised: three voters of which one is leaving and one is down.
So a drill starts on a healthy cluster, under the same load and checker. Drills get half of a long run's time. They
share the cluster with the random faults before and after them, so a backup may be restored many changes later.

**A forced majority has a lapse with two known ends.** Excusing everything before `force-majority` would have let it
lose anything. The drill notes the time, waits until the survivor lacks no entry, and only then lets it fall behind.
Only changes from that time until the old voters are gone may be forgotten. The voters that will be lost are drained
first, so no byte is lost with them, and a version that was pinned or held throughout must still be there. A number
that names two contents, and a client whose own `latest` falls, are never excused.

**A keeper has two holds, and a pin under one.** With a retention of two versions and a trainer that runs on, any version
is deleted as soon as its hold lapses, and "taken again" would never be tested. The pin keeps one version through the cut. It is
removed 15 s after the catalog is back in reach, and from then on only the hold can keep that version.

**Clients record checksums, and the checker makes the bytes again.** The alternative was for readers to compare in
place and record a verdict. That trusts the version's `meta`, and `get` returns none. Every element is a function of its
place, launch and step, so sparse steps need no state.

**Versions are found on the disks by content.** Mapping extents to tensors would need the planner, and mapping a
version to its publish would need the catalog. A sum over bytes that ignores their order needs neither: the sums of
a version's extents add up to that of its tensors. Order is checked by reads. The disks are surveyed between faults,
not only at the end, because repair would hide a version that was acknowledged with one copy.

**Chains are rebuilt, state by state.** The survey parses the files itself, and shares only the decoding of a delta with
the product. It checks every state against its own header, and the version's sum against bytes made afresh, so a wrong
decoder would show too. An idle step has the contents of the step before, so contents alone would let one version's files
stand in for another's. A version must therefore also have the publish's name, wherever some client was told it.

**Rot has an excuse of its own.** A store can't know that a base has rotted, and goes on taking deltas on it. So until
the repair, a newer version needs one sound chain and its delta on a second store. That is less than whole extents gave,
where each new version had two fresh copies, and it is the design's price. After a wipe or a roll-back there is no such excuse.

**The report says what it reached.** The first run of this load was on stores without chains. It had no violation, and
only its `UNREACHED` line showed that it had checked no chain, compaction or mirror.

**Linearizability needs no search.** Numbers are unique and only grow, so only one order is possible, and one sort
checks it. A run of 10 minutes has about 100,000 calls to order. We did not measure a general checker on that.
porcupine-rs was meant to be a second opinion in the unit tests, but it added 28 packages to the lock file, so the
second opinion is an exhaustive search of 20,000 small histories.

**Power cuts are real.** Each store has its own ext4 on a loop device, shut down without writing its journal. Killing
a process drops nothing, so it can't catch a missing sync. Nodes are frozen first, so that none can act on a file
system that has already stopped. With the sync taken out, a survey found a pinned version on no node.

**Only wall clocks jump.** Rust's timed waits give the kernel absolute monotonic times, so we expected a faked
monotonic clock to hang the process rather than test it, and did not try. A pause is a forward jump.

**Each voter is asked whether it leads.** Faults first found the leader with `status`, within 300 ms. But `status`
waits 1.5 s for a paused voter, and has no answer during an election, so those faults went to a random host just when
they would have overlapped with another. We ran both searches before each of 50 pauses, kills and partitions: `status`
found a leader 30 times, and asking the voters over their sockets 49 times, 45 of them within 2 ms.

**The parts of a load end together, through the cluster.** They share nothing else. The alternative was to let a
waiting reader fall back to the latest version when no newer one comes, but that could hide a wait that never wakes.

## What it found in the product

| Finding | How |
|---|---|
| A writer that was fenced while opening got `NotFound`, not `Conflict`. | Rule `errors`, once, in the first 200 s runs |
| A voter restored from before its wipe was refused for good, while its dead successor stayed a member. | Rule `progress`, in 3 runs, after 10 to 12 minutes each |
| `status --check` passed for up to 3 s after a store was wiped, while its old id still counted as alive. The recipe for a lost disk waits on that check, so it could lead to a second loss. | Rule `copies`, in the first survey that was taken as an operator would: as soon as the status was healthy. The local run waits for more than that, and had never seen it. |

All are fixed. No run of unmodified code has shown a wrong byte, a lost version or a stale `latest`.

The drills were built before the directed faults were mended, and first ran on the code that had them:

| Drill or client | What the record showed |
|---|---|
| `force-majority` | One number was two publishes, and a client's `latest` fell from 152 to 139. |
| `regrow` | With four of five voters up, the readers on the stagers had no success in 90 s. |
| `broken-link` | Nor had those of a host that was cut from the leader alone. |
| `flip-both` | An extent was on no node, and a retained version was "lost". |
| `drain` | The drained store kept its copy. A run of only kills, pauses and partitions showed the same. |
| `lose-up-folder` | `reshard up` was not ready after 90 s. |
| The recovering trainer | Versions mixed two steps within 3 s of the start, with no fault at all. |

Writing `regrow` showed that the recipe for removing a voter couldn't go from two to one: it stopped that voter first.
Lapsed holds, sound logs and old backups were first reached as mutants.

Once the faults were mended, the drills found nothing new. Two runs of 900 s, with five voters and with three, each had
every kind at least twice, and no violation in 39,755 versions and 183,840 reads.

On chains and patches, seven runs of 46 to 257 s had every kind between them: 122 faults, 18,274 versions, 115,221 reads
and no violation. The longest chain had 47 deltas. Only seven faults met a compaction, and spills came about six times a minute.

## On separate machines

The same 47 faults ran twice on 12 VMs, before and after the last fixes, and neither record had a violation. They found
nothing that the namespaces hadn't. What they taught was about clocks.

With `--skew-ms 0`, the first record had 5,285 violations. Two client machines had drifted from about 20 ms to about 50 ms
apart, and the record needed 48.3 ms of the 50 that we had allowed. No answer was stale on any one machine. We kept the limit, and
set the clocks before the second run: 0.6 ms apart at its start and 39.3 ms at its end. It had 1,629 violations at 0 ms on raw
times, and none once the measured drift was taken out.

Seven reads in the two runs were told that their version was lost. All were of the model with memory durability, just after
every store had lost power, which is what that setting gives up.

Reading the code found more than the faults did. In the same round, readers who hadn't written it found over a dozen bugs,
each then shown by a failing test. Several need a step that chaos never takes: `force-majority`, a restart with other roles, a
fork, or a change of protocol version. [The changelog](../CHANGELOG.md) lists them.

## What was wrong with the checker

| Mistake | How it showed | Change |
|---|---|---|
| One or two flipped bits per file, and a restart seconds later | The mutant that serves unchecked bytes survived | Up to 500 bits, and often a restart at once. It was then caught after 31 s. |
| Any shared memory counted as a leak | libfaketime maps 8,192 bytes | 16 KiB is allowed |
| With three voters, a log could be destroyed just after a restart of the others | The catalog stopped for good, as it is documented to | Such a round waits for recovery first |
| A voter's exit was excused only while its disk was full | One exited 0.2 s later | The exit is excused by its error, for 10 s |
| Packet noise used netem | The kernel had none | nftables rules |
| Nothing checked that `rm` and `unpin` last, or that retention deletes | Listing the documents' promises again, against the rules | Curators record the acknowledgement and ask again. Two new mutants are caught. |
| A part of `--load` left as soon as its own clients had succeeded | Two readers of another part stalled, waiting for a version after the last | The parts wait for each other |
| The recovering trainer had a replicated tensor | Replicas that differed refused each mixed publish, so no mix ever committed | Its model has no replicas |
| Two keepers could hold the same version | The mutant that never takes a hold again survived | One holds even numbers, and the other odd ones |
| `flip-both` drew its places at random | All six extents got a damaged header, and the mutant that deletes damaged files survived | Two of three extents are damaged in two chunks |
| A step had to have a lower number than the next, even after a forced majority | One violation in 6,861 versions: the survivor's last commit had taken a second number, as is documented | Its first number counts. Only a commit in the lapse may have two. |
| A version that was seen only by its number had to be a publish that nobody had heard of | One violation at the first number after a forced majority. Its record was not kept; a unit test gives the same message for a renumbered commit. | A commit of the lapse may be it too, until a newer publish has committed |
| The recovering trainer also ran in `--load` | The test of rolling restarts, which allows no failed call, met that trainer's own failures | It runs only in whole runs, and that test is as it was |
| A store that had a version without being its holder had leaked it | Both first runs on chains. In the one that we traced, the store held later versions that rest on it. | Such a copy may stay while a held chain needs it |
| A run that stalled at its start never surveyed the disks | The mutant that deletes a freed parent broke `kept` and `progress`, but not `copies` | A stall ends with a survey |
| Two mutants still applied, with fuzz, but inside other functions | The dry run passed, and neither compiled | They were made afresh |
| `--load` gave up if no voter was listening yet | All five parts exited when started together with the nodes | It waits 90 s |

## The record for release 0.7

A tester who had written none of the code (a model) recorded the Python clients on 10 to 13 hosts, with five voters. It found no loss and no wrong answer.
The record had five cores of a machine whose load was 50 to 200, so no time here is a measurement.

| Code | Runs | Calls | Commits | Exact reads | Launches | Faults |
|---|---|---|---|---|---|---|
| "Keep a stopping node's token until its socket has closed" | 21 | 596,042 | 24,642 | 152,184 | 405 | 304 |
| Just after "Make two tests as strict as they were", in a debug build | 11 | 254,357 | 10,723 | 65,712 | 229 | 145 |

The faults were of 69 kinds, and 84 promises were judged. The checker caught all 44 lies that were planted in one record, and all 43 in another.

| New path | Promise | Times reached |
|---|---|---|
| Claims | No earlier trainer commits after one, or opens a writer again. | 279 claims, 588 refusals |
| Cancelled streams | A read that is cut short changes no array, and harms no other on its connection. | 7,082 |
| Coded files | They decode to their seals, with a decoder that shares no code with the product, and two copies are the same. | 11,555 files in all looks at the disks |
| Chains on 0.6's | That release founds the cluster and trains. Its files then take new deltas, and are compacted into coded ones. | 3 runs; 586 and 106 such chains in those looks |
| Late saving | At most 32 versions are unsaved, and each has its new bytes on two hosts. The most was 32. | 1,621 met unsaved |
| `load` | It is exact, or leaves no version and writes nothing later. | 6,254. With 300 MB, 24 more failed half way, and 131 reads were exact. |
| Limping leaders | They are replaced within 25 s. | 15 of 15 |
| Far sites | Reads stay exact when half of the hosts go. | 5 |

### The alarms

| Alarm | Verdict |
|---|---|
| In one run, a store had 74 and then 76 deltas under a listed version, and at most 45 some seconds later. | Not proved. A holder folds its chain before it takes a 65th, but a stand-in takes a delta without looking at what it has. Held versions had kept an old chain there, which [such deltas can join](bugs/stand-in-keeps-a-run-of-deltas.md). No read was wrong. |
| `status --check` passed 2.5 s after silent damage. | [A limit of the fault model](bugs/check-passes-on-unread-damage.md) |
| It failed twice on a healthy cluster. | The rule's fault. A version that it was waiting for had been removed before it was saved. |
| Two waits of 2 s for saving timed out. | Those disks were too small on purpose, and `status` said so. |
| A trainer was replaced by nobody. | The rule's fault. Its successor was killed inside `claim`, so calls are now recorded before they are sent. |

### Three fixes that had no tester

| Fix | What was tried | Result |
|---|---|---|
| [A stopping node's token](bugs/stopping-node-strands-a-hold.md) | Readers ask for a hold just as their node stops, mostly with the leader. | 12 leases were stranded in 220 stops. After a second fix, none in 590. |
| [A pin that leaves a version twice](bugs/pin-that-moves-twice-fails-a-read.md) | The same from Python, with overwritten arrays | The read still failed. That is fixed. |
| [A long queue](bugs/long-queue-silences-a-rank.md) | Ranks stay for 60 s behind a queue of 3 to 12 s. In two runs the leader is then paused or killed. | All six groups committed. That of 0.6 ended. |
| [A slow owner](bugs/slow-owner-holds-up-a-whole-version.md) | Of six hosts, one or two slow down to a 25th, pause or die during a whole version. | Every read was exact. A healthy host took at most 7.1 s, and 3.5 s with no fault. |

### Tests that their own authors had changed

| Test | Verdict |
|---|---|
| The drill `flip-both` | As strict. In a coded file it flips a mantissa, which only a checksum finds. |
| `coded_and_mixed_pairs_mend_themselves_and_each_other` | As strict: it still wants one exact file, and has four more cases. |
| The compare's niceness, and the engines' cold start | Stricter |
| `announcements_stand_for_the_manifest_only_where_they_equal_it` | Weaker: a host could have asked for the whole manifest every time. It counts bytes again, now on the client's own connections. |
| SGLang's engine that has never had weights | Weaker: the first refused version could write unseen, and had the same weights as the later ones, which would have hidden their writes. Seven misfits come first again, and the eighth has other weights. |

This record has no archive, engines, `step:N` or `diff`. Its trainers were too fast for the five minutes after which a version is saved, and it doesn't count the bytes that cross to a far site.

## The last record for 0.7

Another tester (a model) repeated that record on the release wheel of 0f10f298, after the last fixes. It found no loss and no wrong answer. Nothing was run twice, and the machine's load was 20 to 175.

Eight runs had 181,009 calls, 7,471 commits, 47,032 exact reads and 155 launches, under 87 faults of 40 kinds. Beside them, 150 stops of nodes stranded none of 591 holds.
Under 12 more faults, 75 large reads were exact, and the 15 loads that failed half way broke no rule. Two of the eight runs had an alarm:

| Alarm | Verdict |
|---|---|
| After a force, a listed and saved version had an extent on no disk. | [A risk of a force](bugs/force-lacks-what-its-survivor-missed.md). The survivor had been cut off for 2 s. Meanwhile the version's last hold was closed, and retention deleted it: a list from then lacks it. The survivor missed that, so it listed the version again. `status` called it unreadable, and the recipe removes such versions. A second one came back the same way after its pin had moved, and its read raised `NotFound`. |
| A publish never got its outcome. | False. A trainer of 0.6 had been told to stop before the upgrade, and one rank had left. Such a client exits at its next timeout and records nothing, and this one was gone within 2.3 s. No client saw that publish. |

The script planted its lies while that record was still being written, which gave a third alarm. The whole record has none. In two whole records the checker caught 84 of 87 lies.
It missed an empty list of readers twice, both in a run's first 5 s, and the rule demands only readers that have been open for 2 s. The third lie dropped a reader from a wait, which goes unnoticed only if enough are left.

The rules that had been loosened for 0.7 hid nothing here. No chain of any kind passed 59 deltas, and `status --check` never needed the excuse of a removal.
The checker now allows a publish's `Conflict` to name a force, and each such text said only that the group or the claim had ended.

| Changed test | Verdict, from reading it |
|---|---|
| [The launcher waits for voters to catch up.](bugs/a-test-wipes-a-voter-while-another-starts.md) | The test's assertions are the same. It no longer wipes a voter during the founding by chance, and that stall is a limit of the fault model. Its later rounds are safe, since a new voter gets its seat only once it has caught up. |
| Repair's looks, with 8,000 gaps | Stricter: its bounds for each gap are the same, and the list now passes 4,096. |
| [The mutants' checks](full-run-of-mutants.md#the-run-for-07) | Stricter. But only the store's own tests now catch a store that serves damaged bytes, and chaos isn't shown to. |
| The chart's scheduler | As strict: no assertion or limit changed. |

This repeat had no three voters, three copies, full disks, memory durability, long silences of leases or planned rolling restarts. Nor had it the archive, spill files that fail, or the bound of five minutes on saving.
