"""Has one client make requests that release 0.3 would answer wrongly, for internal/check/clients. With none, it
lists them."""

import json
import os
import sys
from collections.abc import Callable

from quillmesh import Client

SCENE = json.loads(os.environ.get("SCENE", "{}"))
DOC, BASE = SCENE.get("doc"), SCENE.get("base")


def list_a_matter(client: Client) -> None:
    assert [doc["name"] for doc in client.list_documents(matter="acme")["docs"]] == ["acme.lease"]


REQUESTS: dict[str, Callable[[Client], object]] = {
    "matter": list_a_matter,
    "order": lambda c: c.list_documents(order="changed"),
    "needs": lambda c: c.list_documents(needs="me"),
    "month": lambda c: c.spend(month="2027-01"),
    "mentions": lambda c: c.comment(DOC, base=BASE, from_=0, to=3, text="Dropped?", mentions=["ann"]),
    "replies": lambda c: c.resolve(DOC, "root:1", replies=0),
}

if names := sys.argv[1:]:
    with Client(SCENE["urls"], SCENE["credential"]) as client:
        for name in names:
            REQUESTS[name](client)
else:
    print(*REQUESTS)
