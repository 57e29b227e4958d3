# The parts of a voter

## The problem

`Member` had 16 fields, and methods in 11 files. Any of those could call any other, so most of the crate was one circle of imports. No file showed which state its rule used.

## Options

| Option | Why not |
|---|---|
| An engine without I/O, like the catalog's leader | These rules are conversations with timeouts, which read best as async functions. The voter simulation already runs them on a virtual clock. |
| Pass each function the fields that it needs | Most need the peers, the log and the voter's status, so every signature would repeat those. |
| **One shared `Local`, and a type for each rule** | Chosen. |

`Local` has what a voter is: `Peers`, its `Log`, the `Instance` of openraft, and its status. It knows no rule. `Rumours`, `Identities`, `Links`, `Elections`, `Inquiry`, `Recovery`,
`MembershipChanges` and `Proposals` keep their own state private, and each knows only `Local` and those before it. `Member` starts them, and passes each message to one.

One circle needed more than a move. A campaign called the network's `Link`, which looked the campaign up. The campaign now takes any `Elector`.

## The check

The simulation is deterministic, so a pure move must repeat it exactly. Its three random tests gave the same totals before and after: 8,374, 10,253 and 14,273 acknowledged writes over 56 seeds.

Two small circles are left, both below `Local`: `storage` with `pieces`, and `file` with `origin` and `stranded`.
