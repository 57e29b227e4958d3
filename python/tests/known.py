"""The mark for a test that shows a bug which is still open, or a limit of the fault model."""

from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def known_bug(name: str, *, certain: bool = False):
    """Expect the test to fail, for the reason that the journal gives.

    Most faults race with the cluster, so a pass is an error only if the failure is `certain`.
    """
    entry = f"journal/bugs/{name}.md"
    assert (ROOT / entry).exists(), f"{entry} must describe the bug"
    return pytest.mark.xfail(reason=entry, strict=certain)
