"""Brings a watch back from a node that it took only because a nearer one had failed."""

import random
from threading import Thread
from time import monotonic

from .nodes import AVOID_SECONDS, Nodes

SPREAD_SECONDS = 20  # So a node that returns does not get all its watches back at once.


class Homing:
    def __init__(self, nodes: Nodes, node: str) -> None:
        self._nodes, self._node = nodes, node
        self.is_ready = False
        self._look_later()

    def is_due(self) -> bool:
        """Whether a nearer node has said that it is ready. It never waits for one, since that may be dead."""
        if monotonic() > self._look_at:
            self._look_later()
            Thread(target=self._look, daemon=True).start()
        return self.is_ready

    def _look_later(self) -> None:
        self._look_at = monotonic() + AVOID_SECONDS + random.uniform(0, SPREAD_SECONDS)

    def _look(self) -> None:
        self.is_ready = self._nodes.is_nearer_ready(self._node)
