# A rollback kept a later version's values in a frozen part

**Found by** a tester (a model).

**How it showed.** Version 1 left a tower out as frozen, and version 2 trained it. After a revert, a `Subscriber` had version 1's text model with version 2's tower. After `reshard rm`, ready vLLM and SGLang servers labelled such a mix as version 1, with log-probabilities off by 3.4.

**Cause.** A version that declares a part frozen doesn't say what its values are, and every reader kept whatever it had.

**Fix.** `KeptParts` is one rule for all three readers. A part's frozen values are those that the reader had when it first took a version without it. Just before a version overwrites them they are summed, and after each such write they are compared. While they differ, a version that leaves them out is refused. A reader that has taken no such version has nothing to compare, and is refused if the part comes from a version that was first published after the wanted one. That refusal lasts until a version writes the part again.

| Option | Why not |
|---|---|
| Refuse whenever a version has written the part | A whole version that is published for empty replicas would stop all the others. |
| Go by the order of versions alone | The first version after a rollback has the highest number, and a removed version looks like one that retention took. |
| Keep a copy, and put it back | It takes the part's memory for good, and a reader that joined at the later version has none. |
| Sum when a version is checked | An engine's memory may be unmapped then. During a write it is there. |

A reader that joined at the rolled-back version, and never sees the rollback itself, can't tell. Nor can one that skipped a version which changed the part. Only a trainer that has the part could name its values.

**Cost.** A run that stays frozen reads nothing. The first whole version after it sums the part on the host, and later ones read only each changed tensor's first 1,024 elements. A trainer that changes a frozen part and then leaves it out again has its readers refused, until they start from the new values.

**Test.** `test_a_rollback_never_keeps_a_later_versions_values_in_a_frozen_part` in `python/tests/torch_sync/test_frozen.py`, and its like in `python/tests/stacks/test_vllm_engine.py` and `test_sglang_live.py`.
