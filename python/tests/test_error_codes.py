"""Programs tell errors apart by their classes and codes, and never by their text."""

import pickle

import numpy as np
import pytest

import reshard
from reshard import Shard


def test_an_error_without_a_cause_of_its_own_has_the_code_of_its_class(store, model):
    with pytest.raises(reshard.NotFound) as raised:
        store.info(model)
    assert raised.value.code == reshard.NotFound("from Python").code == "not_found"
    assert raised.value.args == (str(raised.value),)


def test_a_code_survives_its_context_and_a_pickle(store, model):
    outside = Shard("w", np.zeros(4, np.uint8), offset=(2,), shape=(4,))
    with pytest.raises(reshard.InvalidArgument) as raised:
        store.writer(model, [outside])
    copy = pickle.loads(pickle.dumps(raised.value))
    assert (raised.value.code, copy.code, str(copy)) == (
        "invalid_shards",
        "invalid_shards",
        str(raised.value),
    )
