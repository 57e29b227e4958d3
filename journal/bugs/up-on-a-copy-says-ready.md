# `up` on a copy took the running original for its own cluster

## Found by

An independent tester of the operator's tools (a model).

## How it showed

`reshard up --dir COPY` said that the cluster was ready, although none of its nodes could listen. `rm` with the copy's URL then removed the real model.

## Cause

The copy has the same ports and credentials, and the original answered `status` before the new nodes had exited.

## Fix

`up` checks that its ports are free before it starts a node. It also refuses a folder that it [knows to be a copy](../knowing-a-copy.md).

## Test

`a_copy_of_the_folder_is_never_called_ready_while_the_original_runs`.

## Cost

A taken port is reported after 5 s, since a killed `up`'s nodes may still be exiting.
