"""A load balancer in a few lines. It deals requests to the replicas whose `/health` passes."""

import http.server
import itertools
import json
import threading

import requests
from replicas import Replica


class Router(http.server.ThreadingHTTPServer):
    """`answers` has the replica that gave each answer, and the versions that the answer named."""

    def __init__(self, replicas: list[Replica]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.answers: list[tuple[Replica, set[str]]] = []
        self._replicas, self._turns = replicas, itertools.count()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def ready(self) -> list[Replica]:
        return [it for it in list(self._replicas) if it.is_ready()]

    def complete(self, request: dict) -> dict | None:
        if not (ready := self.ready()):
            return None
        replica = ready[next(self._turns) % len(ready)]
        answer, versions = replica.kind.ask(replica.url, request)
        self.answers.append((replica, versions))
        return answer


class Handler(http.server.BaseHTTPRequestHandler):
    server: Router

    def do_GET(self) -> None:
        if not (ready := self.server.ready()):
            self.reply(None)
        else:
            self.reply({} if self.path == "/health" else requests.get(f"{ready[0].url}/v1/models").json())

    def do_POST(self) -> None:
        self.reply(self.server.complete(json.loads(self.rfile.read(int(self.headers["content-length"])))))

    def reply(self, answer: dict | None) -> None:
        self.send_response_only(503 if answer is None else 200)
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())
