# The journal

Each file here records one decision: the problem, the options with their numbers, what failed, and the choice. Entries are never deleted, so
an entry describes the code of its time. The [manual](../docs/internals/architecture.md) describes today's. The last column says where the two differ.

[`bugs/`](bugs/README.md) has one file for each bug, with its cause, its test and how it ended. Its index lists the open ones first.

A new decision needs a row here, and a test checks that. Update the last column of any entry that it replaces.

## Layouts and kernels

| Entry | Decision | Since then |
|---|---|---|
| [other-systems](other-systems.md) | Where torchstore's time goes, and which ideas come from other planners | |
| [layout-encoding](layout-encoding.md) | Tensors that are cut alike form one class, so a layout stores nothing for each box. | |
| [byte-order](byte-order.md) | Messages name the order of staged bytes by a hash of the plan. | |
| [copy-kernel](copy-kernel.md) | Copies go in tiles, and large ones are streamed past the cache. | |
| [where-the-cut-happens](where-the-cut-happens.md) | Sources cut narrow columns apart. Wider views are staged in the writer's order. | |
| [packed-dtypes](packed-dtypes.md) | Every dtype of safetensors is supported, and an FP4 element is a pair. | |

## Deltas

| Entry | Decision | Since then |
|---|---|---|
| [deltas](deltas.md) | Deltas were made between parcels, on each hop. | Superseded by [one-snapshot](one-snapshot.md), [chains](chains.md) and [cutting-deltas](cutting-deltas.md). The code is gone. |
| [delta-encoding](delta-encoding.md) | Sparse changes are Rice-coded gaps and steps. | |
| [dense-deltas](dense-deltas.md) | Dense changes are masks and layers, and an extent goes whole if its delta is over half of it. | |
| [cutting-deltas](cutting-deltas.md) | A delta is decoded once, and cut for all views by an index or a table. | [Owners](owners.md) do most of the cutting. |
| [linear-sums](linear-sums.md) | A linear sum modulo a prime checks a reader's arrays and a source's cuts. | |
| [sum-in-the-seal](sum-in-the-seal.md) | A store checks each arriving delta against a linear sum in its seal, which needs no base. | |

## Writers

| Entry | Decision | Since then |
|---|---|---|
| [commit-protocol](commit-protocol.md) | Only outcomes go through the log, and the leader is a state machine without I/O. | |
| [one-snapshot](one-snapshot.md) | A rank keeps one snapshot, and compares, encodes and proves each extent in one pass. | |
| [filling-the-snapshot](filling-the-snapshot.md) | A new writer reads the newest version into its snapshot, and then sends deltas. | |
| [origins](origins.md) | A new layout's chains begin with the old version, and readers check it by sums from the stores. | |
| [writer-memory](writer-memory.md) | The writer reaches its arrays and its snapshot through one trait. | |
| [launches](launches.md) | Rank 0 draws a launch's id, and steps never fall within a launch. | |
| [replaced-launches](replaced-launches.md) | A launch that a later one has replaced never opens again. | Superseded by [claim-then-load](claim-then-load.md). |
| [claim-then-load](claim-then-load.md) | A trainer claims its model before it loads, and every writer group carries the claim. | |
| [late-requests](late-requests.md) | A change counts only if its sender has heard from the catalog since the last one of that model. | |
| [closing](closing.md) | A store answers for every commit, unless its job has recovered from the failure. | |
| [reopening-in-step](reopening-in-step.md) | Reopened ranks were put in step by counting publishes, and launches were told apart by their environment. | Superseded by [launches](launches.md). The code is gone. |
| [replica-checksums](replica-checksums.md) | Every publish compares the replicas of a box. | |
| [reverting](reverting.md) | A revert is a second number for the same extents. | |

## Transfers

| Entry | Decision | Since then |
|---|---|---|
| [fan-out](fan-out.md) | Hosts relay in stripes, not along chains, with one request on each connection. | [Owners](owners.md) add a tier. |
| [patch-transport](patch-transport.md) | Stores cut a patch for each view, and one request takes many. | Its separate scheduler is gone: see [owners](owners.md) and [takeover](takeover.md). |
| [owners](owners.md) | One reader host takes each extent uncut, and cuts it for the others. | |
| [keepers](keepers.md) | Each site's reader hosts keep the model between them, by a table from the leader. | |
| [announcing-sooner](announcing-sooner.md) | Whole extents are announced sooner in a short publish to few hosts. | |
| [thin-links](thin-links.md) | Rosters stay inside a site, and a store gives each far site room of its own. | |
| [round-trips](round-trips.md) | Far hosts keep spare connections, and their courier calls in full. | |
| [coding-on-thin-links](coding-on-thin-links.md) | Whole bytes cross between sites as four Huffman-coded planes. | A [vector code](coding-whole-bytes.md) has replaced them for dense floats. |
| [coding-whole-bytes](coding-whole-bytes.md) | A vector code for exponents shortens whole bytes on every link, and pays for itself. | |
| [coding-on-disks](coding-on-disks.md) | A coded file's chunks lie at one stride, so parity, mending and spare files work as before. | |
| [spare-keepers](spare-keepers.md) | A far site keeps three copies, and the leader gives a slow keeper's buckets to its spares. | |
| [paused-node](paused-node.md) | A reader tells its paused node from a busy one by a short question. | |
| [catching-up](catching-up.md) | A store merges deltas for a far site, and subtracts two states that no deltas join. | |
| [takeover](takeover.md) | A host leaves a source only if that is far behind its peers. | |
| [one-transfer-layer](one-transfer-layer.md) | One type carries each call, one search asks several sources, and one rule says who is late. The writer's round has no I/O. | |
| [room-for-parcels](room-for-parcels.md) | A copied parcel has room in bytes until it has left, and half of the room is for first parcels. | |
| [one-connection-for-each-pair](one-connection-for-each-pair.md) | Calls are streams of one connection, with windows, ranks and a frame that cancels. | |
| [many-extents](many-extents.md) | A request names what its orders share once, and short patches share a message. The scheduler still works extent by extent. | |
| [each-change-once](each-change-once.md) | Views that overlap on a host are divided into strands, which their readers put together. | |
| [fixed-waits](fixed-waits.md) | A caller asks another voter whether a quiet leader has a successor, and a second courier backs the first. | |
| [scale](scale.md) | Large rosters are split, and couriers carry the leader's long answers. | Its figures are for the data path of 0.2. |
| [many-writers](many-writers.md) | A receipt or a log entry makes the leader look only at its own model. | |
| [only-changes](only-changes.md) | Heartbeats, rosters and tables carry only changes, idle renewals ride on heartbeats, and a node has one watch for all its models. | |
| [few-peers](few-peers.md) | The twin that relays a parcel asks its keeper or store for the others, and parts are even. | |
| [many-hosts](many-hosts.md) | No host's event scans the fleet, nodes pace their calls by its size, and an overloaded leader puts polls and joiners off. | |
| [bulk-threads](bulk-threads.md) | Bulk sockets run on Tokio, not on threads of their own. | |
| [scarce-places](scarce-places.md) | A paused trainer or a crowd can't take all of a node's places or descriptors. | |

## Readers

| Entry | Decision | Since then |
|---|---|---|
| [patching-in-place](patching-in-place.md) | Readers patch their own arrays, and use a mirror only where they must. | |
| [shared-memory](shared-memory.md) | Memory that others share is patched through a private copy. | |
| [assuming](assuming.md) | A reader may start from arrays that it didn't fill, once their hashes equal the stores'. | |
| [view-memory](view-memory.md) | The reader reaches its arrays through one trait. | |
| [reader-on-a-device](reader-on-a-device.md) | A GPU sums and patches its own tensors, by a few flat operations in torch. | |
| [writer-on-a-device](writer-on-a-device.md) | A GPU compares its own tensors with the snapshot, and only the changes come down. | |
| [many-tensors](many-tensors.md) | A call compares each tensor's fields with those that passed the last close look. | |
| [spill](spill.md) | A whole version that doesn't fit in memory goes through a file. | [sorted-spills](sorted-spills.md) changes its order and its checksums. |
| [sorted-spills](sorted-spills.md) | The node sorts each spilled parcel by view, and a reader reads only its own pages. | |
| [sums-of-cells](sums-of-cells.md) | The node sums each view's part of a staged parcel, and a reader checks only its own. | |
| [fused-pause](fused-pause.md) | One loop sums and patches, from lists that staging has decoded. | |
| [live-readers](live-readers.md) | A reader checks live weights while they serve, and its pause reads only the tensors that change. | |
| [straight-into-the-arrays](straight-into-the-arrays.md) | `load` pulls a first version a few pieces at a time, with no buffer. | |
| [a-reader-that-one-can-hold](a-reader-that-one-can-hold.md) | One task owns a reader's reads, whose rules have no I/O. A write never uses the network, and tells what it changed. | |
| [short-calls](short-calls.md) | A call that times out keeps its work for the next call. | Its overruns of the timeout are superseded by [watches](watches.md). |
| [polls-and-removals](polls-and-removals.md) | A poll asks whether its staged version has been removed, and so does work that waits for one. | |
| [watches](watches.md) | Calls with the same `after=` count as one, and none overruns its timeout. | Calls by number [count as one too](checking-launches-holds-and-watches.md#polls-by-number). |
| [moving-on](moving-on.md) | A read that named no number leaves a version that can't be read. | |
| [lapsed-holds](lapsed-holds.md) | A holder takes a lapsed hold again, and a cancelled read leaves one whole version. | The hour for every hold is superseded by [holds-and-leases](holds-and-leases.md). |
| [holds-and-leases](holds-and-leases.md) | `hold()` never expires, and a read in progress has a lease that can yield. | |
| [yielding-room](yielding-room.md) | Nothing yields to a publish that can't fit, and its own models yield first. | [Only leases](a-backlog-keeps-its-room.md) yield to a publish, and the trial placement is gone. |
| [a-backlog-keeps-its-room](a-backlog-keeps-its-room.md) | A version that waits for a bucket yields only to the repair of an acknowledged copy, and `plan` counts the backlog. | |
| [reviewing-the-fault-model](reviewing-the-fault-model.md) | Fifteen known issues are limits of the fault model, each with a passing test. | |
| [who-has-what](who-has-what.md) | The leader counts a reader only if it confirms during the call. | The voters' copies of the list are gone: see [whom-to-wait-for](whom-to-wait-for.md). |
| [whom-to-wait-for](whom-to-wait-for.md) | `wait_applied` needs `count` or `names`, and the list of readers is a hint. | |

## Stores

| Entry | Decision | Since then |
|---|---|---|
| [store-parts](store-parts.md) | The store is seven parts, each of which owns its state. | |
| [disk-writes](disk-writes.md) | Extents are written with direct I/O, into prepared files. | The other variants are only in the history. |
| [chains](chains.md) | Each delta is a file of its own that names its parent. | |
| [chain-length](chain-length.md) | A chain is compacted after 8 to 32 deltas. | |
| [room](room.md) | A store that is short of room compacts early. | |
| [upkeep-by-chain](upkeep-by-chain.md) | A store collects and takes stock only in the chains that have changed. | |
| [equal-bases](equal-bases.md) | The holders of a chain come to have the same base in the same form. | |
| [sticky-holders](sticky-holders.md) | An extent stays with the stores that have its chain. | A holder that fails gets a [stand-in](stand-ins.md). |
| [stand-ins](stand-ins.md) | Another store takes the delta of a holder that is away or late. | |
| [racks](racks.md) | Copies go to different racks. Saving waits for that and for a third copy, and the commit doesn't. | |
| [one-place-for-a-host](one-place-for-a-host.md) | The leader registers every store with its host's rack. | |
| [committing-in-two-racks](committing-in-two-racks.md) | A commit that waits for a second rack was tried, and not kept. | |
| [claims-on-pins](claims-on-pins.md) | A pin that must wait is logged at once, keeps its version, and ends earlier claims only when it is fulfilled. | |
| [returning-stores](returning-stores.md) | A store that was replaced regains its chains for the deltas that it lacks, and one that is drained gets stand-ins. | |
| [partners](partners.md) | A store shares extents with about eight others. | |
| [levelling](levelling.md) | Repair moves chains from full stores to empty ones. | |
| [lists-of-sources](lists-of-sources.md) | An extent has a list of up to four holders. | |
| [damage](damage.md) | A damaged file stays untouched, and damaged copies mend each other. | |
| [parity](parity.md) | Each file has parity, and a commit first checks the files below its delta. | |
| [committed-then-saved](committed-then-saved.md) | A version is committed before the stores read it back, and acknowledged after. | |
| [saving-when-it-is-due](saving-when-it-is-due.md) | Versions that nothing waits for share a pass, which also scrubs and compacts. Slow disks pace the trainer. | |
| [surplus-copies](surplus-copies.md) | A moved copy is freed by an order that any later repair voids. | |
| [freeing-on-proof](freeing-on-proof.md) | A store keeps the files below a gap in a chain. | |
| [background-share](background-share.md) | Repair and the scrub get a share of a busy store's time. | For repair, [giving-way](giving-way.md) |
| [archive](archive.md) | Stores upload the difference from the last archived version, under names that are hashes. | Its order of versions, by [archive-descent](archive-descent.md) |
| [repair-reads-every-series](repair-reads-every-series.md) | After a force or a restore, repair looks in the bucket before a version is called unreadable. | |
| [archive-descent](archive-descent.md) | The newest archived version follows from what each restore saw, and not from clocks. | Its pins, by [archived-pins](archived-pins.md) |
| [archived-pins](archived-pins.md) | Each series records its pins in objects of their own, and a change replaces those that its job had read. | |
| [a-force-stops-the-archives](a-force-stops-the-archives.md) | After a force, an archive goes on only at an operator's word, in a new series and from a new version. | |
| [giving-way](giving-way.md) | Repair pauses in mid-extent while a sync is in flight. | |
| [slow-disks](slow-disks.md) | A store times its own disk, and refuses work while that is slow. | |
| [slow-stores](slow-stores.md) | A slow stand-in is raced by another, and no chain is copied for it. | |

## The catalog and its voters

| Entry | Decision | Since then |
|---|---|---|
| [parts-of-a-voter](parts-of-a-voter.md) | A voter is one shared core, and a type for each rule. | |
| [ageing](ageing.md) | Pins are indexed, and small writes to the log go to a file of blocks. | |
| [leading-by-progress](leading-by-progress.md) | A leader steps down without waiting for its disk, and must carry large messages. | |
| [limping-leader](limping-leader.md) | Followers charge a leader only for the delay that the other voters do not share. | |
| [broken-links](broken-links.md) | Processes keep learning who the voters are, and any voter passes calls on. | |
| [voter-recovery](voter-recovery.md) | A voter treats every start as a possible rollback of its disk. | |
| [old-catalogs](old-catalogs.md) | Calls carry stamps, and stores bear witness against an old catalog. | |
| [named-reigns](named-reigns.md) | Each leader commits a random name, which stamps carry. | |
| [a-stores-word](a-stores-word.md) | Voters that have restarted together answer nothing until a store vouches for them. | |
| [one-id-one-process](one-id-one-process.md) | A voter's id counts at one address. | |
| [forced-majority](forced-majority.md) | Version numbers leap after a forced majority. | Its rule for the survivor's last entries is superseded by [parked-commits](parked-commits.md). |
| [parked-commits](parked-commits.md) | A forced majority parks the commits in doubt, for an operator to judge. | |
| [restoring](restoring.md) | A restore from copies alone founds a new cluster. | |

## Folders and machines

| Entry | Decision | Since then |
|---|---|---|
| [formatting](formatting.md) | Only `reshard format` makes a folder a store's or a voter's. | |
| [lost-folders](lost-folders.md) | A voter sets a damaged log aside, and keeps its id. | A lost folder waits to be [formatted](formatting.md), and `--voter-id` belongs to `format`. |
| [knowing-a-copy](knowing-a-copy.md) | Files' times of birth tell a copy, and a majority of copies waits. | Vouching and inode numbers are superseded by [formatting](formatting.md). |
| [machine-identity](machine-identity.md) | A host is named by its kernel, and a folder needs locks that work. | Stores [no longer fall back](bugs/gvisor-restart-is-a-copy.md) on the boot id. |

## Formats and security

| Entry | Decision | Since then |
|---|---|---|
| [tagged-wire](tagged-wire.md) | Messages and the catalog are CBOR with named fields, and errors have codes. | |
| [rolling-upgrades](rolling-upgrades.md) | An operator raises the feature level after a census of nodes and clients, and a pretended release tests that. | |
| [the-full-stop](the-full-stop.md) | Release 0.7 runs beside no earlier one, and its first leader raises the level. | |
| [catalog-format-2](catalog-format-2.md) | Each command has a format number, and old ones are converted on reading. | Superseded by [tagged-wire](tagged-wire.md). |
| [types-and-timeouts](types-and-timeouts.md) | Golden files sample every variant, and one table has the timeouts. | Its copies of the stored types are superseded by [tagged-wire](tagged-wire.md). |
| [credentials-and-tls](credentials-and-tls.md) | A credential is a key that the cluster has signed, and is checked offline. | |
| [tls-records](tls-records.md) | What TLS costs for each byte, and the record layer that lowered it. | |
| [scopes](scopes.md) | A credential's models are signed into it. | |
| [quotas](quotas.md) | A quota is on a credential's models, and counts each kept version at its whole size. | |
| [revocations](revocations.md) | Every reply carries a fingerprint of the revoked list. | |

## Python, PyTorch and engines

| Entry | Decision | Since then |
|---|---|---|
| [python-bindings](python-bindings.md) | Rust looks at every array again before each copy. It also covers threads and forks. | |
| [pytorch-adapters](pytorch-adapters.md) | How DTensors become boxes, and how a replica gets one version. | Votes are [private](private-votes.md), and dicts have [a plain rule](dicts-and-modules.md). |
| [loading-modules](loading-modules.md) | A module with load hooks is filled through `load_state_dict`. | |
| [dicts-and-modules](dicts-and-modules.md) | A dict means its own tensors, and what `state_dict()` returned is refused. | |
| [absent-ranks](absent-ranks.md) | Ranks met in the process group's store before a collective, so that timeouts held. | The meeting in the store is gone: votes use a [private group](private-votes.md). |
| [ranks-in-the-same-call](ranks-in-the-same-call.md) | Subscribers were paired by their order. | Superseded by [private-votes](private-votes.md), but for its section on mismatches. |
| [private-votes](private-votes.md) | Subscribers pair by name, and vote on a gloo group of their own. | |
| [publishing-through-votes](publishing-through-votes.md) | A LoRA's shards and FP8's maxima are exchanged within votes. | |
| [one-vote-for-replicas](one-vote-for-replicas.md) | One machine in Rust picks the version of a replica's ranks, over each framework's own exchange. | |
| [votes-in-jax](votes-in-jax.md) | JAX's processes vote in its key-value store, and the first verdict counts. | |
| [checkpoints](checkpoints.md) | The checkpoint back end saves in order, and gives what torch's files would. | |
| [seeing-a-save-begin](seeing-a-save-begin.md) | The checkpoint writer notices a save when torch tests its truth value. | |
| [checkpoint-names](checkpoint-names.md) | transformers' conversion of names is found by running it on stand-ins. | Megatron's table of names [is gone](megatron-bridge.md). |
| [megatron-bridge](megatron-bridge.md) | Bridge's own export is recorded for every tensor, and checked against its gathers. | |
| [checkpoint-folders](checkpoint-folders.md) | How `export` replaces a folder's checkpoint, and how `import` picks files. | An import fences only [by committing](bugs/import-fences-and-then-fails.md). |
| [object-storage](object-storage.md) | Uploads carry an MD5, and one loop repeats every request to S3. | |
| [streaming-imports](streaming-imports.md) | An import sweeps its files once, and a bucket follows the rules for folders. | |
| [exports-to-a-bucket](exports-to-a-bucket.md) | New shards come first, then the index, and the deletions last. | |
| [quantising](quantising.md) | Each rank quantises its own shards, and the ranks exchange the maxima of blocks that straddle them. | |
| [four-bits](four-bits.md) | The bits of compressed-tensors with any sharding, and a second scale that stays while it fits. | |
| [fp8-in-engines](fp8-in-engines.md) | A preset quantises only the language model, and connectors refuse loaders that drop scales. | |
| [asking-the-loader](asking-the-loader.md) | A publisher builds its config's model on the meta device, and judges every source by it. | |
| [hf-crate](hf-crate.md) | Import and export are a library, whose caller supplies the stop and the progress. | |
| [what-is-quantised](what-is-quantised.md) | A checkpoint has scales only where loaders take them, and a sweep of transformers' families checks that. | |
| [what-fits-an-engine](what-fits-an-engine.md) | An engine takes shapes and settings from its own config, and never from a version. | |
| [own-code-of-a-version](own-code-of-a-version.md) | An engine takes only remote code that its checkpoint has, and the trainer lists that code's defaults. | Superseded by [equal-settings](equal-settings.md). The code is gone. |
| [base-digests](base-digests.md) | An adapter's base is named by exact digests that add up over shards. | |
| [equal-settings](equal-settings.md) | A version's settings and code equal the engine's, or its operator allows them by name and value. | |
| [vllm-staging](vllm-staging.md) | A thread keeps host buffers at the newest version while vLLM serves. | [vllm-core](vllm-core.md) adds the engine's core, and [live-weights](live-weights.md) keeps those buffers only for the first version. |
| [live-weights](live-weights.md) | A recorded and checked load lets a reader patch an engine where it computes. | |
| [caches-of-weights](caches-of-weights.md) | Each load drops the tensors that a model has made while it served. A map that has failed isn't learned again. | |
| [outside-caches](outside-caches.md) | Connectors are allowed by a list, and a remote prefill carries its version. | |
| [cold-start](cold-start.md) | One command starts a replica from the store, which learns its map before its first version. | |
| [shuffled-shards](shuffled-shards.md) | A shard may split its box's axes, so shuffled experts need no second copy and no new kernel. | |
| [draft-models](draft-models.md) | A draft's MTP layers are one more step of the target's load, under the same map. | |
| [running-requests](running-requests.md) | Running requests recompute their KV cache, keep it or finish, and ranks ring their server when a version is staged. | |
| [rehearsed-loads](rehearsed-loads.md) | Where vLLM has no load plan, a rehearsal of its loader finds a rank's boxes. | |
| [sglang](sglang.md) | SGLang's HTTP server takes its ranks through an update in steps, and a rehearsal refuses what doesn't fit. | |
| [jax](jax.md) | A JAX worker patches host arrays, and makes a new tree from them. | |
| [adapter-slots](adapter-slots.md) | vLLM takes a version as an adapter's path, and its workers keep it in nameless files. | |
| [frozen-parts](frozen-parts.md) | A version names the modules that it leaves out, and a reload passes them over. | |
| [one-sequence](one-sequence.md) | Every load holds, asks the catalog and writes, and engines that share experts vote between their steps. | |
| [vllm-core](vllm-core.md) | vLLM's core sets the label, clears the caches, and serves while an update waits. | |
| [trl-and-verl](trl-and-verl.md) | Each adapter is a subclass that chooses reshard's engine for vLLM. | |
| [following](following.md) | A follower in Rust drives three routes that every engine's plugin serves, and the leader leases turns. | |
| [ready-on-evidence](ready-on-evidence.md) | A follower judges its replica by the history in the catalog, and silent ranks lose their turn and their readiness. | |
| [least-step](least-step.md) | The step travels with each label, and each part of an answer is checked against a request's least step. | |
| [engine-token](engine-token.md) | An engine takes updates only from holders of its token, which by default is in a private file. | |

## Operating

| Entry | Decision | Since then |
|---|---|---|
| [observability](observability.md) | Reports of slow hosts ride on heartbeats. | |
| [naming-by-step](naming-by-step.md) | `step:60` names a version, and the catalog resolves it. | |
| [diff](diff.md) | A diff adds up the steps of uncut deltas, and otherwise reads both versions in batches. | |
| [one-timeline](one-timeline.md) | A version's way to each replica's first token rides on the readers' reports, and the leader joins them when asked. | |
| [what-a-read-costs](what-a-read-costs.md) | Each reader counts the bytes that reach its view. | |
| [unknown-is-not-sound](unknown-is-not-sound.md) | The status has a third state, for a copy that no store has reported. | |
| [a-jobs-end](a-jobs-end.md) | A job's nodes end only at the job's word, and its folders go only once it is archived. | |
| [a-job-names-its-archive](a-job-names-its-archive.md) | A job that named no archive at its start can't be given one. | |
| [deploying](deploying.md) | Helm's founder formats only before any client has a credential, and a batch job's key follows from its secret. | |
| [installing](installing.md) | The wheel is linked with Zig, for glibc 2.28. | |
| [site-status](site-status.md) | A site's lag is that of the newest version that has reached it, and nodes count what crosses. | |

## Testing

| Entry | Decision | Since then |
|---|---|---|
| [simulation](simulation.md) | The simulation runs the real client and node on a virtual clock. | |
| [check-of-labels-and-recovery](check-of-labels-and-recovery.md) | An independent check of labels, forces, restores and the upgrade from 0.4.0, and of their tests. | |
| [check-of-saving-and-stand-ins](check-of-saving-and-stand-ins.md) | An independent check of saving, stand-ins and origins, and of their judges. | |
| [check-of-racks-keepers-and-archive](check-of-racks-keepers-and-archive.md) | An independent check of where racks, three copies, keepers, sites, upgrades and the archive meet, and of their tests. | |
| [last-check](last-check.md) | An independent record with followers, finished upgrades, forced majorities and quotas, and a review of the changed tests. | |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The fixes of 0.6 leave a sparse sync as quick as it was. | |
| [full-run-of-mutants](full-run-of-mutants.md) | The mutants that survived a run of all of them, why, and what catches each now. | |
| [check-of-release-0.7](check-of-release-0.7.md) | Real clusters of three releases are upgraded, and the tests of 0.6, the scripts of old bugs and a fresh clone are run. | |
| [record-check](record-check.md) | One checker, written apart from the product, judges a record of calls. | |
| [checking-the-last-fixes](checking-the-last-fixes.md) | An independent check of the upgrade's plain extents, infinities, stopping nodes, couriers and repair in 0.7. | |
| [check-of-the-transfer-layer](check-of-the-transfer-layer.md) | The record for 0.7, fills and rescues beside 0.6, and two figures of the simulation that were chance. | |
| [checking-streams-and-late-saving](checking-streams-and-late-saving.md) | An independent record of shared connections, late saving, overlapping views and `load`. | |
| [checking-coded-bytes](checking-coded-bytes.md) | An independent record of coded links and disks, first copies, spare keepers, steps, `diff` and the archive. | |
| [check-of-adapters-and-votes](check-of-adapters-and-votes.md) | What an independent check tried on dicts, votes, launches, adapters and vLLM, and what it found. | |
| [checking-launches-holds-and-watches](checking-launches-holds-and-watches.md) | An independent check tried to break the rules for launches, holds, waits, watches and imports. | |
| [testing-the-fixes-of-0.8](testing-the-fixes-of-0.8.md) | What independent testers ran and found before and after the fixes of 0.8, what they didn't run, and timings beside 0.7. | |
| [tests-that-fail-by-chance](tests-that-fail-by-chance.md) | The causes of the tests that failed now and then, and those that are still unexplained. | |
| [engine-record](engine-record.md) | An independent record of real vLLM and SGLang replicas under kills and pauses, with each token checked against its version. | |
| [slow-parts](slow-parts.md) | A seccomp filter makes disks slow or hung. | |
| [running-the-recipes](running-the-recipes.md) | A script runs the manual's recipes as they are written. | |
| [checks](checks.md) | A test that can't run says so, and fails in CI. | Its lanes are superseded by [quick checks](quick-checks.md). |
| [quick-checks](quick-checks.md) | Everything is built side by side, and then all tests run side by side, on one wheel. | The engines' tests [now come later](tests-on-a-stalling-disk.md#starvation-seen-again). |
| [checking-the-window](checking-the-window.md) | The checkers join the stores' files for an unsaved version, and want two whole chains from its acknowledgement on. | [A later check](check-of-saving-and-stand-ins.md) made the simulation's rules stricter. |
| [checking-the-fleet](checking-the-fleet.md) | An independent check of followers, FP8, frozen parts, adapters, `assume=` and JAX. | |
| [timing-the-saving](timing-the-saving.md) | The benchmark looks for a saving and doesn't wait for it, and reports by event. | |
| [benchmark-data](benchmark-data.md) | The benchmark's data follows from position and version, and looks like an optimiser's work. | |
| [workloads-for-fleets](workloads-for-fleets.md) | The benchmark keeps its rounds, and a workload says when a long read ends. | |
| [checking-sites-and-keepers](checking-sites-and-keepers.md) | An independent check of far sites, keepers and `assume=`, in the simulation and in chaos. | |
| [delay-line](delay-line.md) | Two TUN devices and a queue give a site its round trip, and hosts keep the default TCP settings. | |

## Measurements

[Performance](../docs/reference/performance.md) has the current figures.

| Entry | Subject | Since then |
|---|---|---|
| [earlier-measurements](earlier-measurements.md) | Releases 0.1 and 0.2 | That data path is gone. |
| [uncapped-speed](uncapped-speed.md) | Whole versions over loopback, against other systems | |
| [untuned-workloads](untuned-workloads.md) | Jobs of other shapes, and their worst gaps | [Owners](owners.md) narrowed the gap of `overlapping`. |
| [real-size](real-size.md) | The first runs of 140 GB, on 96 machines | Continued in [owners](owners.md). |
| [measurements-of-0.3](measurements-of-0.3.md) | Release 0.3 | It predates owners and dense deltas. |
| [measurements-of-0.4](measurements-of-0.4.md) | Release 0.4 beside the earlier ones, without reading back | |
| [sparse-deadline](sparse-deadline.md) | The last second of a sparse sync, and lost packets | |
| [tests-on-a-stalling-disk](tests-on-a-stalling-disk.md) | Two tests failed by chance, and only a disk that stalls often showed why. | |
| [syncs-on-one-machine](syncs-on-one-machine.md) | Each kind of fault at default settings, and the gain over a commit that read chains back | |
| [three-versions-in-turn](three-versions-in-turn.md) | The first working version, release 0.4.0 and the present code at default settings, and what became slower | |
| [measurements-of-0.7](measurements-of-0.7.md) | Release 0.7 in turn with 0.6, the first working version, gloo and Mooncake, against its goals | |
| [earlier-figures](earlier-figures.md) | What the manual's page of performance had before 0.7 | |
| [the-worst-sync](the-worst-sync.md) | 300 versions with faults at three sites. A far site leaves a quiet store, and a commit passes a silent rack by. | |
| [syncs-on-twelve-machines](syncs-on-twelve-machines.md) | Saving, stand-ins and relaunches with the real job's bytes on each host | |
| [quicker-fills](quicker-fills.md) | Saving gives way to a relaunched trainer's fill, and both read past the page cache | |
| [returns-on-twelve-machines](returns-on-twelve-machines.md) | Stores that get their chains back, and keepers, with the real job's bytes on each host | |
| [the-real-job](the-real-job.md) | 140 GB on 96 machines at default settings, with faults | |
| [first-version](first-version.md) | Large extents are announced with one copy, second copies give way to owners, and requests span several extents. | |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of the real job beside its limit, its tail, and what the machines do in it. | |
| [the-target](the-target.md) | A trillion parameters for 1,024 hosts: its counts as run, and its bytes on paper | |
| [near-the-roofline](near-the-roofline.md) | A sync uses the cores that a fast host has, and deltas are announced as they come. | |
| [timing-the-fleet](timing-the-fleet.md) | vLLM, FP8, adapters and SGLang beside their own reloads, and reshard beside three other systems. | |
| [work-for-each-change](work-for-each-change.md) | The writer derives old checksums and asks for memory ahead, and a store checks deltas within its cache. | The [fused loop](fused-writer.md) reads the old checksums again. |
| [fused-writer](fused-writer.md) | One loop copies, compares, checksums and sums a tile, and a sparse section is finished in the first-level cache. | |
| [early-announcements](early-announcements.md) | A long compare gives way to its deltas, the leader goes first, and a hold repeats no announcement. | |
| [diverged-steps](diverged-steps.md) | A `Publisher` refuses a NaN or a new infinity, and asks the newest version where it has no old bytes. | |
| [walking-wide-runs](walking-wide-runs.md) | The cutter walks through runs that have several changes, with no index. | |
| [what-the-rules-cost](what-the-rules-cost.md) | What the eight rules, the tagged wire and the moves cost together | |
| [what-the-fixes-cost](what-the-fixes-cost.md) | What the fixes of 0.4.0 cost together | The referee and the voters' copies of the list of readers are gone. |
