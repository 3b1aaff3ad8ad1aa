"""Fixtures that provide an empty Site. A daemon that crashes or hangs on exit fails the test."""

import os
import re
from collections.abc import Iterator

import pytest

from gateway_site import GatewaySite
from mesh import Node, Site


def pytest_configure() -> None:
    """Pins this process tree to the cores that CTest has allocated; see modules.cmake."""
    cores = sorted(os.sched_getaffinity(0))
    allocated_cores = {
        cores[int(re.findall(r"id:(\d+)", value)[0]) % len(cores)]
        for name, value in os.environ.items()
        if re.fullmatch(r"CTEST_RESOURCE_GROUP_\d+_CORES", name)
    }
    os.sched_setaffinity(0, allocated_cores or cores)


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


def start_festival(site: Site) -> GatewaySite:
    gateway_site = GatewaySite(site)
    gateway_site.publish_clip()
    gateway_site.start_camera()
    gateway_site.wait_for_segments(2)
    return gateway_site


@pytest.fixture(scope="module")
def festival(module_site: Site) -> Iterator[GatewaySite]:
    """A site with a gateway, a clip and a running camera. No test may stop its nodes."""
    gateway_site = start_festival(module_site)
    processes = [node.process for node in module_site.nodes]
    yield gateway_site
    is_unchanged = processes == [node.process for node in module_site.nodes]
    assert is_unchanged, "a test has stopped a node of `festival`; use `private_festival`"


@pytest.fixture
def private_festival(site: Site) -> GatewaySite:
    """The same as `festival`, for one test."""
    return start_festival(site)
