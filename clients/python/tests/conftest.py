"""internal/check/python starts the cluster and runs these tests: make test ONLY=python"""

import secrets
from collections.abc import Iterator

import pytest

import lab
from quillmesh import Client


@pytest.fixture
def agent() -> Iterator[Client]:
    with Client(lab.URLS, lab.AGENT, ca=lab.CA) as client:
        yield client


@pytest.fixture
def admin() -> Iterator[Client]:
    """Works at the last site, where the agent works at the first."""
    with Client(lab.URLS[::-1], lab.ADMIN, ca=lab.CA) as client:
        yield client


@pytest.fixture
def doc(admin: Client) -> Iterator[str]:
    name = secrets.token_hex(4)
    admin.create_document(name)
    yield name
    lab.mend(name)
