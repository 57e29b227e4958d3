"""However a rank's buffers are copied in, the result is that of torch's copies, one after another."""

import pytest
import torch

from reshard.vllm._copies import Copies

PLAIN = [
    lambda it: it[2:6],
    lambda it: it[4:],
    lambda it: it[0, 3],
    lambda it: it[1:1],
    lambda it: it[:1, 5:6],
]


@pytest.mark.parametrize(
    ("boxes", "dtype"),
    [(PLAIN, torch.bfloat16), (PLAIN, torch.float32), ([*PLAIN, lambda it: it[:, 7:9]], torch.bfloat16)],
    ids=["plain", "cast", "strided"],
)
def test_copies_that_overlap_keep_their_order(boxes, dtype):
    ours, theirs = ([torch.zeros(8, 1 << 14, dtype=torch.bfloat16) for _ in range(12)] for _ in range(2))
    pairs = [(box(it), torch.empty(box(it).shape, dtype=dtype)) for box in boxes for it in ours]
    copies = Copies(pairs)
    for _ in range(2):
        for (_, host), live in zip(pairs, (box(it) for box in boxes for it in theirs), strict=True):
            live.copy_(host.normal_())
        copies.start()
        assert all(map(torch.equal, ours, theirs))
