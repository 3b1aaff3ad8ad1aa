#!/usr/bin/python3 -B
"""Extends record_history.py with power losses, full and failing disks, low batteries, key expiry
and revocation.

    record_core_history.py CHECKOUT --seed 1 --duration 300 --output DIRECTORY
    record_core_history.py --check HISTORY.jsonl

The key of c5 expires, and that of c6 is revoked with --keep-before, while both publish clips and
a feed.
Exit status: 0 with no violation, 1 with violations, 2 if the set-up fails.
"""
import argparse
import math
import os
import random
import signal
import subprocess
import sys
import threading
import time
import traceback

import check_history
import record_history
from harness.case import enter_namespaces, wait_until
from harness.credentials import shorten_certificate
from harness.disks import LoopDisk
from harness.sites.history import HistorySite
from harness.video import create_distinct_video

EXPIRING_NODE, REVOKED_NODE = "c5", "c6"
DISK_FAULT_WEIGHTS = {
    "power_loss": 6,
    "site_power_loss": 1,
    "full_disk": 3,
    "failing_disk": 2,
    "low_battery": 2,
}


def write_battery_level(node, percentage):
    with open(f"{node}.battery.partial", "w") as file:
        file.write(str(percentage))
    os.rename(f"{node}.battery.partial", f"{node}.battery")


class CoreWorkload(record_history.Workload):
    def __init__(self, cluster, options, disk_size_mb=256):
        super().__init__(cluster, options)
        self.disks = {node: LoopDisk(node, disk_size_mb) for node in self.replicas}
        self.replicas = [
            node for node in self.replicas if node not in (EXPIRING_NODE, REVOKED_NODE)
        ]
        self.ended_nodes = set()

    def publish_with_ending_key(self, generator, node):
        if node in self.ended_nodes and generator.random() < 0.8:
            return
        name = f"/h/clip/{node}-{next(self.counter)}"
        with self.record_operation("publish", node, name, retention=None) as operation:
            index = operation["id"]
            self.run_command(
                operation,
                "publish",
                name,
                create_distinct_video(f"{index}.y4m", 4, index, 1),
                "--title",
                index,
                "--digests",
                f"digests-{index}",
                "--timeout",
                20,
            )
            self.register_publication(operation)

    def publish_feed_with_ending_key(self, generator, node):
        if node not in self.ended_nodes:
            self.publish_feed(generator, f"/h/live/{node}", node)

    def end_keys(self):
        generator = random.Random(self.options.seed)
        commands = [
            (EXPIRING_NODE, ["set-time"]),
            (REVOKED_NODE, ["revoke", f"keys/{REVOKED_NODE}.cert", "--keep-before", "now"]),
        ]
        for node, arguments in commands:
            time.sleep(self.options.duration * 0.33)
            start_time, status = self.get_time(), None
            while status != 0 and not self.stop_event.wait(1):
                with self.record_operation(
                    arguments[0], generator.choice(self.cluster.poles), target=node
                ) as operation:
                    status = self.run_command(operation, *arguments)
            self.ended_nodes.add(node)
            self.write_event(
                type="key_end",
                node=node,
                origin=operation["node"],
                start=start_time,
                end=self.get_time(),
            )
            self.write_event(
                type="fault", action="key_end", nodes=[node], edges=[], start=start_time, end=1e5
            )

    def inject_disk_fault(self, generator):
        cluster = self.cluster
        variant = generator.choices(list(DISK_FAULT_WEIGHTS), DISK_FAULT_WEIGHTS.values())[0]
        nodes = [generator.choice(cluster.poles if generator.random() < 0.6 else list(self.disks))]
        duration_s = generator.choice((0.3, 2, 4, 8, 15, 25, 40))
        with self.lock:
            if variant == "site_power_loss":
                nodes, duration_s = [node for node in self.disks if node not in self.busy_nodes], 2
            if not nodes or self.busy_nodes & set(nodes) or not self.may_restart(nodes):
                return
            self.busy_nodes |= set(nodes)
        start_time, node = self.get_time(), nodes[0]
        if variant == "low_battery":
            write_battery_level(node, 10)
            self.stop_event.wait(duration_s + 20)
            write_battery_level(node, 90)
        elif variant == "full_disk":
            space = os.statvfs(node)
            filler_bytes = space.f_bavail * space.f_frsize - (generator.choice((0, 4, 16)) << 20)
            subprocess.run(
                ["fallocate", "-l", str(filler_bytes), f"{node}/filler"], stderr=subprocess.DEVNULL
            )
            self.stop_event.wait(duration_s)
            os.remove(f"{node}/filler")
        else:
            for node in nodes if variant != "failing_disk" else ():
                cluster.daemons[node].send_signal(signal.SIGSTOP)
            for node in nodes:
                self.disks[node].drop_unsynced_writes()
            if variant == "failing_disk":
                self.stop_event.wait(duration_s)
            for node, status in zip(nodes, cluster.stop_nodes(*nodes)):
                if status != -signal.SIGKILL:
                    self.write_event(
                        type="crash",
                        node=node,
                        status=status,
                        log=f"{variant}: " + open(f"{node}.log").read()[-300:],
                    )
                self.disks[node].remount_image()
            self.stop_event.wait(0 if variant == "failing_disk" else duration_s)
            cluster.start_nodes(*nodes, should_wait=False)
            for node in nodes:
                wait_until(lambda: cluster.get_status(node))
        self.write_event(
            type="fault",
            action=variant if variant in ("low_battery", "full_disk") else "kill",
            variant=variant,
            nodes=[] if variant == "low_battery" else nodes,
            edges=[],
            start=start_time,
            end=self.get_time(),
        )
        with self.lock:
            self.busy_nodes -= set(nodes)

    def change_loss(self, generator):
        """run_load() calls this once before it starts its workers, so the first call starts the
        further ones."""
        is_first_call = not self.base_loss
        super().change_loss(generator)
        if not is_first_call:
            return
        self.threads = [
            self.start_worker(f"disk {index}", self.inject_disk_fault, 2, 25)
            for index in range(self.options.disk_threads)
        ]
        for node in (EXPIRING_NODE, REVOKED_NODE):
            self.threads += [
                self.start_worker(
                    f"{node} {index}",
                    lambda generator, node=node, function=function: function(generator, node),
                    2,
                    12,
                )
                for index, function in enumerate(
                    (self.publish_with_ending_key, self.publish_feed_with_ending_key)
                )
            ]
        self.threads.append(threading.Thread(target=self.end_keys, daemon=True))
        self.threads[-1].start()


class CoreChecker(check_history.Checker):
    def __init__(self, events):
        super().__init__(events)
        for fault in self.faults:
            if (
                fault["action"] == "key_end"
            ):  # SEC3: the node has no adjacency, so it cannot catch up after a restart.
                fault["edges"] = [link for link in self.links if fault["nodes"][0] in link]
        self.key_ends = {event["node"]: event for event in self.events["key_end"]}
        for key, samples in self.acknowledgements.items():
            samples[:] = [sample for sample in samples if sample[0] < self.get_key_end_time(key)]

    def get_key_end_time(self, key):
        return self.key_ends.get(self.get_publication(key)["node"], {}).get("start", math.inf)

    def list_withdrawals(self, key, end):
        """A withdrawal that fails to sync still spreads, so its outcome is unknown."""
        names = {name for name, _ in self.list_ancestors(key)}
        return super().list_withdrawals(key, end) + [
            operation
            for operation in self.list_operations("withdraw")
            if operation["error"] == "storage_failure"
            and operation["start"] <= end
            and check_history.split_name(operation["name"])[0] in names
        ]

    def may_be_withdrawn(self, key, operation):
        """DIR13, DIR15: only video that was not acknowledged before its key ended may stop."""
        for ancestor in self.list_ancestors(key):
            if ancestor in self.streams and self.get_key_end_time(ancestor) < operation["end"]:
                count, cut = self.count_acknowledged(ancestor, math.inf), self.streams[key]["cut"]
                if not count or (
                    cut and cut["first_segment"] + self.streams[key]["segment_count"] > count
                ):
                    return True
        return super().may_be_withdrawn(key, operation)

    def run_checks(self):
        for operation, key, delivery in self.list_deliveries():
            publication = self.get_publication(key)
            if (key_end := self.key_ends.get(publication["node"])) and publication[
                "start"
            ] > key_end["end"] + 4:
                self.expect(
                    not self.must_have_record(
                        operation,
                        key_end["origin"],
                        key_end["end"],
                        check_history.WITHDRAWAL_SPREAD_S,
                    ),
                    "DIR13 DIR15",
                    "video from after the end of its key was served",
                    operation,
                    key,
                )
        return super().run_checks()


def main():
    if sys.argv[1:2] == ["--check"]:
        return check_history.report_violations(sys.argv[2], 8, CoreChecker)
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("checkout", type=os.path.abspath)
    for name, default in dict(
        seed=1, duration=300, settle=80, poles=9, fault_threads=1, disk_threads=2, flood=0, mbps=50
    ).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=("kill", "stop", "pause", "isolate", "one_way", "split"),
        default=["kill", "pause", "isolate", "one_way", "split"],
    )
    parser.add_argument("--loss", nargs="+", type=int, default=[5, 5, 10, 10, 20, 30])
    parser.add_argument("--output", type=os.path.abspath, required=True)
    options = parser.parse_args()
    enter_namespaces()
    os.makedirs(options.output, exist_ok=True)
    generator = random.Random(options.seed)
    links = record_history.create_links(generator, options.poles)
    links += [
        (node, f"p{generator.randrange(options.poles)}") for node in (EXPIRING_NODE, REVOKED_NODE)
    ]
    settings = {
        f"p{index}": f'battery_path="p{index}.battery"\n'
        + generator.choice(["", "cache_mb=6", "cache_mb=6\ncustody_mb=8"])
        for index in range(options.poles)
    }
    with HistorySite(options.checkout, links, settings, options.mbps, options.output) as cluster:
        shorten_certificate(EXPIRING_NODE)
        for pole in cluster.poles:
            write_battery_level(pole, 90)
        workload = CoreWorkload(cluster, options)
        workload.write_event(
            type="settings", settings=settings, monotonic_start=workload.start_time
        )
        workload.run_load()
        for thread in workload.threads:
            thread.join()
        workload.run_audit()
        cluster.stop_nodes(*cluster.poles)
        for disk in workload.disks.values():
            disk.unmount_image()
    status = check_history.report_violations(
        os.path.join(options.output, "history.jsonl"), checker_class=CoreChecker
    )
    return 2 if workload.harness_error_count else status


if __name__ == "__main__":
    try:
        exit_status = main()
    except Exception:
        traceback.print_exc()
        exit_status = 2
    sys.exit(exit_status)
