# A drain with ample room was refused after one publish

## Found by

An independent tester of the core's fixes (a model).

## How it showed

Three stores were 41% full with one version, whose writer had closed. `drain` said that the others had no room. With memory durability it was accepted, and moved nothing.

## Cause

[A fix](drain-that-cannot-fit-is-accepted.md) spared a further version for each model that had published within an hour. That was a guess that it would publish again.

## Fix

The guess is undone, so only open writers are spared room.

## Test

None of its own, since the code is gone. The tester's script passes.

## Cost

A drain may take the room of a job that has no writer open.
