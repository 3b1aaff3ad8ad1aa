"""A scenario in which a clip is published before a cutoff and handed over after it."""
import time

from harness.case import wait_until
from harness.sites.directory import DirectorySite
from harness.video import create_video

NAME = "/h/clip"


def revoke_after_handover(revoking_node, checkout, is_control):
    with DirectorySite(checkout, ["laptop", "p1", "p2", "p3"]) as site:
        site.run_checked(None, "key", "publisher", "crew", "/h", is_quiet=True)
        site.start_nodes()
        cutoff_time = time.time()
        site.partition_nodes("laptop")
        time.sleep(6)
        options = ("--preset", "light", "--timeout", 3, "--key", "keys/crew.key")
        site.run_cli("laptop", "publish", NAME, create_video("clip.y4m", 2), *options)
        time.sleep(6)
        cutoff = time.gmtime(cutoff_time if is_control else time.time())
        time.sleep(6)
        site.heal_partitions()
        site.wait_for_acknowledgements("laptop", NAME, 1)
        cutoff = time.strftime("%Y-%m-%d %H:%M:%S UTC", cutoff)
        site.run_checked(revoking_node, "revoke", "keys/crew.cert", "--keep-before", cutoff)

        def list_serving_nodes():
            return [node for node in site.nodes if "active" in site.list_states(node).values()]

        if wait_until(lambda: not list_serving_nodes(), 30, 2):
            return []
        download = site.run_cli("laptop", "get", NAME, "--raw", "raw", "--timeout", 4)
        return [f"it is active on {list_serving_nodes()}; get exits with {download.returncode}"]
