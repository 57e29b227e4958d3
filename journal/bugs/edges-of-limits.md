# Small departures from the stated limits

**Found by** an independent tester of limits (a model), who tried each call just past its limit.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A publish after version 2^63 − 1 gave `Conflict`, on which trainers reopen for ever. | The catalog has one error for a number that it can't give. | The leader refuses first, with `InvalidArgument`. The catalog's answer must stay, for old logs. | `a_publish_past_the_last_number_is_invalid` |
| `init` took 17 voters. | Only a voter that joined later was counted. | `init` refuses. | `bad_settings_are_named_and_secrets_are_not` |
| An index with 70 `None`s raised NumPy's `IndexError`. | NumPy applies the last part of an index. | It is an `InvalidArgument`. | `test_a_bad_argument` |
| `meta` was refused if it was nested over 127 deep, or had a number beyond a 64-bit float's range. | The writer parsed it with `serde_json`, whose limits those are. | Only the syntax is checked. Python's parser has limits of its own, one of which depends on the caller's stack, so readers fall back on a loop that has none. | `test_meta_may_be_any_json`, `test_meta_that_pythons_parser_refuses_is_read_all_the_same` |

None of these costs anything.
