# A module's load code stopped running once a slice of it had died

Fixed. No release had it.

## Found by

An independent tester of the PyTorch layer (a model).

## How it showed

The target is the `state_dict()` of a `Sequential` with load code, and `model[:]` is alive when the subscriber is made. After the slice was
freed, a fetch filled the tensors but ran no load code, so whatever that code derives stayed old. There was no error.

## Cause

The [fix for relatives](shared-memory-targets-falsely-refused.md) let a module and its slice count as one, and remembered only the
first that the search found. That could be the slice.

## Fix

All the equal modules are remembered. The search runs again if all of them have died, since their children may live on in a new container,
or if they have come to differ. If either could then have given the dict, the call is refused.

## Test

In `python/tests/torch_sync/test_kept_dicts.py`, `test_load_code_still_runs_once_one_of_two_equal_containers_has_changed` and
`test_load_code_still_runs_in_a_container_that_is_newer_than_the_subscriber` failed before.

## Cost

While a dict's module has a wrapper or an equal, each call walks their submodules to compare them. The death of the last one costs one
search of the process's objects.
