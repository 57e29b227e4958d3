# A long first load counts as a failure

## How it showed

With 30,000 tensors, SGLang's rehearsal and its first pause each took about 40 s. The follower reported that the ranks were hung and gave the update up. After 10 s it would also have lost its turn.

## Cause

A rank answers only between steps, and silence was the only sign of a hang.

## Fix

Each loop over tensors now shows progress, and the follower hears of silence only since the last such sign. `/health` keeps its rule, since a replica that is busy for 30 s serves nobody.

| Option | |
|---|---|
| Allow any silence during an update | A stopped rank would keep its turn for the whole `--timeout`. |
| A thread that beats, or the rank's processor time | Both go on while a rank spins in a collective. |
| Ring [the bell](../running-requests.md#the-bell) | Only one of the server's processes hears it, and the follower's questions go to any. |
| **The time of an empty file in `/dev/shm`, named for the server's address** | Chosen. Ranks on other hosts can't set it, and a server that is killed in an update leaves it behind. |

On a very busy machine the same join then took 143 s, with a pause of 61 s, and the follower waited for it.

A profile of 4,600 tensors put 43% of SGLang's rehearsal and 37% of its first pause in one search of its table of experts, made for each tensor and under the modes. It is now made once for each expert
in each load, and outside the modes, which leaves 6% and 9%. The rest is spread over the loaders' own operations. The times above are from before that.

## Test

`test_silent_ranks_have_failed_only_once_they_show_no_progress`, in `test_following.py`.
