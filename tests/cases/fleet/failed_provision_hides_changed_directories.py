#!/usr/bin/python3 -B
"""After a `provision` that fails part-way, no run ever lists the directories that it had rewritten.
Usage: SCRIPT CHECKOUT [--control]. Exit status: 1 with the fault, 0 without it, 2 if the set-up
fails.
Steps:
  1. Provision 20 poles, and keep a copy of the files as those that are installed.
  2. Add a setting to one pole's ridgecastd.toml, with a typing error. --control types it correctly.
  3. Replace the operator's token as docs/monitoring.md says: delete its file and provision again.
     If that fails, correct the setting and repeat the command.
  4. Copy each directory that any of these runs listed as new or updated.
Expected (docs/deployment.md): `--json` lists the directories to copy, so every pole gets the new
token. Observed: the poles before the mistyped one are never listed, and keep accepting the old
token.
"""
import filecmp
import shutil

from harness.case import require_condition, run_case
from harness.sites.fleet import FleetSite

PROVISION_ARGUMENTS = ("provision", "poles.csv", "--output", "poles")


def detect_fault(checkout, is_control):
    with FleetSite(checkout, [f"p{index:02}" for index in range(20)]) as site:
        site.provision_site()
        output_directory, installed_directory = (
            site.directory / "poles",
            site.directory / "installed",
        )
        shutil.copytree(output_directory, installed_directory)
        config_path = output_directory / "p15/ridgecastd.toml"
        config_path.write_text(
            config_path.read_text() + ("cache_mb = 128\n" if is_control else "cach_mb = 128\n")
        )
        (site.directory / "keys/operator.token").unlink()

        results = [site.query_json(None, *PROVISION_ARGUMENTS)]
        if "error" in results[0]:
            print("first run:", results[0]["error"]["message"])
            config_path.write_text(config_path.read_text().replace("cach_mb", "cache_mb"))
            results.append(site.query_json(None, *PROVISION_ARGUMENTS))
        require_condition("error" not in results[-1], f"provision failed: {results[-1]}")
        listed_labels = {
            pole["label"]
            for result in results
            for pole in result.get("poles", [])
            if pole["is_new"] or pole["is_updated"]
        }
        unlisted_labels = [
            pole
            for pole in site.poles
            if pole not in listed_labels
            and not filecmp.cmp(
                output_directory / pole / "ridgecastd.toml",
                installed_directory / pole / "ridgecastd.toml",
                False,
            )
        ]
        print(f"listed: {sorted(listed_labels)}\nchanged but never listed: {unlisted_labels}")
        return bool(unlisted_labels)


run_case(detect_fault)
