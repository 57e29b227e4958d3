# A commit doesn't wait for a second rack

## The problem

Readers get a version at its commit, and only its acknowledgement waits for two racks. So [a version that readers have can be lost](bugs/version-that-readers-have-is-lost.md) with one rack.
Waiting for every registered rack would stop all syncs while one of two is away. That left waiting for a second rack only while one is up, which had been argued against and never tried.

## The trial

The leader sent the writer back, once for each publish, if an extent's new bytes were in one rack while another had a live store with room. That is one more condition in `needs_holders`. The simulation's stories about racks then ran.

| Story | Without | With |
|---|---|---|
| A rack falls silent | The first commit is within two waits of 0.3 s. | It took 4.46 s, and the story failed. |
| A rack returns, racks are named under a trainer, the only rack loses its files | Pass | Pass |

The wait bought nothing in the first story. The rack had stopped answering, so the version was committed in one rack all the same, 4 s later.

## Why it wasn't kept

A writer chooses another rack whenever one takes the bytes in time. So a commit is in one rack only in these cases:

| Case | What the wait would do |
|---|---|
| The other rack is down or full. | Nothing, since it isn't up. |
| The other rack is slow, or has just fallen silent. | It would protect the version from a second fault, and let one slow rack set the pace of every sync. |
| The racks have just been named, or one has just returned, and repair has yet to spread the chains. | Every reader would wait while half of the model's bases are copied. The versions before are just as exposed until repair ends, and `status --check` fails meanwhile. |

Repair begins to spread a committed version within a second, whether or not anything waits for its saving. `commit.wait()` is the wait for two racks, for a caller who wants it.
