"""What the HTTP server and the ranks tell each other, over SGLang's sockets for requests.

No rank ever waits for another, since a pipeline's stages get a call one after the other. Each posts a report,
and the server asks again until every report has the call's outcome.
"""

from typing import Any

import msgspec
from sglang.srt.managers.io_struct import BaseReq


class ReshardCall(BaseReq):
    """With no method, it only lets the present call go on, and asks for the reports."""

    id: str = ""
    method: str | None = None
    arguments: tuple[Any, ...] = ()
    #: A new note to keep.
    note: str | None = None
    #: What its follower calls the replica. The inner None stands for the default.
    name: tuple[str | None] | None = None


class Outcome(msgspec.Struct):
    result: Any = None
    error: str | None = None


class Report(msgspec.Struct):
    """One rank's state."""

    #: It tells the rank from all others, also those of another data-parallel engine.
    rank: str
    loaded: tuple[str, int, str] | None
    #: Its label, with the step.
    tag: str
    #: Those of the last calls, by their ids.
    outcomes: dict[str, Outcome]


class ReshardReports(BaseReq):
    reports: tuple[Report, ...] = ()
    note: str | None = None
    #: What `first_tokens.ages` gives in the scheduler.
    first_tokens: tuple[tuple[int, int], ...] = ()
