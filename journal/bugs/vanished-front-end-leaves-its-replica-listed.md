# A replica stayed listed after its front end's host had vanished

## Found by

A developer (a model), by reading.

## How it showed

vLLM's core may run on another host than its front end. With the network between them silent, the core never took that front end for ended, so `wait_applied` would count a replica that serves nobody.

## Cause

[The core waits for an idle connection to close](restarted-vllm-counts-as-two-replicas.md), and a host that is gone closes none.

## Fix

The kernel probes that connection, and ends it after 30 s of silence. A paused front end's kernel answers, so it still counts as running. ZeroMQ's own heartbeats would have ended that one too.

A host that was only cut off comes back, so the watch goes on after the workers have left.

## Test

`python/tests/stacks/test_vllm_front_ends.py`. We also cut the link between a real front end and two headless engines, twice. The replica left the list after 30 s, and was back 2 s after the link.

## Cost

A probe every 5 s. A replica whose core was cut off from all its front ends for 30 s is unlisted until [one is back](cut-between-front-end-and-core-ends-the-session.md).
