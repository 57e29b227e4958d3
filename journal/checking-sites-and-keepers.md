# Checking sites, keepers and `assume=`

## The problem

The simulation's random seeds had one site, and no reader in them or in chaos ever assumed a version. The simulation's links had no rates, so it couldn't say what a sync costs.
These checks were written apart from the keepers and the transfers between sites.

## Links with rates

A write used to travel as a whole. With a rate, a heartbeat would then queue behind a whole model, and a cancelled transfer would still count as sent.
So a link with a rate takes 2 ms' worth of each connection's payload in turn, and frames never wait for a turn. A new connection costs three round trips.
The simulation has no slow start and no TCP window. Those show only on the benchmark's [delay line](delay-line.md).

## Three runs, and why one wasn't enough

1. **The usual seeds, at far sites.** These keep every judge. But under all faults so few versions get through that readers assumed only three versions in a seed. Half of the seeds now have only the faults of sites and keepers.
   The usual seeds are untouched, so each still has the faults that it had.
2. **A restless fleet.** The first run can ask only that readers arrive in the end, and its random bytes are never coded. The second has sound stores, real exponents and rates, so it can put a limit on every read.
3. **`reshard chaos --sites`**, for real processes and TCP. Even its shortest run takes 100 processor-seconds, so `scripts/check` leaves it out. The readers that restart and assume are in every run of chaos.

## What they found

No wrong byte and no stuck reader, in 260 seeds of the first run and 80 of the second, on a late draft of the keepers, and in four short runs of chaos.

- **Seeds with a far site didn't replay.** One slow read couldn't be traced, because the seed went another way the second time. A keeper had many futures in one task waiting on a `watch`, which wakes them in a random order. They now wait on a `Notify`, and the test of replays has a seed with sites.
- **Remembered fingerprints were shared between models.** Their key was the digest and the stencils, so a team that knew another's digest could have had its pieces' hashes. This came from reading the code, and the key was changed.
- **`status` missed the parcels that a keeper only passes on.**
- **One later seed had [a read of 6.3 s](bugs/restless-far-site-reads-slowly.md) at the far site.** That is open.

A wrong guess: two reads of 9 s looked like stuck keepers. They had ended in the middle of an outage, from the site's own copy. The limit now counts from when the link is back.

## Each check catches a mutant

| Mutant | Caught by |
|---|---|
| `sim-keeper-rebuilds-from-damage`, `sim-assumption-is-trusted` | Wrong bytes in the restless fleet |
| `sim-keeper-sits-on-a-request` | A read there that never ends |
| `sim-keepers-span-sites` | A request to a reader host at another site, in 6 of 8 seeds |
| `sim-keeper-outlasts-its-model` | Kept bytes after the model's removal, in all 8 |

## What they don't cover

- A keeper trusts a base for 2 s after checking it, and the hook that flips a bit also ends that trust. So a flip inside those 2 s is not tested, and would reach a reader, as one in a store's cache would.
- The simulation has one credential. Scopes are tested on real nodes, in `crates/cli/tests/scopes`.
- They missed a stall that another check found: a keeper with a base so old that the stores have no deltas from it asked again for every parcel.
