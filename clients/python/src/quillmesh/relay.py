"""Reads an answer on a thread of its own. A read of httpx cannot be broken off, and this way it can be left behind."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from queue import Empty, SimpleQueue
from threading import Semaphore, Thread

import httpx

from .lookout import OVERDUE_SECONDS


class Relay(httpx.SyncByteStream):
    """While a part of the answer is late it calls `doubt`, which gives an error if that is not worth waiting for."""

    def __init__(
        self,
        sending: AbstractContextManager[httpx.Response],
        overdue_seconds: float,
        doubt: Callable[[], Exception | None],
    ) -> None:
        self._overdue_seconds, self._doubt = overdue_seconds, doubt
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
        while isinstance(part := self._next(self._overdue_seconds), bytes):
            self._room.release()
            yield part

    def close(self) -> None:
        self._is_closed = True
        self._room.release()

    def _next(self, seconds: float) -> httpx.Response | bytes | None:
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
