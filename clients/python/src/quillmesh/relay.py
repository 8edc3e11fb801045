"""Reads an answer on a thread of its own. A read of httpx cannot be broken off, and this way it can be left behind."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from queue import Empty, SimpleQueue
from threading import Semaphore, Thread

import httpx

from .lookout import OVERDUE_IN_WATCH_SECONDS, OVERDUE_SECONDS


class Relay(httpx.SyncByteStream):
    """While the answer, or a watch's next event, is late it calls `doubt`, which gives an error to end the wait.

    Not so midway: the question would queue behind the answer on a slow line, and what has come would be thrown away.
    """

    def __init__(
        self,
        sending: AbstractContextManager[httpx.Response],
        is_watch: bool,
        doubt: Callable[[], Exception | None],
    ) -> None:
        self._is_watch, self._doubt = is_watch, doubt
        self._parts: SimpleQueue[httpx.Response | bytes | BaseException | None] = SimpleQueue()
        self._room = Semaphore(0)  # It reads one part ahead.
        self._is_closed = False
        Thread(target=self._read, args=(sending,), daemon=True).start()

    def response(self) -> httpx.Response:
        """Waits for the answer's headers."""
        head = self._next(OVERDUE_SECONDS)
        assert isinstance(head, httpx.Response)
        headers = [(name, value) for name, value in head.headers.multi_items() if name != "content-encoding"]
        return httpx.Response(head.status_code, headers=headers, stream=self, request=head.request)

    def __iter__(self) -> Iterator[bytes]:
        overdue_seconds = None
        while isinstance(part := self._next(overdue_seconds), bytes):
            overdue_seconds = OVERDUE_IN_WATCH_SECONDS if self._is_watch and part.endswith(b"\n") else None
            self._room.release()
            yield part

    def close(self) -> None:
        self._is_closed = True
        self._room.release()

    def _next(self, seconds: float | None) -> httpx.Response | bytes | None:
        while True:
            try:
                part = self._parts.get(timeout=seconds)
            except Empty:
                if (failure := self._doubt()) and self._parts.empty():
                    raise failure from None
                seconds = OVERDUE_SECONDS
                continue
            if isinstance(part, BaseException):
                raise part
            return part

    def _read(self, sending: AbstractContextManager[httpx.Response]) -> None:
        try:
            with sending as response:
                self._parts.put(response)
                for part in response.iter_bytes():
                    self._parts.put(part)
                    self._room.acquire()
                    if self._is_closed:
                        break
            self._parts.put(None)
        except BaseException as failure:
            self._parts.put(failure)
