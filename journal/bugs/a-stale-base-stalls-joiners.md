# A keeper's stale base stalls joiners

A whole read of a 6 MB model took 17 to 29 s, where it should take 0.1. A random walk of events found it.

A keeper had a base from which the stores had no deltas, as after 70 unread steps. It asked for them anyway, once for each parcel and under the extent's lock, and its pull rested up to 0.8 s after each failure.
A host never leaves its own node for being late, so nothing cut that short. Silent stores would have done the same to any fetch.

Now a fetch that has failed stands as failed for a second, and the next one starts a fresh pull. `a_base_that_leads_nowhere_delays_no_joiner` tests it.
