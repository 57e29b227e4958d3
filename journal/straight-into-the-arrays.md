# A first version may go straight into the arrays

## The problem

A whole version waits in the node's memory or a spill file until all of it is there, and is then copied. In the real job that copy was a pause of 7.4 s, and a host that has no room for a second copy writes its weights to a disk first.
The buffer is there so that a failed read leaves the arrays alone. A reader that has no version has nothing to lose.

The roofline is the link's time, with nothing after it.

## Options

| Option | Verdict |
|---|---|
| The node passes each parcel on to its readers, and frees it | The host still takes each byte once, and can relay. But all readers of a host and its twins must then keep step, and a late one finds the parcels gone. Not built. |
| Readers copy from the buffer while it fills | It ends the pause, and keeps the buffer. |
| **The reader pulls its own pieces, a few at a time** | Chosen. It is how a reader mends an overwritten piece, so stores, keepers and checks need nothing new. |

`load` keeps three batches of 32 MiB on their way while it writes one. Each piece is summed as it comes, so the next version is patched with no pass over the arrays. It refuses a view that doesn't fit before it writes anything.

## The price

The bytes don't pass the node. Nothing is relayed, what two ranks share crosses the link twice, and stores cut each rank's narrow columns apart. So `fetch` stays the default, and is the better one for a fleet that starts together.
A failed call keeps nothing. It hasn't been timed on real links.
