"""The scenario of the scripts that erase a clip while the custodians of its cut are partitioned."""

import pathlib

from harness.case import require_condition, wait_until
from harness.sites.directory import DirectorySite

POLES = [f"p{index}" for index in range(1, 6)]
LINKS = [("crew", "p1"), ("editor", "p1"), *zip(POLES, POLES[1:])]
SOURCE, CUT = "/h/replay/show", "/h/replay/encore"


def check_unlisted_cut(checkout, is_control, unlisted_state, erase_commands, restore_command):
    """Returns the violations. The last of `erase_commands` erases SOURCE, and leaves an unlisted
    cut in `unlisted_state`. `restore_command` must serve that cut again."""
    with DirectorySite(checkout, ["crew", "editor", *POLES], LINKS) as site:

        def wait_for_states(source_state, cut_state):
            expected = {source: source_state, cut: cut_state}
            return wait_until(lambda: all(site.list_states(pole) == expected for pole in POLES), 40)

        def erase_source():
            return [site.run_cli("p5", *command) for command in erase_commands][-1]

        def fetch_cut(node, output_directory):
            site.run_cli(node, "get", CUT, "--raw", output_directory)
            return {
                path.name: path.read_bytes() for path in pathlib.Path(output_directory).glob("*")
            }

        site.start_nodes()
        source = site.publish_clip("crew", SOURCE, duration_s=4)
        require_condition(
            wait_until(lambda: source in site.list_states("p5")), "p5 lacks the source"
        )
        if not is_control:
            site.partition_nodes("p4", "p5")
        site.run_checked("editor", "cut", SOURCE, CUT, "--duration", 2)
        (cut,) = site.list_states("editor", CUT)
        expected_files = require_condition(fetch_cut("editor", "before"), "the cut does not play")
        site.stop_nodes("crew", "editor")
        if not is_control:
            erasure = erase_source()
            if erasure.returncode != 0 or f"  {source}\n" not in erasure.errors:
                return ["--erase did not erase the source while three poles were silent"]
            require_condition(cut not in erasure.errors, "p5 knows the cut despite the partition")
            site.heal_partitions()
            if not wait_for_states("erased", unlisted_state):
                return [f"the states after --erase are {site.list_states('p1')}"]
            # The restart empties the caches.
            site.stop_nodes(*POLES)
            site.start_nodes(*POLES)
            wait_for_states("erased", unlisted_state)
            site.run_cli("p5", *restore_command)
            wait_for_states("cut_source", "active")
            if fetch_cut("p5", "after") != expected_files:
                return [f"{CUT} does not play, although --erase did not list it"]
            if site.list_unserved_segments("p5", source, 2) != [1]:
                return ["the erased source's segment outside the cut is served"]
        require_condition(wait_until(lambda: cut in site.list_states("p5")), "p5 lacks the cut")
        erasure = erase_source()
        if erasure.returncode != 0 or f"  {cut}\n" not in erasure.errors:
            return [f"--erase did not list {CUT} although all poles are connected"]
        if not wait_for_states("erased", "erased"):
            return [f"the states after the last --erase are {site.list_states('p1')}"]
        return []
