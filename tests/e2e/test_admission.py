"""A pole whose access radio has room for only a few browsers."""

import json
import sys

from browser import WEB_ROOT
from mesh import Site
from namespaces import Network, run_ip
from programs import ROOT, run_program


def test_a_full_pole_refuses_newcomers_and_limits_a_flood(site: Site) -> None:
    crew = site.add_publisher()
    pole = site.add_pole(gateway={"listen": "127.0.0.1:8080", "web_root": WEB_ROOT})
    network = Network(site)
    network.add_link(crew, pole, site.add_pole(), site.add_pole())
    network.add_link(pole)
    pole.config["interfaces"][-1].update(link="access", unicast_mbps=2)
    run_ip(pole.command_prefix, "link set lo up")
    site.start()
    name = "/hartwell/replay/goal"
    crew.publish_clip(name)
    pole.wait_for_name(name)
    version = pole.run_json("ls")["streams"][0]["versioned_name"]

    script = ROOT / "tests/e2e/viewer_crowd.py"
    client = run_program(*pole.command_prefix, sys.executable, script, 8080, f"/hls{version}")
    results = json.loads(client.stdout)

    flood_codes = [code for code, _ in results["flood"]]
    assert set(flood_codes) == {"ok", "quota_exceeded"}
    assert 18 <= flood_codes.count("ok") <= 40
    assert results["crowd"][9::10] == [["ok", 0]] * 10
    retry_delays = [delay for code, delay in results["crowd"] if code == "over_capacity"]
    assert len(retry_delays) >= 60
    assert 1 <= min(retry_delays) < max(retry_delays) <= 30
