import math
from collections.abc import Generator, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain

import httpx
from httpx_sse import EventSource

from .nodes import Nodes

SILENCE_SECONDS = 20  # A stream has a status at least every 15 s.
STALE_STATUSES = 2  # After so many in a row, another node is tried.


@dataclass(frozen=True)
class DocEvent:
    """One or more changes of a kind to a document, or a `reset`, or a `status`. Events may repeat."""

    kind: str
    doc: str = ""
    matter: str = ""
    version: str = ""  # has the change: give it to a read as `after`
    cursor: str = ""  # if there is one, keep it once this event and all before it are dealt with
    stale: bool = False  # of a status


def follow(nodes: Nodes, after: str, filters: dict[str, object]) -> Generator[DocEvent, None, None]:
    while True:
        node, connection, events = nodes.retry(partial(_connect, nodes, filters | {"after": after}), math.inf)
        stale = 0
        with connection, suppress(httpx.RequestError):
            for event in events:
                yield event
                after = event.cursor or after
                if event.kind == "status":
                    stale = stale + 1 if event.stale else 0
                if stale >= STALE_STATUSES and len(nodes) > 1:
                    break
        nodes.avoid(node)


def _connect(nodes: Nodes, query: dict[str, object], node: str) -> tuple[str, ExitStack, Iterator[DocEvent]]:
    """Waits for the first event, so that a stream which ends at once is a failure like any other."""
    with ExitStack() as connection:
        events = _read(connection.enter_context(nodes.stream(f"{node}/v1/events", query, SILENCE_SECONDS)))
        first = next(events)
        return node, connection.pop_all(), chain([first], events)


def _read(response: httpx.Response) -> Iterator[DocEvent]:
    last_id = ""
    for message in EventSource(response).iter_sse():
        data = {"doc": "", "matter": "", "version": "", "stale": False} | message.json()
        cursor = message.id if message.id != last_id else ""  # The parser repeats the last for an event that has none.
        last_id = message.id
        yield DocEvent(message.event, data["doc"], data["matter"], data["version"], cursor, data["stale"])
    raise httpx.ReadError("the node has ended the stream")
