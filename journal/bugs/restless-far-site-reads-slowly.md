# A read at a restless far site takes over 6 s

Open. It costs time, and no byte was wrong.

## What happens

In the simulation's restless fleet, a host at the far site took 6.34 s to read a version. The test allows 6 s, and the site's link needs 0.3 s for a whole version.
The host was four versions behind. Versions came a second apart, and several of its neighbours were catching up from other versions. The site's outage had ended 13 s earlier.

```sh
RESHARD_SIM_FIRST=106 RESHARD_SIM_SEEDS=1 RESHARD_SIM_TRACE=1 cargo test -p reshard-sim restless -- --nocapture
```

That seed failed just before 01816e9b. A seed goes another way after most changes to the product, so run a hundred to find the case again. For the same reason no test expects this failure.
Ten other seeds passed on that code, and 80 on an earlier draft of the keepers.

## The cause

Not found. First check how often each version crosses when laggards with different bases meet keepers that have little memory.
