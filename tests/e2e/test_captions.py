"""Captions reach the page, HLS and exported files, and a viewer can choose sound alone."""

import json
import re
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

import pytest

from browser import Page, open_page
from gateway_site import FEED, GatewaySite, decode_hls, fetch_url
from mesh import Site
from programs import run_program
from video import create_pattern, decode_track

Cue = tuple[float, float, str]

SUBTITLED_CLIP = "/hartwell/replay/subtitled"
LONG_TEXT = "歌" * 100
CUES = [(0.5, 3.0, "Café & 1 < 2\nsecond line"), (4.0, 5.5, LONG_TEXT)]
SUBRIP = (
    "1\n00:00:00,500 --> 00:00:03,000\n<i>Café</i> & 1 < 2\nsecond line\n\n"
    f"2\n00:00:04,000 --> 00:00:05,500\n{LONG_TEXT}\n"
)
# CEA-608 control codes of channel CC1. Those of CC2 begin with 0x1c.
RESUME_LOADING, END_OF_CAPTION, ERASE_DISPLAY = b"\x14\x20", b"\x14\x2f", b"\x14\x2c"
ROLL_UP_2_ROWS, CARRIAGE_RETURN, LAST_ROW = b"\x14\x25", b"\x14\x2d", b"\x14\x60"


def create_subtitled_file(path: Path, codec: str, contents: bytes = SUBRIP.encode()) -> Path:
    path.with_suffix(".srt").write_bytes(contents)
    return create_pattern(path, f"-i {path.with_suffix('.srt')} -c:s {codec}", duration=6)


def create_line21_file(path: Path, codes_by_frame: dict[int, bytes]) -> Path:
    """Writes H.264 whose pictures each have one pair of bytes in an SEI message of ATSC A/53."""
    pairs = {
        frame_index + offset // 2: codes[offset : offset + 2]
        for frame_index, codes in codes_by_frame.items()
        for offset in range(0, len(codes), 2)
    }
    contents = create_pattern(path, "-bf 0 -threads 1", duration=6).read_bytes()
    header, *pictures = re.split(b"(?=\0\0\1[\x65\x41])", contents)
    for index, picture in enumerate(pictures):
        pair = bytes(byte | (~byte.bit_count() & 1) << 7 for byte in pairs.get(index, b"\0\0"))
        header += b"\0\0\1\x06\x04\x0e\xb5\x00\x31GA94\x03\x41\xff\xfc" + pair + b"\xff\x80"
        header += picture
    path.write_bytes(header)
    return path


def parse_cues(webvtt: str) -> list[Cue]:
    """Joins the parts into which segments divide a cue."""
    cues: list[Cue] = []
    for start, end, text in re.findall(
        r"([\d.]+) --> [\d:]+:([\d.]+)\n(.+?)\n(?:\n|$)", webvtt, re.S
    ):
        text = text.replace("&lt;", "<").replace("&amp;", "&")
        is_continued = cues and cues[-1][1:] == (float(start), text)
        cues.append((cues.pop()[0] if is_continued else float(start), float(end), text))
    return cues


def check_cues(cues: list[Cue], expected: list[Cue], tolerance: float = 0.08) -> None:
    assert [cue[2] for cue in cues] == [cue[2] for cue in expected]
    for cue, expected_cue in zip(cues, expected):
        assert cue[:2] == pytest.approx(expected_cue[:2], abs=tolerance)


def fetch_hls_cues(site: GatewaySite, name: str) -> list[Cue]:
    url = f"{site.url}/hls{name}/index.m3u8"
    match = re.search(r'TYPE=SUBTITLES.*URI="(.+)"', fetch_url(url).body.decode())
    assert match
    playlist = fetch_url(urllib.parse.urljoin(url, match[1])).body.decode()
    assert "EXT-X-MAP" not in playlist
    paths = re.findall(r"^/.*\.vtt.*$", playlist, re.M)
    return parse_cues("".join(fetch_url(site.url + path).body.decode() for path in paths))


def publish_file(site: GatewaySite, name: str, path: Path) -> str:
    notices = site.crew.run_command("publish", name, path, "--preset", "light").stderr
    site.gateway.wait_for_name(name)
    return notices


def click_option(page: Page, label: str) -> None:
    button = f"[...document.querySelectorAll('.options *')].find(b => b.textContent == '{label}')"
    page.wait_for_script(f"!!{button}")
    page.evaluate_script(f"{button}.click()")


def wait_for_caption(page: Page, text: str) -> None:
    script = f"document.querySelector('.subtitles')?.textContent === {json.dumps(text)}"
    page.wait_for_script(script)


@pytest.fixture(scope="module")
def captioned_site(
    module_site: Site, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[GatewaySite]:
    site = GatewaySite(module_site)
    path = create_subtitled_file(tmp_path_factory.mktemp("input") / "input.mkv", "srt")
    assert "not published" not in publish_file(site, SUBTITLED_CLIP, path)
    site.start_camera(path)
    site.wait_for_segments(2)
    yield site


@pytest.mark.parametrize("file_name, codec", [("a.mp4", "mov_text"), ("b.mkv", "ass")])
def test_text_subtitles_reach_hls(
    captioned_site: GatewaySite, tmp_path: Path, file_name: str, codec: str
) -> None:
    name = f"/hartwell/replay/{codec}"
    publish_file(captioned_site, name, create_subtitled_file(tmp_path / file_name, codec))
    check_cues(fetch_hls_cues(captioned_site, name), CUES)
    assert decode_hls(f"{captioned_site.url}/hls{name}/index.m3u8")[1] >= 300


def test_subtitles_that_an_mp4_file_stores_after_their_pictures_are_not_late(
    captioned_site: GatewaySite, tmp_path: Path
) -> None:
    # Each fragment has its pictures, then its sound, then its subtitles.
    path = create_subtitled_file(tmp_path / "a.mp4", "mov_text -movflags frag_keyframe+empty_moov")
    publish_file(captioned_site, "/hartwell/replay/late", path)
    starts = [start for start, _, _ in fetch_hls_cues(captioned_site, "/hartwell/replay/late")]
    assert starts == pytest.approx([start for start, _, _ in CUES], abs=0.15)


@pytest.mark.parametrize("options", ["a.mp4", "a.mkv", "a.webm", "a.mp4 --copy"])
def test_an_exported_file_has_a_subtitle_track(
    captioned_site: GatewaySite, tmp_path: Path, options: str
) -> None:
    file_name, *flags = options.split()
    captioned_site.gateway.run_command("export", SUBTITLED_CLIP, "-o", tmp_path / file_name, *flags)
    check_cues(parse_cues(decode_track(tmp_path / file_name, "-f webvtt").decode()), CUES)
    assert len(decode_track(tmp_path / file_name, "-ac 1 -f u8")) >= 6 * 48000
    assert [path.name for path in tmp_path.iterdir()] == [file_name]


def test_line21_captions_of_the_first_channel_are_published(
    captioned_site: GatewaySite, tmp_path: Path
) -> None:
    codes_by_frame = {
        0: RESUME_LOADING + LAST_ROW + b"POP ON",
        15: END_OF_CAPTION,
        20: b"\x1c\x25OTRO",
        75: ERASE_DISPLAY,
        90: ROLL_UP_2_ROWS + LAST_ROW + b"UP",
        120: CARRIAGE_RETURN + b"GO",
        150: ERASE_DISPLAY,
    }
    name = "/hartwell/replay/line21"
    publish_file(captioned_site, name, create_line21_file(tmp_path / "a.h264", codes_by_frame))
    cues = [cue for cue in fetch_hls_cues(captioned_site, name) if cue[1] - cue[0] > 0.3]
    check_cues(cues, [(0.5, 2.5, "POP ON"), (3.1, 4.1, "UP"), (4.1, 5, "UP\nGO")], tolerance=0.25)


def test_drawings_comments_and_repeated_layers_of_ass_are_not_published(
    captioned_site: GatewaySite, tmp_path: Path
) -> None:
    texts = [r"{\p1}m 0 0 l 9 0 9 9{\p0}", r"{\bord3}One, two", r"{a note}One,{*\pos(1,2)} two"]
    (tmp_path / "a.ass").write_text(
        "[Script Info]\n[Events]\n"
        + "".join(f"Dialogue: 0,0:00:00.50,0:00:02.00,Default,,0,0,0,,{text}\n" for text in texts)
    )
    path = create_pattern(tmp_path / "a.mkv", f"-i {tmp_path / 'a.ass'} -c:s copy")
    publish_file(captioned_site, "/hartwell/replay/styled", path)
    check_cues(fetch_hls_cues(captioned_site, "/hartwell/replay/styled"), [(0.5, 2, "One, two")])


def test_subrip_keeps_braces_and_backslashes_and_a_cue_with_no_duration_ends_at_the_next(
    captioned_site: GatewaySite, tmp_path: Path
) -> None:
    text = r"{music} yes\no"
    contents = f"1\n00:00:01,000 --> 00:00:01,000\nA\n\n2\n00:00:03,000 --> 00:00:04,000\n{text}\n"
    path = create_subtitled_file(tmp_path / "a.mkv", "copy", contents.encode())
    publish_file(captioned_site, "/hartwell/replay/open", path)
    check_cues(fetch_hls_cues(captioned_site, "/hartwell/replay/open"), [(1, 3, "A"), (3, 4, text)])


def test_subtitles_that_are_not_utf8_get_a_notice(
    captioned_site: GatewaySite, tmp_path: Path
) -> None:
    contents = b"1\n00:00:00,500 --> 00:00:03,000\nCaf\xe9\n"
    path = create_subtitled_file(tmp_path / "a.mkv", "copy", contents)
    assert "not in UTF-8" in publish_file(captioned_site, "/hartwell/replay/latin", path)


def test_a_cue_between_two_pictures_gets_a_notice(
    captioned_site: GatewaySite, tmp_path: Path
) -> None:
    (tmp_path / "a.srt").write_text(SUBRIP)
    options = f"-i {tmp_path / 'a.srt'} -c:s srt"
    path = create_pattern(tmp_path / "a.mkv", options, rate=0.25, duration=8)
    assert "between two pictures" in publish_file(captioned_site, "/hartwell/replay/slides", path)


def test_hls_has_a_sound_only_variant(captioned_site: GatewaySite) -> None:
    url = f"{captioned_site.url}/hls{SUBTITLED_CLIP}/index.m3u8"
    frames = run_program("ffmpeg", "-i", f"{url}?track=sound", "-f", "framecrc", "-").stdout
    assert "video" not in frames and frames.count("\n0,") >= 300
    response = fetch_url(f"{url}?track=smell")
    assert response.status == 400 and b"video, sound or captions" in response.body


def test_the_page_shows_the_caption_of_its_position(
    captioned_site: GatewaySite, tmp_path: Path
) -> None:
    with open_page() as page:
        page.load_url(f"{captioned_site.url}/#{SUBTITLED_CLIP}")
        click_option(page, "Captions")
        page.wait_for_element("[data-phase=ended]")
        page.evaluate_script("document.querySelector('video').pause()")
        for position, text in [(2.5, CUES[0][2]), (5, LONG_TEXT)]:
            page.drag_seek_bar(position)
            wait_for_caption(page, text)
        page.save_screenshot(tmp_path / "captions.png")
        page.drag_seek_bar(3.5)
        page.wait_for_script("!document.querySelector('.subtitles')")


def test_a_live_viewer_chooses_sound_only_and_keeps_the_captions(
    captioned_site: GatewaySite,
) -> None:
    with open_page() as page:
        page.load_url(f"{captioned_site.url}/#{FEED}")
        click_option(page, "Captions")
        page.wait_for_playback()
        click_option(page, "Sound only")
        page.wait_for_script("document.querySelector('.overlay').textContent == 'Sound only'")
        first_index = len(page.get_channel_log())
        for _, _, text in 2 * CUES:
            wait_for_caption(page, text)
        segments = [
            entry
            for entry in page.get_channel_log()[first_index:]
            if entry.get("type") == "segment"
        ]
        assert segments and all(entry["layers"] == 0 for entry in segments)
        assert all(entry["size"] < 20_000 for entry in segments)
        click_option(page, "Sound only")
        page.wait_for_playback()
        page.wait_for_element(".controls .live")
