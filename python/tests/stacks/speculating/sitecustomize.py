"""On the path of an SGLang server that speculates on CPUs, with its kernels in Triton's interpreter."""

import sys

if "sglang.launch_server" in sys.orig_argv or "--multiprocessing-fork" in sys.orig_argv:
    import torch

    torch.cuda.synchronize = lambda *_: None

if "--multiprocessing-fork" in sys.orig_argv:
    from sglang.kernels.ops.speculative import spec_tree

    # This picks SGLang's own Triton kernels for the tree of drafts, in place of compiled ones.
    spec_tree._is_xpu = True
