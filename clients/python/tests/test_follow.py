from contextlib import closing

import lab
from quillmesh import Client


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
