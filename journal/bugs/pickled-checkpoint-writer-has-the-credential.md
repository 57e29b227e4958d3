# A pickled checkpoint writer had the credential

## Found by

An independent tester of the documented limits (a model).

## How it showed

A trainer wrote its arguments, a `CheckpointWriter` among them, with `torch.save`. The URL in that file then published
from a shell with no credential.

## Cause

torch pickles the writer for its saving process, so every pickle had the URL.

## Fix

Only the pickler of `multiprocessing` passes the URL on. Any other pickle has its hash, which the same process can look
up. Another process uses its own URL, if that names the same cluster.

## Test

`test_a_pickle_has_no_credential` in `python/tests/torch_sync/test_checkpoint_saves.py`.

## Cost

A writer that Ray sends to an actor needs `$RESHARD_URL` there.
