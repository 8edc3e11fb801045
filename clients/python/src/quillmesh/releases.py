"""A node of release 0.3 ignores what it does not know, and would answer as if there were no such filter, or drop a
comment's mentions. So a request that depends on something newer goes by a path which such a node does not have.
It then does nothing, and another is asked."""

import re
from typing import Any

import httpx

from .errors import Refused

SINCE_THIS_RELEASE = "/v1/since-0.4/"

# It matches "name=value". The Go and TypeScript clients have the same, and internal/check/clients tests all three.
NEW_PARAMETER = re.compile(
    r"^(matter|month|needs|replies|check_structure)=.|^order=(title|changed)$|^by=.*(matter|for)|^from=seen$"
)
# It matches a path with an ID whose dots the client has guarded.
GUARDED_ID = re.compile(r"/(suggestions|comments|turns|reservations)/.*%7F")


def path_to_send(path: str, query: dict[str, Any], body: dict[str, Any]) -> str:
    has_new_parameter = any(NEW_PARAMETER.match(f"{name}={value}") for name, value in query.items())
    is_new = has_new_parameter or body.get("mentions") or GUARDED_ID.search(path)
    return path.replace("/v1/", SINCE_THIS_RELEASE, 1) if is_new else path


class TooOld(Refused):
    def __init__(self, response: httpx.Response) -> None:
        super().__init__(response)
        self.status, self.code = 409, "format_off"
        self.detail = "this request needs a node of release 0.4, and no such node has answered: finish the upgrade"


def refusal_of(response: httpx.Response) -> Refused:
    refusal = Refused(response)
    has_no_path = refusal.code == "not_found" and refusal.detail.startswith("no such path")
    return TooOld(response) if has_no_path and SINCE_THIS_RELEASE in response.url.path else refusal
