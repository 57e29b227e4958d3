# A resumed run that doesn't claim is refused only at its first save

## Open

A developer (a model) noted it as a cost of [claims](../claim-then-load.md). The run's steps until then are lost, unless it saves under another name.

| Option | Outcome |
|---|---|
| Refuse its load | An evaluator makes the same calls. |
| Let the save claim, if the store has loaded the newest version | It saves over no unseen state. But a paused run of this kind would take the model from a successor that has claimed and not yet saved, which `store.claim` promises against. |
| The same, only if the owner hasn't claimed either | It keeps that promise. The catalog must then know how the owner got its token, and compare the newest version in the same entry. A client can't do either, so it needs a new command. Not built. |

`test_a_run_without_claims_goes_on_from_its_newest_checkpoint` in `python/tests/torch_sync/test_replaced.py` is expected to fail.
