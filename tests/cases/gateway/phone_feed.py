"""Interrupts a phone's `get` of a feed whose first version has a retention period."""
import subprocess
import time
from pathlib import Path

from harness.case import log_event, require_condition, wait_until
from harness.video import create_grey_video

FEED = "/h/live"
PHONE_HOST = "127.0.2.1"
SILENT_POLES = ["p4", "p5", "p6"]
NODES = ["camera", "backup", "p1", "p2", "p3", *SILENT_POLES]


def format_tunnel(listen_host, remote_host):
    return (
        '[[tunnels]]\nprotocol="udp"\nlink="access"\nmbps=100\n'
        f'listen="{listen_host}:6400"\nremote="{remote_host}:6400"\n'
    )


def configure_phone(checkout, site):
    """Writes the configuration of a phone at p1, and returns the command that starts it."""
    Path("mobile.toml").write_text(
        'site_certificate="keys/site.cert"\ndata_directory="mobile"\n'
        'control_socket="mobile.sock"\n' + format_tunnel(PHONE_HOST, site.get_address("p1"))
    )
    return [f"{checkout}/build/bin/ridgecastd", "-c", "mobile.toml"]


def save_feed(site):
    """Returns the exit status of `get` on the phone, and the file's duration in seconds."""
    result = site.run_cli("mobile", "get", FEED, "--copy", "-o", "feed.mkv")
    log_event(f"exit {result.returncode}: {result.output} {result.errors}")
    command = "ffprobe -v error -show_entries format=duration -of csv=p=0 feed.mkv".split()
    return result.returncode, round(float(subprocess.check_output(command)))


def repeat_download(checkout, site, end_version):
    """Saves versions of 6 s and 4 s with status 3, and stops the phone. Calls `end_version` with
    the first one's name, and returns save_feed() once its retention period has passed."""
    site.settings["p1"] = format_tunnel(site.get_address("p1"), PHONE_HOST)
    site.start_nodes()
    phone_command = configure_phone(checkout, site)
    phone = site.spawn_process(phone_command, stderr=subprocess.DEVNULL)
    site.stop_nodes(*SILENT_POLES)
    path = create_grey_video("a.y4m", 2)
    site.start_camera("camera", FEED, path, "--duration", "6", "--retention", "35").wait(60)
    first = site.wait_for_stream("p1", FEED)["versioned_name"]
    expiry_time = time.monotonic() + 35
    site.start_camera("backup", FEED, path, "--duration", "4").wait(60)
    require_condition(save_feed(site) == (3, 10), "expected status 3 and 10 s of video")
    phone.terminate()
    phone.wait()
    site.start_nodes(*SILENT_POLES)
    end_version(first)
    time.sleep(max(0, expiry_time - time.monotonic()))
    require_condition(wait_until(lambda: not site.describe_stream("p1", first), 60), "no expiry")
    site.spawn_process(phone_command, stderr=subprocess.DEVNULL)
    time.sleep(5)
    return save_feed(site)
