"""SGLang answers between its loads, and each answer equals a cold start's."""

import pytest

from . import answers

pytestmark = [pytest.mark.xdist_group("sglang-answers"), pytest.mark.filterwarnings("ignore")]


@pytest.fixture(scope="module")
def host(cluster):
    with answers.hosts() as pool:
        yield pool


@pytest.mark.parametrize(
    ("case", "starts"),
    [
        ("dense", ["dummy"]),
        ("mixture", ["checkpoint"]),
        ("PaddleOCR-VL", ["checkpoint"]),
        ("pooling", ["dummy"]),
        ("reward", ["checkpoint"]),
    ],
)
def test_each_answer_equals_a_cold_starts(host, model, case, starts):
    assert host.submit(answers.outcomes, "Sglang", case, model, starts).result() == dict.fromkeys(
        starts, "exact"
    )


def test_a_table_that_only_sglangs_model_has_needs_no_tensor(host, model):
    found = host.submit(answers.outcomes, "Sglang", "glm_ocr", model, ["checkpoint"]).result()
    assert found == {"checkpoint": "exact"}
