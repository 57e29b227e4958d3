# Syncs with faults on twelve machines

## The question

On one machine, stores, ranks and readers share the cores and one disk, and a store has a few hundred MB. The real job gives each store 9 GB and each host four cores.
Does a sync still cost only its change there, while a store reads those 9 GB back, while repair copies them, and while a relaunched trainer fills its snapshot?
One machine can't tell, since twelve hosts would share its one disk and its memory.
