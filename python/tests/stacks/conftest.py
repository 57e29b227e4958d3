import pytest
import torch

pytest.importorskip(
    "on_cpus", reason="these tests have an environment of their own: run `scripts/stacks test`"
)


@pytest.fixture(scope="package", autouse=True)
def few_threads():
    """On a busy machine torch's threads spin for each other."""
    torch.set_num_threads(1)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("OMP_NUM_THREADS", "2")
        yield
