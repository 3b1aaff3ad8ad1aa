#!/usr/bin/python3 -B
"""PUB8: `publish` drops the video after a backward timestamp step in FLV and Matroska, with no
notice.
Each input holds two recordings of 6 s, as a recorder writes when it appends after a reconnection.
The second starts at timestamp 0; with --control, its timestamps continue from the first.
"""
from pathlib import Path
from harness.case import run_case
from harness.site import list_notices
from harness.sites.publishing import PublishingSite
from harness.video import FRAME_RATE, create_numbered_video, format_ranges, read_frame_numbers

PART_DURATION_S, SECOND_PART_FRAME_NUMBER, FLV_HEADER_SIZE = 6, 1000, 13
CONTAINER_OPTIONS = {"flv": ("-flvflags", "no_duration_filesize"), "mkv": ("-live", 1)}


def detect_fault(checkout, is_control):
    faults = []
    with PublishingSite(checkout) as site:
        site.start_nodes()
        for extension, options in CONTAINER_OPTIONS.items():
            first = Path(
                create_numbered_video(f"first.{extension}", PART_DURATION_S, 0, options)
            ).read_bytes()
            options += ("-output_ts_offset", PART_DURATION_S + 0.1 if is_control else 0)
            second = Path(
                create_numbered_video(
                    f"second.{extension}", PART_DURATION_S, SECOND_PART_FRAME_NUMBER, options
                )
            ).read_bytes()
            path = Path(f"recording.{extension}")
            path.write_bytes(first + second[FLV_HEADER_SIZE if extension == "flv" else 0 :])
            expected = read_frame_numbers(path)
            assert len(set(expected)) == 2 * PART_DURATION_S * FRAME_RATE, format_ranges(expected)
            publish = site.run_cli("camera", "publish", f"/h/{extension}", path)
            if publish.returncode != 0:
                assert not is_control, publish.errors
                continue
            observed = site.export_frame_numbers("p1", f"/h/{extension}")
            print(
                f"    ffmpeg decodes frames {format_ranges(expected)}; published:"
                f" {format_ranges(observed)}"
            )
            missing_count = len(set(expected) - set(observed))
            if missing_count > 5 and not list_notices(publish):
                faults.append(
                    f"{path}: exit 0 and no notice, but {missing_count} of {len(expected)} frames"
                    " are missing"
                )
    return faults


run_case(detect_fault)
