# A late wait takes a whole pass

**Found by** reading [the design](../saving-when-it-is-due.md) against its goal, that no caller waits longer for saving than in release 0.6.

**Symptom.** A trainer that has never waited calls `wait()` or `close()` a minute after its last commit. In 0.6 that returned at once. It now takes one pass.

**Cause.** The pass was put off, and only the wait begins it. A wait that comes at once, or within 16 versions of a late one, isn't affected.

**Fix.** None. Nothing foretells such a wait, so only a pass at every commit avoids it, and that is the cost which the design removes. The wait is never longer than that of a caller who waits at once.

**Cost.** One pass, at most once in 16 versions.
