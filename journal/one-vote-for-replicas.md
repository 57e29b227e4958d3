# One vote for a replica's ranks

## The problem

A replica's ranks each resolve a selector by themselves, so they can find different versions. Three pieces of Python dealt with that, each in its own way, and the simulation ran none of them:

| | Rule | If the newest can't be read by a rank that is behind |
|---|---|---|
| PyTorch | Catch up with the newest, for as many rounds as it takes | The others follow that rank to the version that it found. |
| JAX | Catch up with the newest, once | Every process raised. |
| vLLM | Each rank is given a number, and all refuse if they differ | |

## The design

`Vote`, in Rust, has no I/O. It takes one round's ballots, and tells its rank to write, to stay or to catch up. All ranks count the same ballots, so they end in the same round and in the same way.
The framework supplies the *exchange*: run this step, give every rank's result, and raise on all if it raises on one. Fifteen lines of Python join the two.

The simulation's browsing workers now sometimes read as two ranks, which come to each round up to 3 s apart, and it checks that they write one version.

## Options

Only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| Does Rust run the exchange? | It could call back into Python. But each exchange has its own rules for signals, late ranks and the GIL, and Rust would only pass exceptions through. | No. Rust is asked between the rounds. |
| Who refuses ranks that named different versions? | In PyTorch the rank that was behind did, inside one more round. | All of them, from the same ballots. That saves the round. |
| JAX takes the newer of two numbers, and PyTorch refuses. Which is right? | Each has a test, and programs may rely on either. | Both stay. JAX leaves `asked` out of its ballots. |
| JAX's processes may read several models in one call. | A vote for each model would end in different rounds, and the exchange needs all processes in each. | A ballot names its model, and all vote on until each model agrees. |

JAX gains PyTorch's rule for a version that can't be read. When the ranks agree at once, each framework has as many rounds as before.

## What is left

- **SGLang has no vote.** Its HTTP process gives every rank the same update, and waits for each step. The version is chosen by `reshard follow`, whose rules were in Rust and without I/O already.
  We looked again at moving it to `Vote`, and didn't. Catching up would be wrong there, since an update carries its version's fingerprint, step and label, and the follower has taken a turn to pause for it.
  `confirm` would cost an engine step, and replace nothing: each rank must still refuse a load of what it hasn't staged. The one rule that both engines had twice, when a replica counts as having a version, is now `loaded_by_all`.
- **What an engine's rank pulls ahead** is decided in `_engines/follower.py`, which vLLM and SGLang share. It only pulls what the follower may ask for next, and a rank loads no version but the one that it is given.
- **Which call a ballot belongs to** is still the exchange's business: [PyTorch's](ranks-in-the-same-call.md) and [JAX's](votes-in-jax.md) differ because their transports do.
