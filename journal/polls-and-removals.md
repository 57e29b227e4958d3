# Polls hear of removals

## The problem

[A watch returns finished work](watches.md) without asking anybody, so a poll [applied a version that had been removed](bugs/poll-returns-a-removed-version.md) seconds before.

## Options

None of the rejected ones was built or timed.

| Option | Why not, or why |
|---|---|
| Require the catalog's answer in the call | [Short polls starve](bugs/polls-by-number-starve.md). |
| One call asks, and the next takes the answer | A replica's ranks set their work aside when another is late, and could take turns at being late for ever. |
| Put removals in the answers to renewals | No new traffic, but a node renews every 3 s and its reader asks it every 3 s, so the news could take 6 s. |
| Take a second hold each second | It needs no new message, but each hold is an entry in the log. |
| **Read the catalog: in the call for half of its timeout, and each second while the work waits** | Chosen. A call with time for an answer is exact, and a shorter one still gets versions. |

## Details

- A reader with only a socket asks through its node, with the new request `HasVersion`. Such a reader never learns the feature level, so it asks regardless. An older node refuses, and the reader then tries the catalog itself.
- The first draft asked through the session's ordinary call. That counts the numbers in the answer as *told* to the user, which would have made each poller void its own work. The question now raises no mark.
- A poll by number at first began again after a removal. The catalog's refusal then needed confirming, which a call of 0 s did only by luck. It now raises at once.
- A caller may cancel calls that have no timeout. After a call was cancelled in its question, the next one goes by what the background knows.

## Polls too short for an answer

A call of 0 s can ask nobody, so it goes by the last answer while that is fresh. To be exact, either it gets nothing or the removal waits until no answer is fresh. The removal waits: the leader acknowledges it once the version has no hold,
or after 2 s. It takes effect at once, and its log entry is unchanged. A poll can therefore return the version only if it began before the removal returned. This trusts the rate of the reader's clock, and not its time.
An answer's age counts from when its request was sent. A hold's at first counted from when it was read, which [a pause defeated](bugs/paused-poller-applies-a-removed-version.md).

| Question | Choice |
|---|---|
| Does the client wait, or the leader? | The leader. It knows the holds, and a client would need a whole `status` for them. |
| For how long is an answer fresh? | It was 5 s. Callers give a removal as little as 3 s, so it is now 2 s, which is twice the period of the questions. |

A version that is lost, not removed, has no call that could wait. A short poll learns of that within 2 s.
