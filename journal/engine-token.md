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
vLLM's client for trainers also sends no headers. So a call carries a keyed hash of its route and fields, in its body. A call can still be repeated by whoever saw it. An expiry would need clocks that agree, or a round trip first, and wasn't built.

## Where it is checked

The suggestion was to check in the workers, since `/collective_rpc` reaches their methods. A worker can't tell an HTTP caller from its own process's `LLM`, which needs no secret. So the HTTP server checks, and `/collective_rpc` is guarded whole.
Adapters are checked where vLLM loads one, and not by path, because SageMaker's `/adapters` leads there too. vLLM's Rust front end runs no middleware, and so has no guard.
`/start_weight_update` and `/finish_weight_update` name nothing, and vLLM's client gives them no field for a proof. They stay as open as `/pause`.

## Calls by hand

The guides load an adapter with a bare `curl` on the engine's host. Refusing that would break working programs, and protect nothing from a caller that can read the file. So for vLLM's own routes the server asks the kernel who owns the other end of the connection.
Only an established socket counts, and no request with a forwarding header, from which uvicorn may have taken the address. A TCP proxy under the engine's own user passes this test. Setting the variable turns it off, and our own routes never use it.

## The cost

A trainer on another host needs the variable. Each guarded call reads one small file, and one by hand also scans the kernel's table of sockets. Neither was timed.
