# A wiped store vouched for a sole voter's old log

## Found by

A lead from reading the code, reproduced in the voter simulation.

## How it showed

A cluster's only voter went back to a snapshot while its stores were down. A node with an empty folder started at one store's address, and the voter led on its old log.

## Cause

A sole voter waits until one node that it knows has answered. Any answer from a known address counted, even from a new id that had seen nothing.

## Fix

Such an answer counts only once no store is silent. The first fix never counted it. A voter whose only store was wiped while it restarted
then waited for ever, with nobody left who could know better.

## Test

`a_store_that_was_wiped_vouches_for_no_sole_voter`.

## Cost

A sole voter waits if the only stores that answer have been wiped.
