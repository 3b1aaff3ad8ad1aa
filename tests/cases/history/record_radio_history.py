#!/usr/bin/python3 -B
"""Extends record_core_history.py with overhearing, parts, thinning, distant copies and the crew's
credentials, and with old and empty disks.

    record_radio_history.py CHECKOUT --seed 1 --output DIRECTORY
    record_radio_history.py --check HISTORY.jsonl
    record_radio_history.py --self-test HISTORY.jsonl

Exit status: 0 with no violation, 1 with violations, 2 if the set-up fails. A mechanism that the
run has not exercised counts as a violation.
"""
import argparse
import collections
import functools
import math
import os
import random
import sys
import traceback
from pathlib import Path

import check_history
from check_history import RECORD_SPREAD_S, WITHDRAWAL_SPREAD_S, get_key
from harness.case import enter_namespaces
from harness.credentials import shorten_certificate
from harness.crew_device import CrewDevice
from harness.network import run_ip
from harness.radio_medium import RadioMedium, open_interface
from harness.sites.history import HistorySite
from harness.web_clients import PlaybackBuffer
from record_core_history import (
    EXPIRING_NODE,
    REVOKED_NODE,
    CoreChecker,
    CoreWorkload,
    write_battery_level,
)
from record_history import CREWS, FAULT_WEIGHTS, FEEDS

PART_COUNTS = {"/h/live/a": 4, "/h/live/b": 2}
# Their access radios have room for two or three base layers.
SLOW_POLES, SLOW_ACCESS_MBPS = ("p4", "p8"), 1.2
# A custodian offers distant copies from 5 minutes after its start.
CUSTODIAN_UPTIME_S, NEAR_POLE_COUNT = 330, 6
# `revoke` ends the lost-* credentials, and `set-time` the expiring-* one.
DESKS, OFFICERS = ("desk", "lost-desk", "expiring-desk"), ("officer", "lost-officer")
TICKS_PER_QUARTER = 45_000


def create_links(generator, pole_count):
    """Returns three rows of poles, each in range of up to eight, with publishers at one end."""
    links = [
        (f"p{first}", f"p{second}")
        for second in range(pole_count)
        for first in range(second)
        if second // 3 - first // 3 <= 1
        and abs(second % 3 - first % 3) <= 1
        and (second - first in (1, 3) or generator.random() < 0.7)
    ]
    for node in [*FEEDS.values(), *CREWS, EXPIRING_NODE, REVOKED_NODE]:
        links += [(node, f"p{index}") for index in generator.sample(range(3), 2)]
    return links + [(phone, f"p{generator.randrange(pole_count)}") for phone in ("m0", "m1")]


class RadioSite(HistorySite):
    """Poles and publishers share one RadioMedium. Only the phones have tunnels."""

    def __init__(self, checkout, links, settings, mbps, log_directory):
        super().__init__(checkout, links, settings, mbps, log_directory)
        self.radio_links = [link for link in links if self.get_role(link[0]) != "phone"]
        nodes = [node for node in self.nodes if self.get_role(node) != "phone"]
        self.medium = RadioMedium(nodes, self.radio_links)
        for node in nodes:
            self.add_face(node, "interfaces", name=node, link="backbone", unicast_mbps=mbps)
        for pole in SLOW_POLES:
            name = f"{pole}-access"
            open_interface(name)
            run_ip(f"link set {name} up")
            self.add_face(
                pole, "interfaces", name=name, link="access", unicast_mbps=SLOW_ACCESS_MBPS
            )
        run_ip("address add 10.9.0.1/16 dev lo")

    def list_tunnel_links(self):
        return [link for link in self.links if link not in self.radio_links]

    def set_loss(self, percentages):
        super().set_loss(percentages)
        for edge, percentage in percentages.items():
            if set(edge) <= set(self.medium.nodes):
                self.medium.set_loss(*edge, percentage / 100)


class RadioWorkload(CoreWorkload):
    def __init__(self, cluster, options):
        # A pole accepts a distant copy only with 256 MiB free.
        super().__init__(cluster, options, disk_size_mb=400)
        self.devices = {
            label: CrewDevice(cluster, label, "--replays", f"/h/{label}") for label in DESKS
        } | {label: CrewDevice(cluster, label, "--safety") for label in OFFICERS}
        self.lost_announcement_count, self.has_revoked = 0, False
        shorten_certificate("expiring-desk")
        certificate = Path("keys/expiring-desk.cert").read_text()
        self.devices["expiring-desk"].certificate = "".join(certificate.split())

    def may_restart(self, nodes):
        near_poles = {f"p{index}" for index in range(NEAR_POLE_COUNT)}
        return self.get_time() > CUSTODIAN_UPTIME_S or not near_poles & set(nodes)

    def choose_feed_settings(self, generator, name):
        """From the amplitude 2, the pictures between key frames differ too."""
        return (2, ("--parts", PART_COUNTS[name])) if name in PART_COUNTS else (1, ())

    def play_slices(self, generator):
        """Plays a feed in parts, and changes poles as a phone does, also within a segment."""
        watch = {"name": generator.choice(list(PART_COUNTS)), "is_live": True}
        playback = PlaybackBuffer()
        while not self.stop_event.is_set():
            operation = self.watch_channel(
                generator.choice(self.cluster.poles),
                watch,
                playback,
                self.get_time() + generator.uniform(5, 40),
                path="/channel?slices=1",
            )
            if operation["error"] or operation.get("has_ended") or not operation["fragments"]:
                return
            fragment = operation["fragments"][-1]
            if fragment["version"] != operation["streams"][-1]["version"]:
                return
            watch = {
                "name": operation["streams"][-1]["versioned_name"],
                "is_live": True,
                "has_played_live": operation["streams"][-1]["segment_count"] is None,
                "has_played_parts": any(item.get("quarters") for item in operation["fragments"]),
                "received_layers": fragment["layer_count"],
            }

    def play_thinned(self, generator):
        is_live = generator.random() < 0.6
        self.watch_channel(
            generator.choice(SLOW_POLES),
            {"name": self.choose_name(generator), "is_live": is_live, "accepts_thinned": True},
            PlaybackBuffer(-1 if is_live else 0),
            self.get_time() + generator.uniform(15, 60),
            source_address=f"10.9.{generator.randrange(256)}.{generator.randrange(2, 250)}",
        )

    def call_pole(self, operation, action, **parameters):
        """Records a crew's request as a command, and returns whether it has succeeded."""
        operation.update(status=1, stderr="", result={"error": "no reply"})
        reply = self.devices[operation["device"]].call_pole(
            self.cluster.get_address(operation["node"]), action, **parameters
        )
        if "error" in reply:
            operation.update(error=reply["error"]["code"], result=reply)
            return False
        operation.update(status=0, result={"reply": reply["result"]})
        return True

    def record_crew_operation(self, generator, kind, device, name=None, **fields):
        pole = generator.choice(self.cluster.poles)
        return self.record_operation(kind, pole, name, device=device, **fields)

    def cut_and_withdraw(self, generator):
        device, source = generator.choice(DESKS), generator.choice(list(FEEDS))
        name, start = f"/h/{device}/{next(self.counter)}", generator.choice((0, 2, 6, 12))
        with self.record_crew_operation(generator, "crew_cut", device, name) as cut:
            title = str(cut["id"])
            self.call_pole(
                cut, "cut", source=source, name=name, title=title, start=start, end=start + 4
            )
        if cut["status"] != 0:
            return
        self.clip_names.append(name)
        if generator.random() < 0.3 and not self.stop_event.wait(generator.uniform(1, 15)):
            with self.record_crew_operation(generator, "withdraw", device, name) as withdrawal:
                if self.call_pole(withdrawal, "withdraw", name=name):
                    withdrawal["result"]["versions"] = [cut["result"]["reply"]["version"]]

    def announce_from_tablet(self, generator):
        """The announcements of lost-officer stay in force until its revocation."""
        device = generator.choice(OFFICERS)
        kind = "announce" if device == "officer" else "lost_announce"
        if kind == "lost_announce" and self.lost_announcement_count >= 3 and not self.has_revoked:
            return
        with self.record_crew_operation(generator, kind, device, pattern=None) as operation:
            self.call_pole(operation, "announce", text=str(operation["id"]))
        self.lost_announcement_count += kind == "lost_announce"
        is_in_force = kind == "announce" and operation["status"] == 0
        while is_in_force and not self.stop_event.wait(generator.uniform(5, 20)):
            with self.record_crew_operation(
                generator, "clear", device, target=operation["id"]
            ) as clearance:
                identifier = operation["result"]["reply"]["id"]
                is_in_force = not self.call_pole(clearance, "clear", id=identifier)

    def exceed_scope(self, generator):
        device, feed = generator.choice([*DESKS, *OFFICERS]), generator.choice(list(FEEDS))
        cut = {"source": feed, "name": "/h/clip/forbidden", "title": "0", "start": 0, "end": 2}
        requests = [("cut", cut), ("withdraw", {"name": generator.choice(self.versioned_names)})]
        requests += [("announce", {"text": "0"})] if device in DESKS else []
        action, parameters = generator.choice(requests)
        with self.record_crew_operation(
            generator, "out_of_scope", device, action=action
        ) as operation:
            self.call_pole(operation, action, **parameters)

    def revoke_lost_devices(self, generator):
        if self.has_revoked or self.get_time() < 0.55 * self.options.duration:
            return
        for device in ("lost-desk", "lost-officer"):
            status = None
            while status != 0 and not self.stop_event.wait(1):
                pole = generator.choice(self.cluster.poles)
                with self.record_operation("revoke", pole, target=device) as operation:
                    status = self.run_command(operation, "revoke", f"keys/{device}.cert")
        self.has_revoked = True

    def list_further_workers(self):
        return [
            (self.play_slices, 6, 0, 2),
            (self.play_thinned, 7, 0, 2),
            (self.cut_and_withdraw, 2, 4, 16),
            (self.announce_from_tablet, 1, 2, 10),
            (self.exceed_scope, 1, 2, 10),
            (self.revoke_lost_devices, 1, 1, 2),
        ]

    def read_distant_copies(self):
        """Reads each copy that is not in custody from its pole, with all other nodes stopped."""
        cluster, self.phase = self.cluster, "alone"
        versions = self.list_records("p0", "ls_all")["versions"]
        streams = check_history.find_streams(check_history.load_events(self.history.name))
        stream_ids = {get_key(stream): stream["id"] for stream in streams}
        names = {
            stream_ids.get(get_key(item)): f"{item['name']}/v={item['version']}"
            for item in versions
            if item["state"] == "active"
        }
        copies = collections.defaultdict(list)
        for key, poles in self.other_holders.items():
            stream_id, segment = key.split()
            for pole in poles if stream_id in names else ():
                copies[pole].append((names[stream_id], int(segment)))
        start_time = self.get_time()
        cluster.stop_nodes(*cluster.poles)
        cluster.set_link_loss(cluster.links, 100)
        cluster.start_nodes(*cluster.poles)
        for pole, segments in copies.items():
            for name, segment in segments:
                self.fetch_layers(pole, name, segment, layer_count=4, is_playback=False, timeout=3)
        self.write_event(
            type="fault",
            action="stop",
            nodes=cluster.poles,
            edges=cluster.links,
            start=start_time,
            end=self.get_time(),
        )


class RadioChecker(CoreChecker):
    def __init__(self, events):
        super().__init__(events)
        self.payloads = {event["digest"]: event for event in self.events["payload"]}

    def has_access_radio(self, node):
        return node in SLOW_POLES

    @functools.cache
    def list_credential_ends(self, device):
        """Returns the commands that may have ended the credential of `device`."""
        target = EXPIRING_NODE if device == "expiring-desk" else device
        return [
            item for item in self.list_operations("revoke", "set-time") if item["target"] == target
        ]

    def may_have_ended(self, device, time):
        return any(item["start"] <= time for item in self.list_credential_ends(device))

    def must_have_ended(self, device, operation):
        return any(
            item["status"] == 0
            and self.must_have_record(operation, item["node"], item["end"], WITHDRAWAL_SPREAD_S)
            for item in self.list_credential_ends(device)
        )

    def may_be_withdrawn(self, key, operation):
        """A revocation ends all of a desk's replays, and an expiry those that had not spread."""
        for ancestor in self.list_ancestors(key):
            cut = self.get_publication(ancestor)
            if (device := cut.get("device")) and self.may_have_ended(device, operation["end"]):
                if device == "lost-desk" or not self.must_reach_expiring_pole(cut):
                    return True
        return super().may_be_withdrawn(key, operation)

    def must_reach_expiring_pole(self, cut):
        first_end = self.list_credential_ends(cut["device"])[0]
        return self.must_have_record(first_end, cut["node"], cut["end"], RECORD_SPREAD_S)

    def check_fragment_content(self, operation, fragment):
        key = check_history.split_name(operation["name"])[0], fragment["version"]
        digests = self.get_expected_digests(key, fragment["segment"]) or ["none"]
        if digests[0] not in self.payloads:
            self.check_counts["unverified_fragments"] += 1  # No client has read the whole segment.
            return
        payloads = [self.payloads.get(digest) for digest in digests[: fragment["layer_count"]]]
        if None in payloads:
            return
        first, end = fragment["quarters"] or (0, 4)
        if fragment["is_thinned"]:
            label, expected = "B1 THINNED", [payload["thinned"] for payload in payloads]
        else:
            label = "B1 B2 PARTS"
            expected = [payload["hidden"][first:end] for payload in payloads[:-1]]
            expected = [
                hashes for hashes in [*expected, payloads[-1]["shown"][first:end]] if hashes
            ]
        self.expect(
            fragment["quarter_hashes"] == expected
            and (
                not expected
                or fragment["decode_time"] == TICKS_PER_QUARTER * (4 * fragment["segment"] + first)
            ),
            label,
            "a slice or thinned segment differs from the published pictures",
            operation,
            (fragment, expected),
        )

    def check_fragments(self):
        for operation in self.list_operations("channel"):
            status, watch = operation["first_status"], operation["watch"]
            position = (
                check_history.split_name(watch["name"])[1],
                status["segment"],
                status.get("quarter", 0),
            )
            layer_count = watch.get("received_layers", 0)
            for fragment in operation["fragments"]:
                if "quarter_hashes" in fragment:
                    self.check_fragment_content(operation, fragment)
                if fragment.get("is_thinned"):
                    self.expect(
                        watch.get("accepts_thinned") and fragment["layer_count"] == 1,
                        "B2 THINNED",
                        "a thinned segment has further layers, or was not accepted",
                        operation,
                        fragment,
                    )
                first, end = fragment.get("quarters") or (0, 4)
                start = fragment["version"], fragment["segment"], first
                if first > 0:
                    self.expect(
                        start == position
                        and not fragment["is_jump"]
                        and fragment["layer_count"] <= layer_count,
                        "B2 COR4 PARTS",
                        "a slice with no key picture does not follow what the decoder has",
                        operation,
                        (position, layer_count, fragment),
                    )
                elif position[2] > 0 and start[0] == position[0]:
                    self.expect(
                        fragment["is_jump"] and start[1] > position[1],
                        "B2 COR4 PARTS",
                        "a segment interrupts another with no jump, or repeats its quarters",
                        operation,
                        (position, fragment),
                    )
                position = fragment["version"], *divmod(4 * fragment["segment"] + end, 4)
                layer_count = fragment["layer_count"]

    def check_credentials(self):
        for operation in self.operations:
            if not (device := operation.get("device")):
                continue
            if operation["kind"] == "out_of_scope" or self.must_have_ended(device, operation):
                self.expect(
                    operation["status"] != 0,
                    "SEC1 CREW",
                    "a request beyond a credential's scope or end has succeeded",
                    operation,
                    device,
                )
            elif not self.may_have_ended(device, operation["end"]):
                self.expect(
                    operation["error"] != "unauthorized"
                    or operation["kind"] == "crew_cut"
                    and "credential" not in str(operation["result"]),
                    "CREW",
                    "a valid credential was refused",
                    operation,
                    operation["result"],
                )
        lost_texts = {str(item["id"]) for item in self.list_operations("lost_announce")}
        for operation in self.list_operations("safety_list", "ls"):
            if operation.get("status") == 0:
                result, is_list = operation["result"], operation["kind"] == "safety_list"
                if self.must_have_ended("lost-officer" if is_list else "lost-desk", operation):
                    self.expect(
                        not lost_texts & {item["text"] for item in result.get("announcements", [])}
                        and not any(
                            "lost-desk" in item["name"] for item in result.get("streams", [])
                        ),
                        "DIR13 CREW",
                        "a revoked credential's announcement or replay is listed",
                        operation,
                    )
        for operation, key, delivery in self.list_deliveries():
            if "lost-desk" in key[0]:
                self.expect(
                    not self.must_have_ended("lost-desk", operation),
                    "DIR13 CREW",
                    "a revoked credential's replay was served",
                    operation,
                    delivery,
                )

    def check_crew_replays(self):
        """A confirmed replay of acknowledged video is retrievable after the faults."""
        reads = {
            item["name"]: item
            for item in self.list_operations("get_raw")
            if item["phase"] == "final"
        }
        audit = [item for item in self.list_operations("ls_all") if item["phase"] == "final"][0]
        for cut in self.list_operations("crew_cut"):
            if cut["status"] != 0:
                continue
            stream = cut["result"]["reply"]
            key = get_key(stream)
            source, end = self.get_stored_key(key, stream["segment_count"])
            if (
                end <= self.count_acknowledged(source, math.inf, is_prefix=True)
                and self.compute_holders(cut["node"], cut["end"], RECORD_SPREAD_S)[
                    int(audit["start"] / check_history.TICK_S)
                ]
                and not self.may_be_withdrawn(key, audit)
            ):
                read = reads.get(f"{key[0]}/v={key[1]}", {})
                self.expect(
                    len(read.get("deliveries", [])) == stream["segment_count"],
                    "B3 CUS9 CREW",
                    "a confirmed replay is not retrievable after the faults",
                    cut,
                    read.get("stderr"),
                )

    def check_distant_copies(self):
        for operation in self.list_operations("fetch"):
            if operation["phase"] == "alone":
                (key,) = self.list_versions(operation["name"])
                self.expect(
                    [len(item["digests"]) for item in operation["deliveries"]] == [4]
                    or self.may_be_expired(key, operation["end"], operation["segment"]),
                    "B9 DISTANT",
                    "a pole does not serve a copy that it stores outside custody",
                    operation,
                    operation["segment"],
                )

    def run_checks(self):
        super().run_checks()
        self.check_fragments()
        self.check_credentials()
        self.check_crew_replays()
        self.check_distant_copies()
        for name, total in self.sum_counters().items():
            self.expect(total > 0, "COVERAGE", "a mechanism was not exercised", {"name": name})
        return self


def list_mutations():
    """Returns the mutations for check_history.run_self_test() that the new checks must detect."""

    def mutate_fragments(predicate, **fields):
        return lambda item: [
            fragment.update(fields) for fragment in item["fragments"] if predicate(fragment)
        ]

    def is_later_slice(fragment):
        return (fragment.get("quarters") or [0])[0] > 0

    def is_thinned(fragment):
        return fragment.get("is_thinned")

    def drop_last_slices(item):
        item["fragments"] = [
            fragment
            for fragment in item["fragments"]
            if (fragment.get("quarters") or [0, 0])[1] < 4
        ]

    fragment_mutations = [
        ("PARTS", mutate_fragments(is_later_slice, quarter_hashes=[["0"]])),
        ("PARTS", mutate_fragments(is_later_slice, decode_time=0)),
        ("PARTS", mutate_fragments(is_later_slice, is_jump=True)),
        ("COR4", mutate_fragments(is_later_slice, layer_count=5)),
        ("PARTS", drop_last_slices),
        ("THINNED", mutate_fragments(is_thinned, quarter_hashes=[["0", "0"]])),
        ("THINNED", lambda item: item["watch"].pop("accepts_thinned", None)),
    ]
    return [(label, "channel", bool, mutate) for label, mutate in fragment_mutations] + [
        # Pages stay refused although their radio carries nothing.
        (
            "COR9",
            "channel",
            lambda item: item["node"] in SLOW_POLES,
            lambda item: item.update(deliveries=[], errors=[[item["start"], "over_capacity"]]),
        ),
        ("SEC1", "out_of_scope", bool, lambda item: item.update(status=0)),
        ("SEC1", "lost_announce", bool, lambda item: item.update(status=0)),
        ("CREW", "announce", bool, lambda item: item.update(error="unauthorized")),
        # An earlier revocation makes what the devices published before it a violation.
        ("DIR13", "revoke", bool, lambda item: item.update(start=1, end=2)),
        (
            "CREW",
            "get_raw",
            lambda item: "/h/desk" in item["name"],
            lambda item: item["deliveries"].clear(),
        ),
        (
            "DISTANT",
            "fetch",
            lambda item: item["phase"] == "alone",
            lambda item: item["deliveries"].clear(),
        ),
    ]


def main():
    if sys.argv[1:2] == ["--check"]:
        return check_history.report_violations(sys.argv[2], 8, RadioChecker)
    if sys.argv[1:2] == ["--self-test"]:
        return check_history.run_self_test(sys.argv[2], RadioChecker, list_mutations())
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("checkout", type=os.path.abspath)
    for name, default in dict(
        seed=1,
        duration=540,
        settle=80,
        poles=18,
        fault_threads=2,
        disk_threads=2,
        flood=0,
        mbps=400,
    ).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--faults", nargs="+", choices=FAULT_WEIGHTS, default=list(FAULT_WEIGHTS))
    parser.add_argument("--loss", nargs="+", type=int, default=[5, 5, 10, 10, 20, 30, 40])
    parser.add_argument("--output", type=os.path.abspath, required=True)
    options = parser.parse_args()
    enter_namespaces()
    os.makedirs(options.output, exist_ok=True)
    generator = random.Random(options.seed)
    links = create_links(generator, options.poles)
    settings = {
        f"p{index}": f'battery_path="p{index}.battery"\n' + generator.choice(["", "cache_mb=6"])
        for index in range(options.poles)
    }
    with RadioSite(options.checkout, links, settings, options.mbps, options.output) as cluster:
        shorten_certificate(EXPIRING_NODE)
        for pole in cluster.poles:
            write_battery_level(pole, 90)
        workload = RadioWorkload(cluster, options)
        workload.write_event(
            type="settings", settings=settings, monotonic_start=workload.start_time
        )
        workload.run_load()
        for thread in workload.threads:
            thread.join()
        workload.run_audit()
        workload.read_distant_copies()
        cluster.stop_nodes(*cluster.poles)
        for disk in workload.disks.values():
            disk.unmount_image()
    path = os.path.join(options.output, "history.jsonl")
    status = check_history.report_violations(path, checker_class=RadioChecker)
    return 2 if workload.harness_error_count else status


if __name__ == "__main__":
    try:
        exit_status = main()
    except Exception:
        traceback.print_exc()
        exit_status = 2
    sys.exit(exit_status)
