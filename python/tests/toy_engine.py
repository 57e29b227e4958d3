"""A replica with one tensor, behind the routes that every engine's adapter uses."""

import asyncio
import contextlib
import http.client
import http.server
import json
import logging
import threading
import uuid

import numpy as np

import reshard
from reshard import serving
from reshard._arguments import Deadline
from reshard._engines.follower import Follower

SIZE = 1 << 16


class ToyEngine:
    """It loads only while `may_apply` is set, and tells its version only while `may_answer` is.

    `applied` lists the versions that it began to load.
    """

    def __init__(self, store: reshard.Store) -> None:
        self.weights, self._buffer = np.zeros(SIZE, np.int32), np.zeros(SIZE, np.int32)
        self.may_apply, self.is_paused = threading.Event(), False
        self.may_apply.set()
        self.may_answer, self.unanswered = threading.Event(), 0
        self.may_answer.set()
        self.asked, self.staged, self.applied = [], [], []
        self._store, self.buffers = store, None
        self.restart()

    def restart(self) -> None:
        self.version = self.note = None

    def move_to(self, store: reshard.Store) -> None:
        self.buffers.close()
        self._store, self.buffers = store, None

    async def stage(self, update):
        self.asked.append(update.version)
        await asyncio.to_thread(self._fetch, update)
        self.staged.append(update.version)
        return self.buffers.received_bytes()

    def _fetch(self, update):
        if self.buffers is None:
            reader = self._store.reader(update.model, [reshard.Shard("w", self._buffer, shape=[SIZE])])
            self.buffers = Follower(reader, update.version, "nothing", logging.getLogger())
        self.buffers.ahead = "nothing" if update.pin else "pull"
        info = self._store.info(update.model, update.version)
        self.buffers.fetch(info, Deadline(update.timeout, 0), update.pin)
        self.buffers.thaw()

    async def apply(self, update):
        self.is_paused = True
        self.applied.append(update.version)
        await asyncio.to_thread(self.may_apply.wait)
        self.weights[:], self.version, self.is_paused = self._buffer, (update.model, update.version), False

    async def loaded(self):
        if not self.may_answer.is_set():
            self.unanswered += 1
            await asyncio.to_thread(self.may_answer.wait)
        return self.version

    async def remember(self, note):
        self.note = note

    async def recall(self):
        return self.note


async def _own_routes(scope, receive, send):
    await send({"type": "http.response.start", "status": 200 if scope["path"] == "/health" else 404})
    await send({"type": "http.response.body", "body": b"{}"})


class ToyServer(ToyEngine, serving.Followed):
    def __init__(self, store: reshard.Store, optional: bool = False, address=("127.0.0.1", 0)) -> None:
        ToyEngine.__init__(self, store)
        serving.Followed.__init__(self, _own_routes, optional)
        self.id = uuid.uuid4().hex
        self.root_path, self._loop, outer = "", asyncio.new_event_loop(), self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                status, body = outer._answer(self)
                with contextlib.suppress(ConnectionError):
                    self.send_response_only(status)
                    self.end_headers()
                    self.wfile.write(body)

            do_GET = do_POST

        self._listener = http.server.ThreadingHTTPServer(address, Handler)
        self.url = f"http://127.0.0.1:{self._listener.server_port}"
        threading.Thread(target=self._loop.run_forever, daemon=True).start()
        threading.Thread(target=self._listener.serve_forever, args=[0.05], daemon=True).start()

    def engine(self, scope):
        return self

    async def _identify(self, scope):
        return self.id

    def unready(self) -> str | None:
        """The reason that `/health` gives."""
        with contextlib.closing(http.client.HTTPConnection(*self._listener.server_address)) as connection:
            connection.request("GET", "/health")
            reply = connection.getresponse()
            reason = json.load(reply).get("message")
        assert reply.status == (503 if reason else 200)
        return reason

    def die(self) -> None:
        """From now on it hangs up on every request. It keeps its port, which another test might be given."""
        self._listener.verify_request = lambda *_: False

    def close(self) -> None:
        self.may_apply.set()
        self.may_answer.set()
        if self.buffers:
            self.buffers.close()
        self._listener.shutdown()
        self._listener.server_close()
        self._loop.call_soon_threadsafe(self._loop.stop)

    def _answer(self, request) -> tuple[int, bytes]:
        body, sent = request.rfile.read(int(request.headers.get("content-length", 0))), []
        headers = [(name.lower().encode(), value.encode()) for name, value in request.headers.items()]
        scope = {"type": "http", "method": request.command, "path": request.path, "headers": headers}
        scope |= {
            "root_path": self.root_path,
            "client": request.client_address,
            "server": self._listener.server_address,
        }

        async def receive():
            return {"body": body}

        async def send(part):
            sent.append(part)

        asyncio.run_coroutine_threadsafe(self(scope, receive, send), self._loop).result()
        return sent[0]["status"], sent[1]["body"]
