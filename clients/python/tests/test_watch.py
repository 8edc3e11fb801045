import random
from contextlib import closing
from typing import Literal

import pytest

import lab
from quillmesh import Client
from quillmesh.api import EditPatch


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
def test_watches_miss_nothing_and_repeat_nothing(
    agent: Client, admin: Client, doc: str, fault: Literal["kill", "pause", "isolate"]
) -> None:
    version = lab.fill(admin, doc, "before [inside] after")
    draw = random.Random(1)
    with closing(agent.watch(doc)) as whole, closing(agent.watch_range(doc, 7, 15, at=version)) as part:
        texts = {whole: "", part: ""}
        for step in range(4):
            if step == 2:
                lab.fault(fault, 0)
            for _ in range(5):
                now = admin.read(doc)
                inside = draw.randrange(now["text"].index("[") + 1, now["text"].index("]"))
                # Python takes some of these characters for line ends, and a stream of events does not.
                patches: list[EditPatch] = [
                    {"at": 0, "insert": "😀"},
                    {"at": inside, "delete": 1, "insert": "".join(draw.choices("a😀\n\u2028\x85", k=3))},
                ]
                admin.edit(doc, base=now["version"], patches=patches)
            now = admin.read(doc)
            for watch in texts:
                for event in watch:
                    text = texts[watch] = event.apply(texts[watch])
                    assert admin.read(doc, at=event.version, from_=event.from_)["text"].startswith(text)
                    if event.version == now["version"]:
                        break
            assert texts[whole] == now["text"]
            assert texts[part] == now["text"][now["text"].index("[") : now["text"].index("]") + 1]
