# Credentials for some models only

A role covered the whole cluster. Any team's writer could open another's model, which fences its trainer, and then publish to its workers.

## Where the list of models lives

| Option | Verdict |
|---|---|
| In the catalog, by credential id | It could be edited. But every node would need a current copy before it served anyone, and a stale copy fails open. |
| **Signed into the credential** | Any process checks it offline, as it does the role. To change it, issue another and revoke. |

The patterns follow the old bytes, in the signed message, the URL and the status token, and only if there are any. So there is one format, old credentials
are the case with no patterns, and cutting the patterns off breaks the signature. A test has a credential and a token that release 0.3 made.

## Requests that name no model

Half of the requests name a writer group, an extent, a hold or a hash. A store has never known whose extents it keeps.

| Option | Verdict |
|---|---|
| Trust that digests and hashes can't be guessed | Group ids count up, a put needs no digest, and a public architecture gives its layout's hash. |
| Write the model's name into each extent's header | A new file format, and files from earlier releases have none. |
| The leader signs a ticket for each group, and clients show it | No call from the store, but tickets would pass through every pull, and each needs a signature check. |
| Send every store all groups' models with its heartbeat | A new group's first put would race the heartbeat, and stagers would learn other teams' names. |
| **The node asks the leader once, and remembers** | One request, `Vet`, serves groups, layouts and answers. What an id belongs to never changes, so nothing expires. |

The price is one call for each node and writer group, and that a limited client can't turn to a new store while the catalog has no leader.
A credential for the whole cluster, which is what shared stagers have, makes no such call.

`needs.rs` has one match for each lane, with no wildcard, that gives a request's role and subjects. Heartbeats and the status are taken apart field by field for the same reason.
The test has matches of its own, and checks its samples against the enums' numbering.

## What going through every request turned up

I expected the work to be a check on each `model` field. These were the holes that such a check leaves:

| Hole | Fix |
|---|---|
| `Resolve` with a hold's id that exists gave that hold's version, whatever model it named. A node's ids counted up, and its readers see them. So a reader could take the next id for its own model, and the node would hand that to another team's workers. | The leader refuses an id that is held for another model, and each model's ids start at a secret place. |
| A node's id as a holder follows from its address. Anyone could renew under it with their own lifeline, and hang up, which declares the node dead. | What is said under an id counts only for the speaker's models. Refusing it instead would have let one team block another's renewals, by taking a hold under that id. |
| Rosters were keyed by a hash of the model's name, so a stager could join any, and then be asked for parcels. | The key has the name. Hosts also check a source's credential before they ask it. |
| A stager could send heartbeats under another's id. | The top 24 bits of a limited stager's id are a hash of its patterns. That needs no state, and tells `status` which stagers are a team's own. |
| Without TLS, parcels are lent to the kernel. A peer that says it has read one, and reads later, gets what the buffer holds by then. | Nothing is lent to a limited peer. |
| A put could name another team's extent as its base, and the result be read. | The base's group is a subject too. |
| A node's counters, the metrics and the status add up all models. | They are narrowed, or refused. |

## What a writer may configure

A lower `retain` deletes versions. Writers for the whole cluster were issued on the promise that they can't delete, so only a writer with patterns may configure.
`--models '*'` gives one that may configure every model.

## Not done

[Quotas](quotas.md) came later. A `Full` error gives a store's totals. The status page isn't narrowed for a team: a shared node refuses its token.
