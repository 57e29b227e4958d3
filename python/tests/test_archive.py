"""The archive's calls. No version is ever due here, so the stores reach for no bucket."""

import numpy as np
import pytest

import reshard


def test_an_archive_is_set_with_the_other_settings_or_not_at_all(store, model):
    with pytest.raises(reshard.InvalidArgument, match="retain"):
        store.configure(model, archive="s3://bucket/run", retain=0)
    with pytest.raises(reshard.InvalidArgument, match="has no archive"):
        store.configure(model, archive_every=2, retain=9)
    settings = store.configure(model, archive="s3://bucket/run/", archive_every=5)
    assert (settings.retain, settings.archive, settings.archive_every) == (4, "s3://bucket/run", 5)
    assert store.configure(model, retain=2).archive_every == 5
    assert store.configure(model, archive=False).archive is None


@pytest.mark.parametrize("url", ["/tmp/folder", "s3://key:hunter2@bucket", True])
def test_a_bad_url_is_refused_and_not_repeated(store, model, url):
    with pytest.raises(reshard.InvalidArgument) as refused:
        store.configure(model, archive=url)
    assert "hunter2" not in str(refused.value)


def test_a_wait_says_why_a_version_will_not_be_archived(store, model):
    with store.writer(model, [reshard.Shard("w", np.zeros(4))]) as writer:
        version = writer.publish().wait()
    for call in store.archive, store.wait_archived:
        with pytest.raises(reshard.InvalidArgument, match="has no archive"):
            call(model)
    store.configure(model, archive="s3://bucket")
    store.wait_archived(model)
    with pytest.raises(reshard.Conflict, match="isn't due") as refused:
        store.wait_archived(model, version)
    assert (refused.value.code, store.info(model).archived) == ("not_archived", False)
