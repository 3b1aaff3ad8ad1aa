"""What `cmake --install` installs runs the main job outside the checkout."""

import shlex
import urllib.request
from pathlib import Path

import pytest

import mesh
import programs
from mesh import Site
from programs import count_video_frames, run_program

CLIP = "/hartwell/replay/goal"


@pytest.fixture(scope="module")
def prefix(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("prefix")
    run_program("cmake", "--install", programs.BIN.parent, "--prefix", directory)
    return directory


@pytest.fixture(scope="module")
def example(prefix: Path) -> Path:
    """Compiles the installed C example against the installed library."""
    path = prefix / "watch"
    flags = run_program("pkg-config", "--cflags", "--libs", prefix / "lib/pkgconfig/ridgecast.pc")
    options = ["-std=c99", "-Wall", "-Werror", f"-Wl,-rpath,{prefix}/lib", "-o", path]
    run_program("cc", *options, *prefix.glob("**/watch.c"), *shlex.split(flags.stdout))
    return path


def test_installed_daemon_serves_a_browser_and_an_embedding_app(
    prefix: Path, example: Path, site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    for module in [mesh, programs]:
        monkeypatch.setattr(module, "BIN", prefix / "bin")
    publisher, *poles = site.add_chain()
    phone = site.add_phone()
    site.link_nodes(poles[-1], phone)
    site.nodes.remove(phone)  # The example runs it.
    phone.config["interfaces"].append({"name": "absent0"})  # Makes the library log a warning.
    url = poles[-1].enable_gateway()
    site.start()
    publisher.publish_clip(CLIP, "--duration", "4s", "--title", "The goal")
    poles[-1].wait_for_name(CLIP)

    video_path = site.directory / "goal.mp4"
    result = run_program("sh", "-c", '"$@" > "$0"', video_path, example, phone.write_config(), CLIP)

    assert f"clip {CLIP} The goal" in result.stderr
    assert "absent0" in result.stderr and b"absent0" not in video_path.read_bytes()
    assert count_video_frames(video_path) == 120
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        assert response.read() == (prefix / "share/ridgecast/web/index.html").read_bytes()
    missing = run_program(example, phone.write_config(), "/hartwell/none", expected_status=1)
    assert "/hartwell/none" in missing.stderr


def test_a_pole_has_status_and_links_no_codec(prefix: Path, site: Site) -> None:
    pole = site.add_pole()
    pole.start()
    status = run_program(prefix / "bin/ridgecast-pole", "status", "--socket", pole.socket)
    assert pole.label in status.stdout
    for program in ("ridgecast-pole", "ridgecastd"):
        libraries = run_program("ldd", prefix / "bin" / program).stdout
        assert not [name for name in ("libav", "libvpx", "libopus") if name in libraries]
    # A shared C++ library would add 1.3 MB to the idle RSS.
    assert "libstdc++" not in run_program("ldd", prefix / "bin/ridgecastd").stdout


def test_a_command_that_needs_no_codec_does_not_load_ffmpeg(prefix: Path) -> None:
    result = run_program("env", "LD_DEBUG=files", prefix / "bin/ridgecast", "ls", "--help")
    assert "libcrypto" in result.stderr
    assert "libav" not in result.stderr, "add the function to apps/ridgecast/ffmpeg_stubs.cpp"


def test_library_reports_a_bad_configuration(example: Path) -> None:
    result = run_program(example, "none.toml", CLIP, expected_status=1)
    assert "error: none.toml" in result.stderr
