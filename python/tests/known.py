"""The mark for a test that shows a bug which is still open."""

from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def known_bug(name: str, error: type[Exception], match: str):
    """Expect the test to raise an `error` whose text has the pattern `match`, for the journal's reason.

    A pass fails, and so does any other error, so that a broken rig can't pass for the bug.
    """
    entry = f"journal/bugs/{name}.md"
    assert (ROOT / entry).exists(), f"{entry} must describe the bug"
    return pytest.mark.xfail(reason=entry, strict=True, raises=pytest.RaisesExc(error, match=match))
