# A dict that two modules could have given ran the wrong one's load hooks

## Found by

A lead from reading the code, which a developer (a model) reproduced in a test.

## How it showed

Two models of one shape shared all the tensors of a `state_dict()` that was a target, and the second had a load hook. The subscriber took the first for
the dict's owner, so that the hook never ran, and whatever it derives stayed old.

## Cause

A tie was refused only if the modules had other memory too, and the first of them had code for loading.

## Fix

It is refused if any of them has such code, unless they are one module with its wrappers or twins. Garbage is collected first, since a dropped model may be the rival.

## Rejected

Loading every candidate would convert the shared values twice, if a hook converts them.

## Test

`test_a_dict_that_two_models_could_have_given_is_refused_while_both_live` in `python/tests/torch_sync/test_computing.py`.

## Cost

After `load_state_dict(other.state_dict(), assign=True)`, while `other` lives, a model with load code must be passed itself, and not as its `state_dict()`.
