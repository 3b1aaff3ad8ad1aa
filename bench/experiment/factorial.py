"""Runs shortened festivals with a random half of the changes each, and prints one row a run."""
import json, os, random, re, subprocess, sys, time, tomllib
from concurrent.futures import ThreadPoolExecutor

FACTORS = ["HOP=0.6", "PR=0.3", "RD=7", "MISS=10", "BRD=8", "ARM=0.25", "AHOP=0.1", "RG=10 REN=0.25 FULL=0.97", "KEEP=0.45", "MS=1.5", "HB=0", "POW=1", "PR=0 MS=4"]
F_FACTOR_COUNT = 10

def format_value(v):
    if isinstance(v, dict): return "{" + ", ".join(f"{k} = {format_value(x)}" for k, x in v.items()) + "}"
    if isinstance(v, list): return "[" + ", ".join(map(format_value, v)) + "]"
    return json.dumps(v)

def write_scenarios(directory):
    for name, source in (("F", "festival-full"), ("L", "festival-large")):
        s = tomllib.load(open(f"scenarios/{source}.toml", "rb"))
        s["audience"] = [a for a in s["audience"] if "watch" in a]
        s["duration_s"] = 70 if name == "F" else 92
        for a in s["audience"]:
            a["start_s"] = [72, 75] if a["name"] == "goal" else [10, 30] if name == "F" else [10, 40]
        for c in s["clips"]:
            if c["name"].endswith("goal"): c["publish_at_s"] = 70
            elif name == "L": c["count"] = 40
        open(f"{directory}/{name}.toml", "w").write("".join(f"{k} = {format_value(v)}\n" for k, v in s.items()))

def run_job(job):
    name, seed, mask = job
    if time.time() > started_at + float(sys.argv[2]): return
    env = dict(os.environ)
    for index, factor in enumerate(FACTORS):
        if mask >> index & 1: env.update(("X_" + f).split("=") for f in factor.split())
    output = f"{directory}/{name}{seed}-{mask}"
    begin = time.time()
    try:
        subprocess.run(["build/bin/ridgecast", "simulate", f"{directory}/{name}.toml", "--seed", str(seed), "--skip-audit", "--threads", "2" if name == "F" else "8", "-o", output], env=env, capture_output=True, timeout=started_at + float(sys.argv[3]) - begin)
        s = json.load(open(output + "/summary.json"))
        print(name, seed, mask, round(1e4 * (1 - s["good_session_ratio"])), round(s["played_kbps"]["mean"]), round(s["worst_feed_kbps"]), round(10 * s["layer_switches_per_min"]["mean"]), s["herd_swing_count"], round(time.time() - begin), flush=True)
    except Exception as error:
        print(name, seed, mask, type(error).__name__[:7], flush=True)
    subprocess.run(["rm", "-rf", output])

directory = sys.argv[1]
os.makedirs(directory, exist_ok=True)
write_scenarios(directory)
batch = len([f for f in os.listdir(directory) if f.startswith("batch")])
open(f"{directory}/batch{batch}", "w")
generator = random.Random(batch)
jobs = []
for pair in range(24):
    mask = 0 if pair == 0 else generator.getrandbits(F_FACTOR_COUNT)
    jobs += [("F", 11 + 2 * batch + pair // 8 % 2, m) for m in (mask, mask ^ (1 << F_FACTOR_COUNT) - 1)]
if batch > 0:
    masks = (0, 30, 512, 542) if batch == 1 else (543, 542 + 1024, 542 + 2048, 542 + 4096)
    jobs = [("L", 1, m) for m in masks]
started_at = time.time()
list(ThreadPoolExecutor(16).map(run_job, jobs[:32]))
