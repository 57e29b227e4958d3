from collections.abc import Iterator

import pytest
import torch

from .ranks import Ranks


@pytest.fixture(scope="package", autouse=True)
def one_thread() -> None:
    """On a busy machine torch's threads spin for each other, and small copies take seconds."""
    torch.set_num_threads(1)


@pytest.fixture(scope="module")
def ranks(cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ranks]:
    """Ranks remember the saves and loads that they missed, and files run in any order. Each gets new ones."""
    ranks = Ranks(cluster.url, tmp_path_factory.mktemp("ranks"))
    yield ranks
    ranks.stop()
