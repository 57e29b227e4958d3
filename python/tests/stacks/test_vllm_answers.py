"""vLLM answers between its loads, and each answer equals a cold start's."""

import pytest

from . import answers

pytestmark = [pytest.mark.xdist_group("vllm-answers"), pytest.mark.filterwarnings("ignore")]


@pytest.fixture(scope="module")
def host(cluster):
    with answers.hosts() as pool:
        yield pool


@pytest.mark.parametrize(
    ("case", "starts"),
    [
        ("constants", ["dummy"]),
        ("mixture", ["checkpoint"]),
        ("LLaVA", ["checkpoint"]),
        ("pooling", ["checkpoint"]),
        ("reward with a bias", ["checkpoint", "dummy"]),
    ],
)
def test_each_answer_equals_a_cold_starts(host, model, case, starts):
    assert host.submit(answers.outcomes, "Vllm", case, model, starts).result() == dict.fromkeys(
        starts, "exact"
    )
