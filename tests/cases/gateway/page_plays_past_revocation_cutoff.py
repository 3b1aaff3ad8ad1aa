#!/usr/bin/python3 -B
"""A page that plays a stolen key's feed is sent the segments after the cutoff of `revoke
--keep-before`."""
import time

from harness.case import log_event, require_condition, run_case, wait_until
from harness.sites.gateway import GatewaySite
from harness.video import create_grey_video
from harness.viewers import ChannelViewer


def detect_fault(checkout, is_control):
    with GatewaySite(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        camera = site.start_camera(
            "camera", "/h/live", create_grey_video("a.y4m", 4), "--duration", "44"
        )
        site.wait_for_stream("p1", "/h/live")
        time.sleep(8)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        require_condition(camera.wait(60) == 0, "publish failed")

        def revoke_key():
            log_event(
                site.run_checked("p1", "revoke", "keys/camera.cert", "--keep-before", cutoff).output
            )

        if is_control:
            revoke_key()
            time.sleep(2)
        earlier_count = 0
        viewer = ChannelViewer(site, "p1", "/h/live")
        require_condition(
            wait_until(lambda: viewer.list_messages("segment"), 30), "the page gets no segment"
        )
        if not is_control:
            revoke_key()
            # The pole fills the page's buffer at once, before the key is revoked.
            earlier_count = len(viewer.list_messages("segment"))
            require_condition(earlier_count < 16, f"{earlier_count} segments preceded `revoke`")
            time.sleep(2)
        kept_count = site.describe_stream("p1", "/h/live")["segment_count"]
        require_condition(kept_count < 16, f"the cutoff keeps {kept_count} of 22 segments")
        wait_until(lambda: viewer.list_messages("end", "error"), 50)
        numbers = [message["number"] for message in viewer.list_messages("segment")]
        log_event(
            f"kept segments: {kept_count}; sent: {numbers};", viewer.list_messages("end", "error")
        )
        if late_numbers := [number for number in numbers[earlier_count:] if number >= kept_count]:
            return f"the page got {late_numbers} after the revocation, which keeps {kept_count}"
        end_counts = [message["segment_count"] for message in viewer.list_messages("end")]
        return end_counts != [kept_count] and f"`end` has {end_counts}, not {kept_count}"


run_case(detect_fault)
