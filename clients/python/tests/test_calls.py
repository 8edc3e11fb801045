import itertools
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

import lab
from quillmesh import Client, Draft, Refused, Unavailable


def test_edits_are_applied_and_charged_once_through_lost_answers_and_a_kill(admin: Client, doc: str) -> None:
    answers = itertools.count(1)

    def loses(request: httpx.Request) -> bool:
        if request.method != "POST":
            return False
        count = next(answers)
        if count == 100:
            lab.fault("kill", 0)
        return count % 5 == 0

    words = [f"😀{n}" for n in range(300)]
    with Client(lab.URLS, lab.AGENT, transport=lab.Lossy(loses)) as agent, ThreadPoolExecutor(8) as threads:

        def write(word: str) -> str:
            ack = agent.edit(doc, base=base, patches=[{"at": 0, "insert": word + " "}], tokens=3)
            assert word in agent.read(doc)["text"].split()
            return ack["id"]

        base = agent.read(doc)["version"]
        ids = list(threads.map(write, words))

    assert sorted(admin.read(doc)["text"].split()) == sorted(words)
    assert sorted((row["id"], row["tokens"]) for row in lab.ledger(doc)) == sorted((id, 3) for id in ids)


def test_a_read_leaves_a_site_that_is_cut_off(agent: Client, admin: Client, doc: str) -> None:
    with Client(lab.URLS[0], lab.AGENT, ca=lab.CA) as local:
        local.read(doc)
        lab.fault("isolate", 0)
        lab.fill(admin, doc, "news")
        assert local.read(doc, fresh=False)["text"] == ""
    assert agent.read(doc)["text"] == "news"


@pytest.mark.parametrize(("tries", "state", "verb"), [(3, "applied", "must"), (1, "outdated", "shall")])
def test_a_rewrite_thinks_again_about_a_rivals_words(
    agent: Client, admin: Client, doc: str, tries: int, state: str, verb: str
) -> None:
    base = lab.fill(admin, doc, "😀 It shall pay in 30 days. The end.")
    seen: list[str] = []

    def think(words: str) -> Draft:
        if not seen:
            admin.replace(doc, base=base, old="30", new="sixty")
        seen.append(words)
        return Draft(words.replace("shall", "must"), tokens=5)

    ack = agent.rewrite(doc, think, base=base, old="It shall pay in 30 days.", tries=tries)
    assert ack and ack["state"] == state
    assert seen == ["It shall pay in 30 days.", "It shall pay in sixty days."][:tries]
    assert agent.read(doc)["text"] == f"😀 It {verb} pay in sixty days. The end."


def test_a_rewrite_leaves_a_clause_that_has_taken_its_words_place(agent: Client, admin: Client, doc: str) -> None:
    fees, refunds = "Fees are due in 30 days.\n", "Refunds are due in 30 days.\n"
    base = lab.fill(admin, doc, fees + "Law.\n" + refunds)

    def think(words: str) -> Draft:
        if words == fees:
            admin.replace(doc, base=base, old=fees + "Law.\n" + refunds, new=refunds + "Law.\n" + fees)
        return Draft(words.replace("30", "90"), tokens=5)

    ack = agent.rewrite(doc, think, base=base, old=fees)
    assert ack and ack["state"] == "outdated"
    assert agent.read(doc)["text"] == refunds + "Law.\n" + fees


def test_a_suggestion_is_read_with_its_clause_and_its_rejection_says_why(
    agent: Client, admin: Client, doc: str
) -> None:
    base = lab.fill(admin, doc, "1. Rent. Pay in 30 days.\n2. Term. It ends in 30 days.\n")
    with pytest.raises(Refused) as refused:
        agent.replace(doc, base=base, old="30", new="14", tokens=1)
    assert (refused.value.code, len(refused.value.matches)) == ("ambiguous", 2)

    hold = agent.reserve(doc, tokens=50)["reservation"]
    agent.release(doc, agent.reserve(doc, tokens=50)["reservation"])
    ack = agent.replace(doc, base=base, old="30", new="14", to=24, tokens=9, reservation=hold, mode="suggest")
    assert ack["id"].endswith(":2")
    agent.comment(doc, base=base, from_=3, to=7, text="Which?")
    clause = agent.read_clause(doc, number="1")
    assert [s["id"] for s in clause["suggestions"]] == [ack["id"]]
    assert [c["quote"] for c in clause["comments"]] == ["Rent"]

    admin.reject(doc, ack["id"], reason="Too soon.")
    entries = agent.list_history(doc, author="drafter", suggestions=True)["entries"]
    assert [entry.get("rejection") for entry in entries] == ["Too soon."]


def test_nodes_that_are_not_trusted_get_nothing(doc: str) -> None:
    with Client(lab.URLS, lab.AGENT, timeout=3600) as client, pytest.raises(Unavailable, match="CERTIFICATE") as error:
        client.read(doc)
    assert not error.value.uncertain
