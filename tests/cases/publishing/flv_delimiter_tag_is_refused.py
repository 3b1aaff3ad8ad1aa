#!/usr/bin/python3 -B
"""A valid FLV file is refused as damaged if a video tag holds only an H.264 access unit
delimiter."""
from harness.case import run_case
from harness.sites.publishing import PublishingSite
from harness.video import create_numbered_video, format_ranges, read_frame_numbers

FLV_HEADER_SIZE, TAG_HEADER_SIZE, VIDEO_TAG_TYPE = 13, 11, 9


def insert_delimiter_tag(contents, video_tag_index):
    offset = FLV_HEADER_SIZE
    while (video_tag_index := video_tag_index - (contents[offset] == VIDEO_TAG_TYPE)) >= 0:
        offset += TAG_HEADER_SIZE + int.from_bytes(contents[offset + 1 : offset + 4], "big") + 4
    body = bytes.fromhex("27 01 000000 00000002 09f0")
    tag = (
        bytes([VIDEO_TAG_TYPE])
        + len(body).to_bytes(3, "big")
        + contents[offset + 4 : offset + TAG_HEADER_SIZE]
        + body
    )
    return contents[:offset] + tag + len(tag).to_bytes(4, "big") + contents[offset:]


def detect_fault(checkout, is_control):
    with PublishingSite(checkout) as site:
        site.start_nodes()
        contents = open(create_numbered_video("a.flv", 4, options=("-bf", 0)), "rb").read()
        with open("b.flv", "wb") as file:
            file.write(contents if is_control else insert_delimiter_tag(contents, 45))
        assert read_frame_numbers("b.flv") == list(range(120)), "ffmpeg does not decode every frame"
        publish = site.run_cli("camera", "publish", "/h/clip", "b.flv", "--preset", "light")
        if publish.returncode != 0:
            return [f"exit {publish.returncode} for a file of which ffmpeg decodes all 120 frames"]
        frames = site.export_frame_numbers("camera", "/h/clip")
        return [] if frames == list(range(120)) else [f"frames {format_ranges(frames)} of 0-119"]


run_case(detect_fault)
