# Two `up`s that started together drew the same port

## Found by

An independent reader of the tests (a model), who looked for failures by chance.

## How it showed

Of 60 clusters, started 20 at a time with 5,000 ports to draw from, three failed with "another process is listening there". The tests start
many at once too. A new cluster could also take the port of another's node that was down.

## Cause

`up` let go of a port as soon as it had found it free, and its node bound it only after the cluster's files had been synced.

## Fix

`up` keeps each port bound, without listening, for as long as it runs. Its node can listen there all the same, since both set `SO_REUSEADDR`. A port is
drawn without that option, so one that another `up` keeps is passed over. The tests reserve their own ports likewise.

The ports of a cluster that is stopped can't be kept. If another has taken one meanwhile, `up` names it.

## Test

`a_chosen_port_is_open_to_its_node_and_never_drawn_again` in `crates/cli/src/up/ports.rs`.

## Cost

A descriptor for each node, or two in a new folder.
