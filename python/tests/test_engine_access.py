"""Who may drive an engine. `stacks/test_fleet_access.py` has vLLM's own routes."""

import contextlib
import http.client
import io
import json
import os
import stat
import subprocess
import sys

import pytest
from test_following import command, publish, replica  # noqa: F401

import reshard
from reshard import _native
from reshard._engines import access

# ruff: noqa: F811

NOTE = {"model": "policy", "pin": None, "stale": None, "leaving": True}
ENGINE_THAT_READS_TOKENS = """
import contextlib, os, sys, reshard, toy_engine

with reshard.connect() as store, contextlib.closing(toy_engine.ToyServer(store)) as server:
    for token in sys.stdin:
        os.environ["RESHARD_ENGINE_TOKEN"] = token.strip()
        print(server.url, flush=True)
"""


def post(server, route, body, headers=()) -> int:
    return answer(server, route, body, headers)[0]


def signed_note(server) -> dict:
    _, refusal = answer(server, "status", access.proved("/reshard/status", NOTE, ""))
    return access.proved("/reshard/status", NOTE, refusal["challenge"])


def answer(server, route, body, headers=()) -> tuple[int, dict]:
    with contextlib.closing(http.client.HTTPConnection(server.url.removeprefix("http://"))) as connection:
        connection.request("POST", f"/reshard/{route}", json.dumps(body), dict(headers))
        return (reply := connection.getresponse()).status, json.load(reply)


@pytest.mark.parametrize("optional", [False, True])
def test_a_caller_on_the_engines_own_host_needs_the_token(replica, optional):
    server, token = replica(optional=optional), _native.engine_token()
    for route in ("status", "stage", "apply"):
        for headers in ({}, {"X-Forwarded-For": "127.0.0.1"}, {"Authorization": "Bearer "}):
            assert post(server, route, NOTE, headers) == 403
    for headers in ({"X-Reshard-Token": token}, {"Authorization": f"Bearer {token}"}):
        assert post(server, "status", NOTE, headers) == 200


def test_a_proof_is_good_for_one_route_and_its_own_fields(replica):
    call = signed_note(server := replica())
    assert post(server, "status", call) == 200 and post(server, "apply", call) == 403
    for body in (call | {"stale": 1}, call | {"proof": "é"}, call | {"proof": 7}, [call]):
        assert post(server, "status", body) == 403


def overheard(server) -> list[tuple[str, str, bytes]]:
    """It gains the path, the headers and the body of each request."""
    answer, sent = server._answer, []

    def record(request):
        body = request.rfile.read(int(request.headers["content-length"]))
        sent.append((request.path, str(request.headers), body))
        request.rfile.close()
        request.rfile = io.BytesIO(body)
        return answer(request)

    server._answer = record
    return sent


def test_a_follower_never_sends_the_token(store, model, replica):
    sent = overheard(server := replica())
    store.follow(model, server.url).wait(publish(store, model, 1))
    assert sent and _native.engine_token() not in str(sent)


def test_no_engine_takes_a_call_again(store, model, replica):
    sent, other = overheard(server := replica()), replica()
    with store.follow(model, server.url) as follower:
        for value in (1, 2):
            follower.wait(publish(store, model, value))
    loads = [json.loads(body) for path, _, body in sent if path == "/reshard/apply"]
    assert {post(it, "apply", body) for body in loads for it in (server, other)} == {401}
    assert (server.applied, other.applied) == ([1, 2], [])


def test_a_follower_with_another_token_is_refused_with_the_remedy(
    store, model, replica, command, monkeypatch
):
    publish(store, model, 1)
    server = replica()
    server.die()
    monkeypatch.setenv("RESHARD_ENGINE_TOKEN", "one")
    process = command(model, "--engine", server.url)
    monkeypatch.setenv("RESHARD_ENGINE_TOKEN", "two")
    del server._listener.verify_request
    assert "RESHARD_ENGINE_TOKEN" in process.stderr.read() and process.wait() != 0 and server.applied == []
    assert store.follow(model, server.url).wait() == 1


def test_wait_is_denied_without_the_engines_token_and_once_that_changes(store, model, monkeypatch):
    publish(store, model, 1)
    # The two sides read one variable, so the engine needs a process of its own.
    monkeypatch.setenv("RESHARD_ENGINE_TOKEN", "one")
    with subprocess.Popen(
        [sys.executable, "-c", ENGINE_THAT_READS_TOKENS],
        cwd=os.path.dirname(__file__),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as engine:

        def url_with(token):
            print(token, file=engine.stdin, flush=True)
            return engine.stdout.readline().strip()

        with pytest.raises(reshard.Denied, match="RESHARD_ENGINE_TOKEN"):
            store.follow(model, url_with("two")).wait(timeout=120)
        follower = store.follow(model, url_with("one"))
        assert follower.wait(timeout=120) == 1
        url_with("two")
        with pytest.raises(reshard.Denied, match="RESHARD_ENGINE_TOKEN"):
            follower.wait(2, timeout=120)


def test_the_token_is_made_once_in_a_private_file(tmp_path, monkeypatch):
    monkeypatch.setenv("RESHARD_RUNTIME_DIR", str(tmp_path / "run"))
    token = _native.engine_token()
    (file,) = (tmp_path / "run").iterdir()
    assert len(token) == 64 and file.read_text() == token == _native.engine_token()
    assert stat.S_IMODE(file.stat().st_mode) == 0o600
