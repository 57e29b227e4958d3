# A version was lost while its stand-in was only away

**Seen:** by reading, and then in the simulation. A holder misses a delta, which a stand-in takes. The other holder's disk is replaced while the stand-in is cut off. After 20 s the version was logged as lost,
although the first holder's base and the stand-in's delta were both intact. The stores then free such a version's files.

**Cause:** the leader gives an extent up once every store has reported or is gone. A holder is gone only when an empty store has replaced it, but any other store after 20 s of silence. That was right while other stores had
only surplus copies. The stand-in is a field beside the holders, so code that lists the holders misses it.

The guard against replacing a store with last copies had the same gap. An empty store could take the place of a stand-in with the last copy of a delta, without `--lose-data`.

**Fix:** the first rule treats every store that has a part of the extent as a holder, and the guard counts stand-ins.

The random seeds had never met this, since it takes three faults on particular stores. The judge could also have excused it, because it allowed a loss once any two machines had lost any files.
