# The advice to unpin could delete a saved version

**Seen:** by reading. Version 1 has the pin `best`, and version 2 is to take that pin once it is saved. Removing version 2 was refused with "is pinned as "best"; unpin it first".
A user who did so also unpinned version 1, which retention could then delete.

**Fix:** the refusal names the version that has the pin now, and says to move the pin there. That cancels version 2's claim, and keeps version 1.
