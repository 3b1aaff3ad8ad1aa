"""A provisioned pole counts the poles of its survey that it has never seen."""

from mesh import SITE_PREFIX, Site
from programs import BIN
from provisioned_site import provision_site
from video import create_pattern

CLIP = f"{SITE_PREFIX}/clip"


def test_a_lone_pole_of_a_larger_survey_does_not_vouch_for_an_archive(site: Site) -> None:
    pole = site.add_pole()
    template_path = site.directory / "template.toml"
    template_path.write_text(
        f"""site_certificate = "site.cert"
        key = "pole.key"
        data_directory = "data"
        control_socket = "{pole.socket}"
        """
    )
    rows = ["name,x,y", *(f"P{index},{50 * index},0" for index in range(6))]
    provision_site(site, "\n".join(rows), "--template", template_path)
    pole.start(BIN / "ridgecastd", "--config", site.directory / "poles/P0/ridgecastd.toml")
    result = pole.run_json("export", "--all", "-o", site.directory / "archive", expected_status=1)
    assert result["error"]["code"] == "not_ready"
    assert "5 have a key but have never been seen" in result["error"]["message"]


def test_an_archive_is_complete_only_if_the_operator_declares_the_unseen_poles(site: Site) -> None:
    publisher, pole, *_ = site.add_chain()
    site.issue_key("pole", "spare")
    site.start()
    publisher.run_command(
        "publish", CLIP, create_pattern(site.directory / "input.mp4", size="64x64", duration=2)
    )
    arguments = ["export", "--all", "-o", site.directory / "archive", "--copy"]
    assert "--spare-poles 1" in pole.run_command(*arguments, expected_status=3).stderr
    assert pole.run_json(*arguments, "--spare-poles", 1)["is_complete"]
