# A cut-off keeper hides its failures

**Found by** `test_healthy_hosts_go_round_two_keepers_that_reach_no_store`, which then failed in 6 of 16 runs. Its sync took 8, 16 or over 24 s, where release 0.6 took about 8 in all of eight.

**Cause.** A host [leaves a keeper](two-cut-off-keepers-stall-their-sites-healthy-hosts.md) that says, after a long wait, that it lacks a parcel. But only the asker whose turn had failed heard that.
The next asker's turn began with the neighbours, one of which had fetched the extent meanwhile. So the healthy hosts got their parcels after 8 s, three extents at a time, and never learned that the keeper was cut off. I didn't trace which change made that the usual order.

**Fix.** A failed crossing already stood for a second for the stores. It now stands for the neighbours too, so all who waited for it hear of it.
