# vLLM served one trainer's version under another's number

## Found by

An independent tester of the clients (a model), as a lead. A developer (a model) reproduced it on a real server.

## How it showed

A second trainer's `update_weights` came between the first's and its `finish_weight_update`. The first's `send_weights` returned its number, which
became vLLM's `weight_version`, and the server computed with the second's weights.

## Cause

A trainer [takes over an open update](vllm-failed-send-loads-abandoned-version.md), since its owner may be dead. vLLM tells its workers nothing in
`finish_weight_update`, and sets the label in another process, so no worker can refuse a finish that was meant for another version.

## Fix

After finishing, the trainer asks the workers what they have loaded. If that isn't its version, it sets the label to theirs, and raises `Conflict`.

The label is still wrong for the two calls in between, or until the next update if that trainer dies in them. A client that can't ask the workers, such
as verl's, doesn't check. Refusing the takeover wouldn't close that gap: the second trainer would start anew, and the first's finish could still come next.

## Test

`test_a_trainer_whose_update_was_taken_over_leaves_the_right_label`, in `python/tests/stacks/test_vllm_server.py`. Its case that looks at the label
at once is expected to fail.

## Cost

One more call to the server in each send, after the load.

## How it ended

The engine's core now [sets the label itself](../vllm-core.md), in the call that loads, and refuses any other. The trainer's relabelling is deleted,
and the test asserts the label at once. The same rule ended a second case: `finish_weight_update` with no update before it gave the old weights the new number.
