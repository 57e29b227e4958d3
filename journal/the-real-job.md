# The real job at default settings

## The question

The job of 140 GB has only run with `--trust-disk`, before unsaved versions, stand-ins and keepers. [Twelve machines](returns-on-twelve-machines.md) carry the same bytes on each host, but have 4 stores and 8 reader hosts.
With 32 stores and 64 reader hosts, a sync waits for the slowest of eight times as many machines, a lost store's share goes to several partners, and each reader host asks 32 keepers.
Do syncs at 2, 10 and 30% take 1.5, 3.5 and 7 s there? Does every sparse sync stay under 10 s when a store is killed, the leader is paused, or the trainer is relaunched?
One machine can't tell, since the readers' arrays alone are 560 GB. The smallest cluster that can is the job's own 96 hosts.
