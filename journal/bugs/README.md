# Bugs

Each file has one bug, with its cause, its test and how it ended. `scripts/index-bugs` writes this page.

## Open

The [known issues](../../docs/known-issues.md) say what to do about each.

- [Paused readers hold up their neighbours on the host](a-paused-reader-stops-its-neighbours-on-the-host.md)
- [A host that names two racks counts as a second rack behind a full trail](disputed-host-is-a-second-rack-behind-a-full-trail.md)
- [Engines rounded a layer that stays plain for its shape](engines-round-a-layer-that-stays-plain-for-its-shape.md)
- [A first version passed a weight that had overflowed](first-version-passes-an-overflow.md)
- [A hold without a claim outlives its close](hold-without-a-claim-outlives-its-close.md)
- [A killed export left a prefix with neither checkpoint](killed-export-leaves-no-checkpoint-in-the-bucket.md)
- [Killed exports and jobs left parts, locks and folders](killed-exports-and-jobs-leave-files.md)
- [`version` named a version for shared arrays that held a mix](killed-reader-leaves-shared-arrays-mixed.md)
- [Open: a fleet of 1,000 hosts has a slow sync now and then](large-fleet-has-slow-syncs.md)
- [A reader that joined late keeps a rolled-back frozen part](late-reader-keeps-a-rolled-back-frozen-part.md)
- [A late wait takes a whole pass](late-wait-takes-a-pass.md)
- [`load` makes the node fill a whole buffer](load-makes-the-node-fill-a-whole-buffer.md)
- [`load` sends whole bytes uncoded](load-sends-whole-bytes-uncoded.md)
- [A long first load counts as a failure](long-first-load-counts-as-a-failure.md)
- [A model with a mask couldn't publish after a lost version](masked-model-cannot-publish-after-a-lost-version.md)
- [A store stays down after another node has taken its old address](node-stays-out-after-its-old-ip-is-reused.md)
- [Parity misses a run of a 32nd of the file](parity-misses-a-run-of-a-32nd-of-the-file.md)
- [A pass outlasts its pace, and one publish waits for the rest](pass-outlasts-its-pace.md)
- [A publish copies a full holder's chains](publish-copies-a-full-holders-chains.md)
- [Races on a choked link outlast the publish](races-on-a-choked-link-outlast-the-publish.md)
- [A rank that dies in the vote can leave the survivors on two versions](rank-dies-in-the-vote.md)
- [A read gets `Full` while its node has no free file](read-gets-full-while-its-node-has-no-files.md)
- [Repair gives way at each failed step of a chain](repair-gives-way-at-each-failed-step.md)
- [Repair under steady syncs leaves one copy for long](repair-under-steady-syncs-leaves-one-copy-for-long.md)
- [A read at a restless far site takes over 6 s](restless-far-site-reads-slowly.md)
- [A resumed run that doesn't claim is refused only at its first save](resumed-run-without-a-claim-loses-its-steps.md)
- [`revoke` passes over a node whose own credential is revoked](revoke-passes-over-a-node-whose-own-credential-is-revoked.md)
- [`after=` refused a trainer's own last save, and a pickle vouched for an early load](save-after-the-trainers-own-save-is-refused.md)
- [A second limp among three voters lasts longer](second-limp-of-three-voters-lasts-longer.md)
- [SGLang drops the scales of Llama's FP8 blocks](sglang-drops-llamas-block-scales.md)
- [SGLang fails to load some families' quantised exports](sglang-fails-on-some-families-quantised-exports.md)
- [SGLang refuses every FP8 version on Ampere](sglang-refuses-every-fp8-version-on-ampere.md)
- [A very short `stage` can leave a lasting hold](short-stage-poll-holds-for-good.md)
- [One slow disk delays a large step](slow-disk-delays-a-large-step.md)
- [A slow far host stalls its site's other models](slow-far-host-stalls-its-sites-other-models.md)
- [A slow host makes its healthy twin's reads fail with `Full`](slow-host-makes-its-healthy-twin-full.md)
- [A stager's upgrade strands a dead worker's hold](stagers-upgrade-strands-a-dead-workers-hold.md)
- [A stand-in keeps a whole run of deltas](stand-in-keeps-a-run-of-deltas.md)
- [Behind a sticky balancer, a send returned while other replicas kept old weights](sticky-balancer-hides-replicas.md)
- [`store_as` locks out a worker whose target is a dict](store-as-locks-out-a-worker-whose-target-is-a-dict.md)
- [A store that slows by degrees stops the trainer](store-that-slows-by-degrees-stops-the-trainer.md)
- [Open: the real job doesn't always sync within 10 s](sync-misses-ten-seconds.md)
- [The syncs after a lost disk are slow](syncs-after-a-lost-disk-are-slow.md)
- [With two stores, a trainer's one broken link stops its commits](trainers-one-broken-link-stops-commits-on-two-stores.md)
- [Under FSDP, TRL's walk neither merges nor dequantises](trl-under-fsdp-neither-merges-nor-dequantises.md)
- [Two of three voters once gave no answer after a Slurm job lost its first host](two-of-three-voters-once-gave-no-answer.md)
- [`version` is stale after another reader of the process has filled its array](version-is-stale-after-another-reader-in-the-process.md)
- [A version without a config is judged by its tensors](version-without-a-config-is-judged-by-its-tensors.md)
- [A weight that is overwritten after its check stays wrong](weight-overwritten-after-its-check-stays-wrong.md)

## Limits

These lie outside the [fault model](../../docs/guarantees.md#the-fault-model).

- [`status --check` passes on damage that nobody has read](check-passes-on-unread-damage.md)
- [A majority of copied voters passed for a cluster that has moved](copied-majority-passes-for-a-move.md)
- [A copy passes for the original where no birth was noted](copy-without-births-passes-for-the-original.md)
- [A dict target runs no load hooks](dict-target-runs-no-load-hooks.md)
- [The export of an adapter that was folded into its base loaded as another model](folded-adapters-export-is-another-model.md)
- [A force lacks the commits, pins and holds that its survivor never got](force-lacks-what-its-survivor-missed.md)
- [An import committed shards of two steps](import-mixes-two-checkpoints-during-save-pretrained.md)
- [A Slurm job that loses its first host at its start keeps the others](job-that-loses-its-first-host-at-its-start-stays.md)
- [The kept folders of a job that had lost a host didn't start](kept-folders-of-a-job-that-lost-a-host-do-not-start.md)
- [A spill file that failed in mid-write left mixed arrays](large-spill-fails-with-no-store.md)
- [Voters that were called lost still answer behind a cut](lost-voters-answer-behind-a-cut.md)
- [Memory that is mapped twice passed behind a custom planner, and on a device](mapped-twice-behind-a-planner.md)
- [A node can forge weights](node-can-forge-weights.md)
- [`--trust-disk` saves on damage, and a version in memory dies with its stores](options-that-give-up-safety.md)
- [A force or a restore falls below numbers that no node remembers](restore-falls-below-unseen-numbers.md)
- [Restoring every node gave numbers again](restoring-every-node-reuses-numbers.md)
- [A sole voter's disk takes the catalog with it](sole-voters-disk-takes-the-catalog.md)
- [The fault tests steered around a stall of three voters](stall-of-three-voters.md)
- [A tensor that torch made over another's memory hides that the other has moved](tensor-over-a-moved-tensor.md)
- [Two voters with old disks gave other bytes under one number](two-old-disks-reuse-a-number.md)
- [A version that readers have is lost before it is saved](version-that-readers-have-is-lost.md)

## Closed

Each file says how it ended.

- [A publish after a moved pin stalled the model's changes](a-publish-after-a-moved-pin-stalls-the-models-changes.md)
- [A keeper's stale base stalls joiners](a-stale-base-stalls-joiners.md)
- [A store's record could have any credential revoked](a-stores-record-revokes-any-credential.md)
- [A test wipes a voter while another is still starting](a-test-wipes-a-voter-while-another-starts.md)
- [After `abandon` at a launch's first step, no publish worked](abandon-at-first-step-bricks-launch.md)
- [A delta was acknowledged on a base with a wrong bit](ack-on-damaged-base.md)
- [A delta was acknowledged on a base that had been deleted](acknowledged-on-a-lost-base.md)
- [An adapter's config that is edited after its layers were made](adapter-config-edited-after-its-layers.md)
- [An adapter was fetched into a model that scales it otherwise](adapter-fetched-at-another-scale.md)
- [An adapter left out buffers that training had changed](adapter-leaves-out-batch-norms-that-training-changed.md)
- [An adapter of another base was still fetched](adapter-of-another-base-is-still-fetched.md)
- [vLLM took an adapter whose base had another default](adapter-of-code-with-another-default-passes.md)
- [An adapter was published over another that was merged](adapter-published-over-another-merged-one.md)
- [An adapter that returned after a folder's answered from that one's KV cache](adapter-that-returns-after-a-folders-answers-from-its-kv.md)
- [vLLM answered from an old adapter's KV cache when a new cluster gave the same number](adapter-with-the-same-number-answers-from-old-kv.md)
- [An adapter's export named a base that is another model](adapters-export-names-a-base-that-is-another-model.md)
- [The advice to unpin could delete a saved version](advice-to-unpin-deletes-a-saved-version.md)
- [Every voter gave way, and none led](all-voters-give-way.md)
- [An allowance covered an adapter on any base](allowance-covers-an-adapter-on-any-base.md)
- [vLLM loaded a removed version that `init_info` had named](announced-version-loads-after-its-removal.md)
- [Another team's lease delays `Full`](another-teams-lease-delays-full.md)
- [A gateway's page passes for an empty archive](any-200-page-is-an-empty-archive.md)
- [Any host could load any model into a vLLM in development mode](any-host-loads-any-model-into-a-dev-mode-vllm.md)
- [`apply` waited behind another thread's `apply` without a limit](apply-overruns-its-timeout.md)
- [`archive ls` showed stale pins](archive-ls-shows-stale-pins.md)
- [Setting the archive after a force ended repair from it](archive-set-after-a-force-ends-repair-from-it.md)
- [A new series moved a recorded pin back](archive-set-again-moves-a-recorded-pin-back.md)
- [An archive that was set again got a pin before its version](archive-set-again-records-a-pin-before-its-version.md)
- [The archive stopped behind the leader's broken link](archive-stops-behind-the-leaders-broken-link.md)
- [The archive stopped on a server without conditional writes](archive-stops-on-a-server-without-conditional-writes.md)
- [`assume=` blocked a reader's start for ten minutes](assume-of-an-unreadable-version-blocks-the-readers-start.md)
- [A sync during an asynchronous save lost both](async-save-breaks-send-weights.md)
- [`async_save` lost the attributes that make a tensor a shard](async-save-drops-shard-attributes.md)
- [An `async_save` to reshard during one to disk lost both](async-save-meets-another-writers.md)
- [An asynchronous checkpoint had the next step's `meta`](async-save-takes-later-meta.md)
- [An empty folder replaced the last backup](backup-recipe-passes-on-an-empty-folder.md)
- [The guide's backup missed a folder on a data disk](backup-recipes-on-a-data-disk.md)
- [Two recipes for backups came to a dead end](backup-recipes-stop-short.md)
- [A backup's marks stopped the upgrade of a cluster that had gone back](backups-marks-stop-the-upgrade-of-a-cluster-that-went-back.md)
- [One rank's bad `meta` left the others waiting in a save](bad-meta-on-one-rank-stalls-save.md)
- [A beam search had wrong spans](beam-search-has-wrong-spans.md)
- [A blink of full disks lost an intact version](blink-of-full-disks-loses-a-version.md)
- [Two followers set sound logs aside](blink-sets-two-logs-aside.md)
- [One unread log stopped the whole cluster](blocked-log-stops-cluster.md)
- [A burst of changes was refused](burst-of-changes-is-refused.md)
- [A busy host starves the compare](busy-host-starves-the-compare.md)
- [Leases ran out in the leader's own queue](busy-leader-deletes-held-version.md)
- [A busy link was taken for a wrong MTU](busy-link-deposes-leaders.md)
- [With cached plans, a save's result named a later save's version](cached-plan-gives-a-save-a-later-saves-version.md)
- [One new key stopped all saves under plan caching](cached-plans-stop-saves.md)
- [Calls to a host that was cut off failed one at a time](calls-to-a-cut-off-host-fail-one-at-a-time.md)
- [A cancelled job waits out its grace for a stray helper](cancel-waits-for-a-stray-helper.md)
- [A cancelled job's command got no SIGTERM under `proctrack/cgroup`](cancelled-command-gets-no-sigterm.md)
- [A cancelled rank left the others in the vote](cancelled-fetch-strands-replica.md)
- [`scancel` deleted versions that weren't uploaded](cancelled-job-deletes-saved-versions.md)
- [A job deleted the versions that were saved during `job finish`](cancelled-job-deletes-versions-saved-during-finish.md)
- [A loop of cancelled reads never gets a version](cancelled-polls-starve.md)
- [A chain grew past 64 deltas](chain-passes-64-deltas.md)
- [A changed base is missed if loading adds or drops the base model's prefix](changed-base-is-missed-if-loading-moves-the-prefix.md)
- [The version after a revert was compared with the wrong one](changed-fraction-after-a-revert.md)
- [A run of chaos ran out of time on a starved machine](chaos-ran-out-of-time-on-a-starved-machine.md)
- [Chaos waited for a version in memory that was lost](chaos-waits-for-a-lost-memory-version.md)
- [The check exited with 6 without a quorum](check-exits-6-without-a-quorum.md)
- [The check passed just after an election](check-passes-after-leader-change.md)
- [`status --check` passes for a version that was lost during its wait](check-passes-for-a-version-lost-in-its-wait.md)
- [The check passed while a restored store lacked the newest versions](check-passes-on-restored-store.md)
- [Repair wrote to the disk that failed every read](check-passes-on-unreadable-disk.md)
- [A dead process's inventory counted for the next](check-passes-while-killed-store-starts.md)
- [A voter that ran no Raft was called up](check-passes-without-a-voter.md)
- [A checkpoint was saved without its planner's own data](checkpoint-drops-a-planners-own-data.md)
- [A checkpoint's id on an older version isn't resumed](checkpoint-id-on-an-older-version-is-not-resumed.md)
- [A checkpoint loaded scrambled into packed weights of tensor parallelism](checkpoint-loads-scrambled-into-packed-tensor-parallel-weights.md)
- [A planner that reuses a buffer had every tensor saved with the last one's values](checkpoint-mixes-items-of-a-planner-that-reuses-a-buffer.md)
- [A gpt-oss was published without its experts](checkpoint-names-lose-tensors.md)
- [A checkpoint's number as text restarted training](checkpoint-number-as-text-restarts-training.md)
- [A trainer that loaded in another process saved over its successor](claim-after-a-load-in-another-process-saves-over-the-successor.md)
- [A claim returned before the last trainer's pin had moved](claim-returns-before-the-last-pin-moves.md)
- [A clean stop dropped versions in memory after one passing error](clean-stop-gives-up-at-one-error.md)
- [A store's clean stop was cut short](clean-stop-is-cut-short.md)
- [A clean stop filled the disk with the deltas of deleted versions](clean-stop-saves-dead-deltas-first.md)
- [A clean stop saves uncommitted bytes first](clean-stop-saves-uncommitted-bytes-first.md)
- [A cleaned runtime folder ends a live hold](cleaned-runtime-folder-ends-a-live-hold.md)
- [`close()` in an exit handler succeeded with no version](close-at-exit-returns-without-the-commit.md)
- [`store.close()` killed the last asynchronous checkpoint](close-drops-a-running-async-save.md)
- [`close` hung behind a publish that was waiting](close-hangs-behind-a-waiting-publish.md)
- [`store.close()` didn't wait for the save of a copied writer](close-misses-a-copied-writers-save.md)
- [`close` returned although the last version never committed](close-returns-without-the-commit.md)
- [A closed `Staged` stays held after its node dies](closed-stage-stays-held-after-its-node-dies.md)
- [A cold start leaves a draft from another checkpoint with random weights](cold-start-leaves-a-draft-random.md)
- [A cold start's map misses a step that depends on signs](cold-starts-map-misses-a-step-that-depends-on-signs.md)
- [A full or hung `/tmp` stopped every read through a node](commits-full-tmp-stops-the-nodes-reads.md)
- [One sick disk stopped a revert, and delayed every sparse commit](commits-slow-disk-blocks-reverts.md)
- [Two machines of one image ended each other's holds](commits-vms-share-a-holder.md)
- [Compacted copies didn't mend each other](compacted-copies-do-not-mend-each-other.md)
- [Compaction overdrew the disk budget](compaction-overdraws-the-disk-budget.md)
- [An engine refuses a version whose own class computes a default](computed-default-of-own-code-is-refused.md)
- [`connect` timed out beside a voter that had come up](connect-waits-on-a-vanished-voter.md)
- [Containers missed absent disks whose mount points were on the system's disk](container-absent-disk-missed.md)
- [Founders with one id made several clusters](copied-init-folder-founds-several-clusters.md)
- [Two damaged copies didn't mend each other](copies-dont-mend-each-other.md)
- [A copy and a snapshot together lose a commit](copies-one-copy-and-one-snapshot.md)
- [A copy of a running voter was refused as damaged](copy-of-a-running-voter-is-damaged.md)
- [One fault of 30 s deleted a running reader's version](core-hold-lost.md)
- [A version was called lost while other stores had its holders' addresses](core-reused-addresses-call-versions-lost.md)
- [On CPUs, vLLM answered wrongly or died after an update of a mixture of experts](cpu-experts-answer-wrongly-after-update.md)
- [A credential outlives its use](credential-outlives-its-use.md)
- [Two scenarios of crowds failed on a busy machine](crowds-fail-on-a-busy-machine.md)
- [Ctrl-C before the swap still replaced the checkpoint](ctrl-c-replaces-checkpoint.md)
- [A cut between vLLM's front end and its core left a serving replica unlisted](cut-between-front-end-and-core-ends-the-session.md)
- [A cut-off keeper hides its failures](cut-off-keeper-hides-its-failures.md)
- [A test of the quarantine could fail under load](cut-short-probe-counts-as-damage.md)
- [A stream that a rollback has cut looks finished to Anthropic's client](cut-stream-looks-finished.md)
- [A delta inherited silent damage beyond its base's parity](damage-beyond-parity-is-inherited.md)
- [One damaged copy of a pinned version stopped the next job](damaged-copy-of-a-pin-stops-the-next-job.md)
- [A bit flipped on an `http://` connection was imported](damaged-download-is-imported.md)
- [Damaged files were freed for replacements that were never read back](damaged-files-are-freed-for-an-unread-replacement.md)
- [A damaged log on a full disk loses its label](damaged-log-on-a-full-disk-loses-its-label.md)
- [Each new reader was given the same damaged spill file](damaged-spill-fails-every-new-reader.md)
- [Mending a spill file needed room for two](damaged-spill-file-needs-room-for-two.md)
- [A data-parallel server counted as several replicas](data-parallel-replica-counts-twice.md)
- [A dead bucket stops saving on full disks](dead-bucket-stops-saving-on-full-disks.md)
- [A dead trainer fenced the launch that replaced it](dead-clients-open-fences-later-launch.md)
- [A dead disk counted as a holder](dead-disk-passes-check-and-confirms-revert.md)
- [A dead holder's hold outlives an election](dead-holders-hold-outlives-an-election.md)
- [A dead holder's hold stayed once its node had gone and the leader had changed](dead-holders-hold-stays-after-its-node-has-gone.md)
- [A dead node's late renewal ended its successor's hold](dead-nodes-renewal-ends-its-successors-hold.md)
- [A dead rank's opening ended a launch that was still gathering](dead-opening-ends-a-gathering-launch.md)
- [A dead process's removal deleted its successor's saved versions](dead-process-removes-its-successors-versions.md)
- [A half version stayed for an hour if its leader died with it](dead-publish-outlives-its-leader.md)
- [Readers that ended with their node held up waits for an hour](dead-readers-hold-waits.md)
- [A module's load code stopped running once a slice of it had died](dead-slice-silences-load-code.md)
- [A dead store's heartbeat undid its removal](dead-stores-heartbeat-undoes-remove-node.md)
- [A dead trainer's claim locked its successor out](dead-trainers-claim-locks-its-successor-out.md)
- [A dead trainer's late opening fenced an import](dead-trainers-opening-fences-an-import.md)
- [A dead trainer's opening took a claimed model](dead-trainers-opening-takes-a-claimed-model.md)
- [A dead trainer's publish replaced a rollback](dead-trainers-publish-replaces-a-rollback.md)
- [The death of a tunnel deleted a live reader's version](dead-tunnel-deletes-held-version.md)
- [A wrapper that was gone refused a dict of parameters](dead-wrapper-refuses-a-dict.md)
- [A deep sleep loses the scales of vLLM's KV cache](deep-sleep-loses-the-caches-scales.md)
- [torch's stager saved wrong values](default-stager-saves-wrong-values.md)
- [The status said that every version could be read when one couldn't](degraded-while-unreadable.md)
- [Deleting the series that mark a removal forks the archive](deleted-marks-fork-the-archive.md)
- [A node whose socket was deleted could no longer reach itself](deleted-socket-stops-a-node.md)
- [Deleting an old series rolls training back](deleting-an-old-series-rolls-training-back.md)
- [A delta is lost though another store has its base](delta-is-lost-though-its-base-has-moved.md)
- [A version is lost though a store has its base in quarantine](delta-is-lost-though-its-base-is-in-quarantine.md)
- [No store checked a delta against its seal before the commit](delta-is-not-checked-against-its-seal.md)
- [Two damaged copies of a delta lost a byte that lay in good blocks of neither](deltas-out-of-line.md)
- [Four faults in the deployment examples](deploy-examples.md)
- [A replaced leader with a hung disk went on leading](deposed-leader-with-hung-disk-loses-holds.md)
- [Faults on an accelerator's paths](device-paths.md)
- [A dict that two modules could have given ran the wrong one's load hooks](dict-of-two-modules-runs-no-hook.md)
- [A `state_dict()` as the target ran no load hook](dict-target-skips-load-hooks.md)
- [`merge_lora` published a disabled adapter in a tied head](disabled-lora-stays-in-tied-head.md)
- [A job resumes a commit that was discarded](discarded-commit-is-resumed.md)
- [A disk that failed under a spill file left the arrays part old and part new](disk-fails-while-spill-is-applied.md)
- [A version on disk got its second copy in memory](disk-version-repaired-into-memory.md)
- [A store that was once displaced stayed so](displaced-for-good.md)
- [A view that came through DLPack hid that its tensor had moved](dlpack-view-of-moved-tensor.md)
- [Two hosts with Docker's address made two launches look like one](docker-bridge-joins-two-launches.md)
- [A doomed version waits minutes for `Lost`](doomed-version-waits-minutes-for-lost.md)
- [Under load, doomed versions are lost one at a time](doomed-versions-are-lost-one-at-a-time.md)
- [A drain counted on a dead store](drain-counts-a-dead-store.md)
- [A drain moved acknowledged versions into one rack](drain-moves-saved-versions-into-one-rack.md)
- [A drain with ample room was refused after one publish](drain-refused-after-a-single-publish.md)
- [Draining one of the last two stores stopped all publishing](drain-stops-publishing.md)
- [`drain` succeeded though a version that it waited for was lost](drain-succeeds-though-its-version-is-lost.md)
- [A drain that couldn't fit was accepted, and stopped publishing](drain-that-cannot-fit-is-accepted.md)
- [A drain without room stops publishing](drain-without-room-stops-publishing.md)
- [A version committed on two drained stores](drained-stores-get-a-commit.md)
- [A fetch filled copies of DTensors](dtensor-copies-are-filled.md)
- [An engine answered from random weights before its first version](dummy-engine-answers-before-its-first-version.md)
- [A replica without a checkpoint cropped a wider version](dummy-replica-crops-a-wider-version.md)
- [A dummy start keeps random scales for the KV cache](dummy-start-keeps-random-cache-scales.md)
- [After a dummy start, vLLM served a version that lacked the head's bias](dummy-vllm-misses-no-heads-bias.md)
- [A request with an adapter's earlier path gets the later version](earlier-adapter-path-gets-the-later-version.md)
- [A slow move of a pin undoes a later call](earlier-pin-move-undoes-a-later-one.md)
- [Python's errors quoted a URL's secret](edges-give-other-errors.md)
- [Small departures from the stated limits](edges-of-limits.md)
- [Each election put repair off by 20 s](elections-put-off-repair.md)
- [An engine ignored a RoPE setting that only one config had](engine-ignores-a-rope-setting-that-one-config-lacks.md)
- [An engine ignored a setting that remote code passes on as keywords](engine-ignores-a-setting-passed-as-keywords.md)
- [An engine ignored a setting that a version's own code reads plainly](engine-ignores-a-setting-that-the-versions-code-reads.md)
- [An engine refused a config that computes alike](engine-refuses-a-config-that-computes-alike.md)
- [An engine refused its own checkpoint's `auto_map`](engine-refuses-its-own-auto-map.md)
- [An engine refused a model that was loaded from its own checkpoint](engine-refuses-its-own-checkpoints-code.md)
- [An engine served a version with a setting that its own config lacked](engine-serves-a-config-that-only-the-version-has.md)
- [An engine served a version with another config](engine-serves-a-version-with-another-config.md)
- [An engine with only its node's socket loaded no version](engine-with-only-its-nodes-socket-loads-nothing.md)
- [Engines on recent GPUs quantised FP8 blocks again](engines-quantise-fp8-blocks-again.md)
- [Enrolling a host again dropped its settings](enroll-again-drops-settings.md)
- [`enroll` succeeded though its node stayed out](enroll-again-succeeds-and-leaves-the-node-out.md)
- [`enroll voter` succeeded for a host that would never vote](enroll-of-a-removed-voter-succeeds.md)
- [An exit aborted while a daemon thread logged](exit-aborts-while-a-daemon-thread-logs.md)
- [A node exited with log lines unwritten](exit-drops-queued-log-lines.md)
- [An export aborts its own upload of 171 bytes](export-aborts-its-own-upload-of-171-bytes.md)
- [An export that was cut off blocked the next](export-again-is-refused-after-a-cut-off-swap.md)
- [An export deleted an adapter that its user had saved](export-deletes-a-users-own-adapter.md)
- [An export deleted a checkpoint that its user had saved](export-deletes-a-users-own-checkpoint.md)
- [An export deleted a part of the folder's tokenizer](export-deletes-the-folders-tokenizer.md)
- [An export gave a running loader shards of two versions](export-gives-loader-a-mix.md)
- [An export had an adapter's edited config](export-has-an-edited-adapter-config.md)
- [An export left an earlier version's small files](export-keeps-other-versions-files.md)
- [An export lacked the model's own code](export-lacks-the-models-own-code.md)
- [An export left weights that other loaders prefer](export-leaves-weights-that-loaders-prefer.md)
- [An export refused a bucket's single file that had no index](export-no-longer-replaces-an-uploaded-checkpoint.md)
- [A file named `Icon\r` cost a bucket its checkpoint](export-of-an-odd-file-name-destroys-the-buckets-checkpoint.md)
- [An export overwrote an index with tensors](export-overwrites-an-index.md)
- [An exported adapter blocks the merged model's export](export-refuses-its-own-earlier-adapter.md)
- [An export stops a trainer that just fits its quota](export-stops-a-trainer-that-just-fits-its-quota.md)
- [An export that just missed a lock exited with 3](export-that-just-misses-a-lock-exits-with-3.md)
- [An export to a URL wrote a local folder](export-to-a-url-writes-a-local-folder.md)
- [An export with a `compile_config` didn't open](export-with-compile-config-does-not-open.md)
- [A role that may not delete spoiled the old index](export-without-the-right-to-delete-spoils-the-prefix.md)
- [`--no-weights` left an older version's chat template](export-without-weights-keeps-another-versions-files.md)
- [TRL and verl rounded tensors that vLLM keeps in f32](f32-tables-are-rounded.md)
- [A failed load left a server with two versions of an adapter](failed-adapter-load-changes-one-engine.md)
- [A failed backup left archives of two ages](failed-backup-leaves-archives-of-two-ages.md)
- [A failed `iter_weights` left an engine partly loaded](failed-iter-weights.md)
- [A pin's failed move deletes the sound version](failed-pin-move-deletes-the-sound-version.md)
- [A push that found its version removed stopped repair from the archive](failed-push-stops-repair-from-the-archive.md)
- [One file, mapped for two tensors that differ](failed-read-changes-a-file-mapped-twice.md)
- [A failed save's id went to the next save](failed-save-leaves-its-id.md)
- [A `state_dict()` that raised on one rank mixed later saves](failed-state-dict-mixes-saves.md)
- [A failed vLLM update split pipeline stages](failed-update-splits-pipeline-stages.md)
- [Failures in a row drove ranks a whole epoch apart](failures-in-a-row-mix-epochs.md)
- [A far site waited minutes for a version whose stores were silent](far-site-waits-minutes-for-an-unreadable-version.md)
- [A publish just after a fence raised `Timeout` for ever](fenced-publish-times-out-for-ever.md)
- [A fetch changed weights outside its target](fetch-changes-weights-outside-its-target.md)
- [A file that couldn't be opened for a moment was never tried again](file-unreadable-at-start-stays-lost.md)
- [Files that couldn't be deleted were forgotten](files-freed-on-a-failing-disk-stay.md)
- [With `--running finish`, a replica loaded a version long after its removal](finish-loads-a-version-that-was-rolled-back.md)
- [With `--running finish`, a data-parallel replica was unready in each sync](finish-makes-a-data-parallel-replica-unready.md)
- [`upgrade --finish` misses a client that is cut off](finish-misses-a-cut-off-client.md)
- [`finish` has no timeout with shared experts, and one engine may load alone](finish-with-shared-experts.md)
- [The first example of the commands failed when pasted](first-example-of-the-commands-fails-as-typed.md)
- [A quick shutdown of the first host hangs a Slurm job](first-hosts-shutdown-hangs-the-job.md)
- [The first job after the upgrade lacked older pins](first-job-after-the-upgrade-drops-older-pins.md)
- [A first save was not fenced around an upgrade](first-save-is-unfenced-around-an-upgrade.md)
- [A woken trainer's first save took its model over](first-save-of-a-woken-trainer.md)
- [A first version passed an overflow in a merged, yielded or sharded weight](first-version-passes-a-merged-or-yielded-overflow.md)
- [A fleet's versions kept the tokenizer of the first sync](fleets-version-has-an-old-tokenizer.md)
- [A bit that flips in a device's lists sends reads and writes astray](flip-in-a-devices-lists.md)
- [A bit that flips in a mirror between two parts reaches the caller](flip-in-a-mirror-between-two-parts.md)
- [A bit that flips in a subscriber's host buffer reaches the device](flip-in-a-preloaded-host-buffer.md)
- [A bit that flips in memory reaches readers](flipped-bit-in-memory-reaches-readers.md)
- [Some folds leave the old base's name in an adapter's export](fold-is-missed.md)
- [A store stayed above its memory budget, and refused every model](fold-that-frees-nothing-leaves-a-store-overdrawn.md)
- [Files that a failed listing hid stayed lost](folder-unlisted-at-start-stays-lost.md)
- [The upgrade guide let a follower and its engine be upgraded apart](follower-and-engine-are-upgraded-apart.md)
- [A follower had a version before it had that update's figures](follower-has-a-version-before-its-update.md)
- [A replica served an earlier cluster's weights as current](follower-keeps-another-clusters-weights.md)
- [A replica loaded a version after its pin had moved back](follower-loads-a-rolled-back-pin.md)
- [A follower's restart made a stale replica ready](follower-restart-makes-a-stale-replica-ready.md)
- [A follower without a cluster made a stale replica ready](follower-without-a-cluster-clears-unready.md)
- [Following a module overwrote a dict of averaged weights, and then the trainer](following-overwrites-an-ema-dict.md)
- [After a force with a fast clock, two restores gave the same numbers](force-after-a-fast-clock-reuses-numbers.md)
- [A force dropped the hold on a commit that it gave a new number](force-drops-a-hold.md)
- [A force dropped the commits of a group that had just opened](force-drops-a-new-groups-commits.md)
- [A force dropped the pin on a commit that it gave a new number](force-drops-a-pin.md)
- [A force let versions go that a hold or a moved pin in doubt had kept](force-drops-holds-and-moved-pins-in-doubt.md)
- [A force dropped a commit that had asked for its number](force-drops-numbered-commit.md)
- [A force erased the pins of archived versions that it had lost](force-erases-archived-pins.md)
- [After a force from before `upgrade --finish`, new pins lost against old ones](force-from-before-finish-rewinds-archived-pins.md)
- [After a force, a model that the survivor didn't know started from 1 again](force-gives-a-number-twice.md)
- [A force kept a pin that waited for its upload out of the archive](force-keeps-a-waiting-pin-out-of-the-archive.md)
- [A force lets an earlier move delete the pinned version](force-lets-an-earlier-move-delete-the-pinned-version.md)
- [A forced majority loses a paused reader that the survivor hadn't saved](force-loses-a-paused-reader.md)
- [A force made every later job fail with a conflict of pins](force-makes-inherited-pins-conflict.md)
- [A force on a host whose clock was behind was told to give up its log](force-on-a-slow-clock-gets-bad-advice.md)
- [`force-majority` printed too low a floor](force-prints-too-low-a-floor.md)
- [`status` said to discard a parked commit whose stores were only down](force-recipe-discards-an-acknowledged-commit-before-its-stores-start.md)
- [The recipe for a lost majority removed versions whose stores were still starting](force-recipe-removes-versions-of-stores-that-are-starting.md)
- [A force makes a refused or overtaken publish the newest version](force-revives-an-overtaken-commit.md)
- [Pins that were set after a force didn't reach the next job](force-rewinds-the-archives-record-of-pins.md)
- [A force kept a folder of release 0.4 from labelling itself](force-skips-an-old-folders-labels.md)
- [A forced majority undid a revocation](force-undoes-a-revocation.md)
- [The pins that a force gave by itself overwrote the archive's](force-with-an-unsaved-pin-erases-archived-pins.md)
- [A forced copy stops a cluster that has a voter down](forced-copy-stops-a-cluster-with-a-voter-down.md)
- [A force on a copy stopped the healthy cluster](forced-copy-stops-the-real-cluster.md)
- [A force at another address was misjudged both ways](forced-drill-with-new-voters-stops-the-real-cluster.md)
- [`remove-node` failed for a host that had ended as a stager](forgotten-store-fails-its-commands.md)
- [A forked child hung on a lock that it had inherited](forked-child-hangs-on-an-inherited-lock.md)
- [`format` asks for `--lose-data` just after an election](format-claims-last-copies-after-one-loss.md)
- [A node that once had a store left one that was down for ever](former-store-fails-check-for-ever.md)
- [A store that had become a stager missed every revocation](former-store-misses-revocations.md)
- [A forged header passed for the engine's own host](forwarded-header-passes-the-engines-guard.md)
- [The config didn't list Granite's plain experts](fp8-config-hides-plain-granite-experts.md)
- [An FP8 export loaded as another model in an engine](fp8-export-is-another-model-in-an-engine.md)
- [An FP8 export's stacked experts loaded without their scales](fp8-export-loads-stacked-experts-without-scales.md)
- [vLLM died on an FP8 export of Qwen3.5](fp8-export-of-qwen35-does-not-start-vllm.md)
- [Two presets' exports of Qwen4 lost scales](fp8-export-of-qwen4-loses-scales-when-dequantised.md)
- [A fleet with stacked FP8 experts took no version](fp8-fleet-of-stacked-experts-takes-no-version.md)
- [An FP8 publish that is interrupted after its vote aborts the job](fp8-publish-interrupted-after-its-vote-kills-the-job.md)
- [A head that its checkpoint renames was quantised](fp8-quantises-a-head-that-its-checkpoint-renames.md)
- [Hunyuan's router was quantised](fp8-quantises-hunyuans-router.md)
- [A preset quantised the towers of a dict](fp8-quantises-the-towers-of-a-dict.md)
- [A preset took a language model for a tower](fp8-takes-a-language-model-for-a-tower.md)
- [Memory that another thread freed was published](freed-storage-is-published.md)
- [A read wrote to memory that another thread had freed](freed-storage-is-written.md)
- [A kept dict was refused once its module was freed, if two replicas shared its memory](freed-template-refuses-replicas.md)
- [A move onto a new disk was tried only once](fresh-disk-is-roots.md)
- [A frozen embedding is refused for a draft's sake](frozen-embedding-is-refused-for-a-draft.md)
- [Nothing compares a reader's frozen part with the trainer's](frozen-values-are-not-compared.md)
- [Under FSDP1, trained base weights were left out of an adapter](fsdp1-adapter-drops-trained-base-weights.md)
- [A sound adapter with tied tokens was refused under FSDP1](fsdp1-adapter-with-tied-trainable-tokens-is-refused.md)
- [Publishing or fetching an FSDP1 model changed the dtype of its live buffers](fsdp1-buffers-change-dtype.md)
- [A worker under FSDP1 computed with other weights than it had fetched](fsdp1-target-left-wrong.md)
- [FSDP2 went on computing with the old weights](fsdp2-computes-old-weights.md)
- [FSDP2 over a packed weight scrambled its rows](fsdp2-over-packed-tensor-parallel-scrambles-rows.md)
- [A line of `/etc/fstab` that binds a folder onto itself stopped nodes](fstab-self-bind-refuses-a-node.md)
- [Two kinds of line in `/etc/fstab` stopped a node although they were mounted](fstab-subvolid-refuses-a-node.md)
- [A voter that exited on a full disk took its store with it](full-disk-stops-voter-and-store.md)
- [A store that had filled its file system never compacted again](full-file-system-never-compacts.md)
- [Stores that were full of deleted versions' deltas refused every publish](full-of-deltas-never-compacts.md)
- [A full rack and a dead bucket stop the trainer](full-rack-and-a-dead-bucket-stop-the-trainer.md)
- [A full rack and a silent lease stop the trainer](full-rack-and-a-silent-lease-stop-the-trainer.md)
- [Full stores reach most ranks as `Conflict`](full-reaches-ranks-as-conflict.md)
- [A full rack stopped the restarts that would give it room](full-small-rack-hangs-the-restart-that-would-raise-its-disk.md)
- [A full store with third copies stopped the restarts that would give it room](full-store-with-three-copies-hangs-the-restart.md)
- [Some bytes cross a full thin link twice](full-thin-link-repeats-bytes.md)
- [A store freed the only good base below a delta that it had lost](gap-in-chain-frees-good-base.md)
- [Going back to 0.5 hung in the guide's loop](going-back-hangs-in-the-guides-loop.md)
- [Going back to the base stopped the next job](going-back-to-the-base-stops-the-next-job.md)
- [Suspicions about CUDA that nobody has run](gpu-suspicions.md)
- [Under gVisor a restart is taken for a copy, and each sandbox for a host](gvisor-restart-is-a-copy.md)
- [Half a frame keeps a core busy](half-a-frame-keeps-a-core-busy.md)
- [Bytes that a store had were called lost](handed-over-bytes-called-lost.md)
- [Held and removed versions escape the quota](held-and-removed-versions-escape-the-quota.md)
- [A partition deleted a live reader's version](held-version-deleted-in-partition.md)
- [The chart's follower lacked its engine's token](helm-follower-lacks-the-engines-envfrom.md)
- [A Helm upgrade strands a worker's hold](helm-upgrade-strands-a-workers-hold.md)
- [A follower's hiccup slows the next election](hiccup-slows-the-next-election.md)
- [A hold was never given back to a node that had restarted](hold-lapses-after-node-restart.md)
- [400 holds didn't fit in 1,024 descriptors](holds-take-three-descriptors.md)
- [A module with a state dict hook hid that ZeRO-3 had emptied a parameter](hooked-module-hides-zero3.md)
- [A module with a load hook gets one tensor's values in a file that is mapped twice](hooked-target-mapped-twice.md)
- [A hopeless publish deletes another team's due versions](hopeless-publish-deletes-another-teams-due-versions.md)
- [A hopeless publish or repair deleted another team's unarchived versions](hopeless-publish-deletes-sparse-due-versions.md)
- [A hopeless publish could still delete unarchived versions](hopeless-publish-still-deletes-due-versions.md)
- [Hopeless repairs starve another model's repair](hopeless-repairs-starve-another-models-repair.md)
- [An import gave up within the Hub's rate limit](hub-rate-limit-fails-an-import.md)
- [A hanging bucket stops another bucket's archive](hung-bucket-stops-another-buckets-archive.md)
- [Hung calls fill a connection for good](hung-calls-fill-a-connection-for-good.md)
- [A node with a hung disk took in no more revocations](hung-disk-ignores-revocations.md)
- [One hung disk stopped sparse commits](hung-disk-stops-sparse-publishes.md)
- [One hung engine stopped a rolling fleet](hung-engine-keeps-its-turn.md)
- [A hung engine stayed ready](hung-engine-stays-ready.md)
- [A hung disk on a reader's host stopped every read that needed a spill file](hung-spill-disk-hangs-readers.md)
- [Idle connections kept every client out](idle-connections-lock-out-clients.md)
- [A mistaken force made the stalest log rank first](idle-force-makes-the-recipe-choose-the-stalest-log.md)
- [An idle buffer of the same version made a read `Full`](idle-staging-makes-a-read-full.md)
- [An import committed a file that was being saved again](import-commits-rewritten-file.md)
- [An import left out an embedding model's last layer](import-drops-an-embedding-models-dense-layer.md)
- [Without a quorum, import and export waited for half an hour](import-export-wait-half-an-hour.md)
- [An import failed after it had committed](import-fails-after-its-commit.md)
- [An import fenced a trainer and then failed](import-fences-and-then-fails.md)
- [An import gets `Full` though leases would yield](import-gets-full-though-leases-would-yield.md)
- [An import gets `Full` while deleted versions await freeing](import-gets-full-while-deleted-versions-await-freeing.md)
- [An import was refused though it fitted](import-is-refused-though-it-fits.md)
- [An import mixed shards after two stopped saves](import-mixes-shards-after-two-stopped-saves.md)
- [An import mixed the shards of a copy that was under way](import-mixes-shards-of-a-running-copy.md)
- [An import mixes shards that have an export's random names](import-mixes-shards-with-drawn-names.md)
- [An import committed one version's small files with another's weights](import-mixes-small-files-with-new-weights.md)
- [`import` refused an index with a spare name](import-refuses-an-index-with-a-spare-name.md)
- [An import left out the files that it couldn't read](import-saves-a-version-without-the-files-that-it-cannot-read.md)
- [An import took pickles along](import-takes-pickles.md)
- [An engine refuses an import whose own class of config works out a default](import-with-a-computed-default-is-refused.md)
- [One task of an inference array ended its siblings](inference-array-task-ends-its-siblings.md)
- [A warning by SIGTERM ended an inference job's stagers](inference-jobs-stagers-end-at-a-warning.md)
- [A model made in inference mode couldn't run its load hooks](inference-mode-state-dict-cannot-be-fetched.md)
- [An infinity in flight outlived a revert](infinity-in-flight-outlives-a-revert.md)
- [An infinity is judged by an outdated version, or by none after one try](infinity-judged-by-an-outdated-version.md)
- [A restored voter passed for the original where files have no time of birth](inode-reuse-hides-a-restore.md)
- [Repair took the trainer's room during an outage](insisting-repair-stalls-the-trainer.md)
- [The upgrade guide's first step killed a running trainer](installing-the-new-wheel-kills-a-running-trainer.md)
- [A pin's move that is interrupted loses its version](interrupted-pin-move-loses-its-version.md)
- [`credential issue --out` replaced the cluster's key](issue-overwrites-the-clusters-key.md)
- [`iter_weights` asked `keep` twice, and dropped a tensor](iter-weights-asks-keep-twice-and-drops-a-tensor.md)
- [`iter_weights` counted as applied with nothing loaded](iter-weights-counts-as-applied-with-nothing-loaded.md)
- [`iter_weights` waited to be listed for longer than its timeout](iter-weights-outwaits-its-timeout.md)
- [One Ctrl-C ended all later calls of a JAX process](jax-ctrl-c-ends-all-later-fetches.md)
- [`wait_applied` counted a JAX fetch that had raised](jax-failed-fetch-counts-as-applied.md)
- [JAX's `fetch` ignores its timeout while another process is paused](jax-fetch-ignores-its-timeout.md)
- [JAX's `fetch` is no lease](jax-fetch-is-no-lease.md)
- [Ctrl-C in one JAX process strands the others](jax-interrupted-fetch-strands-the-other-process.md)
- [JAX narrowed a fetched leaf of 64 bits](jax-narrowed-wide-leaves.md)
- [JAX processes that read different models got a version that their pin didn't name](jax-pin-of-own-model-gives-another-version.md)
- [A JAX worker of several processes that polled could starve](jax-poll-of-several-processes-starves.md)
- [JAX processes that each read their own model never counted](jax-processes-with-own-models-never-count.md)
- [JAX processes that read different models no longer get one number](jax-stages-get-different-versions.md)
- [JAX's `store_as` refused a tree with an FP8 leaf](jax-store-as-refuses-fp8-leaves.md)
- [JAX's `Subscriber` refused the result of `eval_shape`](jax-subscriber-refuses-eval-shape.md)
- [`wait_applied` counted a JAX worker once for each of its processes](jax-worker-counts-once-for-each-process.md)
- [A job that was cancelled while it resumed left its folders](job-cancelled-while-it-resumes-leaves-its-folders.md)
- [A job deleted its unarchived versions after a pause at its end](job-deletes-due-versions-after-a-pause-at-its-end.md)
- [A job's end deleted the pinned versions of models that it didn't name](job-deletes-pinned-versions-of-unnamed-models.md)
- [`job finish` drops a promised move](job-finish-drops-a-promised-move.md)
- [`job finish` gives up after `rm` of the latest version](job-finish-drops-versions-after-rm-of-the-latest.md)
- [`job finish` gave up while its nodes restarted](job-finish-gives-up-while-its-nodes-restart.md)
- [`job finish` passes with nothing archived](job-finish-passes-with-nothing-archived-after-rm-of-the-model.md)
- [A job rolled back the archive of a model that it only read](job-rolls-back-the-archive-of-a-model-that-it-only-read.md)
- [A job that its predecessor submitted resumed an old version](job-that-its-predecessor-submits-misses-the-last-versions.md)
- [A job that only reads rolls the archive back](job-that-only-reads-rolls-the-archive-back.md)
- [A job that had set its own archive succeeded with nothing archived](job-with-its-own-archive-succeeds-unarchived.md)
- [A job that had lost one of two stores never archived its last versions](job-with-two-stores-hangs-after-losing-its-first-host.md)
- [A job without an archive hangs at its end](job-without-an-archive-hangs-at-its-end.md)
- [A job's pin on its resumed version is dropped](jobs-pin-on-its-resumed-version-is-dropped.md)
- [The simulation's judge missed damage to a base that compaction had just written](judge-missed-damage-to-a-fresh-fold.md)
- [The simulation's judge misses damage to a compacted base](judge-misses-damage-to-a-compacted-base.md)
- [A load with `keep` ends a pipeline of SGLang](keep-ends-a-pipeline-of-sglang.md)
- [A `keep_vars=True` source published old buffers of a module that has no parameter](keep-vars-source-misses-bare-buffers.md)
- [A keeper keeps a removed version](keeper-keeps-a-removed-version.md)
- [A keeper serves a bit that flipped after its last check](keeper-trusts-a-recent-check.md)
- [A state dict was loaded into another model that shared a layer](kept-dict-finds-wrong-module.md)
- [A module whose `state_dict()` was the target kept old values](kept-state-dict-gets-old-values.md)
- [A killed job lost pins after a wait had passed](killed-job-drops-pins-that-a-wait-confirmed.md)
- [A killed Ray driver deleted a job that had set its own archive](killed-ray-driver-deletes-a-job-that-set-its-own-archive.md)
- [A killed server leaves its export running](killed-server-leaves-its-export-running.md)
- [A killed `up` hid the one that still ran](killed-up-hides-the-running-one.md)
- [A large `up` ran out of file descriptors](large-up-runs-out-of-descriptors.md)
- [A late `apply` split a replica](late-apply-splits-replica.md)
- [A late copy of the list brought back a reader that had closed](late-copy-revives-a-closed-reader.md)
- [A repeated DELETE removed a finished export's shard](late-delete-destroys-a-finished-export.md)
- [A late DELETE removed the next export's weights](late-delete-destroys-the-next-export.md)
- [A late DELETE removed a later export of the same weights](late-delete-removes-identical-weights.md)
- [A late disk that hides the link in `--dir` strands the files](late-disk-hides-the-dirs-link.md)
- [The move onto a late disk left files hidden](late-disk-move-hides-files.md)
- [A fix of the move onto a late disk broke four other layouts](late-disk-move-regressions.md)
- [A store never noticed a mount on `extents/`](late-extents-mount-is-never-noticed.md)
- [A late follower paused its replica outside its turn](late-follower-pauses-outside-its-turn.md)
- [A late PUT of a manifest brings old pins back](late-manifest-brings-old-pins-back.md)
- [A killed export's late mark overwrites a later export's weights](late-mark-overwrites-a-later-exports-weights.md)
- [A disk that was mounted late got another node's id](late-mount-gets-the-wrong-id.md)
- [A store freed another cluster's files on a disk that came late](late-old-disk-is-freed.md)
- [A late PUT spoiled a finished export of an adapter](late-put-destroys-a-finished-adapter-export.md)
- [Ranks resumed from different checkpoints](late-rank-loads-another-checkpoint.md)
- [A rank that was late once stayed a call behind, and split a replica](late-rank-stays-a-call-behind.md)
- [A late claim let a trainer save over its successor](late-ranks-claim-lets-a-fresh-start-save-over-the-successor.md)
- [A save in process mode could get the result of another writer's](later-writer-shares-the-saving-process.md)
- [A leader that could not dial a store stopped all commits](leader-that-cannot-dial-a-store-stops-commits.md)
- [A leader with a blocked log couldn't step down](leader-with-blocked-log-never-steps-down.md)
- [A leader that couldn't receive large packets ended live holds](leader-with-wrong-mtu-deletes-held-version.md)
- [A leader that couldn't send large packets kept its seat](leader-with-wrong-mtu-stops-cluster.md)
- [A lease counts towards the quota after a neighbour's `stage`](lease-counts-towards-the-quota-after-a-neighbours-stage.md)
- [A publish stays stuck while a disk hangs](lease-never-yields-while-a-disk-hangs.md)
- [While a store was down, nothing yielded its room](lease-never-yields-while-a-store-is-down.md)
- [A publish that one rank left out mixed two steps in every later version](left-out-publish-mixes-steps.md)
- [A rank that a killed torchrun had left joined the restarted job](leftover-rank-joins-restarted-job.md)
- [A leftover rank that nothing tells from the new ones joins them](leftover-rank-with-the-same-environment.md)
- [One failure at the turn of an epoch ended a job whose ranks were level](level-ranks-are-ended.md)
- [Levelling filled a small store to the brim](levelling-fills-small-store.md)
- [A leader that limps keeps its seat](limping-leader-keeps-its-seat.md)
- [A backup of a running voter passed for the original after a crash](live-backup-restored-after-a-crash.md)
- [A live Slurm job was taken over](live-job-is-taken-over.md)
- [A live map keeps a cache in a global](live-map-keeps-a-cache-in-a-global.md)
- [A live map keeps what other code wrote, and caches that a loader would drop](live-map-keeps-what-other-code-wrote.md)
- [A live map leaves its noise in an object with slots](live-map-leaves-its-noise-in-an-object-with-slots.md)
- [A live map misses a cache outside the model](live-map-misses-a-cache-outside-the-model.md)
- [A live map misses what a loader would decide](live-map-misses-what-a-loader-decides.md)
- [The Kubernetes example killed a store with many files at every start](liveness-probe-kills-a-starting-store.md)
- [`load` stayed with a version that couldn't be read](load-stays-with-an-unreadable-version.md)
- [`load` vouched for what another process had written](load-vouches-for-anothers-writes.md)
- [A loaded adapter outlasted its base](loaded-adapter-outlasts-its-base.md)
- [A reader that had loaded made its neighbour's fetch fail](loaded-reader-makes-its-neighbours-fetch-full.md)
- [A loader paired the old config with the new weights](loader-pairs-old-config-with-new-weights.md)
- [Readers exhausted the stores' memory](loaders-exhaust-the-stores-memory.md)
- [Two nodes could share a folder whose locks stay on one machine](local-locks-let-two-nodes-share-a-folder.md)
- [Any local user could drive a replica](local-user-drives-a-vllm-replica.md)
- [Any local user could read the catalog's newest entries](local-user-reads-the-catalogs-log.md)
- [A long list of readers was never handed to a new leader](long-list-is-never-handed-in.md)
- [A long list slows the repair of small extents](long-list-slows-repair-of-small-extents.md)
- [A long queue silences a rank](long-queue-silences-a-rank.md)
- [After some 600 failed publishes in a row, a job never published again](long-trail-ends-the-job.md)
- [A weak credential got `NotFound` where it should get `Denied`](lookup-comes-before-the-role.md)
- [vLLM's LoRA wrappers hide parameters from some loaders](lora-wrappers-hide-a-loaders-parameters.md)
- [Five voters lost a commit to two disks that were known to be bad](lost-logs-of-five-elect-a-leader.md)
- [The recipe for a lost node never ended if the host had just had a new disk](lost-node-recipe-loops-on-two-ids.md)
- [A pin that ends in `Lost` cancels a publish's pin](lost-pin-cancels-a-publishs-pin.md)
- [A manifest was written with no condition after any error but a conflict](manifest-loses-its-condition.md)
- [An upgrade couldn't be finished beside many clients](many-clients-block-an-upgrade.md)
- [24,000 column views of one buffer were refused](many-column-views-are-refused.md)
- [Very many holds stopped a slow leader for good](many-holds-stop-the-catalog.md)
- [Many pins silenced the catalog at each sync](many-pins-stall-catalog.md)
- [A map shuffles Blackwell's experts on the host](map-shuffles-blackwells-experts-on-the-host.md)
- [A group never opened if its master had two addresses](master-with-two-addresses-never-opens.md)
- [Healthy ranks timed out after torchrun restarted them](meeting-count-survives-restart.md)
- [A hook for one layer passed the check of Megatron's recording](megatron-hook-for-one-layer-passes-the-check.md)
- [A mixture's second publish from Megatron raised](megatron-publish-fails-after-the-first-forward-pass.md)
- [Megatron's interleaved experts were published scrambled](megatron-scrambles-interleaved-experts.md)
- [A Megatron setting or hook that changed between publishes went unnoticed](megatron-setting-changes-between-publishes.md)
- [Megatron's settings could make a version another model](megatron-settings-publish-another-model.md)
- [A rank died once in a test of Megatron](megatron-test-lost-a-rank.md)
- [Mending picked the wrong nameless file](mending-picks-the-wrong-nameless-file.md)
- [`merge_lora` accepted what it can't merge](merge-lora-accepts-what-it-cannot-merge.md)
- [`merge_lora` merged into the trainer's own weights](merge-lora-changes-live-model.md)
- [`merge_lora` raised a bare `KeyError`](merge-lora-crashes-on-fsdp1.md)
- [`merge_lora` raised `AttributeError` for PEFT's mixed model](merge-lora-fails-on-a-mixed-model.md)
- [With `merge_lora`, `publish` ignores its timeout and Ctrl-C](merge-lora-publish-ignores-timeout-and-ctrl-c.md)
- [`merge_lora` published an adapter that the live model didn't use](merge-lora-publishes-a-disabled-adapter.md)
- [With `merge_lora`, one rank's failure aborts the job](merge-lora-strands-ranks-when-one-fails.md)
- [A merged LoRA made a Switch Transformer's logits 16 times too large](merged-lora-unties-a-switch-transformer-and-scales-its-logits.md)
- [A voter that had missed a move cost a vote, unseen](missed-claim-costs-a-voter-unseen.md)
- [A head's adapter of another width was served](misshapen-head-adapter-is-served.md)
- [Any 404 makes an archived version lost](missing-bucket-makes-an-archived-version-lost.md)
- [Stores that couldn't read their deltas deleted their bases](missing-permission-deletes-bases.md)
- [A mistake on one rank of `Publisher()` left the others waiting](mistake-leaves-ranks-waiting.md)
- [vLLM's trainer engine refused a sync after a forward pass](module-source-refuses-sync-after-forward.md)
- [A group could have more ranks than the leader has connections](more-ranks-than-connections.md)
- [A move onto a new disk dropped the versions in memory](move-drops-memory-versions.md)
- [The move's recipe, run again, overwrote the live copy](move-recipe-run-again-rolls-the-node-back.md)
- [A move onto an earlier copy of the folder left the newest versions behind](move-skips-reused-names.md)
- [A moved voter never joined a leader that had moved too](moved-voter-never-joins.md)
- [Voters that moved onto their disks took themselves for copies](moved-voters-stop-the-catalog.md)
- [A moving pin kept `archive push` waiting](moving-a-pin-starves-push-and-finish.md)
- [Moving a pin back still releases the wrong version](moving-back-still-releases-the-wrong-version.md)
- [Moving every voter stranded the running nodes](moving-every-voter-strands-the-cluster.md)
- [Naming three racks stopped the rolling restart](naming-three-racks-hangs-the-restart.md)
- [Naming two racks stopped the rolling restart](naming-two-racks-hangs-the-restart.md)
- [A request that needed a version was answered by weights that were none](needs-version-is-answered-from-discarded-weights.md)
- [A waiting reader with no network never returned to its restarted node](netless-reader-hangs-after-node-restart.md)
- [A new base of an old version made a mixed pair](new-base-makes-a-mixed-pair.md)
- [A new disk that showed one of its folders was refused](new-disk-is-refused.md)
- [New files waited for a whole pass of the scrub](new-files-wait-for-the-whole-scrub-pass.md)
- [A new layout passes a new infinity, or refuses a mask](new-layout-misjudges-infinities.md)
- [A new leader told writers that sound stores were dead](new-leader-calls-sound-stores-dead.md)
- [A new Publisher forgot that an adapter's base had changed](new-publisher-forgets-that-the-base-changed.md)
- [A new HTTP process of SGLang waited for a warm-up that couldn't end](new-sglang-process-waits-for-a-warm-up-that-cannot-end.md)
- [A job resumed while the one before it was still archiving](next-job-starts-within-its-predecessors-grace.md)
- [One pause of its node hung a reader that had no network](node-pause-hangs-socket-only-fetch.md)
- [A server that said `NotImplemented` with the status 400 took no archive](not-implemented-with-another-status.md)
- [The numbers of repeated restores are used again](numbers-of-repeated-restores-are-used-again.md)
- [A NumPy view hid that its tensor had moved](numpy-view-of-moved-tensor-is-used.md)
- [A tensor can't be offloaded after a fetch](offload-fails-after-fetch.md)
- [A new cluster took an old one's extent files for its own](old-clusters-extents-in-the-way.md)
- [Stores took commits on their old folders below absent disks](old-copy-below-the-disk.md)
- [Voters ran on their old folders below planned disks, and stores then deleted committed files](old-folders-below-planned-disks.md)
- [Voters run on their old folders below disks that `/etc/fstab` doesn't list](old-folders-below-unplanned-disks.md)
- [An old pin with a padded step read another version](old-pin-with-a-padded-step-reads-another-version.md)
- [A plain copy of release 0.6 and a coded one didn't mend each other](old-plain-copy-and-a-coded-one-do-not-mend-each-other.md)
- [An old wheel in `dist` breaks the install](old-wheel-breaks-the-install.md)
- [An older save took a newer one's id](older-save-takes-last.md)
- [Two bits in one chunk lost four versions](one-bit-in-each-copy-of-a-chunk.md)
- [One bit in each copy of a delta lost all later versions](one-bit-in-each-delta-loses-versions.md)
- [One wrong bit in `node.json` stopped all of `up`](one-bit-of-format-stops-up.md)
- [One credential could take a node's memory and connections, and one team the catalog](one-credential-fills-a-node.md)
- [One dead store keeps a version that waits for a rack from being lost](one-dead-store-undoes-the-loss-of-a-waiting-version.md)
- [One failure mixed two epochs, if a short one followed a longer one](one-failure-mixes-uneven-epochs.md)
- [A file that was mapped for two tensors got each step twice](one-file-mapped-twice.md)
- [One killed replica counted as two deaths](one-killed-replica-counts-as-two-deaths.md)
- [One Megatron replica published half of a step](one-megatron-replica-publishes-half-of-a-step.md)
- [One key with `//` made a prefix unusable](one-odd-key-blocks-a-prefix.md)
- [One damaged old manifest stops every later job](one-old-manifest-stops-every-later-job.md)
- [One store's silent link stops the archive](one-stores-silent-link-stops-the-archive.md)
- [One team can slow the others, and has no limit on holds](one-team-has-no-limit-on-holds.md)
- [One unreadable sector was more than parity could mend](one-unreadable-sector-beats-parity.md)
- [A reset lifeline was taken for a death](one-way-partition-ends-holds.md)
- [The only voter's log needs a remount after its thin disk has filled](only-voters-evicted-log-needs-a-remount.md)
- [Stores ran on the mount point of an absent disk that had their link](ops-absent-disk-with-link.md)
- [A node with a damaged log on a full disk restarted every 2 s](ops-damaged-log-on-full-disk-loops.md)
- [A node with a damaged log restarted every 2 s if its disk had no free inode](ops-damaged-log-without-inodes-loops.md)
- [On ext4 with `data=journal`, voters built on stranded pages and lost their logs](ops-journalled-thin-disk-destroys-log.md)
- [Stores still run on the mount point of an absent disk that had their link, in two layouts](ops-link-on-a-third-file-system.md)
- [A store that had lost its link to a data disk blamed a disk that was mounted](ops-lost-link-keeps-a-store-out.md)
- [Stores start empty on new disks that hide their links to the last copies](ops-new-disk-hides-the-link.md)
- [Stagers refused a restored catalog for good](ops-older-restore-strands-stagers.md)
- [An export to `model.safetensors` left shards that vLLM preferred](ops-one-file-export-beside-an-index.md)
- [Another spelling of `--dir` hid that a store's disk was absent](ops-other-spelling-hides-an-absent-disk.md)
- [An absent btrfs disk passed for mounted if the system's disk wasn't btrfs](ops-subvolume-over-ext4-passes-for-mounted.md)
- [A node that restarted for its voter dropped versions that were only in memory](ops-voter-return-drops-memory.md)
- [Overlapping saves in children locked their trainer out](overlapping-child-saves-lock-their-trainer-out.md)
- [A large table in a config held up a publish for a minute](own-defaults-is-quadratic.md)
- [A proxy of the engine's own user passed its guard](own-users-proxy-passes-the-guard.md)
- [A poll's parked work kept the room from the same reader's fetch](parked-poll-keeps-the-room.md)
- [A kept `state_dict()` isn't refused once its module's parameters are swapped](parting-misses-swapped-parameters.md)
- [Correct programs that keep a `state_dict()` were refused](parting-refuses-correct-dicts.md)
- [Patch routing never returned to a source that it had tried](patch-routing-never-returns.md)
- [An export that was paused in its swap overwrites a later one](paused-export-overwrites-a-later-one.md)
- [A reader that was paused while it got patches lost its hold](paused-fetch-loses-its-hold.md)
- [A pause of JAX's process 0 split a fetch](paused-jax-process-splits-a-fetch.md)
- [With its node paused, no call with a timeout under 5 s succeeded](paused-node-starves-short-timeouts.md)
- [A worker that was paused applied a removed version](paused-poller-applies-a-removed-version.md)
- [A wait passed over a paused reader that nobody could speak for](paused-reader-leaves-the-list.md)
- [A paused reader lost its version when its node died](paused-reader-whose-node-dies.md)
- [A pickled checkpoint writer had the credential](pickled-checkpoint-writer-has-the-credential.md)
- [After a plain pickle, a save gave up on an outage after 30 s](pickled-writer-makes-saves-fail-in-an-outage.md)
- [Pinning by a pin that moves gave `NotFound`](pin-by-moved-pin-is-not-found.md)
- [A pin doesn't wait for a slow disk, and so misses its damage](pin-ignores-damage-that-a-slow-disk-reports.md)
- [A pin was lost after its series was deleted and the newest version removed](pin-is-lost-after-deleted-series-and-rm.md)
- [A pin lets its version be deleted while it waits](pin-lets-its-version-be-deleted-while-it-waits.md)
- [A pin that a job from an id moves back is dropped](pin-moved-back-from-an-id-is-dropped.md)
- [A pin moves to a version that has no copy](pin-moves-to-a-version-that-has-no-copy.md)
- [The pins of a job from an older id were dropped](pin-of-a-job-from-an-older-id-is-dropped.md)
- [A pin that a job of 0.5 had set was dropped in silence](pin-of-a-job-of-0-5-is-dropped.md)
- [A pin on an abandoned run renumbered the next job](pin-on-an-abandoned-run-renumbers-the-next-job.md)
- [A pin returns while no store with a copy is up](pin-returns-while-no-store-has-a-copy.md)
- [A pin returns with both copies in one rack](pin-returns-within-one-rack.md)
- [A pin that moves off one stuck version twice fails a read](pin-that-moves-twice-fails-a-read.md)
- [A pin waits for a restarted store's whole scrub](pin-waits-for-a-restarted-stores-whole-scrub.md)
- [A pinned follower's `wait` returned another cluster's version](pinned-followers-wait-returns-another-clusters-version.md)
- [Pins that changed while a model had another archive were dropped](pins-changed-beside-another-bucket-are-dropped.md)
- [Jobs that agreed on their pins were a conflict](pins-of-jobs-that-agree-are-a-conflict.md)
- [A pipelined adapter's export loaded only its first stage](pipelined-adapters-export-loads-only-its-first-stage.md)
- [A plain cluster acted on a flipped bit](plain-cluster-acts-on-a-flipped-bit.md)
- [Two pods on one machine could get both copies](pods-on-one-machine-get-both-copies.md)
- [Polls block once a pin has moved and moved back](poll-blocks-after-pin-returns.md)
- [A poll gave a removed version after its hold was released](poll-gives-a-removed-version-after-its-hold-was-released.md)
- [A poll raised about a version that was gone](poll-raises-for-a-version-that-was-replaced.md)
- [A poll returned a version that had been removed](poll-returns-a-removed-version.md)
- [A poll of a commit let the next writer fence it in silence](polled-commit-is-fenced-and-close-says-nothing.md)
- [A read that continues a timed-out call overruns its timeout](polling-read-overruns-its-timeout.md)
- [A loop of short calls never got a sparse version](polling-stage-never-gets-patches.md)
- [A polling subscriber confirms a version for a mix](polling-subscriber-confirms-a-mix.md)
- [A loop of short calls by number gets nothing](polls-by-number-starve.md)
- [A power cut made a voter's folder a copy](power-cut-makes-a-copy-without-a-journal.md)
- [With `--running finish`, a preempted request spanned two versions](preempted-request-spans-versions-under-finish.md)
- [Preempted workers stopped the trainer](preempted-workers-stop-the-trainer.md)
- [Presets quantise an MTP layer's projection](presets-quantise-a-drafts-projection.md)
- [Probes kept a busy SGLang from following](probes-starve-a-loaded-sglang.md)
- [A trainer never learnt which saves its saving process had agreed on](process-mode-leaves-saves-unsettled.md)
- [A save in torch's saving process didn't wait for a restarting cluster](process-mode-save-ignores-its-timeout-in-a-restart.md)
- [Saves in torch's saving process mixed two steps](process-mode-save-mixes-steps.md)
- [A save in process mode raced with another kind of writer's](process-mode-save-races-another-writer.md)
- [Programs that closed their writers after each turn were refused](programs-that-close-after-each-turn-are-refused.md)
- [A force undid a revocation that the stores had learnt as stagers](promoted-stager-cannot-repeat-a-revocation.md)
- [Pruned weights crossed between sites in twice the bytes](pruned-weights-cross-sites-plain.md)
- [The publish after a lost base stalled for minutes](publish-after-a-lost-base-stalls-for-minutes.md)
- [Writes passed the disk's reserve together](publish-fills-disk-and-stops-voter.md)
- [`publish` panicked if another thread wrote to an array](publish-panics-on-racing-write.md)
- [A publish made shared tensors look private, so a queue moved them](publish-unshares-shared-tensor.md)
- [An open publisher committed an infinity again after a revert](publisher-commits-an-infinity-again-after-a-revert.md)
- [A publisher kept stale samples of its adapted weights](publisher-keeps-stale-samples-of-adapted-weights.md)
- [Versions had the config from before training](publisher-keeps-the-config-from-before-training.md)
- [Making a `Publisher` of a FourierFT adapter took a second for each layer](publisher-of-a-fourierft-adapter-makes-it-again.md)
- [Publishes in flight escape the quota](publishes-in-flight-escape-the-quota.md)
- [A push failed after the latest version was removed](push-fails-after-the-latest-is-removed.md)
- [A pushed version was skipped while the trainer ran](push-is-skipped-while-the-trainer-runs.md)
- [`push` succeeds though the bucket lacks the version](push-succeeds-though-the-bucket-lacks-the-version.md)
- [Python set a forced archive without a look at the bucket](python-sets-a-forced-archive-unchecked.md)
- [A quantised dict skipped the rules for loaders](quantised-dict-exports-what-transformers-cannot-load.md)
- [Some quantised exports failed in a default `from_pretrained`](quantised-exports-fail-in-a-default-load.md)
- [A 4-bit model held garbage from its second update on](quantised-vllm-is-garbage-after-second-update.md)
- [Layers that a config lists as plain were quantised](quantize-ignores-plain-layers-listed-by-module-name.md)
- [A quota's refusal names another team's model](quota-refusal-names-another-teams-model.md)
- [A voter that a quota kept from writing restarted its node again and again](quota-restarts-a-voters-node.md)
- [vLLM refused a Qwen3-VL-MoE that was sent under its checkpoint's names](qwen3-vl-moe-experts-are-transposed.md)
- [Raising full stores' budgets stops after the first](raising-the-disk-budget-hangs-the-restart.md)
- [Ranks an epoch apart committed one version](ranks-an-epoch-apart-commit-one-version.md)
- [A Ray driver died of SIGPIPE at the end of its block](ray-driver-dies-of-sigpipe.md)
- [A job with no archive fails at its end if no voter answers](ray-job-without-an-archive-fails-at-its-end.md)
- [Ray's memory monitor deleted the stores](ray-memory-monitor-deletes-the-stores.md)
- [A read changed weights without telling autograd](read-does-not-tell-autograd.md)
- [A fetch into a tensor over a read-only mapping crashed](read-only-tensor-crashes-fetch.md)
- [A reader of a removed version was listed as current](reader-of-a-removed-version-is-current.md)
- [A worker waits for ever for a version whose stores are gone](reader-stuck-on-a-lost-version.md)
- [A worker stays with an unreadable version that an operator has removed](reader-stuck-on-a-removed-version.md)
- [Readers' plans took all of a node's memory](readers-exhaust-node-memory.md)
- [`/readyz` passed before repair](ready-before-repair.md)
- [`/readyz` passed with a dead disk](readyz-passes-with-a-dead-disk.md)
- [A warning by a real-time signal stopped a job's nodes](realtime-warning-ends-the-cluster.md)
- [`format --moved` revived retired originals after a reboot](reboot-after-the-move-recipe-rolls-the-cluster-back.md)
- [A reboot of a job's first host archived nothing](reboot-of-the-first-host-archives-nothing.md)
- [A test allowed a reader 2.25 times its view](received-bytes-limit-was-loosened.md)
- [A job that had recovered raised its old failure as it closed](recovered-job-fails-at-close.md)
- [The trainer that recovers had been taken out of `--load`](recovering-trainer-left-out-of-load.md)
- [The recipe for a lost majority marked a sound archived version as removed](recovery-recipe-marks-a-sound-archived-version-removed.md)
- [A group's calls waited for what its last rank did after its own](referee-waits-for-the-last-ranks-gil.md)
- [Refusing a target's copies stranded the other ranks](refused-copies-strand-other-ranks.md)
- [A credential that couldn't be written set its quota all the same](refused-credential-sets-its-quota.md)
- [A refused `--overrule-lost` still hid the lost voters' versions](refused-overrule-hides-versions.md)
- [A tensor beyond the limits stalled a save on every rank](refused-tensor-stalls-save.md)
- [One engine refused a trainer's update, and its partner loaded it](refused-update-leaves-shared-experts-mixed.md)
- [A voter that is refused for its absent disk took the real voter's seat](refused-voter-takes-the-seat.md)
- [Imported FP8 stacks were exported as codes](reimported-fp8-stacks-export-as-codes.md)
- [A new tensor at a freed one's address was refused](reloaded-tensor-is-refused.md)
- [Removals kept all versions out of the archive](removals-starve-the-archive.md)
- [A removed stager keeps failing `revoke`](removed-stager-keeps-failing-revoke.md)
- [A removed store came back at its host's next boot](removed-store-returns-at-boot.md)
- [A removed version of an earlier series comes back](removed-version-of-an-earlier-series-comes-back.md)
- [A removed voter that started again failed the check for ever](removed-voter-fails-check-for-ever.md)
- [A changed base was missed if its checkpoint has other names than its modules](renamed-familys-changed-base-is-missed.md)
- [A follower's new name lost the replica's version](renamed-follower-loses-the-replicas-version.md)
- [A store with a new id deleted the only right bytes](renamed-store-deletes-headerless-last-copy.md)
- [Repair built a chain that was too long to read](repair-builds-unreadable-chain.md)
- [Repair went round the full stores for ever](repair-circles-among-full-stores.md)
- [A full memory store can't compact, and versions stay unsaved](repair-fills-a-memory-store-past-compaction.md)
- [Repair ignores the archive after a revert](repair-ignores-the-archive-after-a-revert.md)
- [Repair insisted on a store that couldn't reach the source](repair-insists-on-unreachable-target.md)
- [Repair put a coded copy beside a plain one](repair-makes-a-mixed-pair.md)
- [Repair plans every waiting copy after each one](repair-plans-every-copy-after-each-one.md)
- [A repeated move never returns beside a slow disk](repeated-move-never-returns-beside-a-slow-disk.md)
- [Ranks whose steps begin again were levelled an epoch apart](repeating-steps-mix-after-a-failure.md)
- [A replaced launch opened again after an upgrade's finish](replaced-launch-reopens-after-finish.md)
- [A replica could go back though a newer version existed](replica-goes-back-though-a-newer-version-exists.md)
- [A replica never found a new `reshard up`](replica-never-finds-a-new-reshard-up.md)
- [A replica refused a processor that a trainer had saved again](replica-refuses-a-processor-that-a-trainer-saved-again.md)
- [A replica refused named chat templates that a trainer had saved again](replica-refuses-named-chat-templates-that-a-trainer-saved-again.md)
- [A replica went on serving a removed version](replica-serves-a-removed-version.md)
- [Ranks that shared their weights added each step twice](replica-shares-memory.md)
- [Replicas in containers were listed as one](replicas-merge-by-default-name.md)
- [Replicas of one version saw images differently](replicas-of-one-version-see-images-differently.md)
- [Replicas of one version stopped at different tokens](replicas-of-one-version-stop-at-different-tokens.md)
- [Replicas that shared a KV cache answered from each other's version](replicas-that-share-a-kv-cache-answer-from-each-others-version.md)
- [The export of a LoRA with replicated layers didn't load](replicated-layers-pass-for-a-changed-base.md)
- [A request went on from its replaced adapter's KV cache](request-keeps-its-replaced-adapters-kv-cache.md)
- [A requeued job failed once the series of its id was deleted](requeued-job-fails-once-its-ids-series-is-deleted.md)
- [A requeued job went back to its id after a rollback](requeued-job-goes-back-to-its-id-after-a-restore.md)
- [A requeued job goes back to its id](requeued-job-goes-back-to-its-id.md)
- [One reset connection ended a group while a follower was silent](reset-and-silent-follower-end-group.md)
- [A restart for room dropped versions that were only in memory](restart-for-room-drops-memory-versions.md)
- [A subscriber that a late rank makes anew can pass for another](restart-passes-for-a-new-subscriber.md)
- [A restarted engine was told to load a version that it had never staged](restarted-engine-loads-what-it-never-staged.md)
- [A restarted memory store never gets its deltas back](restarted-memory-store-never-regains-its-deltas.md)
- [A wait passed over a reader whose node restarted while it was cut off](restarted-node-unlists-a-reader.md)
- [A rank that was restarted alone committed its old step with a survivor's](restarted-rank-mixes-steps.md)
- [A restarted vLLM counted as two replicas](restarted-vllm-counts-as-two-replicas.md)
- [A restarted vLLM was refused as a balancer](restarted-vllm-is-refused-as-a-balancer.md)
- [A restore before the end of an upgrade forks the archive](restore-before-the-upgrades-finish-forks-the-archive.md)
- [A restore brings back a version that was rolled back](restore-brings-back-a-version-that-was-rolled-back.md)
- [A restore calls a sound archive damaged](restore-calls-a-sound-archive-damaged.md)
- [A listing that failed passed for an empty archive](restore-exits-with-3-when-its-listing-fails.md)
- [The guide's restore lost commits that the backup held](restore-forces-the-stalest-voter.md)
- [A restore forgot the numbers that its folders had seen](restore-forgets-the-numbers-that-folders-saw.md)
- [A restore labelled the mount point of an absent disk, and stranded that disk](restore-labels-a-mount-point.md)
- [The restore left a voter without a store an `extents/` that it couldn't use](restore-leaves-extents-to-root.md)
- [After a restore onto new disks, stagers refused the catalog and gave no reason](restore-on-new-disks-strands-stagers.md)
- [A restore under another name was not due](restore-under-another-name-is-not-due.md)
- [A restore of every node undid revocations](restore-undoes-revocations.md)
- [The guide's step after a restore left versions unarchived](restored-backup-of-0-5-forgets-its-archive.md)
- [A restored backup undid later changes of pins](restored-backup-undoes-archived-pins.md)
- [A push succeeded for a version that no job would resume](restored-backups-versions-stay-removed.md)
- [Restored voters were refused only at first](restored-catalog-is-accepted.md)
- [A backup that was tried on spare hosts merged with the real cluster](restored-copy-joins-the-original.md)
- [A rollback by `archive restore` on a new cluster was undone](restored-rollback-does-not-supersede-the-archive.md)
- [A once-sole voter's backup acknowledged commits and dropped them](restored-voter-acknowledges-and-drops.md)
- [One voter ran twice, and one number was acknowledged with two contents](restored-voter-and-its-old-host-both-vote.md)
- [Each job of a chain went back to the first one's id](resubmitted-job-goes-back-to-its-id.md)
- [A resume after `--newest-only` published an older version](resume-after-newest-only-publishes-an-older-version.md)
- [A resumed job finds no checkpoint](resumed-job-finds-no-checkpoint-and-starts-again.md)
- [One `remove_model` took effect twice](retried-change-is-applied-twice.md)
- [A retried vLLM update left half a fused layer unwritten](retried-vllm-update-is-wrong.md)
- [A rank that retried a step was given a revert's number](retrying-rank-gets-a-reverts-number.md)
- [A rack that was back got its copies only after a minute](returned-rack-waits-a-minute-for-its-copies.md)
- [A returned `Staged` expires after an hour](returned-staged-expires-after-an-hour.md)
- [A force undid a revocation that a running store knew](returning-leader-keeps-a-revocation.md)
- [A rack that came back deleted the only copies outside the other](returning-rack-deletes-its-only-copies.md)
- [A revert calls an intact version lost](revert-calls-an-intact-version-lost.md)
- [A revert was acknowledged with its copies in one rack](revert-ignores-racks.md)
- [A revert is acknowledged on a flipped copy in memory](revert-is-acknowledged-on-a-flipped-copy.md)
- [A revert let a woken trainer save over its successor](revert-lets-a-woken-trainer-save-over-its-successor.md)
- [A revert lets its version be deleted while it waits](revert-lets-its-version-be-deleted-while-it-waits.md)
- [A revert that outwaited 256 deletions was acknowledged within one rack](revert-outwaits-the-list-of-deletions.md)
- [No page said that `revert` can raise `Lost` after its commit](revert-raises-lost-after-its-commit.md)
- [A revert made a sound store `FULL` again](revert-revives-an-old-refusal.md)
- [A revert showed its original's timeline](revert-shows-its-originals-timeline.md)
- [A revert stopped the only trainer's saves](revert-stops-the-only-trainers-saves.md)
- [A large revert timed out by default](revert-times-out-while-stores-read.md)
- [Reverts passed a quota's half of the catalog](reverts-fill-the-catalog-past-a-quotas-half.md)
- [Two revocations at once stopped the catalog](revocations-at-once-stop-the-catalog.md)
- [A new leader revoked the credential of most voters](revoke-after-election-locks-the-cluster.md)
- [A revocation counted on a voter that had just been killed](revoke-counts-a-killed-voter.md)
- [A revoked administrator formatted a waiting node](revoked-admin-formats-a-waiting-node.md)
- [A revoked reader saw later versions in its mapping](revoked-reader-keeps-shared-buffer.md)
- [A revoked reader stayed listed, and kept its version](revoked-reader-stays-listed.md)
- [A node's revocation was blamed on its readers](revoked-stager-denies-valid-readers.md)
- [Clients went on using a revoked store](revoked-store-gets-new-weights.md)
- [A revocation could lock the cluster](revoking-locks-the-cluster.md)
- [A removal acknowledged versions that never left their rack](rm-acknowledges-versions-that-never-left-their-rack.md)
- [Removing a duplicate rolled the archive back](rm-of-a-duplicate-rolls-the-archive-back.md)
- [Removing a revert called its original lost](rm-of-a-revert-calls-its-original-lost.md)
- [Removing the resumed version undid changes to pins](rm-of-the-resumed-version-undoes-the-pins.md)
- [A process crashes when it frees shared memory after closing its reader](roll-call-sums-memory-after-close.md)
- [A start from an older id had stale pins](rollback-by-id-loses-that-versions-pin.md)
- [The next job undid a rollback](rollback-by-restore-in-a-job-is-undone.md)
- [A rollback crosses the link once for each layout](rollback-crosses-the-link-once-for-each-layout.md)
- [A rollback kept a later version's values in a frozen part](rollback-keeps-a-later-versions-frozen-part.md)
- [A rollback lost a later job's pin that had moved on](rollback-loses-a-later-jobs-pin-that-moved-on.md)
- [A return to a checkpoint that one rank didn't show made it skip a whole epoch](rollback-then-failure-mixes-epochs.md)
- [An infinity that was rolled back counts as old](rolled-back-infinity-counts-as-old.md)
- [A rolling restart leaves dead readers listed](rolling-restart-leaves-dead-readers.md)
- [A rolling restart piled all chains onto a few stores](rolling-restart-piles-chains.md)
- [The test of rolling restarts blamed the cluster for the load's own removal](rolling-test-blames-its-own-removal.md)
- [`--root-path /` made random weights ready](root-path-of-a-slash-hides-unreadiness.md)
- [A round trip lost all but the first shard's metadata](round-trip-loses-shard-metadata.md)
- [vLLM's Rust front end had no guard](rust-front-end-has-no-guard.md)
- [A store whose runtime had ended gave holds that held nothing](rust-hold-on-another-runtime-holds-nothing.md)
- [A save in a child process counted as another trainer's](save-in-a-child-process-counts-as-another-trainer.md)
- [A force pinned a version that still waited for a rack](save-in-doubt-pins-within-one-rack.md)
- [A saved step that was retried after an epoch's turn raised `Conflict`](saved-step-conflicts-after-an-epoch.md)
- [A version that has just been saved is not found](saved-version-is-not-found.md)
- [A saved version keeps one copy beside versions that wait for a bucket](saved-version-keeps-one-copy-beside-due-versions.md)
- [Saving several models exhausted the stores' memory](saving-of-several-models-exhausts-the-stores-memory.md)
- [Kubernetes's scheduler left a test's pod unplaced](scheduler-strands-a-tests-pod.md)
- [The scrub waited for a pass that never came](scrub-waits-for-a-pass-that-never-comes.md)
- [A second follower took a restarted engine](second-follower-takes-a-restarted-engine.md)
- [The second feature level lengthened every heartbeat](second-level-lengthens-every-heartbeat.md)
- [Two copies of a retired folder both passed for the original](second-moved-copy-reuses-a-number.md)
- [A second restart stranded a dead reader's hold](second-restart-strands-a-dead-readers-hold.md)
- [A second restore gave the numbers of the first again](second-restore-reuses-numbers.md)
- [A second revocation stopped the catalog](second-revocation-stops-the-catalog.md)
- [A second `job resume` gave numbers other weights](second-try-of-resume-gives-numbers-other-weights.md)
- [A server's own follower stays stopped after SIGTERM](servers-follower-stays-stopped.md)
- [Servers that share experts answered from two versions](servers-that-share-experts-mix-two-versions.md)
- [An engine ignores a setting that a version's own code reads indirectly](settings-of-own-code.md)
- [SGLang's API keys left the route for loads open](sglang-api-keys-leave-the-load-route-open.md)
- [SGLang's decoder gave its own label to another version's prefill](sglang-decodes-another-versions-prefill.md)
- [SGLang's embeddings named an older version](sglang-embedding-names-another-version.md)
- [SGLang keeps an old version's position embeddings of images](sglang-keeps-old-position-embeddings-of-images.md)
- [Each load aborted SGLang's beam searches](sglang-load-aborts-running-requests.md)
- [A load ended a user's pause of SGLang](sglang-load-ends-a-users-pause.md)
- [SGLang on Blackwell took no version in FP8 blocks](sglang-on-blackwell-refuses-fp8-blocks.md)
- [SGLang's OpenAI routes named only the first choice's version](sglang-openai-answer-names-only-its-first-choices-version.md)
- [SGLang refuses every version in `fp8-channel`](sglang-refuses-every-fp8-channel-version.md)
- [SGLang refuses frozen parts for good after a release](sglang-refuses-frozen-parts-for-good-after-a-release.md)
- [A rehearsal overwrites DeepSeek's absorbed attention on Blackwell](sglang-rehearsal-overwrites-absorbed-attention-on-blackwell.md)
- [SGLang's reload leaves a cache that is keyed on the version counter](sglang-reload-leaves-a-cache-keyed-on-the-version-counter.md)
- [SGLang started from the store refuses Gemma 2](sglang-started-from-the-store-refuses-gemma2.md)
- [SGLang stayed paused after an HTTP process died in a load](sglang-stays-paused-after-a-tokenizer-worker-dies.md)
- [Streamed chunks and partial rollouts named the wrong version](sglang-stream-chunks-name-the-wrong-version.md)
- [SGLang's update frees a tensor that its graphs read](sglang-update-frees-a-tensor-that-graphs-read.md)
- [SGLang stopped following under structured requests](sglang-with-structured-requests-stops-following.md)
- [SGLang's draft rounds a preset's plain layers to FP8](sglangs-draft-rounds-plain-layers.md)
- [A shard with a size refuses an array whose last axis has length 1](shard-refuses-a-last-axis-of-one.md)
- [DoRA on a sharded embedding was merged wrongly](sharded-dora-embedding-merges-wrongly.md)
- [Correct programs whose tensors share memory were refused](shared-memory-targets-falsely-refused.md)
- [Another thread could free a shared tensor's storage during a copy](shared-storage-freed-during-a-call.md)
- [Short applies starve while the trainer publishes](short-applies-starve-while-the-trainer-publishes.md)
- [Reopening drove ranks a whole epoch apart](short-epochs-still-mix.md)
- [Parity didn't mend a short run across the body's end](short-run-defeats-parity.md)
- [`show` left out what a sleeping worker pulled again](show-hides-sleepers-pull.md)
- [A sick far host was waited for in three roles](sick-far-host-is-waited-for-in-three-roles.md)
- [A sick keeper at a far site delays every sync there](sick-far-keeper-delays-its-site.md)
- [A sick keeper is waited for if its extents are dealt again during a sync](sick-keeper-is-kept-after-a-new-table.md)
- [A sick keeper that was also a relay was waited for twice](sick-relay-doubles-the-wait-for-a-keeper.md)
- [A signed call to an engine could be repeated](signed-call-is-repeated.md)
- [A silent bucket stalls repair](silent-bucket-stalls-repair.md)
- [Silent exports let a team fill the stores](silent-exports-let-a-team-fill-the-stores.md)
- [A silent lease does not yield to saving](silent-lease-does-not-yield-to-saving.md)
- [A silent lease never yielded to weights that shrink](silent-lease-never-yields-to-a-coded-publish.md)
- [An export or a load lost its version after an hour of silence](silent-load-loses-its-version-after-an-hour.md)
- [The slower of two adapters' exports won](slow-adapter-export-overwrites-a-later-one.md)
- [Short polls never got a version while a hold took over half a second](slow-catalog-starves-short-polls.md)
- [Slow couriers send a whole fleet to the leader](slow-couriers-send-a-fleet-to-the-leader.md)
- [A slow disk blocks a relaunched trainer](slow-disk-blocks-a-relaunched-trainer.md)
- [A slow disk stalls commits once 16 versions are unsaved](slow-disk-stalls-sparse-commits-once-the-trail-is-full.md)
- [`status` called a version on very slow disks unreadable](slow-disks-are-called-unreadable.md)
- [A slow HEAD brought old pins back](slow-head-brings-old-pins-back.md)
- [A holder with a slow disk kept repair from replacing it](slow-holder-keeps-its-chain-busy.md)
- [Saving a small model waits for a slow disk](slow-holder-of-a-small-model-is-never-passed-by.md)
- [The leader passed sound keepers over, and took a slow one back](slow-keepers-are-misjudged.md)
- [The last copy on a slow disk was never read](slow-last-copy-is-never-read.md)
- [Slow loaders stopped healthy readers](slow-loaders-stop-healthy-readers.md)
- [A slow owner holds up a whole version](slow-owner-holds-up-a-whole-version.md)
- [A slow rack's copies were moved out and back](slow-rack-has-its-copies-moved-out-and-back.md)
- [A snapshot that took over 120 s never arrived](slow-snapshot-never-arrives.md)
- [One array task's end deleted its siblings' clusters](slurm-array-task-deletes-its-siblings-clusters.md)
- [A command's `kill 0` ended the cluster before its last versions were archived](slurm-command-that-kills-its-group-loses-the-last-versions.md)
- [With `sbatch --export=LIST`, steps got no URL](slurm-export-list-hides-the-url.md)
- [A Slurm job that lost its first host kept the others](slurm-job-hangs-after-losing-its-first-host.md)
- [The Slurm example ends its stagers with SIGKILL](slurm-kills-the-stagers.md)
- [One host's reboot ended every node of a Slurm job](slurm-one-hosts-reboot-kills-every-node.md)
- [Slurm's warning for the script killed its trainer](slurm-warning-for-the-script-kills-its-trainer.md)
- [Slurm's warning before the time limit ended the cluster](slurm-warning-signal-ends-the-cluster.md)
- [The death of slurmd ended a live job](slurmd-crash-ends-a-live-job.md)
- [Tiny files took twice `--disk`](small-files-overrun-disk-budget.md)
- [A small read never turned from a hung disk to the sound copy](small-reads-wait-for-hung-disk.md)
- [A holder with no network couldn't finish a removed version](socket-only-holder-cannot-finish-removed-version.md)
- [A reader with no network hung on a damaged spill file](socket-only-reader-hangs-on-a-damaged-spill-file.md)
- [A reader with no network stayed stuck after its node restarted](socket-only-reader-stays-stuck-after-its-node-restarts.md)
- [The only voter, restored from just before its last commit, gave that number again](sole-voter-reuses-its-last-number.md)
- [The only voter set the cluster's only log aside](sole-voter-sets-damaged-log-aside.md)
- [Only some matrices of a layer's experts are quantised](some-of-a-layers-experts-are-quantised.md)
- [Every adapter of `embed_tokens` was refused](sound-embedding-adapter-is-refused.md)
- [A sound prefix was refused once its config was edited](sound-upload-with-a-later-config-is-refused.md)
- [The guide's disk size failed on ordinary runs](sparse-disk-budget.md)
- [A sparse import gets `Full` beside a silent lease](sparse-import-gets-full-beside-a-silent-lease.md)
- [A sparse import gets `Full` beside versions that wait for a bucket](sparse-import-gets-full-beside-due-versions.md)
- [A config that spelled out its layers' types was refused](spelled-out-layer-types-are-refused.md)
- [One bad bit in a spill file left the arrays part old and part new](spill-damaged-before-apply.md)
- [A node's start removed a link at `spill`](spill-link-is-removed-at-start.md)
- [With an `srun` for each node, a group across nodes never opened](srun-per-node-group-never-opens.md)
- [A new `stage` gives the version of one that was closed](stage-after-gives-an-old-version.md)
- [Staging freed FSDP2's weights under a forward pass](stage-breaks-fsdp2-forward.md)
- [A new leader started from an old list of readers](stale-census.md)
- [A write trusted a check that another write had overtaken](stale-check-is-written.md)
- [A voter's stand-in stayed a learner for ever](stand-in-stays-a-learner.md)
- [A stand-in's deltas could take a chain past its limit](stand-ins-deltas-pass-the-limit-on-a-chain.md)
- [The listener cancelled a job before its nodes had started](standby-cancels-before-its-nodes-start.md)
- [No host stood by for minutes after a lost rack](standby-is-away-for-minutes-after-a-lost-rack.md)
- [A server that started from the store asked for sentencepiece](start-from-the-store-lacks-a-tokenizer.md)
- [A `state_dict()` that has parted from its module is published or filled in silence](state-dict-outlives-its-module.md)
- [Following a module missed several kinds of state dict](state-dicts-that-still-dont-follow.md)
- [`status` and `show` called every patched sync of an engine whole](status-calls-a-patched-sync-whole.md)
- [`status` called a version unreadable that parity mends](status-calls-mendable-versions-unreadable.md)
- [The status named a version as lost that a read-only store still served](status-calls-read-only-stores-unreadable.md)
- [After an election, the status named sound versions as lost](status-calls-readable-versions-unreadable.md)
- [`status` didn't name a voter's full disk](status-hides-a-voters-full-disk.md)
- [The status didn't name a lost version that was a revert](status-omits-lost-revert.md)
- [`status` calls versions unreadable that repair is about to bring back](status-tells-to-remove-versions-that-repair-would-bring-back.md)
- [A steady publisher made the scrub overdue](steady-publisher-makes-scrub-overdue.md)
- [A stop during a restart waited twice for the log](stop-during-a-restart-waits-twice.md)
- [A stopping node strands a hold](stopping-node-strands-a-hold.md)
- [`store_as` sent tokens to other experts](store-as-rounds-the-routers-bias.md)
- [`store.close()` succeeded though pinned publishes never committed](store-close-hides-versions-that-never-committed.md)
- [`store.close()` returned while an earlier writer's version was unsaved](store-close-passes-over-an-earlier-writers-version.md)
- [A store in a crash loop stopped all saving](store-in-a-crash-loop-stops-saving.md)
- [A store that had failed one read-back got no more copies](store-that-was-cut-off-is-never-asked-again.md)
- [A store without its host's rack stopped all saving](store-without-its-hosts-rack-stops-saving.md)
- [Stores on empty mount points took commits](stores-on-empty-mount-points.md)
- [A stranded stager made running clients forget the voters](stranded-stager-strands-running-clients.md)
- [A stream waits behind a later one, whatever its rank](stream-waits-behind-a-later-one.md)
- [A strict fetch refused checkpoints that transformers loads](strict-fetch-refuses-ignored-keys.md)
- [A subscriber missed the order of adapters, and whether they were on](subscriber-misses-the-order-and-switch-of-adapters.md)
- [A subscriber refused a trained reward model's adapter](subscriber-refuses-a-trained-reward-models-adapter.md)
- [A subscriber stopped watching shared memory after a stage](subscriber-stops-watching-shared-memory.md)
- [A subscriber took an adapter on a base with other settings](subscriber-takes-an-adapter-on-a-base-with-another-config.md)
- [An absent btrfs disk counted as mounted if its subvolume had the system disk's id](subvolid-of-another-disk-passes-for-mounted.md)
- [A mounted subvolume counted as absent](subvolume-counts-as-unmounted.md)
- [A poll on a host that had been suspended applied a removed version](suspended-hosts-poll-applies-a-removed-version.md)
- [A switch of PEFT's adapter went unnoticed](switched-adapter-is-not-published.md)
- [A sync outlasted its `timeout` when vLLM hung or a rank was late](sync-ignores-its-timeout.md)
- [vLLM's trainer engine failed on `timeout=math.inf`](sync-refuses-endless-timeout.md)
- [A sync with a `timeout` failed behind an asynchronous save](sync-times-out-behind-a-save.md)
- [T5Gemma 2's FP8 export loaded without the scales of its vision layers](t5gemma2-fp8-export-loses-its-vision-scales.md)
- [A site's prolog made a job's listeners deaf](task-prolog-deafens-the-listeners.md)
- [A team's admin ends the operator's archive](team-admin-ends-the-archive.md)
- [A team's admin could learn the names of other teams' archived models](team-admin-learns-the-archived-models.md)
- [A team's publish failed once its base was gone](teams-publish-fails-once-its-base-is-gone.md)
- [The test of holders' deaths fails when its shell ends](test-of-holders-fails-when-its-shell-ends.md)
- [A voter built on pages that a failed sync had left in the cache](thin-disk-reopen-destroys-the-log.md)
- [A node doesn't start while its voter's thin disk is full](thin-full-restart-keeps-the-store-down.md)
- [Dropping a third copy left the other two in one rack](thinning-gives-up-a-rack.md)
- [The thread of votes outlasted a rank's exit on a busy machine](thread-of-votes-outlasts-the-exit.md)
- [Every update of a tied Gemma 2 or BLOOM raised](tied-model-breaks-vllm-update.md)
- [A tied vLLM server dropped a trained head](tied-vllm-drops-the-trained-head.md)
- [A `stage` that had timed out took a hold that never yields](timed-out-stage-holds-for-good.md)
- [One engine counted once for each of its followers](timeline-counts-one-engine-once-for-each-follower.md)
- [The timeline hid two waits](timeline-misleads-about-a-wait.md)
- [A wait that times out confirms no reader of large shared memory](timeout-confirms-no-reader-of-large-shared-memory.md)
- [`timeout` didn't end a wait inside one of torch's collectives](timeout-ignored-inside-a-collective.md)
- [A `Timeout` quotes a failure that is over](timeout-quotes-a-failure-that-is-over.md)
- [A tiny version that waits for a bucket kept a silent lease from yielding](tiny-due-version-shields-a-silent-lease.md)
- [An orphan that had set its process title joined the restarted job](titled-orphan-joins-restarted-job.md)
- [`trace --out` replaced a device with a regular file](trace-replaces-a-device-with-a-private-file.md)
- [A part that was trained passed for frozen](trained-part-passed-for-frozen.md)
- [A trainer that was paused in its load saved over its successor](trainer-paused-in-its-load-saves-over-its-successor.md)
- [A trainer that loaded in a child saved over its successor](trainer-that-loads-in-a-child-saves-over-its-successor.md)
- [A PEFT model with `ensure_weight_tying` couldn't be a target](transposed-ties-are-refused.md)
- [The trial of a backup hijacks the archive](trial-of-a-backup-hijacks-the-archive.md)
- [A backup's trial lacked its last versions](trial-of-a-backup-lacks-its-last-versions.md)
- [A backup's trial moved the running voters' logs away](trial-of-a-copy-with-links-takes-the-live-log.md)
- [A refused `restore` had renamed a running store's files](trial-of-a-copy-with-links-wrecks-the-live-store.md)
- [With FSDP1 and `torch_compile`, a version lacked the root's parameters](trl-compiled-fsdp1-lacks-its-root.md)
- [The end of TRL's `train()` ignored its timeout](trl-end-of-training-ignores-its-timeout.md)
- [A replaced TRL job took its model back](trl-evaluate-after-train-takes-the-model-back.md)
- [TRL's `evaluate()` was refused after `train()`, with `bf16_full_eval`](trl-evaluate-is-refused.md)
- [TRL couldn't publish a base that was saved quantised](trl-fails-on-a-prequantised-checkpoint.md)
- [TRL's `Fleet` counted an evaluator as a replica](trl-fleet-counts-an-evaluator-as-a-replica.md)
- [A fleet's versions lacked named chat templates](trl-fleet-drops-named-chat-templates.md)
- [A quantised trainer's versions had no config](trl-fleet-of-a-quantised-trainer-has-no-config.md)
- [TRL's fleet took samples of older versions, and other log-probabilities](trl-fleet-takes-stale-samples.md)
- [TRL trained on another model's samples](trl-fleet-trains-on-another-models-replica.md)
- [FP8 of a gathered model took layers that load without their scales](trl-gathered-fp8-quantises-conv1d.md)
- [A gathered Kimi K2.5 had names that its checkpoint lacks](trl-gathered-kimi-has-names-that-its-checkpoint-lacks.md)
- [TRL's gathered versions ignored the state of an adapter, and later adapters](trl-gathered-lora-ignores-the-adapters-state.md)
- [TRL's gathered versions kept the configs of the first sync](trl-gathered-version-has-the-config-from-before-training.md)
- [TRL's gathered sync left out the layers that a LoRA replicates](trl-gathers-a-replicated-layer-once.md)
- [TRL's walk of an FSDP1 model lacked the root, or had shards](trl-gathers-fsdp1-without-its-root.md)
- [A gathered model was refused if its checkpoint joins weights](trl-gathers-joined-weights-apart.md)
- [TRL's last step was never published, and neither TRL nor verl waited for saving](trl-never-publishes-its-last-step.md)
- [TRL published some quantised models wrongly](trl-publishes-a-quantised-base-wrongly.md)
- [TRL's best model was published under the last step](trl-publishes-its-best-model-under-the-last-step.md)
- [TRL's QLoRA on a tied embedding served another model](trl-qlora-on-a-tied-embedding-serves-another-model.md)
- [TRL's adapter refuses a server that quantises online](trl-refuses-an-fp8-server.md)
- [TRL's sync failed for a LoRA from transformers' own `add_adapter`](trl-refuses-transformers-own-adapter.md)
- [Replicated layers with a LoRA on both stacks of experts raised a `KeyError`](trl-replicated-experts-raise-keyerror.md)
- [TRL and verl rounded an f32 tensor that the checkpoint renames](trl-rounds-renamed-f32-tensors.md)
- [TRL trained on samples of a restarted server's checkpoint](trl-trains-on-a-restarted-servers-checkpoint.md)
- [After `delete_adapter`, TRL's versions had PEFT's names](trl-version-after-delete-adapter-has-base-layer-names.md)
- [A store that ran twice hid the loss of one of the two](twin-store-hides-a-lost-copy.md)
- [Two cut-off keepers stall their site's healthy hosts](two-cut-off-keepers-stall-their-sites-healthy-hosts.md)
- [Two cut-off keepers still stall hosts that read the same region](two-cut-off-keepers-still-stall-their-neighbours.md)
- [The roots of all ext4 disks had one folder id](two-disks-roots-have-one-folder-id.md)
- [Two of a server's HTTP processes mixed the steps of their updates](two-http-processes-mix-their-updates.md)
- [Two launches with one run name committed half of each](two-launches-commit-a-mix.md)
- [Two processes that patched the same GPU memory spoiled it](two-processes-patch-one-device.md)
- [Going back to a checkpoint twice ended all publishing](two-rollbacks-end-the-job.md)
- [Two stores could share one folder of extents](two-stores-share-extents.md)
- [Two tests failed by chance on a busy machine](two-tests-assume-an-idle-machine.md)
- [Two `up`s that started together drew the same port](two-ups-draw-one-port.md)
- [An undone restore sent a requeued job back to its id](undone-restore-sends-a-requeued-job-back.md)
- [The systemd unit kept a node from writing to other disks](unit-blocks-other-disks.md)
- [Under the systemd unit, a disk over a stopped store went unnoticed](unit-hides-a-covering-disk.md)
- [An infinity passes if the newest version can't be read](unjudged-infinity-passes.md)
- [Unknown room counted as enough, and three timers guessed when room would come](unknown-room-counts-as-enough.md)
- [A running reader wasn't listed while its node was paused or had no catalog](unlisted-behind-its-node.md)
- [A node that couldn't list its readers' claims gave up their holds](unlisted-claims-end-holds.md)
- [A version was called lost while its stores couldn't list their files](unlisted-files-called-lost.md)
- [A loss that a commit's answer had no room for passed for a save](unlisted-loss-passes-for-a-save.md)
- [An unloaded adapter's files stayed until the server stopped](unloaded-adapters-files-stay.md)
- [Unmounting the disk with a link moved a store's files off their own disk](unmount-empties-a-linked-disk.md)
- [A leader that nobody could connect to kept its seat](unreachable-leader-keeps-its-seat.md)
- [A voter stayed out until its thin disk was mounted again](unreadable-log-keeps-its-voter-out.md)
- [A node whose logs couldn't be read exited at every start](unreadable-log-stops-the-store.md)
- [One unreadable version stops the archive](unreadable-version-stops-the-archive.md)
- [Unsaved versions pile up without limit](unsaved-versions-pile-up-without-limit.md)
- [`up` never started again after a voter was removed](up-cannot-start-after-remove-node.md)
- [An interrupted first `up` spoiled its folder](up-interrupted-at-first-start.md)
- [`up` on a copy took the running original for its own cluster](up-on-a-copy-says-ready.md)
- [vLLM's `update_weights` loaded a removed version, or an earlier cluster's](update-weights-loads-an-earlier-clusters-version.md)
- [The upgrade's loop hangs on a lost worker's hold](upgrade-loop-hangs-on-a-lost-workers-hold.md)
- [`status` can't say that the voters wait for `format`](upgrade-with-an-empty-voter-has-no-catalog.md)
- [A replica stayed listed after its front end's host had vanished](vanished-front-end-leaves-its-replica-listed.md)
- [verl's f16 replicas got weights that were rounded to bf16](verl-f16-rollout-gets-bf16-weights.md)
- [verl's trainer kept asking a replica that had been replaced](verl-follow-keeps-asking-a-replaced-replica.md)
- [verl's gathered export had scrambled experts](verl-gathers-scrambled-experts.md)
- [A replaced verl job took its model back](verl-takes-the-model-back-when-its-replicas-change.md)
- [The test of verl failed by chance](verl-test-fails-by-chance.md)
- [verl trained on past a replica that was cut off](verl-trains-on-past-a-cut-off-replica.md)
- [A version is archived on a flipped bit](version-is-archived-on-a-flipped-bit.md)
- [A version is archived on a missing object](version-is-archived-on-a-missing-object.md)
- [A version is called lost while a store that has it is away](version-is-called-lost-while-its-other-rack-is-away.md)
- [A version is lost in the moment that its disks work again](version-is-lost-once-its-disks-are-well-again.md)
- [A version was saved in one rack beside a store that named none](version-is-saved-in-one-rack-beside-a-store-without-it.md)
- [A version is saved within one rack](version-is-saved-within-one-rack.md)
- [`version` was stale for tensors that were shared after a fetch](version-is-stale-for-tensors-shared-after-a-fetch.md)
- [A version was lost while its stand-in was only away](version-lost-while-its-stand-in-is-away.md)
- [A job resumed a version that was removed before `upgrade --finish`](version-removed-before-finish-is-resumed.md)
- [A version that waits for a rack is never called lost](version-that-awaits-a-rack-is-never-lost.md)
- [Before `upgrade --finish`, a publish that could never fit deleted unarchived versions](versions-yield-in-vain-before-the-upgrades-finish.md)
- [An import that could never fit deleted unarchived versions](versions-yield-to-a-hopeless-import.md)
- [Unarchived versions yield to a publish that fits only one rack](versions-yield-to-a-publish-that-fits-only-one-rack.md)
- [vLLM answered from a connector's old KV cache](vllm-answers-from-a-connectors-old-kv.md)
- [vLLM answered from an encoder connector's old images](vllm-answers-from-an-encoder-connectors-old-images.md)
- [vLLM answered from caches of the old weights](vllm-caches-outlive-an-update.md)
- [vLLM couldn't start with an adapter of the base that it was about to get](vllm-cannot-start-with-an-adapter-of-its-updated-base.md)
- [vLLM can't update a reward model with a bias](vllm-cannot-update-a-reward-model-with-a-bias.md)
- [A direct reload kept a head's bias that later versions lacked, and a layerwise one missed a bias that it never had](vllm-direct-keeps-a-foreign-heads-bias.md)
- [vLLM took a quantised trainer's weights without their scales](vllm-drops-a-trainers-scale-buffers.md)
- [vLLM dropped a version's biases](vllm-drops-a-versions-biases.md)
- [vLLM dropped an adapter's trained head](vllm-drops-an-adapters-trained-head.md)
- [A layerwise update after a dummy start lost the head's bias](vllm-dummy-layerwise-loses-the-heads-bias.md)
- [A failed send loaded the version that a dead trainer had left](vllm-failed-send-loads-abandoned-version.md)
- [vLLM finished an update whose version it had dropped](vllm-finishes-a-dropped-update.md)
- [vLLM went on serving a head's bias that later versions lacked](vllm-keeps-a-foreign-heads-bias.md)
- [vLLM served one trainer's version under another's number](vllm-labels-another-trainers-version.md)
- [A layerwise update kept Exaone-MoE's old router bias](vllm-layerwise-keeps-a-stale-router-bias.md)
- [A layerwise update of gpt-oss kept the old experts](vllm-layerwise-keeps-old-experts.md)
- [A layerwise reload zeroed the embedding of a tied model whose head has a bias](vllm-layerwise-spoils-tied-head-with-bias.md)
- [A layerwise update took a version without a parameter that vLLM renames](vllm-layerwise-takes-a-version-without-a-log.md)
- [A layerwise update took a layer's bias without its weight](vllm-layerwise-takes-half-a-layer.md)
- [vLLM loaded a removed version while the catalog was silent](vllm-loads-a-removed-version-while-the-catalog-is-silent.md)
- [vLLM loaded versions that didn't fit](vllm-loads-a-version-that-does-not-fit.md)
- [vLLM loaded another cluster's version of the same number](vllm-loads-another-clusters-version.md)
- [vLLM refused sound adapters after a reload, or after an update with frozen parts](vllm-loses-the-source-of-its-base.md)
- [vLLM took a version that lacked a buffer, under other names than its checkpoint's](vllm-misses-a-buffer-under-other-names.md)
- [vLLM refused a `ModuleSource` of Mixtral, DeepSeek V2 or Ernie 4.5](vllm-module-source-has-other-names.md)
- [A `ModuleSource` under activation checkpointing is sent with its wrappers' names](vllm-module-source-keeps-checkpoint-wrappers.md)
- [vLLM refused a `ModuleSource` with a buffer of the trainer's own](vllm-module-source-sends-trainers-buffers.md)
- [vLLM never lends its KV cache to a load](vllm-never-lends-its-kv-cache-to-a-load.md)
- [A tied GLM4-MoE or Jamba was refused by vLLM, or served with a head of no version](vllm-never-ties-some-heads.md)
- [vLLM's old label passed for a number of the next model](vllm-old-label-passes-for-the-next-model.md)
- [vLLM on a Unix socket refused its own user](vllm-on-a-unix-socket-refuses-its-own-user.md)
- [A vLLM pipeline refused every version of a tied model](vllm-pipeline-refuses-tied-model.md)
- [A vLLM worker kept its first version's buffer marks](vllm-plan-outlives-a-versions-buffer-marks.md)
- [Planning left a serving model with an uninitialised bias](vllm-planning-spoils-serving-model.md)
- [A quantised vLLM server took a version that lacked a layer](vllm-quantised-takes-partial-version.md)
- [After one failed update, the replies of Ray's executor lagged a call](vllm-ray-executor-replies-lag.md)
- [vLLM refused a pipeline's stage whose layers were all frozen](vllm-refuses-a-stage-of-frozen-layers.md)
- [vLLM refused every version of a BERT](vllm-refuses-bert-for-position-ids.md)
- [The connector reloaded a module of vLLM that forbids it](vllm-reloads-a-module-that-forbids-it.md)
- [vLLM took a version with another head, if its tied checkpoint stored the head too](vllm-retied-head-is-dropped.md)
- [vLLM scored with another `problem_type`](vllm-scores-with-another-problem-type.md)
- [A send returned though replicas lacked its version](vllm-send-misses-replicas.md)
- [vLLM served an adapter whose base had another config](vllm-serves-an-adapter-of-another-config.md)
- [vLLM serves the first weights if the trainer's source is the `state_dict()` of an offloaded model](vllm-state-dict-source-follows-too-late.md)
- [A vLLM trainer's `store_as` got names that it didn't know](vllm-store-as-gets-other-names.md)
- [A streamed load waits for the cluster while it holds up requests](vllm-streamed-load-waits-for-the-cluster.md)
- [One unexpected error ended all later syncs](vllm-takes-no-version-once-its-followers-thread-has-died.md)
- [vLLM took a version that lacked a buffer](vllm-takes-version-without-buffers.md)
- [vLLM took a version without a layer's scales or bias](vllm-takes-version-without-scales.md)
- [An update could touch a sleeping engine's weights](vllm-touches-sleeping-weights.md)
- [vLLM's trainer kept the buffer marks of its first send](vllm-trainer-keeps-its-buffer-marks.md)
- [vLLM stopped answering while an update waited for the cluster](vllm-update-blocks-serving.md)
- [An update outlasted its timeout](vllm-update-outlasts-its-timeout-behind-the-followers-lock.md)
- [An idle vLLM with a hung worker stayed ready](vllm-with-a-hung-worker-stays-ready-while-idle.md)
- [A container's absent disk isn't noticed if its mount point is on a third file system](volume-on-a-third-file-system.md)
- [A voter without a store has no backup](voter-without-a-store-has-no-backup.md)
- [Voters waited for room for ever](voters-wait-for-room-for-ever.md)
- [One subscriber's fetch was the vote for another's](votes-pair-across-subscribers.md)
- [A wait returns before its pin has moved](wait-returns-before-its-pin-moves.md)
- [A wait takes a minute after shared arrays are mended](wait-takes-a-minute-after-shared-arrays-are-mended.md)
- [A waiting `--no-weights` put its config beside other weights](waiting-export-puts-its-config-beside-other-weights.md)
- [Waiting readers went round their restarted node](waiting-readers-bypass-their-restarted-node.md)
- [A store that took no connections was never repaired away](walled-store-is-never-repaired.md)
- [A watch slept on after its lost version was removed](watch-sleeps-on-after-its-lost-version-is-removed.md)
- [The way back after an upgrade's finish starts no node](way-back-after-finish-starts-no-node.md)
- [The wheel crashed at exit while a daemon thread was in a call](wheel-crashes-at-exit.md)
- [A whole version stopped a frozen run for modules that load themselves](whole-version-stops-a-loaded-modules-frozen-run.md)
- [A wiped founder never joined again](wiped-founder-never-rejoins.md)
- [A store that came back empty at once was ready before repair](wiped-store-is-ready-before-repair.md)
- [A wiped store vouched for a sole voter's old log](wiped-store-vouches-for-an-old-log.md)
- [A wiped store with little room never got its last chain back](wiped-tight-store-never-refills.md)
- [A woken single rank took its model back after an error that wasn't its writer's](woken-single-rank-takes-the-model-back-after-a-wait.md)
- [A trainer that was replaced before an upgrade's finish takes its model back](woken-trainer-from-before-finish-takes-the-model-back.md)
- [A woken trainer saved over a later trainer's checkpoint](woken-trainer-saves-over-a-later-checkpoint.md)
- [A replaced trainer took its model back](woken-trainer-takes-the-model-back.md)
- [Three more ways led past the check of a first save](woken-trainers-first-save-passes-once-another-version-is-newest.md)
- [A worker with another active adapter computed otherwise](worker-computes-with-another-adapter.md)
- [A worker computed with another prompt-learning adapter](worker-computes-with-another-prompt-adapter.md)
- [Workers that started from one pickle passed for one trainer](workers-of-one-pickle-pass-for-one-trainer.md)
- [A wrapped trainer's adapter config wasn't compared](wrapped-trainers-adapter-config-is-not-compared.md)
