import json
import os
import secrets
import ssl
import threading
import time
from collections.abc import Callable, Generator, Sequence
from dataclasses import asdict, dataclass
from functools import cached_property, partial
from typing import Any, Literal, Self, cast
from urllib.parse import quote

import httpx

from .api import AckAnswer, Calls, MatterSettings, Price, WaitingAnswer
from .errors import Error, Refused
from .follow import DocEvent, follow
from .nodes import Nodes, given
from .watch import Event, Watch


@dataclass(frozen=True)
class Draft:
    """New words for a rewrite, with the reservation of the model call that wrote them, or else their tokens."""

    new: str
    reservation: str | None = None
    tokens: int | None = None
    reason: str | None = None


@dataclass(frozen=True)
class _Attempt:
    """A rewrite's draft, with all that is needed to send it again."""

    draft: Draft
    base: str
    old: str
    from_: int | None
    to: int | None
    tries: int


class Client(Calls):
    """Talks to one cluster. Threads may share it, but processes may not.

    It numbers edits, sends a call again until its outcome is known, and moves to another node when one fails.

    urls: the nodes, nearest first, as a list or with commas between. Name some at two sites or more.
    credential: needed unless the cluster runs with --insecure.
    ca: the file with the certificate that signed the nodes' own, unless that is a public one.
    timeout: a call begins no new round of the nodes after so many seconds.
    transport: replaces httpx's own, and then `ca` is not used.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        credential: str | None = None,
        *,
        ca: str | os.PathLike[str] | None = None,
        timeout: float = 60,
        transport: httpx.BaseTransport | None = None,
    ) -> None:
        self._http = httpx.Client(
            headers={"Content-Type": "application/json"},
            verify=ssl.create_default_context(cafile=ca) if ca else True,
            limits=httpx.Limits(max_connections=None),
            transport=transport,
        )
        if credential:
            self._http.headers["Authorization"] = f"Bearer {credential}".strip()
        self._nodes = Nodes(urls.replace(",", " ").split() if isinstance(urls, str) else urls, self._http)
        self._timeout = timeout
        self._run = secrets.token_hex(8)
        self._count = 0
        self._count_lock = threading.Lock()
        self._written: set[str] = set()  # documents
        self._uncertain: dict[tuple[str, str], _Attempt] = {}  # by document and ID

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def next_id(self) -> str:
        """Returns an ID that no other edit has. Save it first, to send an edit again after your own crash."""
        writer = f"{self._name}/{self._run}"
        with self._count_lock:
            self._count += 1
            return f"{writer}:{self._count}"

    def rewrite(
        self,
        doc: str,
        think: Callable[[str], Draft | None],
        *,
        base: str,
        old: str,
        from_: int | None = None,
        to: int | None = None,
        tries: int = 3,
        id: str | None = None,
    ) -> AckAnswer | None:
        """Replaces `old` with what `think` makes of it, unless those words have changed since `base`.

        If they have, `think` gets the words that stand there now, up to `tries` times in all. Each draft is charged.
        Returns the last draft's answer, whose `state` may not be "applied"; or None if `think` left the words alone.
        With the `id` of an uncertain error, it sends that draft again, and does not ask `think` for another.
        """
        sent = self._uncertain.get((doc, id)) if id else None
        is_remembered = sent is not None
        if sent is None:
            draft = think(old)
            if draft is None or (draft.new == old and not draft.tokens and not draft.reservation):
                return None
            sent = _Attempt(draft, base, old, from_, to, tries)
        ack = self._send_draft(doc, sent, id)
        if sent.draft.new == sent.old:  # It was sent only to be charged.
            return None
        now = ack.get("current")
        if ack["state"] != "outdated" or sent.tries <= 1 or not now or not now["text"]:
            return ack
        if id and ack["duplicate"] and not is_remembered:  # The words may now be an earlier process's next draft.
            return ack
        words, start, end = now["text"], now["from"], now["to"]
        if len(words) < end - start:  # An answer quotes only so much.
            words = self.read(doc, at=ack["version"], from_=start, to=end)["text"]
        return self.rewrite(doc, think, base=ack["version"], old=words, from_=start, to=end, tries=sent.tries - 1)

    def _send_draft(self, doc: str, sent: _Attempt, id: str | None) -> AckAnswer:
        """Waits for the decision, and remembers a draft whose outcome is uncertain."""
        terms = asdict(sent.draft) | {"base": sent.base, "old": sent.old, "from_": sent.from_, "to": sent.to}
        send = partial(self.replace, doc, mode="if_unchanged", **terms)
        deadline = time.monotonic() + self._timeout
        may_be_recorded = (doc, id) in self._uncertain
        try:
            ack = send(id=id)
            may_be_recorded = True
            while ack["state"] == "pending" and sent.draft.new != sent.old and time.monotonic() < deadline:
                ack = send(id=ack["id"])  # The node waits for the decision before it answers.
        except Error as error:
            error.uncertain = error.uncertain or may_be_recorded  # whatever became of this attempt
            if error.uncertain and error.id:
                self._uncertain[doc, error.id] = sent
            raise
        self._uncertain.pop((doc, ack["id"]), None)
        return ack

    def watch(self, doc: str, *, since: str | None = None) -> Generator[Event, None, None]:
        """Follows a document from a version, or else from a reset. It outlasts any outage, and repeats nothing."""
        return self._watch(doc, since, None)

    def watch_range(self, doc: str, from_: int, to: int, *, at: str) -> Generator[Event, None, None]:
        """Follows the text between two offsets of the version `at`. Its events' offsets count from its start."""
        return self._watch(doc, at, (from_, to))

    def follow(
        self,
        *,
        after: str | None = None,
        kinds: Sequence[str] = (),
        matter: str | None = None,
        to_me: bool = False,
        my_teams: bool = False,
        author: str | None = None,
    ) -> Generator[DocEvent, None, None]:
        """Tells of changes to any document since a cursor, or else from now. It outlasts any outage, and misses none.

        Without `after` it begins with a status that has a cursor. `author` says who you are, without security.
        """
        if not after:  # A stream that broke before its first cursor would start anew, and miss what came between.
            now = self.events()
            after = now["next"]
            yield DocEvent("status", cursor=after, stale=now["stale"])
        mine = {"to": "me" if to_me else None, "team": "me" if my_teams else None, "author": author}
        yield from follow(self._nodes, after, {"kinds": ",".join(kinds) or None, "matter": matter, **mine})

    def gateway(self, doc: str, provider: Literal["openai", "anthropic"]) -> str:
        """Returns the base URL for a provider's SDK, at a node that has just shown that it hears another site."""
        path = f"/v1/docs/{_escape(doc)}"
        suffix = {"openai": "/openai/v1", "anthropic": "/anthropic"}[provider]

        def probe(node: str) -> str:
            self._nodes.send("GET", node, path, {"to": 0, "fresh": True}, None)
            return node + path + suffix

        return self._nodes.retry(probe, self._timeout)

    def set_matter(self, id: str, settings: MatterSettings, *, any_provider: bool = False) -> WaitingAnswer:
        """Creates a matter, or replaces all its settings. It is for an administrator.

        Only `"restricted": False` lifts a restriction, and only `any_provider` lets a list of providers be left out.
        """

        def check(present: dict[str, Any]) -> None:
            # A node would take the version that the client has found for consent.
            if "providers" in present and settings.get("providers") is None and not any_provider:
                detail = "this would allow every provider, so nothing was changed: give providers, or any_provider=True"
                raise Refused.locally(428, "precondition_required", detail)

        return self._change_setting(f"/v1/matters/{_escape(id)}", dict(settings), check)

    def refile(self, doc: str, matter: str) -> WaitingAnswer:
        """Moves a document into a matter, and ends its shares. It is for an administrator."""
        return self._change_setting(f"/v1/docs/{_escape(doc)}/matter", {"matter": matter})

    def set_cap(self, id: str, limit: int | None) -> WaitingAnswer:
        """Caps a day's tokens for `agent:NAME`, `agent:*` or `matter:ID`. 0 pauses, and None removes the cap."""
        return self._change_setting(f"/v1/pool/caps/{_escape(id)}", {"limit": limit})

    def set_prices(self, model: str, prices: Sequence[Price]) -> WaitingAnswer:
        """Replaces a model's prices, for the calls that begin from now on. It is for an administrator."""
        return self._change_setting(f"/v1/pool/prices/{_escape(model)}", {"prices": list(prices)})

    def _change_setting(
        self, path: str, body: dict[str, Any], check: Callable[[dict[str, Any]], None] = lambda _: None
    ) -> WaitingAnswer:
        """It names the version that it finds, so a call that was given up never undoes a later one."""

        def version(node: str) -> str:
            try:
                with self._nodes.open("GET", node, path, {"fresh": True, "used": False}, None) as response:
                    check(json.loads(response.read()))
                    return response.headers["ETag"]
            except Refused as refusal:
                if refusal.code != "no_such_matter":
                    raise
                return '"0"'

        fence = {"If-Match": self._nodes.retry(version, self._timeout), "Idempotency-Key": secrets.token_hex(16)}
        answer = self._nodes.retry(lambda node: self._nodes.send("PUT", node, path, {}, body, fence), self._timeout)
        return cast(WaitingAnswer, answer)

    @cached_property
    def _name(self) -> str:
        """With security on, every ID must begin with the credential's name."""
        return self.me().get("name") or "python"

    def _watch(self, doc: str, version: str | None, span: tuple[int, int] | None) -> Generator[Event, None, None]:
        return Watch(self._nodes, f"/v1/docs/{_escape(doc)}", lambda: doc in self._written, version, span).events()

    def _call(
        self, method: str, route: str, path: dict[str, str], query: dict[str, Any], body: dict[str, Any]
    ) -> object:
        """`query` and `body` have every field that the route takes, and None for those that were not given."""
        if "id" in body and body["id"] is None:
            # Numbering a hold would leave a gap in the count of edits, and nodes remember gaps for ever.
            is_hold = route.endswith("/reservations")
            body["id"] = f"{self._name}/{secrets.token_hex(8)}" if is_hold else self.next_id()
        if "key" in query and query["key"] is None:
            query["key"] = secrets.token_hex(16)  # So a late attempt cannot undo what was done since.
        if "fresh" in query and all(query.get(choice) is None for choice in ("fresh", "at", "after")):
            query["fresh"] = True  # So a program reads its own writes, wherever it ends up.
        target = route.format_map({name: _escape(step) for name, step in path.items()})
        doc = path.get("doc", "")

        def attempt(node: str) -> object:
            answer = self._nodes.send(method, node, target, query, given(body) if body else None)
            if method != "GET":
                self._written.add(doc)
            if isinstance(answer, dict) and "duplicate" in answer:  # It is an acknowledgement.
                self._nodes.learn_owner(doc, node, answer.get("owner"))
            return answer

        try:
            return self._nodes.retry(attempt, self._timeout, doc)
        except Error as error:
            error.id = body.get("id")
            raise


def _escape(step: str) -> str:
    """httpx would resolve a step of dots, and so ask for another path. So would a proxy that decodes "ann/../lease",
    unless the dots follow a DEL, which a node drops."""
    if step in (".", ".."):
        return step.replace(".", "%2E")
    return quote("/".join("\x7f" + part if part in (".", "..") else part for part in step.split("/")), safe="")
