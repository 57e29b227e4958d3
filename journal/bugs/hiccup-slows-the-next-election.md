# A follower's hiccup slows the next election

**Fixed.** Of three voters, a follower was cut off for 2 s, and the leader died just after it was back. The catalog was away for 11 s, since that follower's patience had become four times its last gap.
A follower that finds the other voters prompt now wants an election after 0.75 s, whatever its patience: see [the decision](../limping-leader.md).
The test is `a_followers_hiccup_does_not_delay_the_next_election`.

Real nodes still took 1.8 s, since the dead leader's kernel delivered a heartbeat that the cut had held up. A refused question now stays unanswered, whatever heartbeats arrive.
The test is `a_heartbeat_that_arrives_after_its_leaders_death_does_not_delay_the_election`.
