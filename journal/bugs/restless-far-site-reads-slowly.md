# A read at a restless far site takes over 6 s

One cause is fixed, and one is open. It costs time, and no byte was wrong.

## What happens

In the simulation's restless fleet, a host at the far site took 6.34 s to read a version. The test allows 6 s, and the site's link needs 0.3 s for a whole version.
The host was four versions behind. Versions came a second apart, and several of its neighbours were catching up from other versions. The site's outage had ended 13 s earlier.

```sh
RESHARD_SIM_FIRST=106 RESHARD_SIM_SEEDS=1 RESHARD_SIM_TRACE=1 cargo test -p reshard-sim restless -- --nocapture
```

That seed failed just before 01816e9b. A seed goes another way after most changes to the product, so run a hundred to find the case again. For the same reason no test expects this failure.
Ten other seeds passed on that code, and 80 on an earlier draft of the keepers.

## The causes

On later code seeds 100 to 147 all passed, 106 among them, and the slowest read took 4.4 s. So the read of 6.34 s itself wasn't traced. I traced every request of five other slow reads instead.

| Read, s | Where the time went |
|---|---|
| 2.6 and 2.3 | Relays whose own readers slept, or wanted another version. Each waited 0.25 s and five round trips to the leader before it refused, and the asker met three such waits in a row. |
| 3.1 | A first read. Its keepers answered after 2.5 s, which fits their wait of 2 s to learn how much the site wants. |
| 3.0 | A keeper took 1.6 s and gave only a part, and the second took 1.1 s for more. |
| 4.4 | Just after the outage, keepers fetched parts of three versions for hosts that wanted different ones, over the one link. |

The relays' wait dated from before keepers, when a refusal meant another crossing. At a site with keepers a relay now waits only 0.25 s. With 150 ms between the sites, a host whose three twins sleep takes 1.19 s where it took 2.40, against 0.75 with its twins awake.
`twins_that_sleep_cost_a_far_host_no_round_trips` checks that.

That didn't move the restless fleet's tail. Over 31 seeds, the median of each seed's slowest read went from 2.25 to 2.20 s, and the worst from 3.1 to 3.3 s.
