# Replicas that follow by themselves

## The problem

A trainer drove one vLLM server through four HTTP calls, and waited for it. With 64 replicas the trainer would need every address, would stop for the slowest, and would fail when one died.
Workers staged each version but never applied it, and a new replica answered `/health` with the weights that it had booted with.

## Where the logic runs

| Option | For | Against |
|---|---|---|
| A loop in Python, with a client class for each engine | Quick to write | The `reshard` binary has no Python. `--engine URL` would have to detect the kind of engine. |
| The same in Rust | One implementation for the command and for Python | Each engine's sequence of calls is then in Rust, and its other half in Python. A follower that dies between `/pause` and `/resume` leaves the engine stopped. vLLM's routes need its development mode, which also opens `/collective_rpc`. |
| A loop inside each engine | No second process | Changing a pin or a limit restarts the engine. |
| **Rust, against three routes that our plugin adds to every engine** | No detection. A whole update is one request, which the engine finishes even if the follower dies. No development mode. | Each engine needs a way to add middleware. |

The last was built. `crates/follow` decides, `reshard/serving.py` has the routes and the rule for `/health`, and an engine gives five methods.

## Readiness

[Ready on evidence](ready-on-evidence.md) has since added to these rules, and [a token](engine-token.md) guards the routes.

The first sketch had the follower send "ready" or "unready". That is wrong for up to a second after an engine restarts or a load tears, and late after each load. So the follower sends the *version* that is too old,
and the engine compares that with what it has. vLLM's HTTP server may have several processes, so the note is kept in the engine's core.

"Behind" counts versions and doesn't subtract their numbers. A trainer that numbers versions by its step, or a forced majority, would otherwise make the whole fleet unready at once.

A silent cluster changes nothing, since nothing newer can be committed while it has no quorum, and every replica would go unready together. A silent follower does: one replica would age without bound while the others move on.

## Staging without overshooting

The workers' thread used to put every new version in the host buffers. A pin or a rollout wants an older version than the newest, and a reader has no deltas backwards, so each such update would come whole.
Under a follower the thread only pulls the next version, which keeps the pull ahead of the commit, and patches the buffers once that version is asked for. Under a pin it does nothing.

The first build read each version by its number. Such a read never moves on, so a new replica that met a version with two dead stores waited out its 30 minutes while newer versions were readable.
It now reads the newest or the pin, with the follower's version as the preferred answer. A version that was pulled and never asked for is let go after ten minutes, since its lease keeps it from being deleted.

Staging opens no update in vLLM's sense, because `start_weight_update` may lend out the KV cache, and a turn can be minutes away.

## Starting from a checkpoint

The reader's base is the host buffers, which start empty, so `--assume` must fill them. Copying the model's own tensors back would need no disk, but engines pack experts and FP8 weights after loading,
and those would all fail the comparison. The buffers are boxes of a checkpoint, so each rank reads them from the engine's files, the same way for any engine.

## Turns

| Option | Why not |
|---|---|
| Pins as locks | They need a writer's credential, and never expire. |
| Each follower ranks the list of readers | The list is advisory, and two followers can see different lists. |
| Turns in the log | Two entries for each replica and version, and expiry still needs the leader's clock. |
| **Leases in the leader's memory** | Chosen. |

No design can be strict, since a silent replica may be dead or still paused. A lease is as strict as that allows, if a deposed leader gives none (each report passes a read barrier) and a new one first hears who has one (5 s).
Exceeding the limit costs capacity for one pause, and never a byte.

A rollout's version is fixed, so that replicas stay in one roster and share their pulls. Without a bound, one replica that stages slowly would stop the fleet for its whole timeout, so the rollout goes on 30 s after the last turn.
The first sketch let followers propose the next version. A follower with an old view could then take the fleet back, so the leader reads it from the catalog.

## Trainers

TRL's constructor waits for the server's `/health`, and no replica is ready before the first version. One that starts without a checkpoint isn't even running. So `published` makes TRL's client only after the first publish.
Publishing in the constructor would have been simpler, but a trainer that resumes loads its checkpoint later, and the fleet would have served the initial weights meanwhile. For the same reason the asynchronous trainer must be given its `token_budget`.

verl owns its replicas and makes its managers itself, so the follower runs in each server's process, where it dies with the server and needs no token. verl's router ignores `/health`, so the driver turns unreadiness into a wait.

## Expert parallelism on CPUs

The first test of it killed the engine. vLLM's CPU kernel ignores `expert_map`, so it reads past a rank's experts, and with data parallelism its communicator lacks two collectives and fails before any update.
The test supplies both (`python/tests/stacks/shared_experts.py`), and can then compare answers with transformers' as well as weights with a cold start's.
