"""The Python client of Quillmesh. The types of its answers are in quillmesh.api."""

from .client import Client, Draft
from .errors import Error, Refused, Unavailable
from .follow import DocEvent
from .watch import Event

__all__ = ["Client", "DocEvent", "Draft", "Error", "Event", "Refused", "Unavailable"]
