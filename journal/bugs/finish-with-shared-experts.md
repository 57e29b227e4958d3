# `finish` has no timeout with shared experts, and one engine may load alone

## How it showed

vLLM's data-parallel engines that share experts waited for their requests in vLLM's own pause, which has no limit. New requests waited as long.
If the user had paused the server, each engine decided by its own requests. One with none loaded the version while the other refused it, which left the replica unready with experts of two versions.
And a user's pause sends running requests back to the queue by default, so in any vLLM `finish` saw none, and loaded under them. It now counts those.

## Fix

At the timeout each core stops stepping, which ends the pause that is under way. A second pause could miss the engines' vote on the first.
The HTTP server then asks all engines for their running requests, and none loads if any has one.

## Test

`check_finishing`, in the experts' case of `test_fleet_parallel.py`.
