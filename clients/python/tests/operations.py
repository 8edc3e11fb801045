"""Has one client do the operations that are named, for internal/check/clients. With none, it lists them."""

import json
import os
import sys
from collections.abc import Callable

from quillmesh import Client

SCENE = json.loads(os.environ.get("SCENE", "{}"))
DOC, BASE = SCENE.get("doc"), SCENE.get("base")


def shows_both_edits(text: str) -> None:
    assert text == "Pay now in 60 days.", text


OPERATIONS: dict[str, Callable[[Client], object]] = {
    "createDocument": lambda c: c.create_document(f"{DOC}-new"),
    "edit": lambda c: c.edit(DOC, base=BASE, patches=[{"at": 4, "insert": "now "}]),
    "replace": lambda c: c.replace(DOC, base=BASE, old="30", new="60"),
    "accept": lambda c: c.accept(DOC, SCENE["listed"]),
    "reject": lambda c: c.reject(DOC, SCENE["listed"]),
    "comment": lambda c: c.comment(DOC, base=BASE, from_=0, to=3, text="Why?"),
    "resolve": lambda c: c.resolve(DOC, "root:1"),
    "setSeen": lambda c: c.set_seen(DOC, version=BASE),
    "reserve": lambda c: c.reserve(DOC, tokens=7, ttl_ms=600_000),
    "release": lambda c: c.release(DOC, SCENE["reservation"]),
    "setMatter": lambda c: c.set_matter(DOC, {"title": "Lease"}),
    "setCap": lambda c: c.set_cap(f"matter:{DOC}", 500),
    "setPrices": lambda c: c.set_prices(
        DOC, [{"from": "2027-01-01T00:00:00Z", "input": 0, "cache_read": 0, "cache_write": 0, "output": 15_000_000}]
    ),
    "refile": lambda c: c.refile(DOC, DOC),
    "read": lambda c: c.read(DOC),
    "readOwn": lambda c: shows_both_edits(c.read(DOC)["text"]),
    "watchOwn": lambda c: shows_both_edits(next(c.watch(DOC)).text),
    "outline": lambda c: c.outline(DOC),
    "search": lambda c: c.search(DOC, q="Pay"),
    "readClause": lambda c: c.read_clause(DOC, from_=0, to=3),
    "listSuggestions": lambda c: c.list_suggestions(DOC),
    "listConflicts": lambda c: c.list_conflicts(DOC),
    "listComments": lambda c: c.list_comments(DOC),
    "listToCheck": lambda c: c.list_to_check(DOC),
    "listHistory": lambda c: c.list_history(DOC),
}

if names := sys.argv[1:]:
    with Client(SCENE["urls"], SCENE["credential"]) as client:
        for name in names:
            OPERATIONS[name](client)
else:
    print(*OPERATIONS)
