"""What a real server of either engine does with `--load-format reshard`."""

import json

import psutil
import requests
from test_following import until

from reshard.torch import Publisher

from .models import llama, nudge, save_tokenizer


def check(serving, store, model, folder, monkeypatch, capfd, *options) -> None:
    monkeypatch.setenv("XDG_CACHE_HOME", str(folder / "cache"))
    save_tokenizer(folder / "words")
    files = {it.name: it.read_bytes() for it in (folder / "words").iterdir()}
    extra = "--model-loader-extra-config", json.dumps({"pin": "live", "name": "replica", "running": "keep"})
    trainer = llama(1, num_key_value_heads=2).bfloat16()
    with Publisher(store, model, trainer, names="checkpoint", files=files) as publisher:
        publisher.publish(pin="live").wait()
        with serving(model, "--load-format", "reshard", *extra, *options) as server:

            def answers() -> bool:
                try:
                    assert server.versions_of_an_answer() == ["1"]
                except requests.HTTPError as error:
                    assert error.response.status_code == 503
                    return False
                return True

            until(answers)
            assert server.answers_as(trainer, [5, 17, 40])
            assert requests.get(f"{server.url}/v1/models").json()["data"][0]["id"] == model

            for stop in (psutil.Process.kill, psutil.Process.terminate):
                stop(follower := _follower_of(server))
                until(lambda it=follower: not it.is_running())
                nudge(trainer, by=0.3)
                store.pin(model, version := publisher.publish().wait(), "live", move=True)
                assert store.wait_applied(model, version, names=["replica"]) == ["replica"]
                assert server.versions_of_an_answer() == [str(version)]
                assert server.answers_as(trainer, [5, 17, 40])

            follower = _follower_of(server)
            server.kill_its_first_process()
            until(lambda: not follower.is_running() or follower.status() == psutil.STATUS_ZOMBIE)
    print(log := "".join(capfd.readouterr()))
    assert not any(it in log for it in ("through buffers", "reshard keeps a second copy", "reshard runs "))


def _follower_of(server) -> psutil.Process:
    (follower,) = (it for it in psutil.Process(server._process.pid).children() if "follow" in it.cmdline())
    return follower
