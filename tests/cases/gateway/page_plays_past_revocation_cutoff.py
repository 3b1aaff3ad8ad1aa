#!/usr/bin/python3 -B
"""A page that plays a stolen key's feed is sent the segments after the cutoff of `revoke
--keep-before`."""
import time

from gateway_harness import (
    ChannelViewer,
    Site,
    create_video,
    log_event,
    require_condition,
    run_script,
    wait_until,
)


def run_scenario(checkout, is_control):
    with Site(checkout, ["camera", "p1", "p2", "p3"]) as site:
        site.start_nodes()
        camera = site.start_camera(
            "camera", "/h/live", create_video("a.y4m", 4), "--duration", "44"
        )
        site.wait_for_stream("p1", "/h/live")
        time.sleep(8)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime())
        require_condition(camera.wait(60) == 0, "publish failed")

        def revoke_key():
            log_event(site.check_cli("p1", "revoke", "keys/camera.cert", "--keep-before", cutoff))
            time.sleep(2)

        if is_control:
            revoke_key()
        viewer = ChannelViewer(site, "p1", "/h/live")
        require_condition(
            wait_until(lambda: viewer.list_messages("segment")), "the page gets no segment"
        )
        if not is_control:
            revoke_key()
        kept_count = site.describe_stream("p1", "/h/live")["segment_count"]
        require_condition(kept_count < 16, f"the cutoff keeps {kept_count} of 22 segments")
        wait_until(lambda: viewer.list_messages("end", "error"), 50)
        numbers = [message["number"] for message in viewer.list_messages("segment")]
        log_event(
            f"kept segments: {kept_count}; sent: {numbers};", viewer.list_messages("end", "error")
        )
        return (
            max(numbers) >= kept_count
            and f"the page got segments up to {max(numbers)}, but only {kept_count} are kept"
        )


run_script(run_scenario)
