"""A site with one clip in custody, whose poles lose power while they copy it."""

import signal

from ..case import log_event, require_condition, wait_for_condition
from ..disks import LoopDisk
from ..synthetic_streams import create_layers, publish_stream
from .custody import LAYER_COUNT, CustodySite

NAME = "/h/main"
LAYER_KBPS = [100, 100, 200, 400]
COPY_TIMEOUT_S = 600


class PowerLossSite(CustodySite):
    def hand_over_clip(self, custodians, segment_count):
        """Gives each pole a LoopDisk, and leaves only `custodians` running."""
        self.disks = {pole: LoopDisk(pole, 1024) for pole in self.poles}
        self.segment_count = segment_count
        self.start_nodes("crew", *custodians)
        self.stream = publish_stream("crew", NAME, segment_count, "clip", LAYER_KBPS)
        wait_for_condition(
            lambda: self.list_publications("crew")[0]["is_safe_to_leave"],
            COPY_TIMEOUT_S,
            "the hand-over",
        )
        self.stop_nodes("crew")

    def count_segments(self, pole):
        return len(self.list_stored_segments(pole, self.stream["id"]))

    def cut_power(self, poles):
        """Drops the unsynced writes of `poles`, and restarts them."""
        for pole in poles:
            self.daemons[pole].send_signal(signal.SIGSTOP)
        for pole in poles:
            self.disks[pole].drop_unsynced_writes()
        self.stop_nodes(*poles)
        for pole in poles:
            self.disks[pole].remount_image()
        self.start_nodes(*poles)

    def interrupt_copy(self, target, cut_pole_lists):
        """Cuts the power of each list in turn, once `target` has stored a further tenth of the
        clip, and then waits until it has all of it."""
        count = 0
        for poles in cut_pole_lists:
            min_count = count + self.segment_count // 10
            wait_for_condition(
                lambda: self.count_segments(target) >= min_count,
                COPY_TIMEOUT_S,
                f"{min_count} segments on {target}",
            )
            require_condition(self.count_segments(target) < self.segment_count, "a partial copy")
            self.cut_power(poles)
            count = self.count_segments(target)
            log_event(f"{target} has {count} segments after the power loss of {poles}")
        wait_for_condition(
            lambda: self.count_segments(target) == self.segment_count,
            COPY_TIMEOUT_S,
            f"all segments on {target}",
        )

    def list_copy_faults(self, pole):
        """Runs `pole` alone, and compares each segment that it serves with what was published."""
        request = {"name": self.stream["versioned_name"], "is_playback": False, "timeout": 60}
        self.start_nodes(pole)
        with self.connect_client(pole, timeout_s=90) as client:
            for number in range(self.segment_count):
                _, layers = client.call_method(
                    "fetch_segment", segment=number, layer_count=LAYER_COUNT, **request
                )
                if layers != create_layers(NAME, number, LAYER_KBPS):
                    return [f"{pole} lacks or has altered segment {number}"]
        self.stop_nodes(pole)
        return []
