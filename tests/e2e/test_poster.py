"""The poster of a real gateway, on the screen and on paper."""

import re
from pathlib import Path

from browser import DESKTOP, WEB_ROOT, open_page
from mesh import Site
from programs import run_program


def test_the_poster_prints_alone_and_encodes_only_possible_networks(
    site: Site, tmp_path: Path
) -> None:
    pole = site.add_pole(wifi_ssid="Ridge", wifi_password="mud boots")
    url = pole.enable_gateway(web_root=WEB_ROOT)
    site.start()
    with open_page(viewport=DESKTOP) as page:
        page.load_url(f"{url}/poster")
        page.wait_for_element("[aria-label='WIFI:T:WPA;S:Ridge;P:mud boots;;']")
        page.call_method("pdf", {"path": str(tmp_path / "poster.pdf"), "format": "A4"})
        assert len(re.findall(rb"/Type /Page\b", (tmp_path / "poster.pdf").read_bytes())) == 1
        page.call_method("emulateMediaType", "print")
        page.save_screenshot(tmp_path / "poster.png")
        text = page.evaluate_script("document.body.innerText")
        assert text.startswith("Watch every stage") and "Print" not in text
        assert "cut off your mobile data" in text and "iPhone will" in text
        page.call_method("emulateMediaType", "screen")

        for ssid, password, is_valid in [
            ("Ridge", "x" * 7, False),
            ("Ridge", "x" * 8, True),
            ("Ridge", "x" * 64, False),
            ("Ridge", "x" * 63, True),
            ("Ridge", "café crème", False),
            ("é" * 16, "", True),
            ("é" * 17, "", False),
            ("", "mud boots", False),
        ]:
            for index, value in ((1, ssid), (2, password)):
                page.evaluate_script(
                    f"Object.assign(document.querySelectorAll('input')[{index}], "
                    f"{{value: '{value}'}}).dispatchEvent(new Event('input'))"
                )
            assert (
                page.evaluate_script("!!document.querySelector('[aria-label^=WIFI]')") == is_valid
            )
            assert page.evaluate_script("document.querySelector('button').disabled") != is_valid
            assert ("A Wi-Fi " in page.evaluate_script("document.body.innerText")) != is_valid


def test_a_reader_decodes_a_network_name_that_is_not_ascii(site: Site, tmp_path: Path) -> None:
    url = site.add_pole(wifi_ssid="Café").enable_gateway(web_root=WEB_ROOT)
    site.start()
    with open_page(viewport=DESKTOP) as page:
        page.load_url(f"{url}/poster")
        page.wait_for_element("[aria-label^=WIFI]")
        page.call_method("emulateMediaType", "print")
        page.save_screenshot(tmp_path / "poster.png")
    codes = run_program("zbarimg", "--nodbus", "--quiet", "--raw", tmp_path / "poster.png").stdout
    assert "WIFI:T:nopass;S:Café;;" in codes.splitlines()
