# Few peers for each host

## The problem

A reader host had 407 sockets among 128 hosts, and about 900 among 1,024. One connection for each pair divides that by three, but the number of peers still grew with the fleet. Reading the routes showed three causes:

- Parts were chosen by the hash of a demand, so 128 hosts with four demands were split 96 to 32.
- Twins dealt parcels to each other by the golden ratio, so each twin's share came from every keeper and every store.
- Every host sent a notice to every source that it might ever ask: the owner, the keeper and the first store of each extent. So each keeper heard from the whole site.

The goal was under 150 peers, in both directions and with the stores.

## The floor

A host must talk to its part, which has 48 to 96 hosts on average. With T twins in a set, a set can reach S stores and K keepers with (S + K) / T peers for each twin. A keeper must hear from one twin of each set.
For 1,024 hosts in sets of 32, with 128 stores and 256 keepers, that is 64 + 4 + 8 + 32, or 108.

## Options

| Option | Why, or why not |
|---|---|
| A go-between in each part forwards requests to a keeper or a store | It bounds any fleet. But each byte crosses two more links, and there is a new kind of wait with its own failures. Not built. |
| A table of keepers for each part | Stores would fill one more copy for each part, and a far site would take it across its link. |
| Hashing each store to an arc of the twins | A set may want extents from only a few stores, and its twins' loads would then differ by a half or more. |
| Dealing by the holders in the last manifest | It is exact. But a joiner has no manifest, and twins that disagree make the stores send twice. |
| **The twin that relays a parcel is the go-between. Parcels with the same source lie side by side on the line that twins share out.** | Chosen. No byte takes another hop, and shares are as even as before. The tiers are the same, so waits form no cycle, and a dead or slow relay is left as it always was. |

For keepers the order comes from the table. For stores it is the order of the extents: a rank's extents are on its own host's store and on four partners, so a run of extents comes from few stores. Owners get runs too, of as many bytes as the plan gave them.
In a large fleet a host sends notices only to its part and to the sources that it asks first. Its twins have the same stencils, so each source still knows them.

Sets of twins now go to the part that their hash names, or to the next that has room. Sizes are rounded up to a power of two, so few joins move anything, and a new leader comes to the same parts.

Runs are used only with over 48 stores, and the keepers' order only with several parts. Smaller fleets have the routes that they had.

## Results

`schedule/peer_tests.rs` follows the product's rosters, placement and routes for 128 stores, 1,024 extents, 256 keepers and four demands. It counts both directions, if each parcel comes from its first source. Before, each keeper got notices from all other hosts.

| The most peers of any host | 128 hosts | 1,024 hosts |
|---|---|---|
| A sparse sync through keepers, beside the stores or far from them | 81 | 128 |
| A dense sync | 39 | 49 |
| All hosts join | 50 | 94 |

These are single runs of real processes with 16 stores, on three cores of a crowded machine. The first row is release 0.6, on another day.

| Reader hosts | 32 | 64 | 128 | 256 |
|---|---|---|---|---|
| Other reader hosts that one has connections with, before | 31 | 63 | 127 | 248 |
| The same now, on average | 27 | 41 | 38 | 65 |
| The most peers of any host now, with stores and voters | 49 | 81 | 101 | 209 |

The first two columns have the old routes, so their gain comes from elsewhere. **The last misses the goal.** That fleet was starved, with syncs of 2.5 to 6 s. I take it that hosts left late relays for the keepers, since nothing bounds the peers of such detours.

## What it doesn't bound

- **Hosts without twins** still ask each keeper that they need, in a join or at a far site.
- **A keeper hears from every set**, so its peers still grow, by one for each 32 to 48 hosts. It passes 150 at about 2,000 hosts.
- **A keeper's own extents are scattered.** With 30 extents for each rank it has 120, and by my reckoning about 80 stores.
- **With few stores, parts are larger** than 96, as before. Smaller ones would make the stores send more.
- **If the trainer's hosts have no stores**, extents go round all stores in turn, and a run has them all.

Runs have a price that I didn't measure. A late trainer host's extents now all pass through one or two twins of a set. For the target that is about 0.2 s of one link, where it was spread over 32.
