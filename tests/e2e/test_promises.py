"""Records real clients while poles fail under load, and checks the record against the promises.

$RIDGECAST_FAULT_SEED and $RIDGECAST_FAULT_ROUNDS select another or a longer schedule of faults.
"""

import hashlib
import io
import json
import os
import random
import shutil
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import pairwise

import pytest

from certificates import expire_certificate_now
from faulty_link import FaultyLink
from mesh import Node, Site
from programs import ROOT, SAMPLE_VIDEO, run_program
from recording_clients import FETCH_TIMEOUT, Delivery, RecordingClients, Request, read_raw_segments
from session import read_number
from video import create_pattern

SEED = int(os.environ.get("RIDGECAST_FAULT_SEED", 1))
ROUND_COUNT = int(os.environ.get("RIDGECAST_FAULT_ROUNDS", 2))
FEED = "/hartwell/live/main"
REPLACED_CLIP = "/hartwell/replay/replaced"
WITHDRAWN_CLIP = "/hartwell/replay/withdrawn"
RETAINED_CLIP = "/hartwell/replay/retained"
EXPIRED_KEY_CLIP = "/hartwell/replay/expired-key"
INTERRUPTED_FEED = "/hartwell/live/interrupted"
RETENTION_SECONDS = 40
# The longest that a record or an expiry may take to reach a node that has no fault.
SPREAD_SECONDS = 10
RESTART_ACTIONS = ["kill", "wipe", "roll back"]
FAULT_ACTIONS = [*RESTART_ACTIONS, "pause", "partition", "corrupt"]
FAULT_SECONDS = 5
# The sum of the timeouts of each client's steps; the gateway's steps have at most 10 s each.
CLIENT_TIMEOUTS = {"fetch_segment": FETCH_TIMEOUT, "get": 30, "hls": 30, "export": 50}
# A session retries through a fault, the routes' recovery and one more request of 10 s.
MAX_SESSION_WAIT_SECONDS = FAULT_SECONDS + SPREAD_SECONDS + 10
SCHEDULING_ALLOWANCE = 2
# Errors after which a client does not retry.
PERMANENT_ERRORS = ["not_found", "withdrawn", "HTTP 404", "HTTP 410"]


@dataclass
class Fault:
    action: str
    node: str
    started_at: float
    ended_at: float


@dataclass
class Version:
    name: str
    acknowledged_at: float
    published_digests: str
    segments: dict[int, list[bytes]]

    def matches_delivery(self, delivery: Delivery) -> bool:
        layers = self.segments.get(delivery.segment, [])[: delivery.layer_count]
        digests = delivery.digests or [hashlib.sha256(layer).hexdigest() for layer in layers]
        return (
            0 < len(digests) == delivery.layer_count
            and all(
                f"{digest}  {delivery.segment:06}.layer{index}\n" in self.published_digests
                for index, digest in enumerate(digests)
            )
            and (bool(delivery.digests) or contains_layers(delivery, layers))
        )


def contains_layers(delivery: Delivery, layers: list[bytes]) -> bool:
    """Looks for each frame and audio packet, in order. Hiding a frame rewrites its header."""
    for index, layer in enumerate(layers):
        stream = io.BytesIO(layer[1:])
        frame_count = None
        for header_size in (0 if index == len(layers) - 1 else 96, 0):
            offset, count = 0, read_number(stream)
            if frame_count is None:
                frame_count = count
            elif delivery.is_in_export:
                # A file's sound ends with its picture, to the nearest packet of 20 ms.
                count = min(count, round(frame_count * 100 / 60))
            for _ in range(count):
                offset = delivery.hls_fragment.find(
                    stream.read(read_number(stream))[header_size:], offset
                )
                if offset < 0:
                    return False
    return True


class FaultRun:
    """Six poles in a ladder. The publishers and the phones each have links to two poles.

    The stores of poles 1 and 2 fill during the run.
    """

    def __init__(self, site: Site) -> None:
        self.site = site
        self.random = random.Random(SEED)
        self.clients = RecordingClients()
        self.faults: list[Fault] = []
        self.versions: list[Version] = []
        self.stop_event = threading.Event()
        self.poles = [site.add_pole() for _ in range(6)]
        self.camera, self.crew = site.add_publisher(), site.add_publisher()
        self.phones = [site.add_phone(), site.add_phone()]
        self.interrupted_camera = site.add_publisher()
        self.poles[1].config["custody_mb"] = self.poles[2].config["custody_mb"] = 6
        self.active_faults: dict[Node, str] = {}
        self.acknowledged_counts: list[tuple[float, str, int]] = []
        self.used_ratios: dict[Node, list[float]] = {pole: [] for pole in self.poles}
        self.links = [
            FaultyLink(
                site.nodes[int(pair[:-1])], site.nodes[int(pair[-1])], 0.05, SEED + int(pair)
            )
            for pair in "01 23 45 02 24 13 35 60 61 70 71 84 85 92 95 100 101".split()
        ]
        for pole in self.poles:
            pole.enable_gateway(web_root=ROOT / "web")
        self.video = site.directory / "360p.mp4"
        run_program("ffmpeg", "-i", SAMPLE_VIDEO, "-s", "640x360", "-threads", 1, self.video)
        site.start()

    def add_version(self, name: str, publisher: Node, expected_status: int = 0) -> None:
        acknowledged_at = time.monotonic()
        directory = self.site.directory / f"version-{len(self.versions)}"
        publisher.run_command("get", name, "--raw", directory, expected_status=expected_status)
        digests = (publisher.directory / "digests").read_text()
        self.versions.append(Version(name, acknowledged_at, digests, read_raw_segments(directory)))

    def publish_clip(self, name: str, video_filter: str, *arguments: object) -> None:
        video = self.site.directory / f"{video_filter}.mp4"
        run_program("ffmpeg", "-i", self.video, "-t", 4, "-vf", video_filter, video)
        options = ["--preset", "light", "--digests", self.crew.directory / "digests"]
        self.crew.run_command("publish", name, video, *options, *arguments)
        self.add_version(name, self.crew)

    def set_active_fault(self, pole: Node, action: str) -> None:
        self.active_faults[pole] = action
        for link in self.links:
            actions = [self.active_faults.get(node) for node in link.nodes]
            link.is_blocked = "partition" in actions
            link.corruption_ratio = 0.3 if "corrupt" in actions else 0

    def sample_acknowledged_counts(self) -> None:
        for camera, name in ((self.camera, FEED), (self.interrupted_camera, INTERRUPTED_FEED)):
            if camera.process:
                count = camera.get_publication(name)["fully_acknowledged_count"]
                self.acknowledged_counts.append((time.monotonic(), name, count))

    def sample_used_ratios(self, poles: list[Node]) -> None:
        for pole in poles:
            status = pole.get_status()
            self.used_ratios[pole].append(
                status["custody_used_bytes"] / status["custody_limit_bytes"]
            )

    def get_acknowledged_count(self, name: str, end_time: float) -> int:
        samples = self.acknowledged_counts
        return max(
            (item[2] for item in samples if item[0] < end_time and item[1] == name), default=0
        )

    def choose_pole(self, action: str) -> Node:
        # Only the two nearest custodians lose their disks, so one of any three remains.
        poles = self.poles[:2] if action in ("wipe", "roll back") else self.poles
        return self.random.choice([pole for pole in poles if not self.active_faults.get(pole)])

    @contextmanager
    def apply_fault(self, action: str, pole: Node) -> Iterator[None]:
        started_at = time.monotonic()
        process = pole.process
        assert process
        self.set_active_fault(pole, action)
        if action == "pause":
            process.send_signal(signal.SIGSTOP)
        if action in RESTART_ACTIONS:
            pole.kill()
        if action in ("wipe", "roll back"):
            shutil.rmtree(pole.config["data_directory"])
        if action == "roll back":
            shutil.copytree(pole.directory / "image", pole.config["data_directory"])
        yield
        time.sleep(max(0, started_at + FAULT_SECONDS - time.monotonic()))
        self.set_active_fault(pole, "")
        process.send_signal(signal.SIGCONT)
        if not pole.process:
            pole.start()
        self.faults.append(Fault(action, pole.label, started_at, time.monotonic()))

    def inject_faults(self) -> None:
        with self.apply_fault("kill", self.poles[0]):
            self.crew.run_command("withdraw", WITHDRAWN_CLIP, "--key", self.crew.config["key"])
            self.withdrawn_at = time.monotonic()
        self.clients.play_hls(self.poles[0], WITHDRAWN_CLIP)
        with self.apply_fault("partition", self.poles[3]):
            self.publish_clip(REPLACED_CLIP, "negate")
        self.crew.run_command("set-time", "--key", self.site.key_directory / "site.key")
        self.key_expired_at = time.monotonic()
        for round_index in range(ROUND_COUNT):
            actions = self.random.sample(FAULT_ACTIONS, len(FAULT_ACTIONS))
            for index, action in enumerate(actions):
                with self.apply_fault(action, self.choose_pole(action)):
                    if round_index > 0:
                        self.add_overlapping_fault(
                            actions[index - 1], should_kill_camera=index == 2
                        )
                self.sample_acknowledged_counts()
                next_fault_at = time.monotonic() + 1
                self.sample_used_ratios(self.poles[1:3])
                time.sleep(max(0, next_fault_at - time.monotonic()))

    def add_overlapping_fault(self, action: str, should_kill_camera: bool) -> None:
        with self.apply_fault(action, self.choose_pole(action)):
            self.sample_acknowledged_counts()
            if should_kill_camera:
                self.interrupted_camera.kill()
                self.interrupted_publishing.kill()

    def repeat_client(self, client: Callable[[Node, str], None], nodes: list[Node]) -> None:
        choices = random.Random(f"{SEED} {client.__name__}")
        names = [REPLACED_CLIP, WITHDRAWN_CLIP, RETAINED_CLIP, EXPIRED_KEY_CLIP]
        if client != self.clients.play_session:
            names += [FEED, FEED]
        is_export = client == self.clients.run_export
        if is_export:
            names = [FEED, INTERRUPTED_FEED]
        while not self.stop_event.wait(1 if is_export else 0.1):
            client(choices.choice(nodes), choices.choice(names))

    def record_history(self) -> None:
        self.publish_clip(REPLACED_CLIP, "hflip")
        self.publish_clip(WITHDRAWN_CLIP, "vflip")
        for pole in self.poles[:2]:
            pole.stop()
            shutil.copytree(pole.config["data_directory"], pole.directory / "image")
        self.site.start()
        key = self.site.issue_key("publisher", "expiring", EXPIRED_KEY_CLIP)
        expire_certificate_now(key.with_suffix(".cert"), self.site.key_directory / "site.key")
        self.publish_clip(EXPIRED_KEY_CLIP, "swapuv", "--key", key)
        earliest_expiry = time.monotonic() + RETENTION_SECONDS
        self.publish_clip(RETAINED_CLIP, "avgblur", "--retention", RETENTION_SECONDS)
        self.expiry_interval = (earliest_expiry, time.monotonic() + RETENTION_SECONDS)
        for name in (RETAINED_CLIP, EXPIRED_KEY_CLIP):
            self.clients.run_get(self.poles[0], name)
        pattern = create_pattern(self.site.directory / "pattern.mp4", size="64x64")
        self.interrupted_publishing = self.interrupted_camera.start_command(
            *("publish", INTERRUPTED_FEED, pattern, "--live", "--loop"),
            *("--digests", self.interrupted_camera.directory / "digests"),
        )
        publishing = self.camera.start_command(
            *("publish", FEED, self.video, "--live", "--loop", "--preset", "light"),
            *("--digests", self.camera.directory / "digests"),
        )
        clients, viewers = self.clients, self.poles + self.phones
        executor = ThreadPoolExecutor(7)
        jobs = []
        for phone in self.phones:
            phone.wait_for_name(FEED)
            jobs.append(executor.submit(clients.play_session, phone, FEED))
        for client in (
            clients.fetch_segment,
            clients.run_get,
            clients.run_export,
            clients.play_session,
        ):
            jobs.append(executor.submit(self.repeat_client, client, viewers))
        jobs.append(executor.submit(self.repeat_client, clients.play_hls, self.poles))
        try:
            time.sleep(4)
            self.inject_faults()
        finally:
            self.stop_event.set()
        publishing.send_signal(signal.SIGINT)
        assert publishing.wait(timeout=120) == 0
        for job in jobs:
            job.result(timeout=60)
        self.add_version(FEED, self.camera)
        self.recovered_digests = [node.fetch_digests(REPLACED_CLIP) for node in viewers]
        self.sample_used_ratios(self.poles)
        time.sleep(max(0, self.faults[-1].ended_at + SPREAD_SECONDS - time.monotonic()))
        for name in (FEED, INTERRUPTED_FEED):
            self.clients.run_export(self.poles[-1], name)
        self.recovered_exports = self.clients.requests[-2:]
        self.export_from_surviving_disks()
        self.interrupted_camera.start()
        # It reaches no pole, and its own disk does not prove where the feed ended.
        self.add_version(INTERRUPTED_FEED, self.interrupted_camera, expected_status=3)

    def export_from_surviving_disks(self) -> None:
        for node in self.site.nodes:
            node.kill()
        for pole in self.poles[2:]:
            pole.start()
        self.site.wait_for_routes()
        self.clients.run_export(self.poles[2], INTERRUPTED_FEED)

    def write_history(self) -> None:
        path = self.site.directory / "history.jsonl"
        with path.open("w") as history:
            for event in (*self.faults, *self.clients.requests):
                line = json.dumps(event, default=lambda item: getattr(item, "__dict__", None))
                print(line, file=history)
        outcomes = Counter(
            (request.client, request.error.split(":")[0] or "data")
            for request in self.clients.requests
        )
        print(path, *sorted(outcomes.items()), sep="\n")

    def get_latest_version(self, name: str) -> Version:
        return [version for version in self.versions if version.name == name][-1]

    def find_version(self, request: Request) -> Version | None:
        """Returns the one version to which all that `request` delivered belongs."""
        versions = [version for version in self.versions if version.name == request.name]
        return next(
            (item for item in versions if all(map(item.matches_delivery, request.deliveries))), None
        )

    def overlaps_fault(self, request: Request, *actions: str, recovery_time: float = 0) -> bool:
        return any(
            fault.started_at < request.ended_at
            and request.started_at < fault.ended_at + recovery_time
            for fault in self.faults
            if fault.node == request.node and fault.action in actions
        )

    def compute_paused_time(self, request: Request) -> float:
        return sum(
            max(
                0, min(fault.ended_at, request.ended_at) - max(fault.started_at, request.started_at)
            )
            for fault in self.faults
            if fault.node == request.node and fault.action == "pause"
        )

    def is_isolated_with_old_disk(self, request: Request) -> bool:
        """A pole that is partitioned before it has caught up serves what its disk has."""
        return self.overlaps_fault(request, "partition", recovery_time=5) and self.overlaps_fault(
            request, "wipe", "roll back", recovery_time=FAULT_SECONDS + 7
        )

    def list_requests(self, name: str, start_time: float = 0) -> list[Request]:
        requests = self.clients.requests
        return [item for item in requests if item.name == name and item.started_at > start_time]


@pytest.fixture(scope="module")
def run(module_site: Site) -> FaultRun:
    fault_run = FaultRun(module_site)
    fault_run.record_history()
    fault_run.write_history()
    return fault_run


def test_each_client_gets_the_published_bytes_of_one_version(run: FaultRun) -> None:
    served = [request for request in run.clients.requests if request.deliveries]
    assert len({request.client for request in served}) == 5
    assert sum(link.corrupted_count for link in run.links) > 0
    assert [request for request in served if not run.find_version(request)] == []


def test_the_check_detects_an_altered_fragment_and_a_missing_base_layer(run: FaultRun) -> None:
    feed = run.get_latest_version(FEED)
    deliveries = [item for request in run.list_requests(FEED) for item in request.deliveries]
    hls = next(
        item
        for request in run.list_requests(FEED)
        if request.client == "hls"
        for item in request.deliveries
    )
    assert feed.matches_delivery(hls)
    fragment = hls.hls_fragment
    mdat_offset = int.from_bytes(fragment[:4], "big")
    mdat_end = mdat_offset + int.from_bytes(fragment[mdat_offset:][:4], "big")
    altered = fragment[: mdat_end - 1] + bytes([fragment[mdat_end - 1] ^ 1]) + fragment[mdat_end:]
    assert not feed.matches_delivery(Delivery(0, hls.segment, hls.layer_count, [], altered))
    raw = next(item for item in deliveries if len(item.digests) == 4)
    assert not feed.matches_delivery(Delivery(0, raw.segment, 3, raw.digests[1:]))


def test_segments_are_in_order_and_get_saves_all_layers_or_nothing(run: FaultRun) -> None:
    for request in run.clients.requests:
        segments = [delivery.segment for delivery in request.deliveries]
        assert segments == sorted(set(segments)), request
        if request.client == "get":
            layer_counts = {delivery.layer_count for delivery in request.deliveries}
            assert layer_counts == (set() if request.error else {4}), request


def test_a_successful_request_omits_no_segment(run: FaultRun) -> None:
    for request in run.clients.requests:
        if request.error or request.client not in ("get", "hls", "play_session"):
            continue
        segments = [delivery.segment for delivery in request.deliveries]
        if request.name != FEED:
            assert segments == list(run.get_latest_version(request.name).segments), request
        elif request.client == "get":
            assert segments == list(range(segments[0], segments[-1] + 1)), request


@pytest.mark.parametrize("name", [REPLACED_CLIP, FEED, EXPIRED_KEY_CLIP])
def test_published_video_is_never_reported_as_missing(run: FaultRun, name: str) -> None:
    segments = run.get_latest_version(name).segments
    for request in run.list_requests(name):
        if request.requested_segment in (None, *segments):
            is_missing = request.error in PERMANENT_ERRORS
            assert not is_missing or run.is_isolated_with_old_disk(request), request


def test_each_pole_and_phone_serves_after_the_faults(run: FaultRun) -> None:
    assert set(run.recovered_digests) == {run.get_latest_version(REPLACED_CLIP).published_digests}


def test_live_sessions_play_to_the_end_of_the_feed(run: FaultRun) -> None:
    sessions = [item for item in run.list_requests(FEED) if item.client == "play_session"]
    last_segment = max(run.get_latest_version(FEED).segments)
    endings = [(session.error, session.deliveries[-1].segment) for session in sessions]
    assert endings == [("", last_segment)] * 2


def test_new_requests_get_a_new_version_within_5_s(run: FaultRun) -> None:
    old_version, new_version = (item for item in run.versions if item.name == REPLACED_CLIP)
    versions = [
        run.find_version(request)
        for request in run.list_requests(REPLACED_CLIP, new_version.acknowledged_at + 5)
        if request.deliveries and not run.overlaps_fault(request, "partition", recovery_time=5)
    ]
    assert new_version in versions and old_version not in versions


def test_a_withdrawal_takes_effect_within_60_s_and_before_a_restart(run: FaultRun) -> None:
    requests = run.list_requests(WITHDRAWN_CLIP, run.withdrawn_at)
    restarted = [request for request in requests if request.node == run.poles[0].label]
    late = run.list_requests(WITHDRAWN_CLIP, run.withdrawn_at + 60)
    assert restarted and late
    served = [request for request in restarted + late if request.deliveries]
    assert [request for request in served if not run.is_isolated_with_old_disk(request)] == []


def test_a_node_that_has_refused_a_withdrawn_clip_never_serves_it_again(run: FaultRun) -> None:
    requests = run.list_requests(WITHDRAWN_CLIP)
    refusals = [request for request in requests if request.error in ("withdrawn", "HTTP 410")]
    assert refusals
    for request in requests:
        if request.deliveries and not run.is_isolated_with_old_disk(request):
            earlier_refusals = [item for item in refusals if item.ended_at < request.started_at]
            assert request.node not in {item.node for item in earlier_refusals}, request


def test_each_request_ends_by_its_deadline_in_data_or_a_reason(run: FaultRun) -> None:
    for request in run.clients.requests:
        assert request.deliveries or request.error, request
        if request.error.startswith("disconnected"):
            assert run.overlaps_fault(request, *RESTART_ACTIONS), request
        if request.client in CLIENT_TIMEOUTS:
            timeout = CLIENT_TIMEOUTS[request.client] + SCHEDULING_ALLOWANCE
            running_time = request.ended_at - request.started_at - run.compute_paused_time(request)
            assert running_time < timeout, request


def test_a_session_never_waits_longer_than_a_fault_explains(run: FaultRun) -> None:
    for request in run.clients.requests:
        if request.client == "play_session":
            arrival_times = [delivery.received_at for delivery in request.deliveries]
            for start, end in pairwise([request.started_at, *arrival_times, request.ended_at]):
                assert end - start < MAX_SESSION_WAIT_SECONDS, request


def test_acknowledged_segments_survive_without_publishers_or_caches(run: FaultRun) -> None:
    for name in (REPLACED_CLIP, FEED):
        assert run.poles[-1].fetch_digests(name) == run.get_latest_version(name).published_digests
    export = run.clients.requests[-1]
    assert len(export.deliveries) >= run.get_acknowledged_count(export.name, export.started_at) > 0


def test_full_stores_keep_their_limit_and_custody_moves_on(run: FaultRun) -> None:
    # The erasure of RETAINED_CLIP frees a fifth of pole 2's store, so its last sample may be low.
    peak_ratios = [max(run.used_ratios[pole]) for pole in run.poles]
    assert 0.8 < peak_ratios[2] and max(peak_ratios) <= 1
    assert peak_ratios[4] + peak_ratios[5] > 0


def test_an_export_has_each_acknowledged_segment_or_lists_a_gap(run: FaultRun) -> None:
    exports = [item for item in run.clients.requests if item.client == "export" and not item.error]
    assert {export.name for export in exports} == {FEED, INTERRUPTED_FEED}
    for export in exports:
        gap_sizes = [gap["segment_count"] for gap in export.gaps]
        expected_count = run.get_acknowledged_count(export.name, export.started_at)
        assert None in gap_sizes or len(export.deliveries) + sum(gap_sizes) >= expected_count


def test_an_export_has_no_gap_once_the_faults_have_ended(run: FaultRun) -> None:
    for export in run.recovered_exports:
        assert (export.error, export.gaps) == ("", []), export.name
        assert len(export.deliveries) >= run.get_acknowledged_count(export.name, export.started_at)
    assert len(run.recovered_exports[0].deliveries) == len(run.get_latest_version(FEED).segments)


def test_video_is_served_after_its_key_has_expired(run: FaultRun) -> None:
    requests = run.list_requests(EXPIRED_KEY_CLIP, run.key_expired_at + SPREAD_SECONDS)
    assert any(request.deliveries for request in requests)


def test_video_is_served_until_it_expires_and_no_longer(run: FaultRun) -> None:
    name = RETAINED_CLIP
    earliest, latest = run.expiry_interval
    early = [request for request in run.list_requests(name) if request.ended_at < earliest]
    assert any(request.deliveries for request in early)
    assert [request for request in early if request.error in ("withdrawn", "HTTP 410")] == []
    late = [
        request
        for request in run.list_requests(name, latest + SPREAD_SECONDS)
        if not run.overlaps_fault(request, "partition", recovery_time=5)
    ]
    assert late and [request for request in late if request.deliveries] == []
