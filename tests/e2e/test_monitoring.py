"""The files in packaging/monitoring, with a real Prometheus on real daemons."""

import json
import shutil
import urllib.parse
from functools import partial
from pathlib import Path
from typing import Any

from browser import DESKTOP, open_page
from gateway_site import FEED, OPERATOR_TOKEN, GatewaySite, fetch_url
from mesh import Site
from programs import ROOT, run_program, wait_until
from provisioned_site import SERVICE_ADDRESS, start_provisioned_pole

MONITORING_DIRECTORY = ROOT / "packaging/monitoring"


class Prometheus:
    def __init__(self, site: Site, replacements: dict[str, str], *command_prefix: object) -> None:
        """Runs the shipped configuration, with short intervals and `replacements` in its text."""
        directory = Path(shutil.copytree(MONITORING_DIRECTORY, site.directory / "monitoring"))
        config_path = directory / "prometheus.yml"
        for old_text, new_text in {"30s": "1s", **replacements}.items():
            config_path.write_text(config_path.read_text().replace(old_text, new_text))
        self.address = site.allocate_address()
        self.command_prefix = command_prefix
        site.start_process(
            *(*command_prefix, "prometheus", "--config.file", config_path, "--log.level", "warn"),
            *("--storage.tsdb.path", directory / "data", "--web.listen-address", self.address),
        )

    def run_query(self, expression: str) -> Any:
        """Returns the series that match, or none if the server has yet to start."""
        url = f"http://{self.address}/api/v1/query?query={urllib.parse.quote(expression)}"
        command = ["curl", "--silent", "--fail", "--noproxy", "*", url]
        output = run_program(*self.command_prefix, *command, expected_status=None).stdout
        return json.loads(output)["data"]["result"] if output else []

    def wait_for_series(self, expression: str) -> Any:
        return wait_until(partial(self.run_query, expression), expression)


def test_the_alert_rules_fire_beyond_their_limits() -> None:
    run_program("promtool", "test", "rules", ROOT / "tests/e2e/fixtures/alert_rules_test.yml")


def test_the_shipped_configuration_scrapes_a_provisioned_pole_over_tls(site: Site) -> None:
    pole = start_provisioned_pole(site)
    replacements = {"ridgecast.internal:443": f"{SERVICE_ADDRESS}:443"}
    prometheus = Prometheus(site, replacements, *pole.command_prefix)
    prometheus.wait_for_series('ridgecast_pole_sessions{node="gate"}')


def test_one_pole_shows_what_a_viewer_at_another_gets(site: Site, tmp_path: Path) -> None:
    festival = GatewaySite(site)
    label = 'Café "north"'
    battery_path = site.directory / "battery"
    battery_path.write_text("5")
    viewer_pole = festival.poles[0]
    viewer_pole.stop()
    viewer_pole.config["battery_path"] = battery_path
    viewer_url = viewer_pole.enable_gateway(web_root=festival.gateway.config["gateway"]["web_root"])
    quoted_pole = site.add_pole()
    quoted_pole.config["key"] = site.issue_key("pole", label)
    site.link_nodes(viewer_pole, quoted_pole)
    site.start()
    festival.start_camera()
    festival.wait_for_segments(4)
    (site.key_directory / "operator.token").write_text(OPERATOR_TOKEN)
    address = festival.url.removeprefix("http://")
    prometheus = Prometheus(
        site, {"https": "http", "tls_config": "# tls_config", "ridgecast.internal:443": address}
    )

    with open_page() as page, open_page(viewport=DESKTOP) as map_page:
        page.load_url(viewer_url)
        page.click_element(".stages .card")
        page.wait_for_playback()
        prometheus.wait_for_series(f'ridgecast_pole_viewers{{node="{viewer_pole.label}"}} == 1')
        prometheus.wait_for_series(f'ridgecast_stage_sessions{{stage="{FEED}"}} == 1')
        prometheus.wait_for_series(f"ridgecast_pole_sessions{{node=`{label}`}} == 0")
        prometheus.wait_for_series(f'ridgecast_feed_delay_seconds{{feed="{FEED}"}} > 0')
        dashboard = json.loads((MONITORING_DIRECTORY / "grafana-dashboard.json").read_text())
        for panel in dashboard["panels"]:
            for target in panel["targets"]:
                prometheus.wait_for_series(target["expr"])
        map_page.load_url(f"{festival.url}/operator#token={OPERATOR_TOKEN}")
        map_page.wait_for_text("of 1 in the last 5 minutes")
        map_page.save_screenshot(tmp_path / "map.png")

        festival.crew.kill()
        prometheus.wait_for_series(f'ridgecast_stage_frozen_sessions{{stage="{FEED}"}} == 1')
        map_page.wait_for_text("· 0%\N{NO-BREAK SPACE}good")
        # A viewer who closes the page stays in the counts.
        page.load_url("about:blank")
    metrics_text = fetch_url(f"{festival.url}/metrics", OPERATOR_TOKEN).body.decode()
    (tmp_path / "metrics").write_text(metrics_text)
    run_program("sh", "-c", 'promtool check metrics < "$0"', tmp_path / "metrics")
    battery_path.write_text("4")
    prometheus.wait_for_series("ridgecast_node_battery_ratio == 0.04")
    assert prometheus.run_query(
        "ridgecast_site_sessions == 1 and ridgecast_site_frozen_sessions == 1"
    )

    viewer_pole.kill()
    prometheus.wait_for_series(
        f'ALERTS{{alertstate="firing", node="{viewer_pole.label}", cause="flat_battery"}}'
    )
    assert b"_site_" not in fetch_url(f"{festival.url}/metrics?scope=node", OPERATOR_TOKEN).body
    assert fetch_url(f"{festival.url}/metrics?scope=all", OPERATOR_TOKEN).status == 400
