"""The rule for a request's least step, around an application that plays an engine."""

import asyncio
import json
from types import SimpleNamespace

import pytest

from reshard._engines import answers, least_step
from reshard._engines.least_step import RECORD, Gate, Weights, weights_of
from reshard._engines.stored import labels_for

OLD, NEW, NEWER = (Weights(str(it), 10 * it, 10 * it) for it in (1, 2, 3))
EVENTS = [(b"content-type", b"text/event-stream")]


@pytest.fixture(autouse=True)
def short_wait(monkeypatch):
    monkeypatch.setattr(least_step, "WAITS_S", 0.05)


def generating(*tokens, is_stream=False):
    """Each token is made by the given weights. A stream's headers go before its first token."""

    async def app(scope, receive, send):
        if is_stream:
            await send({"type": "http.response.start", "status": 200, "headers": EVENTS})
        for weights in tokens:
            RECORD.get().note(weights_of(weights.tag()))
            if is_stream:
                await send({"type": "http.response.body", "body": b"token\n", "more_body": True})
        if not is_stream:
            await send({"type": "http.response.start", "status": 200, "headers": []})
        await send({"type": "http.response.body", "body": b"done"})

    return app


def request(app, /, *demands, engine=(NEW,), gate=None, **scope):
    """`engine` has what the engine says to each question, and repeats its last."""
    sent, states = [], list(engine)

    async def ask():
        state = states.pop(0) if len(states) > 1 else states[0]
        return await state() if callable(state) else [state]

    async def send(message):
        sent.append(message)

    headers = [(b"x-reshard-min-step", str(it).encode()) for it in demands]
    asyncio.run((gate or Gate()).serve(app, ask, {"type": "http", "headers": headers, **scope}, None, send))
    return sent


def outcome(sent):
    assert [it.get("more_body", False) for it in sent[1:]] == [True] * (len(sent) - 2) + [False]
    return sent[0]["status"], b"".join(it["body"] for it in sent[1:]).decode()


@pytest.mark.parametrize("demands", [[""], ["x"], ["1.5"], ["1e3"], ["+1"], ["٣"], ["9" * 5000], [1, 2]])
def test_a_bad_header_is_refused_by_name(demands):
    status, body = outcome(request(None, *demands))
    assert status == 400 and "X-Reshard-Min-Step must be one whole number" in body


def test_a_request_waits_for_its_step_and_one_with_no_demand_asks_nothing(monkeypatch):
    monkeypatch.setattr(least_step, "WAITS_S", 600)
    assert outcome(request(generating(NEW), 20, engine=[OLD, OLD, NEW])) == (200, "done")
    assert outcome(request(generating(Weights("default")), engine=[])) == (200, "done")


async def fails():
    raise RuntimeError("the core has died")


async def one_part_is_behind():
    return [NEW, OLD]


@pytest.mark.parametrize(
    ("engine", "reason"),
    [
        (OLD, "version 1, of step 10"),
        (one_part_is_behind, "version 1, of step 10"),
        (Weights("default"), "'default', have no step"),
        (Weights("4"), "'4', have no step"),
        (NEW.reusing(OLD), "kept the caches of older weights"),
        (NEWER.reusing(NEW.reusing(Weights("default"))), "kept the caches of older weights"),
        (fails, "the core has died"),
        (lambda: asyncio.sleep(600), "hasn't said"),
    ],
)
def test_a_replica_that_stays_behind_runs_nothing(engine, reason, monkeypatch):
    monkeypatch.setattr(least_step, "WAITS_S", 0.3)
    status, body = outcome(request(None, 20, engine=[engine]))
    assert status == 503 and reason in json.loads(body)["error"]["message"]


@pytest.mark.parametrize("tokens", [[OLD], [NEW, OLD], [OLD, NEW], [NEW, OLD._replace(label="2"), NEW]])
def test_a_rollback_after_the_request_was_let_in_costs_it_the_answer(tokens):
    (gate := Gate()).see(NEW)
    assert outcome(request(generating(*tokens), 20, gate=gate))[0] == 503
    status, body = outcome(request(generating(*tokens, is_stream=True), 20, gate=gate))
    assert "done" not in body and body.count("token") == int(tokens[0] == NEW)
    assert status == (200 if tokens[0] == NEW else 503)
    assert json.loads(body.removeprefix("token\ndata: "))["error"]["code"] == 503
    assert outcome(request(generating(*tokens), 10, gate=gate)) == (200, "done")


@pytest.mark.parametrize("stray", [Weights("unknown"), weights_of("7")])
def test_a_request_that_needs_a_version_gets_no_token_of_weights_that_are_none(stray):
    """It was let in while the server knew of a version, as just before the engine's own reload."""
    needs = {"headers": [(least_step.NEEDS_VERSION.encode(), b"1")]}
    assert outcome(request(generating(NEW, Weights("4")), **needs)) == (200, "done")
    status, body = outcome(request(generating(NEW, stray, NEWER), **needs))
    assert status == 503 and "needs a version" in body
    status, body = outcome(request(generating(NEW, stray, is_stream=True), **needs))
    assert status == 200 and body.count("token") == 1 and "needs a version" in body


def test_a_request_that_names_its_models_gets_no_token_of_another():
    needs = {"headers": [(least_step.MODELS.encode(), b"policy, policy-fp8")]}
    ours, theirs = (NEW._replace(model=it) for it in ("policy-fp8", "last-run"))
    assert outcome(request(generating(ours), **needs)) == (200, "done")
    status, body = outcome(request(generating(ours, theirs), **needs))
    assert status == 503 and "last-run" in body


def test_a_stream_that_names_its_events_names_the_error_too():
    async def app(scope, receive, send):
        await send({"type": "http.response.start", "status": 200, "headers": EVENTS})
        for weights in (NEW, OLD):
            RECORD.get().note(weights)
            await send({"type": "http.response.body", "body": b"event: a\ndata: {}\n\n", "more_body": True})

    assert outcome(request(app, 20))[1].startswith('event: a\ndata: {}\n\nevent: error\ndata: {"error"')


def test_a_websocket_is_refused_at_its_handshake_or_closed():
    async def app(scope, receive, send):
        await send({"type": "websocket.accept"})
        for weights in (NEW, OLD, NEW):
            RECORD.get().note(weights)
            await send({"type": "websocket.send", "text": "words"})

    start, _ = request(app, 30, type="websocket")
    assert (start["type"], start["status"]) == ("websocket.http.response.start", 503)
    _, first, error, end = request(app, 20, type="websocket")
    assert (first["text"], "step_too_old" in error["text"], end["code"]) == ("words", True, 1013)


@pytest.mark.parametrize(("made", "fetched", "status"), [([20], [], 503), ([], [20], 503), ([10], [10], 200)])
def test_a_stored_answer_is_held_to_the_demands_of_both_requests(made, fetched, status):
    responses = SimpleNamespace(response_store={})
    scope = {"app": SimpleNamespace(state=SimpleNamespace(openai_serving_responses=responses))}

    async def storing(scope, receive, send):
        labels_for(scope, lambda: dict)
        responses.response_store["id"] = "queued"
        await generating()(scope, receive, send)
        RECORD.get().note(OLD)

    async def fetching(scope, receive, send):
        labels_for(scope, lambda: dict)
        await generating()(scope, receive, send)

    assert outcome(request(storing, *made, path="/v1/responses", **scope))[0] == 200
    assert outcome(request(fetching, *fetched, path="/v1/responses/id", **scope))[0] == status


def test_an_engines_own_spans_get_their_steps_and_nothing_else_does():
    spans = [{"version": it, "start": 0, "end": 1} for it in "12"]
    answer = {"text": json.dumps({"weight_versions": spans}), "input": spans, "weight_versions": spans}

    async def app(scope, receive, send):
        send = answers.Labelling(send, dict, RECORD.get().steps)
        RECORD.get().note(OLD)
        await send(
            {"type": "http.response.start", "status": 200, "headers": [(b"content-type", answers.WHOLE)]}
        )
        await send({"type": "http.response.body", "body": json.dumps(answer, separators=(",", ":")).encode()})

    start, end = request(app)
    assert json.loads(end["body"]) == answer | {"weight_versions": [spans[0] | {"step": 10}, spans[1]]}
    assert dict(start["headers"])[b"content-length"] == b"%d" % len(end["body"])
