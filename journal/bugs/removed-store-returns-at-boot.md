# A removed store came back at its host's next boot

## Found by

An independent tester of the operator's tools (a model).

## How it showed

Two stores were removed as the guide said, rebooted, and were then wiped together. They took 3 and 5 of 40 acknowledged versions with them, in two runs. `status --check` had passed.

## Cause

`enroll` enables the service, and the guide only stopped it. `remove-node` forgets a store with its mark of draining, so its next heartbeat registers it as a new one.

## Fix

Each removal in the guide disables the service. The catalog still takes a removed store that is started again, since that is also how a host comes back that was given up too soon.

## Test

`scripts/recipes remove_a_store_and_a_voter_then_a_disk` now runs the commands in the guide's table, and reboots the hosts. The stand-in for `systemctl` knows whether the service is enabled.

## Cost

None.
