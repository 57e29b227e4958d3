"""Two processes that make each call together. Tests share them, since importing vLLM takes seconds."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor


class Pair:
    def __init__(self) -> None:
        self._ranks = [ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) for _ in range(2)]

    def start(self, function, *arguments, **keywords) -> list:
        """Have both call `function(rank, ...)`, and return their futures."""
        return [it.submit(function, rank, *arguments, **keywords) for rank, it in enumerate(self._ranks)]

    def run(self, function, *arguments, **keywords) -> list:
        return [future.result() for future in self.start(function, *arguments, **keywords)]

    def stop(self) -> None:
        for rank in self._ranks:
            for process in rank._processes.values():
                process.kill()
            rank.shutdown()
