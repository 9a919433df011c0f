#!/usr/bin/env python3
"""Runs `pactfs bench night`, and says where its seconds went: processors, disk and slots, second by second.

usage: night-account.py PROGRAM [FLAGS OF THE NIGHT]. It counts the whole machine, so run nothing beside it.
"""
import collections, json, os, re, subprocess, sys, tempfile, threading, time


def machine():
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, open("/proc/stat").readline().split()[1:9])
    written_kib = int(re.search(r"pgpgout (\d+)", open("/proc/vmstat").read())[1])
    ticks = dict(user=user + nice, system=system + irq + softirq, idle=idle + iowait, steal=steal)
    return {name: count / 100 for name, count in ticks.items()} | dict(mib=written_kib / 1024)


def nodes():
    """The CPU seconds of each node's process, by its role and id."""
    found = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            words, stat = open(f"/proc/{pid}/cmdline").read().split("\0"), open(f"/proc/{pid}/stat").read()
        except OSError:
            continue
        for role in {"worker", "datanode", "namenode", "scheduler", "pactfs-warden", "bench"} & set(words[:2]):
            found[role, pid] = sum(map(int, stat.rpartition(")")[2].split()[11:13])) / 100
    return found


def watch(ended, readings, cpu):
    before = nodes()
    readings.append(machine())
    start, is_over = time.monotonic(), False
    while not is_over:
        is_over = ended.wait(start + len(readings) - time.monotonic())
        readings.append(machine())
        cpu.update({node: seconds - before.get(node, 0) for node, seconds in nodes().items()})


timeline, ended, readings, cpu, faults = tempfile.NamedTemporaryFile("r"), threading.Event(), [], {}, []
command = [sys.argv[1], "bench", "night", "--json", "--timeline", timeline.name, *sys.argv[2:]]
night = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
for line in night.stderr:
    if line.startswith("running"):
        threading.Thread(target=watch, args=(ended, readings, cpu), daemon=True).start()
    elif line.startswith("the last output"):
        ended.set()
    elif re.match(r" *[\d.]+ s ", line):
        faults.append(line.split()[0])
if night.wait():
    sys.exit(line)
report, attempts = json.load(night.stdout), [json.loads(line) for line in timeline]

for name in readings[0]:
    steps = [later[name] - earlier[name] for earlier, later in zip(readings, readings[1:])]
    print(f"{name} {sum(steps):.0f}:", *(f"{step:.0f}" for step in steps))
roles = collections.Counter()
for (role, _), seconds in cpu.items():
    roles[role] += seconds
print("cpu:", *(f"{role} {seconds:.0f}" for role, seconds in roles.most_common()), "| faults at", *faults)
start, kinds = min(attempt["started_ms"] for attempt in attempts), collections.defaultdict(list)
for attempt in attempts:
    kinds[re.match("[a-z]+", attempt["job"])[0] + " " + attempt["stage"]].append(attempt)
for kind, alike in sorted(kinds.items()):
    open_s, cpu_s = (sum(attempt[field] for attempt in alike) / 1000 for field in ("duration_ms", "cpu_ms"))
    end = max(attempt["started_ms"] + attempt["duration_ms"] for attempt in alike) - start
    print(f"{kind}: {len(alike)} attempts, open {open_s:.0f} s, cpu {cpu_s:.0f} s, last at {end / 1000:.1f}")
shown = "task_cpu_s recomputed_maps commit_p99_ms longest_stall_s analyst_p99_ms small_job_p99_s seconds".split()
print(*(f"{name}={report[name]:.2f}" for name in shown))
