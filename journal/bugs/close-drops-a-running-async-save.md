# `store.close()` killed the last asynchronous checkpoint

## Found by

An independent tester of the PyTorch adapter (a model).

## How it showed

A job left `with reshard.connect()` just after `dcp.async_save`. It exited with 0, and the last save was missing.

## Cause

A store knew only of open writers. A save opens its writer late, on torch's thread or in its saving process.

## Fix

A save is registered with its store when torch makes its future. `close` waits for all saves first, and raises a failure unless
somebody has called that future's `result` or `exception`. Only the failure's text is kept, since its traceback holds a copy of
the model.

## Test

`test_closing_a_store_waits_for_its_asynchronous_save` and `test_closing_a_store_raises_a_saves_failure_unless_its_future_has` in
`python/tests/torch_sync/test_checkpoint_saves.py`.

## Cost

One more of torch's private methods is wrapped. A `close` that times out on a save leaves the store open, so that the save can
end.
