"""The providers' own SDKs, and the example, against the stand-in. Each test names its model after its document."""

import subprocess
import sys
from pathlib import Path
from typing import Any

import anthropic
import openai
import pydantic
import pytest
from anthropic.types import MessageParam

import lab
import quillmesh
from quillmesh import Client

ASKED, ANSWERED = "It shall pay.", "It must pay."


@pytest.fixture(autouse=True)
def trust_the_cluster(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SSL_CERT_FILE", lab.CA)


def test_the_client_is_the_wheels() -> None:
    package = Path(quillmesh.__file__).parent
    assert package.is_relative_to(sys.prefix) and (package / "py.typed").exists()


def test_openais_quick_start(agent: Client, admin: Client, doc: str) -> None:
    client = openai.OpenAI(base_url=agent.gateway(doc, "openai"), api_key=lab.AGENT)
    assert client.responses.create(model=doc, input=ASKED).output_text == ANSWERED
    with client.responses.stream(model=doc, input=ASKED) as stream:
        assert "".join(e.delta for e in stream if e.type == "response.output_text.delta") == ANSWERED
    completion = client.chat.completions.create(model=doc, messages=[{"role": "user", "content": ASKED}])
    assert completion.choices[0].message.content == ANSWERED
    assert client.responses.input_tokens.count(model=doc, input=ASKED).input_tokens > 0
    with pytest.raises(openai.BadRequestError, match="web_search"):
        client.responses.create(model=doc, input=ASKED, tools=[{"type": "web_search"}])
    assert len(lab.billed(doc)) == 3

    reservation = client.responses.with_raw_response.create(model=doc, input=ASKED).headers["Quillmesh-Reservation"]
    ack = agent.replace(doc, base=lab.fill(admin, doc, ASKED), old=ASKED, new=ANSWERED, reservation=reservation)
    assert [row["tokens"] for row in lab.ledger(doc) if row["id"] == ack["id"]] == lab.billed(doc)[3:]


def test_openais_own_objects_can_be_sent_back(agent: Client, doc: str) -> None:
    class Say(pydantic.BaseModel):
        text: str

    client = openai.OpenAI(base_url=agent.gateway(doc, "openai"), api_key=lab.AGENT)
    tools = [openai.pydantic_function_tool(Say)]
    items: list[Any] = [{"role": "user", "content": ASKED}]
    items += client.responses.parse(model=doc, input=items, tools=tools).output
    items += [{"type": "function_call_output", "call_id": items[-1].call_id, "output": "Done."}]
    assert client.responses.parse(model=doc, input=items, tools=tools).output_text == "Done."


def test_anthropics_quick_start(agent: Client, doc: str) -> None:
    client = anthropic.Anthropic(base_url=agent.gateway(doc, "anthropic"), api_key=lab.AGENT)
    messages: list[MessageParam] = [{"role": "user", "content": ASKED}]
    content = client.messages.create(model=doc, max_tokens=1000, messages=messages).content
    assert [block.text for block in content if block.type == "text"] == [ANSWERED]
    with client.messages.stream(model=doc, max_tokens=1000, messages=messages) as stream:
        assert "".join(stream.text_stream) == ANSWERED
    assert client.messages.count_tokens(model=doc, messages=messages).input_tokens > 0
    assert len(lab.billed(doc)) == 2


def test_the_example_loses_and_doubles_nothing_when_its_site_dies(admin: Client, doc: str) -> None:
    things = ["the lease", "the law", "the fatal notice", "the plan", "the order"]  # The third's call kills the site.
    text = "".join(f"{n}. It acts in accordance with {thing}.\n" for n, thing in enumerate(things, 1))
    lab.fill(admin, doc, text + "6. It shall indemnify.\n")
    output = subprocess.check_output([sys.executable, "playbook.py", doc, "--model", doc], text=True)

    assert output.splitlines() == [*(f"{n}: applied" for n in range(1, 6)), "6: pending"]
    assert admin.read(doc)["text"] == text.replace("in accordance with", "under") + "6. It shall indemnify.\n"
    (suggestion,) = admin.list_suggestions(doc)["suggestions"]
    edits = [entry["id"] for entry in admin.list_history(doc, author="drafter")["entries"]]
    charged = [row["id"] for row in lab.ledger(doc) if "/call-" not in row["id"]]
    assert len(edits) == 5 and sorted(charged) == sorted([*edits, suggestion["id"]])
    with Client(lab.URLS[0], ca=lab.CA, timeout=0) as dead, pytest.raises(quillmesh.Unavailable):
        dead.me()
