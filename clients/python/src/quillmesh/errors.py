from typing import Self

import httpx

from .api import Match


class Error(Exception):
    """A call has failed."""

    id: str | None = None
    """The ID under which it was sent, if it has one."""

    uncertain = False
    """An attempt got no clear answer, and may yet take effect. Send the same call again under `id`, not a new ID."""


class Refused(Error):
    """A node has refused. Branch on `code`; `detail` says what to do."""

    def __init__(self, response: httpx.Response) -> None:
        super().__init__(response)
        is_ours = response.headers.get("Content-Type", "").startswith("application/problem+json")  # and not a proxy's
        problem = response.json() if is_ours else {}
        seconds = response.headers.get("Retry-After", "")
        self.status = response.status_code
        self.code: str = problem.get("code", "")
        self.detail: str = problem.get("detail", response.reason_phrase)
        self.matches: list[Match] = problem.get("matches", [])
        self.cap: str | None = problem.get("cap")  # The ID of the cap that refused it.
        self.retry_after = int(seconds) if seconds.isdecimal() else 0

    @classmethod
    def locally(cls, status: int, code: str, detail: str) -> Self:
        """Is for a request that the client does not send."""
        headers = {"Content-Type": "application/problem+json"}
        return cls(httpx.Response(status, headers=headers, json={"code": code, "detail": detail}))

    def __str__(self) -> str:
        return f"{self.code or self.status}: {self.detail}"


class Unavailable(Error):
    """No node has answered in time."""
