from contextlib import closing

import pytest

import lab
from quillmesh import Client, Refused


def test_a_follower_goes_on_at_another_node(agent: Client, admin: Client, doc: str) -> None:
    version = lab.fill(admin, doc, "Rent is due.")
    with closing(agent.follow(to_me=True)) as mentions:
        start = next(mentions).cursor
        assert next(mentions).kind == "status"
        lab.fault("kill", 0)
        made = admin.comment(doc, text="Why?", base=version, from_=0, to=4, mentions=[agent.me()["name"]])
        event = next(event for event in mentions if event.kind != "status")
        assert (event.kind, event.doc, event.version) == ("comment", doc, made["version"])
    assert {event["kind"] for event in admin.events(after=start)["events"]} == {"changed", "comment"}


def test_a_place_is_ones_own_and_never_goes_back(agent: Client, admin: Client, doc: str) -> None:
    first = lab.fill(admin, doc, "Rent is due.")
    second = admin.comment(doc, text="Why?", base=first, from_=0, to=4)["version"]
    assert "version" not in agent.seen(doc, fresh=True)
    assert agent.set_seen(doc, version=second)["version"] == second
    assert agent.set_seen(doc, version=first)["version"] == second
    assert agent.seen(doc, fresh=True)["version"] == second
    assert "version" not in admin.seen(doc, fresh=True)
    with pytest.raises(Refused) as forged:
        agent.set_seen(doc, version="forged")
    assert forged.value.code == "bad_request"
