# The upgrade guide let a follower and its engine be upgraded apart

## Found by

An independent tester of the clients and connectors (a model).

## How it showed

The guide said that clients are upgraded in any order. A follower of 0.6 beside a vLLM of 0.5 exited with 2, and one of 0.5 beside a vLLM of 0.6 with 7. The replica stayed on its version.

## Cause

The engine's token and the follower's note changed in 0.6. Only the changelog said that the two are upgraded together.

## Fix

The guide says so too, and no other fix is possible. A follower of 0.5 has no token, so a new engine that took it would leave its routes open to everybody, which is the worse bug.
A new follower that drove an old engine would vouch for a replica that lacks the checks on which readiness now rests. Both pairs fail at once, and load nothing.

## Test

None: the fix is to the guide.

## Cost

None.
