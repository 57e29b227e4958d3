# Who may drive an engine

## The problem

An engine has a reader's credential, and loads whatever a caller names. Testers showed four ways to use that credential without having it: from any host through vLLM's development routes, as any local user,
past SGLang's API keys, and with a forged `X-Forwarded-For`. The guard had trusted an address, and covered only our own three routes. A follower or trainer on the engine's host must still need no set-up.

## Where the secret comes from

| Option | Why not |
|---|---|
| Require `$RESHARD_ENGINE_TOKEN` | Every recipe gets a step. |
| The caller's cluster credential | An engine must take its follower's calls while the cluster is away, and can outlive that cluster. |
| A file for each engine, named by its port | A follower may reach the engine through a proxy's port, and may start first. |
| **One file for each user and host, in the runtime folder** | Chosen. Whoever needs it first makes it, and both sides read it for each call. |

## How it travels

The first sketch sent the token as a bearer header. But a follower calls its address once a second even while the engine is down, so any user who bound that port would get a secret that is good for all of this user's engines.
vLLM's client for trainers also sends no headers. So a call carries a keyed hash of its route and fields, in its body.

## Repeated calls

At first whoever saw a call [could repeat it](bugs/signed-call-is-repeated.md), at any engine with that token.

| Option | Why not |
|---|---|
| The caller's time in the proof | Clocks must agree, and the call stays good at every engine for that long. |
| A challenge in the memory of the HTTP process | A server may have many processes, and vLLM's client keeps no connection. |
| Used proofs in the engine's core | It answers nothing during a step or a load. |
| Used proofs in the runtime folder | A full `/tmp` would make every replica unready. |
| **A challenge that names a folder in `/dev/shm`, with a file for each used proof** | Chosen. A lost folder only voids its challenge. |

As in HTTP's digest authentication, a refusal brings the challenge, and callers keep it. It lasts one to two minutes by the engine's own clock, so that costs at most a round trip a minute.
Whoever can change the traffic can still delay or divert a call. That needs TLS.

## Where it is checked

The suggestion was to check in the workers, since `/collective_rpc` reaches their methods. A worker can't tell an HTTP caller from its own process's `LLM`, which needs no secret. So the HTTP server checks, and `/collective_rpc` is guarded whole.
Adapters are checked where vLLM loads one, and not by path, because SageMaker's `/adapters` leads there too. vLLM's Rust front end runs no middleware, so [workers refuse to start behind it](bugs/rust-front-end-has-no-guard.md).
`/start_weight_update` and `/finish_weight_update` name nothing, and vLLM's client gives them no field for a proof. They stay as open as `/pause`.

## Calls by hand

The guides had loaded an adapter with a bare `curl` on the engine's host. To keep that working, the server first asked the kernel who owned the other end of the connection.
That needed a second rule [for Unix sockets](bugs/vllm-on-a-unix-socket-refuses-its-own-user.md), and [a proxy of the engine's own user passed](bugs/own-users-proxy-passes-the-guard.md) both. They are deleted, and a call by hand gives the token in a header.

## The cost

A trainer on another host needs the variable. Each guarded call reads one small file, and a signed one makes an empty file in memory.
