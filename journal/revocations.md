# How revocations travel

## The problem

Four bugs had one cause: the list of revoked credentials went only from the leader to nodes, in the answers to heartbeats,
and the task that sent those also saved the list. Clients never got it, nor did a node whose heartbeats were refused or
whose disk hung, and a forced majority could not get it back.

## Options

All but the last were rejected on paper.

| Option | Verdict |
|---|---|
| Keep the heartbeat, and add a poll for clients | A new client would use a revoked store before its first poll. |
| Have the leader leave a revoked store out of its answers | It doesn't know which credential a store has once that is refused, and manifests travel by hash through other hosts. |
| Put the list in every reply | It only grows, and most replies are a few bytes. |
| Put its length in every reply | After a force two lists can have one length. The heartbeat did this, and had to ask for all every 5 s. |
| Have the caller send what it knows | Every call grows, and so does every place that makes one. |
| **A fingerprint in every reply, and one request for the list** | Chosen. |

## How it works

The fingerprint is the sum of the ids, which are hashes already. A process that hears another than its own asks for the list before
it returns the reply to its caller. An idle client gets its node's fingerprint with the voters, and goes to the leader only
if that differs: it never takes a list from a stager, which could then cut it off from any store.

A voter or a store sends its own list with that request, and a leader whose majority has ever been forced logs what it lacks,
if [an administrator has signed it](bugs/a-stores-record-revokes-any-credential.md). So a forced majority gets
back every revocation that one of them knows. A client's or a stager's list is not believed. After a force such a process may
know more than the catalog for good, so it remembers the last fingerprint that it fetched, and doesn't ask again.
