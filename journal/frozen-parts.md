# Parts that a trainer declares frozen

## The problem

A trainer loaded only the text model of a checkpoint, and vLLM, which served the vision tower too, refused every version as incomplete. Accepting any missing module would hide real mistakes, such as a pipeline stage that was left out.

## The decision

The trainer says which modules it leaves out. The version carries each as a file's name, so a reader sees it in the layout with no further read, and `meta` stays the user's.

In vLLM it isn't enough to skip the check. A direct reload zeroes some tensors, and prepares every layer for its kernel again, which spoils a layer that still has its prepared weights.

| Option | Verdict |
|---|---|
| Load the frozen tensors from the engine's checkpoint in each update | It puts disk reads in every pause, and needs the files. |
| Take the modules out of the model's tree for the reload | Chosen. Both kinds of reload, and all checks of completeness, then pass them over. |

The engine keeps what it has there, so it must have something. It tracks which parameters hold no weights, after a dummy start, a deep sleep or a failed load, and refuses a version that leaves one of those out.
At first a publisher also left out the frozen parts that its source had. A reader could then [keep other values than the trainer's](bugs/frozen-values-are-not-compared.md), so now only what the source lacks is left out.
