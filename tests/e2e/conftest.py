"""Fixtures that provide an empty Site. A daemon that crashes or hangs on exit fails the test."""

from collections.abc import Iterator

import pytest

from gateway_site import GatewaySite
from mesh import Node, Site


def provide_site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    # The directory's name is short because the path of a Unix socket has at most 107 bytes.
    with Site(tmp_path_factory.mktemp("site")) as created_site:
        yield created_site
        created_site.stop()


@pytest.fixture
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    yield from provide_site(tmp_path_factory)


@pytest.fixture(scope="module")
def module_site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    yield from provide_site(tmp_path_factory)


@pytest.fixture(scope="module")
def publisher(module_site: Site) -> Node:
    nodes = module_site.add_chain()
    module_site.start()
    return nodes[0]


@pytest.fixture(scope="module")
def festival(module_site: Site) -> GatewaySite:
    """A site with a gateway, a clip and a running camera."""
    gateway_site = GatewaySite(module_site)
    gateway_site.publish_clip()
    gateway_site.start_camera()
    gateway_site.wait_for_segments(2)
    return gateway_site
