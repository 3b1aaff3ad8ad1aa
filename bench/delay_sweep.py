#!/usr/bin/env python3
"""Experiment: runs one sixth of a sweep of the live delay's tuning variables on 32 cores."""
import json, os, re, subprocess, sys, tempfile, threading, time
S = "L1=0.4 LINT=0"
M = S + " NEXT=0.1 CAP=2.0 LOAD=0.6"
N = M + " RESV=0.6 BURSTM=1.2"
A = S + " NEXT=0 CAP=1.8 LOAD=0.5 RESV=0.6 DEV=2.5 BURSTM=1.2"
V = dict(O="", S=S, M=M, N=N, A=A)
jobs = []
def add(specs, *variants):
    jobs.extend((spec, variant) for spec in specs.split() for variant in variants)
add("ff:d90", "S", "S L1=0", "S L1=1", "S NEXT=0", "S DEV=2", "S SAMPLES=24", "S CAP=1.8", "S LOAD=0.6", "S RESV=0.6",
    "S HOLD=0.1", "S DECAY=0.03", "M", "N", "N DEV=2.3 SAMPLES=16", "N CAP=1.6", "N CAPLOAD=2", "A", "A HOLD=0.1",
    "A LATE=0.15 ROAMP=0.1", "A LOAD=0.3 RESV=0.4")
add("ff:d90:fixed", "S")
add("ff:d90:p2", "S", "S OFFER=0.12", "N")
add("ff:d90:s2", "O", "S", "M", "N", "A", "N L1=1")
add("pf:s11 pf:s12 pf:s13", "S", "M", "A", "M HOLD=0.1", "M OUT=0.5 LEAD=0.5")
add("pf:s11:fixed pf:s12:fixed pf:s13:fixed", "S")
add("f1", "O", "S", "M", "A", "S HOLD=0.1", "S SAMPLES=24")
add("f1:p2 f1:p4", "S", "A")
add("f1:p4", "A L1=0 DEV=1.5 LATE=0.1")
add("jd", "O LONG=1", "S", "N")
add("of:s1", "O", "S")
add("rp:s1 rp:s2 rp:s3", "S", "N", "S EXDEF=0.3")
add("rp:s1:fixed rp:s2:fixed rp:s3:fixed", "S")
add("ms:s1 ms:s2", "O", "S", "M", "N", "A")
add("mf fr", "O", "M", "N", "A")
add("ab:s1 ab:s2 ab:s3 ob:s1 ob:s2", "O", "S")
add("jb jl js sb sr", "O", "S")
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
