"""More requests than a real daemon's pending table holds all end in time, and the cap is kept."""

from concurrent.futures import ThreadPoolExecutor

from mesh import Site
from programs import wait_until
from recording_clients import RecordingClients
from video import create_pattern

FEED = "/hartwell/live/main"
PENDING_LIMIT = 24
CLIENT_COUNT = 60
FETCH_TIMEOUT = 4
SCHEDULING_ALLOWANCE = 2


def test_a_full_pending_table_ends_each_request_and_empties(site: Site) -> None:
    camera, *_, pole = site.add_chain()
    pole.config["pending_limit"] = PENDING_LIMIT
    site.start()
    pattern = create_pattern(site.directory / "pattern.mp4", size="64x64")
    camera.start_command("publish", FEED, pattern, "--live", "--loop")
    pole.wait_for_name(FEED)
    clients = RecordingClients()

    def fetch_future_segment(segment: int) -> None:
        parameters = {"layer_count": 1, "is_playback": True, "timeout": FETCH_TIMEOUT}
        clients.call_method("fetch_segment", pole, FEED, segment=segment, **parameters)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(fetch_future_segment, range(100, 100 + CLIENT_COUNT)))
    for request in clients.requests:
        assert request.error in ("timeout", "congestion"), request
        assert request.ended_at - request.started_at < FETCH_TIMEOUT + SCHEDULING_ALLOWANCE
    usage = pole.get_status()["usage"]
    assert PENDING_LIMIT / 2 < usage["pending_peak_count"] <= PENDING_LIMIT
    assert usage["pending_peak_bytes"] <= 512 * PENDING_LIMIT
    wait_until(lambda: int(pole.get_status()["usage"]["pending_count"]) < 4, "the table to empty")
