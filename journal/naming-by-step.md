# Naming a version by its step

**Decision.** `step:60` names the only version that has that training step. The catalog resolves it, as it does a pin.

## The problem

A trainer's logs and plots count steps, and reshard counted versions. Since format 2 each version has stored its step, but `ls` didn't show it, so a user had to run `show` on one version after another.

## The spelling

A pin may be any text that isn't a number, so every spelling takes some names from pins.

| Spelling | Verdict |
|---|---|
| `step=60` | A checkpoint's id becomes a pin, and `step=60` is a usual name for a checkpoint's folder. It would break those programs. |
| `@60`, `policy@step=60` | An adapter's path already has `@` before a version's number, so `@60` would mean two things. |
| A keyword, `step=60`, and a flag, `--step` | Each call and command would need one, and `diff` two. `publish` has a `step=` that means something else. |
| **`step:60`** | It passes through everything that carries a pin's name, such as a follower's `assume`. Folders rarely have a colon. |

All names that begin with `step:` are reserved, so `step:6O` is a clear error and not a missing pin, for which `export` could wait.
The log still accepts such pins, since old entries must replay and old archives must resume. If an old pin is spelled like a step, its version counts as one that has the step. So the name never comes to mean another version in silence.

## Where it is resolved

A client could list the versions and pick one, with no change to the log. But the listing has all models, and the version could be deleted between the listing and the hold.
So the step is a selector, and the entry that takes the hold resolves it. That looks at each of the model's versions once.

## Several versions of one step

A revert has its original's step, and a trainer that goes back to a checkpoint repeats steps with other weights. "The newest wins" would be a guess, and would make `rm` dangerous. The error lists the versions, with each one's run or its original.

## Where a number stays

`after=`, `changed_from=` and `Follower.wait` look a name up first, and then wait by its number. They take no hold on that version, so nothing is lost if it is deleted in between.
An adapter's path takes only a number. Ranks don't confer about it and caches go by the path, and a step can come to mean another version once its first has been deleted.
