"""Tells a node that has died, frozen or been cut off from one that is only slow.

Neither closes its connections, so a request cannot tell by waiting. When one is overdue, its node is asked whether it
is ready. After a head start the other nodes are asked too, one by one. The request is given up only if one of them
answers first. So nothing is sent twice when the whole cluster is slow, or our own line is.
"""

import math
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from queue import Empty, SimpleQueue
from threading import Lock, Thread
from time import monotonic

import httpx

OVERDUE_SECONDS = 0.25  # It is longer than an edit takes between any two sites.
OVERDUE_IN_WATCH_SECONDS = 0.55  # It is just over the time between a watch's statuses.
LEAST_HEAD_START_SECONDS = 0.15
STAGGER_SECONDS = 0.05  # It lets a near node answer before a far one is asked.
ASK_FOR_SECONDS = 2  # The longest wait for an answer, and so the longest head start.
REMEMBER_SECONDS = 30  # How long a node that has answered late keeps its longer head start.


@dataclass(frozen=True)
class Verdict:
    winner: str  # the node that answered first
    losers: list[str]  # the one in question, and those that were asked before the winner


@dataclass
class _Known:
    heard_at: float = -math.inf
    sent_by: list[float] = field(default_factory=list)  # when each large request will have arrived
    racing: Lock = field(default_factory=Lock)
    verdict: Verdict | None = None
    judged_at: float = -math.inf
    slowest: float = 0
    slowest_at: float = -math.inf

    def was_heard(self) -> bool:
        now = monotonic()
        return now - self.heard_at < OVERDUE_SECONDS or now < max(self.sent_by, default=-math.inf)

    def slowest_lately(self) -> float:
        return self.slowest if monotonic() - self.slowest_at < REMEMBER_SECONDS else 0


class Lookout:
    def __init__(self, urls: Sequence[str], http: httpx.Client) -> None:
        self._known = {url: _Known() for url in urls}
        self._http = http

    def heard(self, node: str) -> None:
        """Notes that a node has done what a request asked. That spares it the question."""
        self._known[node].heard_at = monotonic()

    @contextmanager
    def sending(self, node: str, seconds: float) -> Iterator[None]:
        """Has a node not judged while a large request may still be on its way: the question would queue behind it."""
        sent_by = monotonic() + (seconds if seconds > OVERDUE_SECONDS else 0)
        self._known[node].sent_by.append(sent_by)
        try:
            yield
        finally:
            self._known[node].sent_by.remove(sent_by)

    def judge(self, suspect: str) -> Verdict | None:
        """Names a better node than one that has left a request overdue. All who ask meanwhile share one verdict."""
        known, asked_at = self._known[suspect], monotonic()
        with known.racing:
            if known.judged_at < asked_at:
                known.verdict, known.judged_at = self._race(suspect), monotonic()
            return known.verdict

    def is_ready(self, node: str) -> bool:
        results: SimpleQueue[str | None] = SimpleQueue()
        self._ask(node, False, results)
        return results.get() is not None

    def _race(self, suspect: str) -> Verdict | None:
        known, runners = self._known[suspect], sorted(self._known, key=lambda node: node != suspect)
        results: SimpleQueue[str | None] = SimpleQueue()
        asked = failed = 0
        next_at = monotonic()
        while failed < len(runners) and not known.was_heard():
            if asked < len(runners) and (failed == asked or monotonic() >= next_at):
                Thread(target=self._ask, args=(runners[asked], asked == 0, results), daemon=True).start()
                head_start = min(max(2 * known.slowest_lately(), LEAST_HEAD_START_SECONDS), ASK_FOR_SECONDS)
                asked, next_at = asked + 1, monotonic() + (STAGGER_SECONDS if asked else head_start)
            with suppress(Empty):
                winner = results.get(timeout=STAGGER_SECONDS)
                if winner and not known.was_heard():
                    return Verdict(winner, runners[: runners.index(winner)])
                failed += 1
        return None

    def _ask(self, node: str, is_suspect: bool, results: "SimpleQueue[str | None]") -> None:
        """It outlasts its race, to learn whether the node was only slow."""
        began, known, is_ready = monotonic(), self._known[node], False
        try:
            status = self._http.get(f"{node}/readyz?prompt=true", timeout=ASK_FOR_SECONDS).status_code
            is_ready = status == 200 or (is_suspect and status < 500)  # A proxy may hide the route.
        except (httpx.RequestError, RuntimeError):  # The latter says that the client has been closed.
            pass
        finally:
            if is_ready:
                known.heard_at = now = monotonic()
                if is_suspect and now - began > known.slowest_lately():
                    known.slowest, known.slowest_at = now - began, now
            results.put(node if is_ready else None)
