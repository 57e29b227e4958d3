# A server's own follower stays stopped after SIGTERM

## How it showed

With `--load-format reshard`, a plain `kill` of the server's follower left the replica at its version for good, while `/health` answered 200.

## Cause

The server started its follower again only if a signal had ended it. A follower catches SIGTERM and SIGINT, tells the engine that it is leaving on purpose, and exits with 0. That keeps the replica ready until a next follower comes, and none did.

## Fix

While the server lives, it starts its follower again after any end but an error. The follower still ends with the server.

## Test

`python/tests/stacks/starting.py` now stops the follower with each signal, and then waits for the next version.
