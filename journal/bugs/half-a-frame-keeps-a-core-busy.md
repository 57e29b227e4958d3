# Half a frame keeps a core busy

## Found by

The real job's first version, whose stagers took 3,696 CPU-s where release 0.6 took 1,983, and then a profile on capped links.

## How it showed

On any link that is slower than its receiver, nodes spent up to half of their time in wakers, timers and empty reads. Loopback hid it, since a frame is there at once. The simulation's links deliver whole writes.

## Cause

The task of a [shared connection](../one-connection-for-each-pair.md) offered a long frame to its stream whenever some of that frame was unread, and woke itself to watch the offer. The stream found the socket empty, and gave the frame back.
The task then offered it again, for as long as the link took.

## Fix

Once a read has found the socket empty, the frame is offered only when the socket is ready. In the [scale model](../first-version.md) with TLS, stagers took 12.7 to 21 CPU-s before and 9.5 to 10 after, on a busy machine.

## Tests

`a_stream_is_not_woken_while_the_rest_of_its_frame_is_on_its_way`, in `crates/net/src/mux/tests.rs`.
