import math
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from itertools import chain
from typing import Literal, NotRequired, TypedDict, cast

import httpx
from httpx_sse import EventSource

from .api import EditPatch, ReadAnswer
from .errors import Refused
from .homing import Homing
from .nodes import Nodes

STALE_STATUSES = 3  # After so many in a row, another node is tried.


class Applied(TypedDict):
    """An edit as it changed the text. It has only patches where a site sums up many edits as one."""

    patches: list[EditPatch]
    id: NotRequired[str]
    author: NotRequired[str]
    agent: NotRequired[bool]
    overlap: NotRequired[bool]


@dataclass(frozen=True)
class Event:
    """One step of a watch, after which the watcher's text is that of `version`."""

    kind: Literal["reset", "change", "status"]
    version: str
    from_: int  # where the watched range starts in the whole text
    text: str  # of a reset
    edits: list[Applied]  # of a change
    stale: bool  # of a status

    def apply(self, text: str) -> str:
        """Turns the watcher's text before this event into its text after it."""
        if self.kind == "reset":
            return self.text
        for edit in self.edits:
            pieces, end = [], 0
            for patch in edit["patches"]:
                pieces += [text[end : patch["at"]], patch.get("insert", "")]
                end = patch["at"] + patch.get("delete", 0)
            text = "".join([*pieces, text[end:]])
        return text


@dataclass
class Watch:
    """The place from which a watch goes on, at any node."""

    nodes: Nodes
    path: str
    has_written: Callable[[], bool]
    version: str | None
    span: tuple[int, int] | None  # at that version

    def events(self) -> Generator[Event, None, None]:
        while True:
            node, connection, events = self.nodes.retry(self._connect, math.inf)
            stale, home = 0, Homing(self.nodes, node)
            with connection, suppress(httpx.RequestError):
                for event in events:
                    self._advance(event)
                    yield event
                    if event.kind == "status":
                        stale = stale + 1 if event.stale else 0
                    if (stale >= STALE_STATUSES and len(self.nodes) > 1) or home.is_due():
                        break
            if not home.is_ready:
                self.nodes.avoid(node)

    def _connect(self, node: str) -> tuple[str, ExitStack, Iterator[Event]]:
        """Waits for the first event, so that a stream which ends at once is a failure like any other."""
        query: dict[str, object] = {"since": self.version}
        if self.span:
            query = {"at": self.version, "from": self.span[0], "to": self.span[1]}
        if self.version is None or self.has_written():  # One URL may stand for all the sites, so the watch names it.
            newest = self.nodes.send("GET", node, self.path, {"to": 0, "fresh": True}, None)
            query["after"] = cast(ReadAnswer, newest)["version"]
        try:
            with ExitStack() as connection:
                stream = self.nodes.open("GET", node, f"{self.path}/watch", query, None, is_watch=True)
                events = _read(connection.enter_context(stream))
                first = next(events)
                return node, connection.pop_all(), chain([first], events)
        except Refused as refusal:
            if refusal.code != "version_too_old" or self.span:
                raise
            self.version = None
            return self._connect(node)

    def _advance(self, event: Event) -> None:
        self.version = event.version
        if self.span:
            length = len(event.text) if event.kind == "reset" else self.span[1] - self.span[0]
            length += sum(len(p.get("insert", "")) - p.get("delete", 0) for e in event.edits for p in e["patches"])
            self.span = (event.from_, event.from_ + length)


def _read(response: httpx.Response) -> Iterator[Event]:
    for message in EventSource(response).iter_sse():
        match message.event:
            case "reset" | "change" | "status" as kind:
                data = {"from": 0, "text": "", "edits": [], "stale": False} | message.json()
                yield Event(kind, data["version"], data["from"], data["text"], data["edits"], data["stale"])
    raise httpx.ReadError("the node has ended the stream")
