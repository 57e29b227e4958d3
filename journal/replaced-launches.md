# Replaced launches

## The problem

A newer group fences an older one, and every guide says to open again after a failure. So [a replaced trainer that woke up took its model back](bugs/woken-trainer-takes-the-model-back.md).

## The rule

A launch's first group makes it the model's newest. Any other launch's later groups are refused. Imports, restores and `fence` end only a group.

Some trainers draw a launch at each opening. Their store names the first launch of the series that the new one continues, and the catalog goes by that.

| Opening | Continues the store's last launch |
|---|---|
| With `launch=`, or a `Publisher` with `relaunch=True` | Never |
| A single rank without a launch, or JAX's `Publisher` | Unless its last writer was closed or dropped with no error |
| The trainer's side of vLLM, TRL and verl, and a checkpoint's save | Always |

## Options

They were compared by reasoning, and only the rule above was built.

| Option | Why not |
|---|---|
| A code on the fenced group's error, on which loops stop | A paused trainer's group has often ended by silence before the next launch opens. |
| Look for a later launch among the remembered groups | The catalog remembers 256, and other models' checkpoints push them out. |
| Name the launch just before | An opening can succeed unheard, and its trainer would then be refused by its own launch. |
| A single rank continues only after an error of its writer | This was the first rule. [A trainer also reopens after other errors](bugs/woken-single-rank-takes-the-model-back-after-a-wait.md). |
| A single rank always continues | Two programs that publish to one model in turn would stop working. |

Where the catalog knows no launch, after an upgrade or a forced majority, a launch that only opens again doesn't become the newest. It might be the woken one, and would
then lock the live one out. The leader then [goes by the remembered groups](bugs/woken-trainer-from-before-finish-takes-the-model-back.md), which show most replacements.

## Cost

A stray trainer ends the live launch for good, where it used to cost one publish.
