"""Which node to ask, and when to ask again."""

import json
import math
import random
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from time import monotonic, sleep
from typing import Any, TypeVar

import httpx

from .errors import Error, Refused, Unavailable
from .lookout import Lookout
from .relay import Relay
from .releases import TooOld, path_to_send, refusal_of

T = TypeVar("T")

PATIENCE_SECONDS = 6  # A node answers everything within 5.
SLOWEST_BYTES_PER_SECOND = 65_536  # A node waits for a body that comes this slowly.
AVOID_SECONDS = 10


class Nodes:
    def __init__(self, urls: Sequence[str], http: httpx.Client) -> None:
        if not urls:
            raise ValueError("give the URL of at least one node")
        for url in urls:
            if not url.startswith(("http://", "https://")) or not httpx.URL(url).host:
                raise ValueError(f"{url!r} is not a node's URL: it should look like https://host:7401")
        self._failed_at = {url.rstrip("/"): -math.inf for url in urls}
        self._shortcuts: dict[str, tuple[str, str]] = {}  # by document: a node, and the owner that it passes on to
        self._http = http
        self._lookout = Lookout(list(self._failed_at), http)

    def __len__(self) -> int:
        return len(self._failed_at)

    def avoid(self, node: str) -> None:
        self._failed_at[node] = monotonic()

    def learn_owner(self, doc: str, node: str, owner: str | None) -> None:
        """Takes in the owner that a node's acknowledgement named. One that names none has the document itself."""
        nearest, known = self._shortcuts.get(doc, (node, node))
        if owner:
            self._shortcuts[doc] = (nearest if node == known else node, owner)
        elif node == nearest:
            self._shortcuts.pop(doc, None)

    def _best_first(self, doc: str) -> list[str]:
        """Nearest first, but for those that have failed lately. The document's owner goes before its neighbour."""
        long_ago = monotonic() - AVOID_SECONDS
        nodes = sorted(self._failed_at, key=lambda node: max(self._failed_at[node], long_ago))
        nearest, owner = self._shortcuts.get(doc, ("", ""))
        if nearest == nodes[0] and owner in nodes and self._failed_at[owner] <= long_ago:
            nodes.sort(key=lambda node: node != owner)
        return nodes

    def is_nearer_ready(self, node: str) -> bool:
        """Asks the node that a new request would go to, if that is nearer than this one."""
        order, best = list(self._failed_at), self._best_first("")[0]
        return order.index(best) < order.index(node) and self._lookout.is_ready(best)

    def retry(self, attempt: Callable[[str], T], timeout: float, doc: str = "") -> T:
        """Makes an attempt at one node after another, until it succeeds or is refused for good."""
        deadline, rounds, uncertain = monotonic() + timeout, 0, False
        try:
            while True:
                failures: dict[str, Exception] = {}
                while len(failures) < len(self):
                    node = next(node for node in self._best_first(doc) if node not in failures)
                    try:
                        return attempt(node)
                    except TooOld as refusal:
                        failures[node] = refusal
                    except (Refused, httpx.RequestError) as failure:
                        if isinstance(failure, Refused) and failure.status < 500:
                            raise
                        uncertain |= not isinstance(failure, httpx.ConnectError | httpx.ConnectTimeout)
                        failures[node] = failure
                        self.avoid(node)
                for refused in failures.values():
                    if isinstance(refused, TooOld):
                        raise refused
                rounds += 1
                pause = _pause(rounds, list(failures.values()))
                none_is_trusted = all("CERTIFICATE_VERIFY_FAILED" in str(f) for f in failures.values())
                if none_is_trusted or monotonic() + pause > deadline:
                    raise Unavailable("; ".join(f"{node}: {f}" for node, f in failures.items()))
                sleep(pause)
        except Error as error:
            error.uncertain = uncertain
            raise

    @contextmanager
    def open(
        self,
        method: str,
        node: str,
        path: str,
        query: dict[str, Any],
        body: dict[str, Any] | None,
        is_watch: bool = False,
        headers: dict[str, str] | None = None,
    ) -> Iterator[httpx.Response]:
        """Sends one request, without the parameters that are None, and gives a successful answer unread."""
        content = b"" if body is None else json.dumps(body, ensure_ascii=False, separators=(",", ":")).encode()
        to_send = len(content) / SLOWEST_BYTES_PER_SECOND
        timeout = PATIENCE_SECONDS + to_send
        query = given(query)
        url = node + path_to_send(path, query, body or {})
        sending = self._http.stream(method, url, params=query, content=content, headers=headers, timeout=timeout)
        with ExitStack() as request:
            if len(self) == 1:
                response = request.enter_context(sending)
            else:
                relay = request.enter_context(closing(Relay(sending, is_watch, lambda: self._doubt(node))))
                with self._lookout.sending(node, to_send):
                    response = relay.response()
            _successful(response)
            self._lookout.heard(node)
            yield response

    @contextmanager
    def stream(self, url: str, query: dict[str, Any], silence_seconds: float) -> Iterator[httpx.Response]:
        """Is `open` for server-sent events that may be far apart."""
        headers, timeout = {"Accept": "text/event-stream"}, httpx.Timeout(PATIENCE_SECONDS, read=silence_seconds)
        with self._http.stream("GET", url, params=given(query), headers=headers, timeout=timeout) as response:
            yield _successful(response)

    def send(
        self,
        method: str,
        node: str,
        path: str,
        query: dict[str, Any],
        body: dict[str, Any] | None,
        headers: dict[str, str] | None = None,
    ) -> object:
        with self.open(method, node, path, query, body, headers=headers) as response:
            content = response.read()
            return None if response.status_code == 204 else json.loads(content)

    def _doubt(self, node: str) -> Exception | None:
        verdict = self._lookout.judge(node)
        if verdict is None:
            return None
        for loser in verdict.losers:
            self.avoid(loser)
        self._failed_at[verdict.winner] = -math.inf
        return httpx.ReadTimeout(f"it is silent or not ready, and {verdict.winner} is ready")


def _successful(response: httpx.Response) -> httpx.Response:
    if not response.is_success:
        response.read()
        raise refusal_of(response)
    return response


def _pause(rounds: int, failures: list[Exception]) -> float:
    """The seconds to wait when every node has failed once more. Only this heeds Retry-After."""
    asked = [failure.retry_after for failure in failures if isinstance(failure, Refused)]
    return max([0.025 * (1 << min(rounds, 5)), *asked]) * random.uniform(1, 1.5)


def given(fields: dict[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in fields.items() if value is not None}
