"""Writes the input videos, and reads frame numbers back from an output."""

import random
import subprocess

FRAME_SIDE, BLOCK_SIDE, FRAME_RATE = 64, 16, 30


def write_noise_video(path, duration_s, seed, width, height, get_sample_table, has_colour=True):
    """Writes a Y4M file of seeded random bytes, mapped by `get_sample_table(frame_index)`."""
    generator = random.Random(seed)
    frame_size = width * height * 3 // 2
    with open(path, "wb") as file:
        file.write(f"YUV4MPEG2 W{width} H{height} F30:1 Ip A1:1 C420\n".encode())
        for index in range(int(duration_s * FRAME_RATE)):
            noise = generator.randbytes(frame_size if has_colour else width * height)
            frame = noise.translate(get_sample_table(index)).ljust(frame_size, b"\x80")
            file.write(b"FRAME\n" + frame)
    return path


def create_sample_table(minimum, amplitude):
    return bytes((minimum + value % amplitude) % 256 for value in range(256))


def create_video(path, duration_s, seed=0, amplitude=4):
    """Writes 64x64 noise from the level 128 up. The bit rate grows with `amplitude`."""
    table = create_sample_table(128, amplitude)
    return write_noise_video(path, duration_s, seed, FRAME_SIDE, FRAME_SIDE, lambda _: table)


def create_centred_video(path, duration_s, seed=0, amplitude=4, size=64):
    """Writes noise around the level 128, `size` pixels square."""
    table = create_sample_table(128 - amplitude // 2, amplitude)
    return write_noise_video(path, duration_s, seed, size, size, lambda _: table)


def create_grey_video(path, duration_s, seed=0, amplitude=4, width=64, height=64, luma=128):
    """Writes colourless noise from the level `luma` up, by which a page can tell videos apart."""
    table = create_sample_table(luma, amplitude)
    return write_noise_video(path, duration_s, seed, width, height, lambda _: table, False)


def create_distinct_video(path, duration_s, seed=0, amplitude=4, size=64):
    """Writes noise with stronger key frames, so that no two segments have equal layers."""
    table = create_sample_table(100, amplitude)
    key_frame_table = bytes(100 + value % max(amplitude, 32) % 150 for value in range(256))
    return write_noise_video(
        path, duration_s, seed, size, size, lambda index: table if index % 60 else key_frame_table
    )


def run_ffmpeg(*arguments, input_bytes=None):
    result = subprocess.run(
        ["ffmpeg", "-v", "error", "-y", *map(str, arguments)],
        input=input_bytes or b"",
        capture_output=True,
    )
    assert (
        result.returncode == 0
    ), f"{result.args}: exit {result.returncode}: {result.stderr[-1000:]}"
    return result.stdout


def encode_frame(frame_number):
    """Returns a 64x64 YUV 4:2:0 picture whose 16 blocks are the bits of frame_number."""
    rows = (
        b"".join(
            bytes([220 if frame_number >> (row * 4 + column) & 1 else 30]) * BLOCK_SIDE
            for column in range(4)
        )
        * BLOCK_SIDE
        for row in range(4)
    )
    return b"".join(rows) + b"\x80" * (FRAME_SIDE * FRAME_SIDE // 2)


def create_numbered_video(path, duration_s, first_frame_number=0, options=(), has_audio=True):
    """Writes numbered frames and a tone. The default codecs are H.264 and AAC."""
    frames = b"".join(
        encode_frame(first_frame_number + index) for index in range(round(duration_s * FRAME_RATE))
    )
    video_input = f"-f rawvideo -pix_fmt yuv420p -s 64x64 -r {FRAME_RATE} -i -".split()
    audio_input = ("-f", "lavfi", "-i", f"sine=440:r=48000:d={duration_s}") if has_audio else ()
    codecs = "-c:v libx264 -g 30 -c:a aac -threads 1".split()
    run_ffmpeg(*video_input, *audio_input, *codecs, *options, path, input_bytes=frames)
    return path


def read_frame_numbers(path):
    """Returns the number that each picture of the file at `path` shows."""
    options = "-an -vsync passthrough -vf scale=4:4:flags=area,setpts=N/30/TB -pix_fmt gray"
    samples = run_ffmpeg(
        "-threads", 1, "-i", f"file:{path}", *options.split(), "-f", "rawvideo", "-"
    )
    return [
        sum((samples[offset + bit] > 128) << bit for bit in range(16))
        for offset in range(0, len(samples), 16)
    ]


def format_ranges(numbers):
    """Formats [1, 2, 3, 3, 3, 9] as '1-3 3x2 9'."""
    runs = []
    for index, number in enumerate(numbers):
        step = number - numbers[index - 1] if index else None
        if step == 0 and runs[-1][2]:
            runs[-1][2] += 1
        elif step == 1 and not runs[-1][2]:
            runs[-1][1] = number
        else:
            runs.append([number, number, int(step == 0)])
    return (
        " ".join(
            (
                f"{first}x{repeat_count}"
                if repeat_count
                else f"{first}"
                if first == last
                else f"{first}-{last}"
            )
            for first, last, repeat_count in runs
        )[:400]
        or "none"
    )
