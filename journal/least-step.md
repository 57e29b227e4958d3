# A request's least step

**Decision.** An engine sends the step with the label of each output. Its HTTP server lets a request in once the engine seems to have the step, and checks each part of the answer against the weights that made it.

## The problem

A replica whose follower had stopped was five versions behind, and answered every request. `/health` said so only after 30 s, and a trainer bounds staleness in steps, not in versions.

## A check at the door isn't enough

Steps fall when a version is reverted, a pin moves back, or a trainer goes back to a checkpoint. A request that was let in at step 20 can then run at step 10: it may wait in the queue during the load's pause, or go on with `--running keep`.
And an HTTP server may have several processes, or a trainer may load without passing through it, so no process is sure to hear of a load.

| Option | Verdict |
|---|---|
| End the demanding requests before a load of a lower step | Only the process that makes the load knows of it. |
| Have each scheduler refuse or abort the request | The demand must pass through each route's types to the scheduler, and the logic is written once for each engine. |
| Check the answer's labels against a table of steps that the server asks for | A label is a number, which another model or cluster uses again for another step. The table could be out of date, and asking takes a step of the engine. |
| **Send the step with each label** | Chosen. It is exact, it asks nothing, and the same step names the answer's versions. |

The label's field is a string in both engines, so it carries a *tag* between their processes: the label and the step. The front end takes them apart, and users see the label as before.

## The rule

- A request that demands a step waits for up to 5 s. If an output has shown that step within the last second, nothing is asked. Otherwise all who wait share one question at a time.
- The answer's headers wait for its first bytes, so most refusals are a plain 503. After that a stream ends with an error event, which OpenAI's clients raise.
- With `keep`, a request's KV cache is from weights that made one of its tokens, since one without a token begins again. So its labels cover its cache.
- A caller's own pause can keep vLLM's prefix cache across a load, and no label shows that. So a tag also has the lowest step whose caches survive, and the demand is held against that.
- A stored response keeps its request's record, so fetching it later is checked against both requests' demands.

## What went wrong

The first version knew the step only from outputs and its own questions. Against a real SGLang, the first request after a load got 503, since the scheduler answered no question for 5 s.
The same would happen whenever a load is followed by a long prefill. So a load now tells its own process the step, and a request is let in if the engine last had the step and is only too busy to say so again.

## Cost

A chunk of one of vLLM's streamed completions passes two more Python calls, which take about 3 µs on a busy machine, and 4 µs with a demand. SGLang's cost wasn't measured.
