# Returning stores and keepers on twelve machines

## The question

A relaunch during repair was [the one sparse sync over 10 s](syncs-on-twelve-machines.md). In the simulation, a store that returns now gets its chains back for the deltas that it lacks, and the fill reads the host's own disk again.
Does that hold with 9 GB on each store and four cores on each host, where the returning store must also read its bases back? And do keepers, which fetch 2.2 GB each after the first sparse sync, slow the syncs beside that?
One machine can't tell, since twelve hosts would share its one disk and its memory.
