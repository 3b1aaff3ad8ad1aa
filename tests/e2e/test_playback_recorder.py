"""tests/web/playback_recorder.js, on which the assertions about stalls depend."""

from pathlib import Path

from browser import open_page
from programs import SAMPLE_VIDEO


def test_the_wait_for_the_first_frame_is_no_stall(tmp_path: Path) -> None:
    (tmp_path / "page.html").write_text("<video muted></video>")
    with open_page() as page:
        page.load_url((tmp_path / "page.html").as_uri())
        # Before the metadata, a position starts no seek, and Chromium reports it as played.
        page.evaluate_script(
            f"""const video = document.querySelector("video");
            Object.assign(video, {{src: "{SAMPLE_VIDEO.as_uri()}", currentTime: 2}}).play()"""
        )
        assert page.get_recording()["stalls"] == []
