"""Scripted answers, on virtual time."""

import json
from dataclasses import dataclass, field

import httpx
import pytest

from quillmesh import Client, Draft, Refused, Unavailable
from quillmesh.client import _escape


@dataclass
class Script:
    now: float = 0
    requests: list[httpx.Request] = field(default_factory=list)
    times: list[float] = field(default_factory=list)

    def sleep(self, seconds: float) -> None:
        self.now += seconds

    def client(self, *answers: httpx.Response) -> Client:
        def answer(request: httpx.Request) -> httpx.Response:
            if request.url.path == "/v1/me":
                return httpx.Response(200, json={"name": "bot"})
            self.requests.append(request)
            self.times.append(self.now)
            return answers[len(self.requests) - 1]

        return Client("http://near, http://far", transport=httpx.MockTransport(answer))


@pytest.fixture
def script(monkeypatch: pytest.MonkeyPatch) -> Script:
    script = Script()
    monkeypatch.setattr("quillmesh.nodes.monotonic", lambda: script.now)
    monkeypatch.setattr("quillmesh.nodes.sleep", script.sleep)
    return script


def problem(status: int, code: str, retry_after: int = 0) -> httpx.Response:
    headers = {"Content-Type": "application/problem+json", "Retry-After": str(retry_after)}
    return httpx.Response(status, json={"code": code}, headers=headers)


def ack(state: str) -> httpx.Response:
    return httpx.Response(200 if state == "applied" else 202, json={"id": "bot:1", "state": state})


def test_no_node_is_asked_again_before_its_retry_after(script: Script) -> None:
    client = script.client(problem(503, "overloaded", 7), httpx.Response(502, html="<h1>A proxy</h1>"), ack("applied"))
    client.replace("lease", base="v", old="a", new="b")
    assert [request.url.host for request in script.requests] == ["near", "far", "near"]
    assert script.times[1] == 0 and script.times[2] >= 7
    assert len({request.content for request in script.requests}) == 1


def test_a_node_that_failed_is_passed_over_for_a_while(script: Script) -> None:
    client = script.client(problem(503, "cut_off"), *[ack("applied")] * 3)
    for seconds in (0, 1, 10):
        script.sleep(seconds)
        client.replace("lease", base="v", old="a", new="b")
    assert [request.url.host for request in script.requests] == ["near", "far", "far", "near"]


@pytest.mark.parametrize("failures", [0, 1])
def test_a_refusal_is_final_and_says_whether_an_earlier_attempt_may_count(script: Script, failures: int) -> None:
    client = script.client(*[problem(503, "cut_off")] * failures, problem(429, "no_headroom", 1))
    with pytest.raises(Refused) as error:
        client.replace("lease", id="bot:7", base="v", old="a", new="b")
    assert (error.value.code, error.value.id, error.value.uncertain) == ("no_headroom", "bot:7", failures > 0)


def test_a_call_that_runs_out_of_time_gives_its_id(script: Script) -> None:
    with pytest.raises(Unavailable) as error:
        script.client(*[problem(503, "cut_off", 1)] * 200).replace("lease", base="v", old="a", new="b")
    assert 58 < script.now <= 60
    assert error.value.uncertain and error.value.id == json.loads(script.requests[0].content)["id"]


def test_a_rewrite_waits_for_its_decision(script: Script) -> None:
    answer = script.client(ack("pending"), ack("applied")).rewrite("lease", lambda _: Draft("b"), base="v", old="a")
    first, second = (json.loads(request.content) for request in script.requests)
    assert answer and answer["state"] == "applied"
    assert second == first | {"id": "bot:1"}


def test_a_name_cannot_lead_to_another_path(script: Script) -> None:
    script.client(ack("applied")).accept("..", "a/b?c")
    assert script.requests[0].url.raw_path == b"/v1/docs/%2E%2E/suggestions/a%2Fb%3Fc/accept"


def test_a_proxy_cannot_resolve_the_dots_in_an_id() -> None:
    assert _escape("a/../..b/.") == "a%2F%7F..%2F..b%2F%7F."


def test_a_watch_from_too_old_a_version_starts_over_unless_it_has_a_range(script: Script) -> None:
    stream = 'event: reset\ndata: {"version": "new", "text": "x"}\n\n'
    reset = httpx.Response(200, text=stream, headers={"Content-Type": "text/event-stream"})
    too_old = problem(410, "version_too_old")
    client = script.client(too_old, httpx.Response(200, json={"version": "new"}), reset, too_old)
    assert next(client.watch("lease", since="old")).apply("earlier") == "x"
    with pytest.raises(Refused, match="version_too_old"):
        next(client.watch_range("lease", 0, 5, at="old"))


def test_edits_go_to_an_owner_that_was_given_while_it_works(script: Script) -> None:
    def owned_by(node: str) -> httpx.Response:
        return httpx.Response(200, json={"duplicate": False, "owner": f"http://{node}"})

    here, cut_off = httpx.Response(200, json={"duplicate": False}), problem(503, "cut_off")
    client = script.client(owned_by("not-given"), owned_by("far"), here, here, cut_off, owned_by("far"), here)
    for doc in ["d", "d", "d", "other", "d", "d"]:
        client.replace(doc, base="v", old="a", new="b")
    assert [request.url.host for request in script.requests] == ["near", "near", "far", "near", "far", "near", "near"]


def test_every_attempt_to_resolve_has_the_same_key(script: Script) -> None:
    script.client(httpx.Response(502), httpx.Response(200, json={})).resolve("lease", "ann:1")
    first, second = (request.url.params["key"] for request in script.requests)
    assert first == second


def test_a_watch_passes_over_a_site_that_lacks_its_clients_edit(script: Script) -> None:
    reset = 'event: reset\ndata: {"version": "v1", "text": "250"}\n\n'
    stream = httpx.Response(200, text=reset, headers={"Content-Type": "text/event-stream"})
    client = script.client(ack("applied"), problem(503, "behind"), httpx.Response(200, json={"version": "v1"}), stream)
    client.replace("lease", base="v0", old="100", new="250")
    assert next(client.watch_range("lease", 0, 3, at="v0")).text == "250"
    assert [request.url.params.get("fresh") for request in script.requests[1:]] == ["true", "true", None]
    assert script.requests[-1].url.params["after"] == "v1"


def test_a_draft_that_keeps_the_words_is_charged(script: Script) -> None:
    client = script.client(ack("applied"))
    assert client.rewrite("lease", lambda words: Draft(words, tokens=500), base="v0", old="100") is None
    assert json.loads(script.requests[0].content)["tokens"] == 500


def test_a_second_draft_is_of_all_the_words_that_stand_there(script: Script) -> None:
    lost = {"id": "bot:1", "state": "outdated", "version": "v1", "current": {"from": 0, "to": 7, "text": "one"}}
    client = script.client(
        httpx.Response(202, json=lost), httpx.Response(200, json={"text": "one two"}), ack("applied")
    )
    client.rewrite("lease", lambda words: Draft(words.upper()), base="v0", old="one too")
    assert json.loads(script.requests[-1].content)["new"] == "ONE TWO"


def test_a_rewrite_that_is_repeated_with_its_id_sends_the_same_draft(script: Script) -> None:
    client = script.client(problem(503, "cut_off"), problem(429, "no_headroom"), ack("applied"))
    drafts = iter([Draft("110"), Draft("other words")])
    with pytest.raises(Refused) as error:
        client.rewrite("lease", lambda _: next(drafts), base="v", old="100")
    answer = client.rewrite("lease", lambda _: next(drafts), base="v", old="100", id=error.value.id)
    assert error.value.uncertain and answer and answer["state"] == "applied"
    assert len({request.content for request in script.requests}) == 1
