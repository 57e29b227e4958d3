# Claim, then load

## The problem

Five known wrong answers had one cause. The catalog first heard of a trainer when it opened a writer, which is after its load. So a trainer that was paused and replaced looked like the newest when it woke.
[The earlier rule](replaced-launches.md) and its fixes guessed who was who: from what a store had looked at, from shared memory between a process and its children, from a prefix that pickles had in common,
from whether a writer was closed in good order, and from the last 256 groups. Each fix left a case, and [one pair of tests](bugs/first-save-of-a-woken-trainer.md) had the same calls and needed opposite outcomes.

We ran 60 random orders of three trainers that each load `last` and save twice. In 40, a save was acknowledged over a state that its trainer had never loaded: 1 of 20 with direct calls, 19 through pool tasks and 20 through pickles.
With `store.claim` before each load, none was, and no trainer was locked out.

## The rule

The catalog keeps one token for each model, and opens only groups that carry it. `store.claim` replaces the token and ends the owner's groups, so what is loaded afterwards is the owner's last state.

| A launch's first opening | Carries |
|---|---|
| After `store.claim` | That claim, even with a new `launch=` or `relaunch=True` |
| Otherwise, with `launch=` or `relaunch=True`, or as a store's first | None. The launch becomes the claim, in the same log entry, so weight sync has no new round trip. |
| Any other writer or `Publisher` | The claim of the store's last group |
| A checkpoint's save | The store's claim when the save was called. With none, it claims the model only if no trainer has ever had it. |

A launch's later openings carry its first group's claim. A force gives every owned model a token that nobody has.

## Options

These were weighed by reasoning, and only the last row of each table was built.

**A claim that arrives late.** A kernel delivers a dead process's request, or a call times out and lands after its repetition. Either would fence the live trainer.

| Option | Outcome |
|---|---|
| An entry that always takes the model, once for each request | Stops retries, but no late first attempt. |
| Order claims by the count of changes that each caller read first | A dead caller and its successor read the same count. |
| Compare and swap, and try again after a loss | If all of 256 ranks claim, one wins each round, which is up to 32,896 entries. |
| Compare and swap, and count a loss as a claim made just before the winner's | The two calls overlapped, so that order is a legal one. It takes one entry for each caller. A repetition uses the same token, so it can't lose to its own first attempt. We built this first, and it [let a dead caller win](bugs/dead-trainers-claim-locks-its-successor-out.md). |
| The same, but only the second loss counts | The second winner has seen the first, so it really ran during the call. It takes one more read, and at most two entries for each caller. |

**How the other ranks get the token.**

| Option | Outcome |
|---|---|
| Return it, for a broadcast and a `claim=` on every writer | Three more lines, and the obvious program, in which every rank claims, would be refused. |
| The group opens if any rank carries the owner's token | A load and a save are collective, so both come after every rank's claim. The ranks learn the winning token from their opening. |

**A save without a claim.**

| Option | Outcome |
|---|---|
| Allow it if the newest version is the one that the store loaded | That needs the record of loads in every process again, which pool tasks defeat. |
| Always refuse it | A program that saves once to a new name would break for no gain. |
| A flag on the opening, "if it has no owner" | A new field in two messages and in the log. |
| Rank 0 first sends a claim that expects no owner | The same entry as any claim. A store draws that token when it connects, so its children agree on it. [A plain pickle draws its own](bugs/workers-of-one-pickle-pass-for-one-trainer.md). |

## Wrong guesses

- We first meant a force to forget the owners, as it had. Then a trainer without a claim would find the model new, and save over its successor. So the force leaves a token that nobody has, also for claims in doubt.
- A new `launch=` was to take the model over in every case. But a trainer that claims, loads, is replaced and only then opens would take the model back with its old state.
- Ending the owner's groups seemed to make its last state final. But [a pin moves only when its version is saved](bugs/claim-returns-before-the-last-pin-moves.md), so a claim waits for that.
- The word already meant a pin's waiting move in the catalog. That is now a *bid*, under its old stored names.
- The claim was to fence imports, as an opening does. An import belongs to no trainer, and a late claim would have ended it.
- The known issue named only single ranks that close and reopen. A `Publisher` of several ranks did the same, since each new one drew a launch. It now continues too.

## Cost

- A program that resumes needs one more line. Without it, the resumed run is refused only at its first save, since a reader can't know that its caller will save.
  Nor can a writer's constructor refuse: it isn't collective, and another rank may have the claim.
- Programs that take turns must give `launch=`, and trainers must start again after a force.
- A claim after the load is caught only if the load was in the claiming process, or in the saving one.
- A trainer that is paused before its claim fences the live one when it wakes. It goes on from the newest state, so only the live one's unsaved steps are lost.

Each look for a checkpoint, and each first save, asks the catalog one to three questions fewer. Nothing was timed.

## Why a paused trainer's claim can't be refused

A trainer A is paused before its claim, B claims and trains, and A wakes and claims. In a second run A is B's successor, which its scheduler has started early, or which is slow to start. Each process sends the same requests in both runs, in the same order, so the catalog answers alike.
The second claim must fence B, which may hang. So the first does too.

| Option | Outcome |
|---|---|
| Refuse a claim if the owner has changed since the store connected | It refuses a standby, and the second of two ranks that both claim. A pause before `connect` still passes. |
| Order claims by their processes' start | That trusts clocks, and refuses the standby too. |
| Refuse while the owner shows signs of life | A trainer that hangs in a collective has a live thread, and could never be replaced. |

Only the scheduler knows which trainer is meant to run. The same holds for one that never loads: its publish is that of a trainer which starts from other weights on purpose. These were weighed by reasoning.

## Tests

`python/tests/trainers.py` plays the random orders, and demands the exact outcome of every save. `python/tests/faults/test_claims.py` adds an election and a force.
The simulation's `resumes` story replaces and pauses trainers under all its faults, and gives up a claim at each point of its way.
