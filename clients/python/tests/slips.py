"""Has the client send the settings that it is given, for internal/check/clients. It prints the code of each refusal,
or "ok"."""

import json
import os
from collections.abc import Callable
from typing import Any

from quillmesh import Client, Refused

SCENE = json.loads(os.environ["SCENE"])

ROUTES: dict[str, Callable[[Client, str, Any], object]] = {
    "setMatter": lambda c, name, body: c.set_matter(name, body),
    "setCap": lambda c, name, body: c.set_cap(f"matter:{name}", body["limit"]),
    "setPrices": lambda c, name, body: c.set_prices(name, body["prices"]),
    "refile": lambda c, name, body: c.refile(name, body["matter"]),
}

with Client(SCENE["urls"], SCENE["credential"]) as client:
    for slip in SCENE["slips"]:
        try:
            ROUTES[slip["route"]](client, slip["name"], slip["body"])
            print("ok")
        except Refused as refusal:
            print(refusal.code)
        except (KeyError, TypeError):  # The call cannot be made without that argument.
            print("bad_request")
