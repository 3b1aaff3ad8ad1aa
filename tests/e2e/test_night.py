"""A pole sleeps on the operator's schedule, and the map and the planner account for it."""

import json
import time
from pathlib import Path

from browser import WEB_ROOT, open_page
from gateway_site import OPERATOR_TOKEN, OPERATOR_TOKEN_DIGEST
from mesh import Site
from programs import run_ridgecast, wait_until

CLIP = "/hartwell/replay/goal"
SCENARIO = """duration_s = 10
[relays]
grid = { columns = 4, rows = 4, spacing_m = 30, jitter_m = 0 }
[power]
panel_w = 60
battery_wh = 70
idle_w = 6
transmit_w = 4
"""


def format_utc_time(seconds_from_now: float) -> str:
    return time.strftime("%H:%M", time.gmtime(time.time() + seconds_from_now))


def test_a_pole_sleeps_for_its_turn_and_is_not_taken_for_dead(site: Site, tmp_path: Path) -> None:
    (tmp_path / "battery").write_text("40")
    site_key = site.key_directory / "site.key"
    crew = site.add_publisher()
    gate = site.add_pole(position=[0, 0], operator_token_sha256=OPERATOR_TOKEN_DIGEST)
    barn = site.add_pole(position=[40, 0])
    sleeper = site.add_pole(position=[20, 30], battery_path=tmp_path / "battery")
    site.link_nodes(crew, gate, barn, sleeper, gate)
    url = gate.enable_gateway(web_root=WEB_ROOT)
    site.start()
    crew.publish_clip(CLIP, "--duration", "2s")
    with open_page(viewport={"width": 1280, "height": 900}) as page:
        page.load_url(f"{url}/operator#token={OPERATOR_TOKEN}")
        page.wait_for_text("3 of 3 poles reporting")
        options = ["--from", "now", "--until", format_utc_time(3600), "--time-zone", "UTC"]
        crew.run_command("night", "set", *options, "--turn-minutes", 2, "--key", site_key)
        page.click_element(f".asleep[aria-label={sleeper.label}]")
        page.wait_for_text("Asleep for another")
        page.save_screenshot(tmp_path / "asleep.png")
        # The pole repeats its notice for 1.6 s before it switches its radios off.
        wait_until(lambda: "asleep for" in sleeper.log_path.read_text(), "the start of its sleep")
        wait_until(lambda: len(gate.get_status()["routes"]) == 2, "the end of its routes")
        assert not crew.get_publication(CLIP)["is_safe_to_leave"]
        assert barn.fetch_digests(CLIP)
        page.wait_for_text("None. No pole reports a problem.")
        assert gate.get_status()["is_night"]
        assert gate.run_json("night", "show")["turn_seconds"] == 120

        sleeper.kill()
        site.start()
        page.wait_for_text("3 of 3 poles reporting")
        wait_until(lambda: bool(crew.get_publication(CLIP)["is_safe_to_leave"]), "three copies")
    crew.run_command("night", "clear", "--key", site_key)
    assert "no night schedule" in crew.run_command("night", "show", expected_status=1).stderr


def test_a_bad_schedule_names_its_cause_and_changes_nothing(site: Site) -> None:
    pole = site.add_pole()
    site.start()
    key_option = ("--key", site.key_directory / "site.key")
    options = ("night", "set", "--time-zone", "Europe/London", *key_option)
    schedule = pole.run_json(*options, "--from", "2am", "--until", "9:00", "--nights", 3)
    assert len(schedule["nights"]) == 3
    assert schedule["time"] <= schedule["nights"][0]["start"] < schedule["time"] + 25 * 3600
    for arguments, message in [
        ("--from dusk --until 09:00", "--from 'dusk' is not a time of day"),
        ("--from 02:00 --until 02:00", "less than one turn apart"),
        ("--from 02:00 --until 09:00 --turn-minutes 90", "must be from 1 to 25"),
    ]:
        assert message in pole.run_command(*options, *arguments.split(), expected_status=2).stderr
    assert pole.run_json("night", "show")["nights"] == schedule["nights"]


def test_the_planner_forecasts_the_saving(tmp_path: Path) -> None:
    failing_nights = []
    for index, sleep_keys in enumerate(["", "sleep_w = 2\nsleep_hours = 8\n"]):
        scenario_path, output_directory = tmp_path / "site.toml", tmp_path / str(index)
        scenario_path.write_text(SCENARIO + sleep_keys)
        text = run_ridgecast("simulate", scenario_path, "--output", output_directory).stdout
        summary = json.loads((output_directory / "summary.json").read_text())
        batteries = summary["planning"]["batteries"]
        failing_nights.append({battery["failing_night"] for battery in batteries})
        assert ("sleep saves" in text) == bool(sleep_keys)
    assert failing_nights == [{1}, {None}]
