"""A mock RTSP camera that sends numbered H.264 pictures, and G.711 silence, interleaved over
TCP."""
import json
import struct
import subprocess
import time
from pathlib import Path
from harness.video import FRAME_RATE, create_numbered_video

VIDEO_DESCRIPTION = (
    "v=0\ns=camera\nm=video 0 RTP/AVP 96\na=rtpmap:96 H264/90000\na=fmtp:96"
    " packetization-mode=1\na=control:track0\n"
)
AUDIO_DESCRIPTION = "m=audio 0 RTP/AVP 0\na=control:track1\n"
CLOCK_RATES, NTP_EPOCH_S = (90000, 8000), 3_900_000_000


def create_pictures(duration_s, b_frame_count):
    """Returns (presentation time in seconds, NAL units) for each picture, in decoding order."""
    create_numbered_video(
        "camera.mp4",
        duration_s,
        has_audio=False,
        options=(
            "-x264-params",
            f"bframes={b_frame_count}:b-adapt=0:repeat-headers=1:slice-max-size=1200",
        ),
    )
    contents = Path("camera.mp4").read_bytes()
    pictures = []
    for packet in json.loads(
        subprocess.check_output(
            ["ffprobe", "-v", "error", "-show_packets", "-of", "json", "camera.mp4"]
        )
    )["packets"]:
        offset, units = int(packet["pos"]), []
        while offset < int(packet["pos"]) + int(packet["size"]):
            size = int.from_bytes(contents[offset : offset + 4], "big")
            units.append(contents[offset + 4 : offset + 4 + size])
            offset += 4 + size
        pictures.append((float(packet["pts_time"]), units))
    return pictures


def answer_requests(client, description):
    lines, method = client.makefile(), ""
    while method != "PLAY":
        method = lines.readline().split()[0]
        headers = dict(line.strip().split(": ", 1) for line in iter(lines.readline, "\n"))
        body = description if method == "DESCRIBE" else ""
        reply = ["RTSP/1.0 200 OK", "Session: 1", f"Content-Length: {len(body)}"]
        reply += [f"{key}: {headers[key]}" for key in ("CSeq", "Transport") if key in headers]
        client.sendall("\r\n".join([*reply, "", body]).encode())


def serve_client(server, pictures, get_clock_offset, has_audio=False):
    """Sends pictures in real time, and returns the open connection.

    get_clock_offset(media_time_s) is added to the NTP time of the RTCP sender reports if has_audio,
    and otherwise to the RTP timestamps.
    """
    client = server.accept()[0]
    client.settimeout(30)
    answer_requests(client, VIDEO_DESCRIPTION + AUDIO_DESCRIPTION * has_audio)
    sequence_numbers = [0, 0]

    def send_packet(channel, packet):
        client.sendall(struct.pack("!cBH", b"$", channel, len(packet)) + packet)

    def get_timestamp(track, time_s):
        return (
            round(
                (100_000 + time_s + (0 if has_audio else get_clock_offset(time_s)))
                * CLOCK_RATES[track]
            )
            % 2**32
        )

    def send_payload(track, time_s, payload, has_marker):
        sequence_numbers[track] += 1
        send_packet(
            2 * track,
            struct.pack(
                "!BBHII",
                0x80,
                (96, 0)[track] | has_marker << 7,
                sequence_numbers[track],
                get_timestamp(track, time_s),
                track + 1,
            )
            + payload,
        )

    start_time, audio_index = time.monotonic(), 0
    for index, (presentation_time_s, units) in enumerate(pictures):
        time_s = index / FRAME_RATE
        time.sleep(max(0, start_time + time_s - time.monotonic()))
        for track in (0, 1) if has_audio and index % FRAME_RATE == 0 else ():
            ntp_time = round((NTP_EPOCH_S + time_s + get_clock_offset(time_s)) * 2**32)
            send_packet(
                2 * track + 1,
                struct.pack(
                    "!BBHIQIII",
                    0x80,
                    200,
                    6,
                    track + 1,
                    ntp_time,
                    get_timestamp(track, time_s),
                    0,
                    0,
                ),
            )
        for unit_index, unit in enumerate(units):
            send_payload(0, presentation_time_s, unit, unit_index == len(units) - 1)
        while has_audio and audio_index * 0.02 <= time_s:
            send_payload(1, audio_index * 0.02, b"\xff" * 160, False)
            audio_index += 1
    return client
