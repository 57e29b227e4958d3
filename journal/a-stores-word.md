# Restarted voters wait for a store's word

## The problem

A leader whose electors had restarted [asked the stores for 1 s](named-reigns.md), and then answered anyway. With three voters on snapshots and both stores
still down, a new client got `latest` 1, although 2 had been acknowledged. The voters can't know that, but the stores did.

## The rule

A leader needs a store's word if its election would have failed with every restarted voter counted as a copy. With three voters, that takes two that have restarted and not caught up.
It then answers nothing until a store that doesn't vote has answered, and has seen some catalog. If every such store's address answers, empty stores will do.

## Options

| Option | Why not |
|---|---|
| Wait after every election that counted a restarted voter | One old disk is allowed for already, so a rolling restart would wait for nothing. |
| Wait for all stores, or most | A rack that stays dark after a power cut would stop the cluster. |
| Count the voters' own stores | They are on the same snapshots. |
| Wait even for a cluster's one store that doesn't vote | If that node is lost, the next power cut would need a force. |
| Wait only for stores that hold extents | An image of a new cluster would wait for nobody. |
| Keep asking for as long as the leader leads | It would also stop [voters that were called lost](bugs/lost-voters-answer-behind-a-cut.md), but any cluster that loses those stores too. |

## Wrong guesses

- That the wait alone was enough. Followers caught up with the waiting leader and were trusted, so the next election would have asked nobody. A leader's status now says that it has yet to open its term, and
  its followers stay suspects meanwhile. So does the leader itself: the simulation showed two leaders in turn trusting themselves, and then electing one of them beyond doubt.
  A voter of release 0.5 ignores that, and doesn't wait itself.
- That the change had broken the simulation's replay, when one seed ran in two ways half of the time. Requests that waited for a voter to start Raft were woken in a random order. They now keep their order.
- The earlier reason against waiting was a cluster whose stores come and go with its jobs. But a store that is drained and removed is no longer awaited, and one that is only gone fails `status --check` already.

## Cost

Voters that restart together while all other stores are down answer no call, `status` included. The timeout names those stores. If they are gone for good, it takes empty stores at their addresses, or a force.
