# One credential could take a node's memory and connections, and one team the catalog

## Found by

A model that read the documents' own list of what is not protected.

## How it showed

Nobody had run it. Three tests now did, and each failed:

- A server took a ninth request of 256 MiB from a reader's credential while it held eight. Nothing bounded their number.
- A reader opened connections to a store until it was refused. The admin's next connection was refused too.
- A model under a quota went on publishing and pinning with half of the catalog in use. At the whole, every team gets `Full`.

## Cause

Each limit was the node's or the cluster's, and whoever came first could use all of it. A quota counts tensors' bytes, but not `meta`, pins or layouts.

## Fix

- A server counts each credential's requests from their header until it waits for that connection's next. Past 2 GiB it reads the request into nothing, answers `Unavailable` and hangs up, so a client tries again.
  Making the request wait was ruled out: a group's declarations wait for each other, and would deadlock. 2 GiB is the limit on those declarations.
- A credential with under 1/32 of the node's files may pass each limit on connections by 1/16. Capping each credential at half was ruled out, since a cluster of one team would have lost half of its connections.
- The leader measures each team's quota as it measures the catalog, and refuses that quota's publishes and pins past half of the limit.

**Not fixed:** links, processors and caches have no shares, so one team can slow another. Holds without a node's connection have no bound but memory. Two teams together can still fill the catalog. A decoded request may take a few times its size on the wire.

## Test

`a_server_holds_only_so_much_of_one_credentials_requests` in `crates/net/tests/net/frames.rs`, `a_credential_that_takes_every_connection_it_can_shuts_no_other_out` in `crates/cli/tests/scenarios/crowds.rs`,
and `the_models_of_one_quota_leave_half_of_the_catalog_to_the_others` in `crates/proto/tests/proto/ageing.rs`. Only the second runs real nodes.

## Cost

Two short locks for each client's request. One team's quota has room for some 3,000 versions of 140 GB, where it had 6,000.
