# Founders with one id made several clusters

## Found by

An independent tester who followed leads from reading the code (a model).

## How it showed

The folder that `init` made was copied whole to the other two founders. Each could found a cluster alone. If one was first, the cluster
was healthy with a single voter.

## Cause

The founder kept the answers from the URL's addresses by id, so three answers became one voter.

## Fix

Each process draws a number at its start, and a status carries it. A founder that finds its own id with another number exits, and says
to start the other on an empty folder. If two of the others share an id, it waits and names them. One process under two names still
counts once.

## Test

`founders_with_one_id_found_nothing`, in the voter simulation.

## Cost

None.
