"""What a trial checks, and what `fleet switch` may activate, on real processes."""

import subprocess

from fleet_commands import list_states, run_fleet, send_config
from gateway_site import fetch_url
from mesh import Node, Site
from programs import wait_until

SWITCH = ["switch", "--rejoin-timeout", 8]


def start_two_poles(site: Site) -> tuple[list[Node], str]:
    """Returns the poles, and the URL of the second one's player."""
    web_root = site.directory / "web"
    web_root.mkdir()
    (web_root / "index.html").write_text("player")
    poles = [site.add_pole(), site.add_pole()]
    url = [pole.enable_gateway(web_root=web_root) for pole in poles][1]
    site.link_nodes(*poles)
    site.start()
    return poles, url


def test_a_trial_fails_if_the_player_moves_unless_that_is_allowed(site: Site) -> None:
    poles, url = start_two_poles(site)
    switch = [*SWITCH, "--trial-pole", poles[1].label]
    send_config(poles[0], 'gateway.listen = "127.0.0.1:0"')
    result = run_fleet(poles[0], *switch, expected_status=1)
    assert list_states(result) == [("staged", 0), ("rolled_back", 0)]
    address = url.removeprefix("http://")
    assert result["poles"][1]["error"] == f"the player no longer answered at {address}"
    assert fetch_url(url).body == b"player"

    result = run_fleet(poles[0], *switch, "--allow-service-change")
    assert list_states(result) == [("current", 1)] * 2


def test_a_switch_stops_when_another_command_replaces_its_release(site: Site) -> None:
    poles, _ = start_two_poles(site)
    send_config(poles[0], "tunnels = []")
    switch = poles[0].start_command(
        *("fleet", "switch", "--rejoin-timeout", 20, "--trial-pole", poles[1].label),
        *("--key", site.key_directory / "site.key"),
        stderr=subprocess.PIPE,
    )
    wait_until(lambda: "starting release 1" in poles[1].log_path.read_text(), "the trial")
    send_config(poles[0], "cache_mb = 99")
    errors = switch.communicate(timeout=60)[1].decode()
    assert switch.returncode == 1 and "another 'ridgecast fleet' command" in errors
    status = poles[0].run_json("fleet", "status")
    assert (status["active_release"], status["newest_release"]) == (0, 2)
