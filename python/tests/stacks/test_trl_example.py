"""Runs examples/fleet with a tiny random model."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from .models import llama, save

RUN = Path(__file__).parents[3] / "examples/fleet/run.py"


# It starts engines three times over, which takes minutes on two cores.
@pytest.mark.timeout(1800)
def test_a_fleet_follows_grpo_while_one_replica_is_replaced(tmp_path):
    save(llama(0), tmp_path)
    output = subprocess.check_output([sys.executable, RUN, "--model", tmp_path], text=True)
    answers = re.findall(r"^step (\d): replica-(\d) .* with version (\d)", output, re.MULTILINE)
    assert [(int(step), int(version)) for step, _, version in answers] == [(it, it + 1) for it in range(8)]
    assert [replica for _, replica, _ in answers] == list("01231234")
    assert re.findall(r"^replica-(\d) .* version 9, and equals a cold", output, re.MULTILINE) == list("1234")
