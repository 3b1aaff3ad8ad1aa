"""The share of a channel's time that one kbps of video takes, by the rules of the radio model."""

import math
from typing import Any

Record = dict[str, Any]

# The link header, and the name, signature and listed digest of a chunk.
PROTOCOL_BYTES_PER_FRAME = 130
TCP_HEADER_BYTES = 60
MAC_HEADER_BYTES = 64
DTIM_BUFFER_FRAMES = 128

# In microseconds. A wait is the idle time plus the mean backoff.
VIDEO_WAIT = 25 + 3.5 * 9
BEST_EFFORT_WAIT = 34 + 7.5 * 9
PREAMBLE_TIME = 20
ACKNOWLEDGEMENT_TIME = 60
HANDSHAKE_TIME = 128
FAILED_HANDSHAKE_TIME = 102
# The mean over seven consecutive failures, with contention windows of 15 to 1,023 slots.
RETRY_INTERVAL = (
    34 + 4.5 * sum(2**power - 1 for power in range(4, 11)) / 7 + FAILED_HANDSHAKE_TIME
)
JAM_BURST_TIME = 2000


def convert_to_cost(microseconds: float, video_bytes: float, loss: float) -> float:
    return microseconds / (8000 * video_bytes * (1 - loss))


def compute_aggregate_time(radio: Record, frame_count: float, frame_bytes: int) -> float:
    bit_count = 8 * frame_count * (frame_bytes + MAC_HEADER_BYTES)
    return float(PREAMBLE_TIME + bit_count / radio["unicast_mbps"] + ACKNOWLEDGEMENT_TIME)


def compute_unicast_cost(radio: Record, loss: float, is_tcp: bool = False) -> float:
    """Returns the cost of full aggregates from a pole, in its best access category."""
    frame_count = radio["aggregation_frames"]
    wait = VIDEO_WAIT if radio["has_access_categories"] else BEST_EFFORT_WAIT
    microseconds = wait + compute_aggregate_time(radio, frame_count, radio["mtu"])
    if 0 < radio["rts_threshold"] < frame_count * radio["mtu"]:
        microseconds += HANDSHAKE_TIME + loss / (1 - loss) * (wait + FAILED_HANDSHAKE_TIME)
    if is_tcp:
        # With one frame for each transmission, only every second one is acknowledged.
        reply_time = compute_aggregate_time(radio, max(frame_count / 2, 1), TCP_HEADER_BYTES)
        microseconds += min(frame_count / 2, 1) * (BEST_EFFORT_WAIT + reply_time)
    header_bytes = TCP_HEADER_BYTES if is_tcp else PROTOCOL_BYTES_PER_FRAME
    return convert_to_cost(microseconds, frame_count * (radio["mtu"] - header_bytes), loss)


def compute_jam_free_share(jam_rate: float) -> float:
    """Returns the share of the time that is left by bursts, and by the idle wait before each."""
    return max(1 - jam_rate * (1 + VIDEO_WAIT / JAM_BURST_TIME), 0)


def compute_hidden_jam_factor(radio: Record, loss: float, jam_rate: float) -> float:
    """Returns the factor on the unicast cost for a `jam_rate` that only the receiver senses.

    The jammer does not defer, so a burst destroys the rest of an aggregate. The sender does not
    defer either, so the receiver's channel stays idle until a retry happens to reach it.
    """
    if jam_rate == 0:
        return 1
    aggregate_time = compute_aggregate_time(radio, radio["aggregation_frames"], radio["mtu"])
    burst_count = jam_rate * aggregate_time / JAM_BURST_TIME
    delivered_ratio = -math.expm1(-burst_count) / burst_count
    idle_time = jam_rate * RETRY_INTERVAL / (1 - loss)
    return float(1 + idle_time / aggregate_time) / delivered_ratio


def compute_broadcast_cost(radio: Record, loss: float) -> float:
    frame_time = 8 * (radio["mtu"] + MAC_HEADER_BYTES) / radio["broadcast_mbps"]
    microseconds = BEST_EFFORT_WAIT + PREAMBLE_TIME + frame_time
    return convert_to_cost(microseconds, radio["mtu"] - PROTOCOL_BYTES_PER_FRAME, loss)


def compute_max_broadcast_kbps(radio: Record, loss: float) -> float:
    """Returns the rate of video that a pole's DTIM beacons can release."""
    if radio["dtim"] == 0:
        return math.inf
    frame_count = min(radio["dtim_frames"], DTIM_BUFFER_FRAMES)
    video_bytes = frame_count * (radio["mtu"] - PROTOCOL_BYTES_PER_FRAME)
    return 1 / convert_to_cost(radio["dtim"], video_bytes, loss)
