from collections.abc import Iterator

import pytest

from .ranks import Ranks


@pytest.fixture(scope="package")
def ranks(cluster, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ranks]:
    ranks = Ranks(cluster.url, tmp_path_factory.mktemp("ranks"))
    yield ranks
    ranks.stop()
