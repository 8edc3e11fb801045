"""Nodes that leave a request unanswered."""

from collections.abc import Iterator
from itertools import groupby, islice
from threading import Event
from time import sleep

import httpx
import pytest

from quillmesh import Client, homing, nodes

STATUS = b'event: status\ndata: {"version": "%s"}\n\n'


@pytest.fixture
def thaw() -> Iterator[Event]:
    yield (event := Event())
    event.set()


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_an_edit_leaves_a_node_that_cannot_answer_for_the_first_that_can(thaw: Event, is_cut_off: bool) -> None:
    edits: list[httpx.Request] = []

    def answer(request: httpx.Request) -> httpx.Response:
        if request.method == "POST":
            edits.append(request)
        elif is_cut_off and request.url.host != "far":
            return httpx.Response(503)
        if request.url.host != "far":
            thaw.wait()
        return httpx.Response(200, json={"id": "bot:1"})

    client = Client("http://near, http://neighbour, http://far", transport=httpx.MockTransport(answer))
    client.replace("lease", id="bot:1", base="v", old="a", new="b")
    assert [edit.url.host for edit in edits] == ["near", "far"]
    assert edits[0].content == edits[1].content


def test_an_edit_stays_at_a_node_that_is_only_slow(thaw: Event) -> None:
    edits, questions = [], []

    def answer(request: httpx.Request) -> httpx.Response:
        if request.method == "POST":
            edits.append(request.url.host)
            thaw.wait()
        elif request.url.host == "far":
            thaw.wait()
        else:
            questions.append(request)
            if len(questions) == 2:
                thaw.set()
        return httpx.Response(200, json={"id": "bot:1"})

    client = Client("http://near, http://far", transport=httpx.MockTransport(answer))
    client.replace("lease", id="bot:1", base="v", old="a", new="b")
    assert edits == ["near"]


def test_a_watch_leaves_a_frozen_node(thaw: Event) -> None:
    def stream(host: str) -> Iterator[bytes]:
        yield STATUS % host.encode()
        thaw.wait()

    def answer(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/readyz" and request.url.host == "near":
            thaw.wait()
        content = stream(request.url.host) if request.url.path.endswith("/watch") else b""
        return httpx.Response(200, content=content, headers={"Content-Type": "text/event-stream"})

    events = Client("http://near, http://far", transport=httpx.MockTransport(answer)).watch("lease", since="v")
    assert [next(events).version, next(events).version] == ["near", "far"]


def test_a_watch_goes_back_to_its_node_only_once_that_is_ready(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(homing, "SPREAD_SECONDS", 0)
    for module in homing, nodes:
        monkeypatch.setattr(module, "AVOID_SECONDS", 0.05)
    questions: list[str] = []
    watches: list[str] = []

    def stream(host: str) -> Iterator[bytes]:
        while True:
            yield STATUS % host.encode()
            sleep(0.01)

    def answer(request: httpx.Request) -> httpx.Response:
        (questions if request.url.path == "/readyz" else watches).append(request.url.host)
        if request.url.host == "near" and questions.count("near") < 3:
            return httpx.Response(503)
        content = stream(request.url.host) if request.url.path.endswith("/watch") else b""
        return httpx.Response(200, content=content, headers={"Content-Type": "text/event-stream"})

    events = Client("http://near, http://far", transport=httpx.MockTransport(answer)).watch("lease", since="v")
    places = groupby(event.version for event in islice(events, 3000))
    assert [place for place, _ in islice(places, 2)] == ["far", "near"]
    assert watches == ["near", "far", "near"]


def test_an_answer_that_has_begun_is_not_given_up_for_another_node() -> None:
    watches = []

    def trickle() -> Iterator[bytes]:
        yield (STATUS % b"v")[:20]
        sleep(1)
        yield (STATUS % b"v")[20:]

    def answer(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/readyz":
            return httpx.Response(503 if request.url.host == "near" else 200)
        watches.append(request.url.host)
        return httpx.Response(200, content=trickle(), headers={"Content-Type": "text/event-stream"})

    events = Client("http://near, http://far", transport=httpx.MockTransport(answer)).watch("lease", since="v")
    assert (next(events).version, watches) == ("v", ["near"])
