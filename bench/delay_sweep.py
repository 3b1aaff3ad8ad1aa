#!/usr/bin/env python3
"""Experiment: runs one sixth of a sweep of the live delay's tuning variables on 32 cores."""
import json, os, re, subprocess, sys, tempfile, threading, time
S = "L1=0.5 LINT=0.25"
M = "NEXT=0.1 CAP=2.0 LOAD=0.6"
N = M + " RESV=0.6 BURSTM=1.2"
A = "NEXT=0 CAP=1.7 LOAD=0.5 RESV=0.6 DEV=2.5 BURSTM=1.2"
V = dict(O="", S=S, M=M, N=N, A=A, SM=S + " " + M, SN=S + " " + N, SA=S + " " + A)
jobs = []
def add(specs, *variants):
    jobs.extend((spec, variant) for spec in specs.split() for variant in variants)
add("ff:d90", "S", "O NEXT=0", "O DEV=2", "O SAMPLES=24", "O CAP=1.7", "O LOAD=0.6", "O RESV=0.6",
    "O HOLD=0.1", "O DECAY=0.03", "M", "N", "SN", "N DEV=2.3 SAMPLES=16", "N CAP=1.5", "N CAPLOAD=2", "A", "SA", "SA HOLD=0.1",
    "SA LATE=0.1 ROAMP=0.1", "SA CAP=1.3 LATE=0.1")
add("ff:d90:fixed", "O")
add("ff:d90:p2", "O", "O OFFER=0.12", "SN")
add("ff:d90:s2", "O", "S", "N", "SN", "A", "SA")
add("pf:s11 pf:s12 pf:s13", "O", "S", "SN", "SA", "S HOLD=0.1")
add("pf:s11:fixed pf:s12:fixed pf:s13:fixed", "O")
add("f1", "O", "S", "SN", "SA", "S HOLD=0.1", "S SAMPLES=24")
add("f1:p2 f1:p4", "S", "SA")
add("f1:p4", "SA CAP=1.2 DEV=1.5 LATE=0.1")
add("jd", "O LONG=1", "O", "SN")
add("of:s1", "O", "SN")
add("rp:s1 rp:s2 rp:s3", "O", "N", "O EXDEF=0.3")
add("rp:s1:fixed rp:s2:fixed rp:s3:fixed", "O")
add("ms:s1 ms:s2", "O", "M", "SN", "SA")
add("mf fr", "O", "M", "SN", "SA")
add("ab:s1 ab:s2 ab:s3 ob:s1 ob:s2", "O", "S")
add("jb:s1 jb:s2 jl js sr", "O", "N")
NAMES = dict(ff="festival-full", f1="festival-1000", pf="peak-faults", jd="jam-detour", of="open-festival", rp="reluctant-phones",
             ms="main-stage", mf="main-stage-failure", fr="front-row", ab="arrival-burst", ob="overloaded-backbone",
             jb="jammed-bridge", jl="jammed-landing", js="jammed-shortcut", sb="slow-backbone", sr="single-radio")
THREADS = dict(ff=4, f1=2, pf=2, jd=2, of=2, sr=2)
def run(spec, variant):
    name, *options = spec.split(":")
    text = open(f"scenarios/{NAMES[name]}.toml").read()
    seed = "1"
    for option in options:
        if option == "fixed": text = text.replace("[relays]", "[relays]\nadaptive_delay = false")
        elif option[0] == "p": text += f"\n[media]\npart_count = {option[1:]}\n"
        elif option[0] == "d": text = re.sub(r"duration_s = \d+", f"duration_s = {option[1:]}", text, 1)
        elif option[0] == "s": seed = option[1:]
    first, *rest = variant.split()
    environment = dict(os.environ, **dict(item.split("=") for item in V[first].split() + rest))
    with tempfile.TemporaryDirectory() as directory:
        open(f"{directory}/s.toml", "w").write(text)
        try:
            subprocess.run([sys.argv[1], "simulate", f"{directory}/s.toml", "-o", f"{directory}/o", "--seed", seed, "--skip-audit", "--threads",
                            str(THREADS.get(name, 1))], env=environment, capture_output=True, timeout=200)
            s = json.load(open(f"{directory}/o/summary.json"))
            print(f"{spec} {variant}|{s['good_session_ratio']:.4f} {s['admitted_good_ratio']:.3f} {s['played_kbps']['mean']:.0f} "
                  f"{s['live_delay_s']['p50']:.2f} {s['layer_switches_per_min']['mean']:.1f} {s['startup_s']['p50']:.2f}", flush=True)
        except Exception as error:
            print(spec, variant, type(error).__name__, flush=True)
if len(sys.argv) > 2:
    print(len(jobs)); run(*sys.argv[2:]); sys.exit()
with open("/tmp/sweep-counter", "a+") as counter:
    index = counter.tell(); counter.write("x")
threads = [threading.Thread(target=run, args=job) for job in jobs[index::6]]
for thread in threads: thread.start()
for thread in threads: thread.join()
