"""The cluster of these tests."""

import json
import os
import ssl
from collections.abc import Callable
from datetime import UTC, date, datetime
from functools import partial
from typing import Any, Literal

import httpx

from quillmesh import Client

URLS = os.environ["QUILLMESH_URL"].split(",")
CA = os.environ["QUILLMESH_CA"]
AGENT = os.environ["QUILLMESH_CREDENTIAL"]
ADMIN = os.environ["LAB_ADMIN"]
CONTROL = os.environ["LAB_CONTROL"]
FIRST_DAY = datetime.now(UTC).date()  # The tests may cross midnight.


def trust() -> ssl.SSLContext:
    return ssl.create_default_context(cafile=CA)


def fault(kind: Literal["kill", "pause", "isolate"], site: int) -> None:
    httpx.post(f"{CONTROL}/{kind}/{site}", timeout=60).raise_for_status()


def mend(doc: str) -> None:
    """Ends every fault, and waits until each site can write again."""
    httpx.post(f"{CONTROL}/mend", timeout=60).raise_for_status()
    for site, url in enumerate(URLS):
        with Client(url, ADMIN, ca=CA) as client:
            client.create_document(f"{doc}-{site}")


def billed(model: str) -> list[int]:
    return [line["Tokens"] for line in httpx.get(f"{CONTROL}/bill").json() or [] if line["Model"] == model]


def ledger(doc: str) -> list[dict[str, Any]]:
    with Client(URLS[::-1], ADMIN, ca=CA) as client:

        def read(day: date, node: str) -> list[dict[str, Any]]:
            with client._nodes.open("GET", node, "/v1/pool/charges", {"day": day, "fresh": True}, None) as response:
                return [row for row in map(json.loads, response.iter_lines()) if row["doc"] == doc]

        days = {FIRST_DAY, datetime.now(UTC).date()}
        return [row for day in days for row in client._nodes.retry(partial(read, day), 60)]


def fill(client: Client, doc: str, text: str) -> str:
    return client.edit(doc, base=client.read(doc)["version"], patches=[{"at": 0, "insert": text}])["version"]


class Lossy(httpx.HTTPTransport):
    """Delivers every request, and loses the answers that `loses` picks."""

    def __init__(self, loses: Callable[[httpx.Request], bool]) -> None:
        super().__init__(verify=trust())
        self.loses = loses

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        response = super().handle_request(request)
        if self.loses(request):
            response.close()
            raise httpx.ReadError("the answer is lost")
        return response
