# The upgrade guide's first step killed a running trainer

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

The guide said to run `pip install --upgrade` on every host, and that a client gets the new release when it next starts.
With the trainer's own environment upgraded that way, a trainer of 0.5 died with `ImportError` at its first use of `CheckpointWriter`.
With everything imported beforehand, its first save in torch's saving process failed instead.

## Cause

pip replaces the package's files in place. A running job imports some modules only on first use, and a spawned process imports all of them anew, so the job ran a mix of two releases.
The setup gives the nodes an environment of their own, but the guide never said that it meant only that one.

## Fix

The recipe was wrong, and is changed: step 1 upgrades the nodes' environment, and clients get a new environment or image.
No code can mend it. The process that breaks runs the old release, and importing everything early wouldn't help a spawned child.

## Test

None: the fix is to the guide. The tester's control, in which the job's environment is left alone, saves its checkpoint.

## Cost

A second environment on the clients' hosts during an upgrade.
