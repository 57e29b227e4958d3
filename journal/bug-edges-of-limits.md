# Small departures from the stated limits

**Found by** an independent tester of limits (a model), who tried each call just past its limit.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A publish after version 2^63 − 1 gave `Conflict`, on which trainers reopen for ever. | The catalog has one error for a number that it can't give. | The leader refuses first, with `InvalidArgument`. The catalog's answer must stay, for old logs. | `a_publish_past_the_last_number_is_invalid` |
| `init` took 17 voters. | Only a voter that joined later was counted. | `init` refuses. | `bad_settings_are_named_and_secrets_are_not` |
| An index with 70 `None`s raised NumPy's `IndexError`. | NumPy applies the last part of an index. | It is an `InvalidArgument`. | `test_a_bad_argument` |

None of these costs anything.

**Still open.** `meta` that is nested over 127 deep, or has a number beyond a 64-bit float's range, is refused with `InvalidArgument`, though it is JSON.
Nothing is lost, and the error says why. The writer checks it with `serde_json`, whose limits these are. A check of the syntax alone would accept it, but
then a writer could commit a version whose `info` raises in every Python reader, since Python's parser has limits of its own, and one of them depends on the
caller's stack. No other bound was tried. `test_meta_may_be_any_json` in `python/tests/test_api.py` is expected to fail.
