#!/usr/bin/python3 -B
"""An SRT listener disconnects a sender that stalls for 8 s, although it should keep it for 15 s."""
import signal
import time

from media_site import Site, create_video, format_ranges, run_case


def check_behaviour(checkout, is_control):
    with Site(checkout) as site:
        site.start_nodes()
        path, url = create_video("a.mp4", 20), f"srt://{site.get_address('camera')}:{site.port + 1}"
        publish = site.spawn_cli("camera", "publish", "/h/feed", url, "--live", "--preset", "light")
        time.sleep(2)
        sender = site.spawn_process(
            [
                "ffmpeg",
                "-nostdin",
                "-v",
                "error",
                "-re",
                "-i",
                path,
                "-c",
                "copy",
                "-f",
                "mpegts",
                url,
            ]
        )
        time.sleep(5)
        sender.send_signal(signal.SIGSTOP)
        time.sleep(4 if is_control else 8)
        sender.send_signal(signal.SIGCONT)
        sender.wait(40)
        time.sleep(3)
        publish.send_signal(signal.SIGINT)
        site.finish_cli(publish)
        frames = site.export_frame_numbers("camera", "/h/feed")
        print(f"sender exit {sender.returncode}; frames {format_ranges(frames)}")
        missing = sorted(set(range(570)) - set(frames))
        return [f"frames {format_ranges(missing)} are missing"] if missing else []


run_case(check_behaviour)
