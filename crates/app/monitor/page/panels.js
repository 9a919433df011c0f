// Everything that is text or a table. Each function draws one panel from the newest overview.

import { EVENT_TONES } from "./charts.js";
import { byId, clock, count, duration, element, size } from "./words.js";

export const STATE_TONES = { queued: "grey", running: "blue", published: "green", failed: "red", cancelled: "amber" };
const SICKNESSES = {
  slow: "runs tasks several times as slowly as the other workers",
  disk_hangs: "has a scratch disk that does not answer",
  failing: "keeps interrupting the attempts of several users",
};
const WAITS = {
  no_such_worker: "no worker fits",
  queue_full: "its queue is full",
  priority: "a higher queue goes first",
  resources: "workers are busy",
  retry: "waits to retry",
};
const ADVICE_SHOWN = 8;
const DATANODES_SHOWN = 300;

export const fill = (id, children, otherwise) => byId(id).replaceChildren(...(children.length || !otherwise ? children : [otherwise]));
export const row = (...cells) => element("tr", "", ...cells.map((cell) => element("td", "", cell)));
export const faint = (text) => element("span", "faint", text);
const byName = (a, b) => a.name.localeCompare(b.name, "en", { numeric: true });
const machines = (number) => `${count(number)} machine${number === 1 ? "" : "s"}`;
const node = (name, tone, state, ...more) => element("div", `node ${tone}`, element("b", "", name), element("span", "", state), ...more);

export function bar(tone, part, whole) {
  const filled = element("div", "");
  filled.style.width = `${whole ? (100 * part) / whole : 0}%`;
  return element("div", `bar ${tone}`, filled);
}

export function showHealth(tone, text) {
  Object.assign(byId("health"), { className: `chip ${tone}`, textContent: text });
}

// A conflict or two are ordinary.
const isLosing = (job) => !job.ended_ms && job.conflicts_of_worst_task >= 3;

function adviceOn(job) {
  const detail = job.last_conflict ? `Last, ${job.last_conflict}` : `${job.user} or an administrator can see on which path.`;
  return `A task of ${job.user}'s job ${job.name} has lost ${job.conflicts_of_worst_task} conflicts. ${detail}`;
}

// A row for each rack, or for each machine.
function drawPlaces(id, datanodes, placeOf, describe) {
  const summarize = ([name, disks]) => {
    const sum = (of) => disks.reduce((total, it) => total + of(it), 0);
    const states = [
      ["red", sum((it) => !it.live && !it.in_maintenance), "dead"],
      ["amber", sum((it) => !!it.sickness), "sick"],
      ["blue", sum((it) => it.in_maintenance), "in maintenance"],
      ["amber", sum((it) => it.draining), "draining"],
      ["teal", sum((it) => it.fetching), "making copies"],
      ["green", disks.length, "live"],
    ];
    const rank = states.findIndex(([, number]) => number), [tone, number, state] = states[rank];
    const used = sum((it) => it.live * it.used_bytes), capacity = used + sum((it) => it.free_bytes);
    const scrubDays = Math.max(...disks.map((it) => it.scrub_age_ms ?? -1)) / 86.4e6;
    const cells = [
      name, faint(describe(disks)), element("span", `chip ${tone}`, `${number} of ${disks.length} ${state}`),
      bar(tone, used, capacity), `${size(used)} of ${size(capacity)}`, scrubDays < 0 ? "" : `scrub ${Math.floor(scrubDays)} d old`,
    ];
    return { name, rank: Math.min(rank, states.length - 2), cells };
  };
  const places = [...Map.groupBy(datanodes, placeOf)].map(summarize);
  places.sort((a, b) => a.rank - b.rank || byName(a, b));
  fill(id, places.slice(0, DATANODES_SHOWN).map(({ cells }) => row(...cells)), row(faint("none is known"), ""));
}

export function drawCluster({ status, roster, viewer, scheduler, workers, datanodes, gateways, jobs }) {
  const losing = jobs.filter(isLosing), sick = (workers ?? []).filter((it) => it.sickness);
  const degraded = status?.advice.length || status?.datanodes_dead || status?.members.length < roster.namenodes.length || sick.length;
  if (!status?.writable) showHealth("red", status ? "writes are waiting" : "no namenode answers");
  else if (status.lost_blocks) showHealth("red", `${count(status.lost_blocks)} blocks lost`);
  else if (degraded || !scheduler) showHealth("amber", "writable, degraded");
  else if (losing.length) showHealth("amber", "a task keeps losing conflicts");
  else showHealth("green", "healthy");
  byId("viewer").textContent = `viewing as ${viewer.name}`;
  const advice = [...(status?.advice ?? []), ...sick.map((it) => `${it.name} ${SICKNESSES[it.sickness]}.`), ...losing.map(adviceOn)];
  fill("advice", advice.slice(0, ADVICE_SHOWN).map((text) => element("li", "", text)));

  const replica = ({ name }) =>
    !status ? node(name, "grey", "unknown")
    : name === status.coordinator ? node(name, "violet", "coordinator")
    : status.members.includes(name) ? node(name, "green", "member")
    : node(name, "red", "out of the view");
  const arbiter = ({ name }) => (name === status?.arbiter ? node(name, "blue", "arbiter") : node(name, "grey", "not in use"));
  fill("view", [...roster.namenodes.map(replica), ...roster.arbiters.map(arbiter)]);

  const datanode = (it) => {
    const [tone, state] =
      it.in_maintenance ? ["blue", it.live ? "maintenance" : "away"]
      : !it.live ? ["red", "dead"]
      : it.sickness ? ["amber", it.sickness.replace("_", " ")]
      : it.disputed_rack ? ["amber", "names another rack"]
      : it.draining ? ["amber", "draining"]
      : ["green", size(it.used_bytes)];
    return node(it.name, tone, state, bar(tone, it.live ? it.used_bytes : 0, it.used_bytes + it.free_bytes));
  };
  // Of hundreds only the first few are in sight, so those in trouble come first.
  const inOrder = (datanodes ?? []).toSorted((a, b) => a.live - b.live || !a.sickness - !b.sickness || b.draining - a.draining || byName(a, b));
  byId("datanode-count").textContent = datanodes ? `${inOrder.filter((it) => it.live).length} of ${inOrder.length} live` : "";
  fill("datanodes", inOrder.slice(0, DATANODES_SHOWN).map(datanode), faint(datanodes ? "none yet" : "unknown"));
  drawPlaces("racks", inOrder, (it) => it.rack, (disks) => machines(new Set(disks.map((it) => it.host)).size));
  drawPlaces("hosts", inOrder, (it) => it.host, (disks) => disks[0].rack);
  const repair = [
    [status?.blocks_one_loss_from_lost, "blocks are one loss from lost"],
    [status?.under_replicated_blocks, "blocks are short"],
    [inOrder.filter((it) => it.fetching).length, "disks are making copies"],
  ];
  byId("repair-note").textContent = repair.filter(([number]) => number).map(([number, what]) => `${count(number)} ${what}`).join(", ");

  const worker = (it) => {
    const [tone, state] = it.sickness ? ["amber", it.sickness.replace("_", " ")] : ["blue", `${it.busy_slots} of ${it.slots} busy`];
    const counted = Object.entries(it.counted).map(([kind, all]) => element("span", "", `${it.busy_counted[kind] ?? 0} of ${all} ${kind}`));
    return node(it.name, tone, state, ...counted, bar(tone, it.busy_slots, it.slots));
  };
  byId("scheduler").textContent = scheduler ? `scheduled by ${scheduler}` : "no scheduler is active";
  fill("workers", (workers ?? []).toSorted((a, b) => !a.sickness - !b.sickness || byName(a, b)).map(worker), faint(workers ? "none yet" : "unknown"));

  const gateway = ({ name, live, announcement: it }) =>
    row(name, element("span", `chip ${live ? "green" : "red"}`, live ? "live" : "silent"), it.url, `${count(it.requests)} requests`,
      `${count(it.failures)} failed`, `${size(it.bytes_in)} in`, `${size(it.bytes_out)} out`);
  byId("gateway-panel").hidden = !gateways.length;
  fill("gateways", gateways.map(gateway));
}

export function drawTables({ transactions, space, events }) {
  fill("transactions", transactions.map((it) => row(faint(it.id), it.user, `open ${duration(it.age_ms)}`)), row(faint("none of yours is open"), ""));
  const bytes = space ? [
    ["live", space.live_bytes, `${count(space.files)} files, ${count(space.blocks)} blocks`],
    ["pinned", space.pinned_bytes, "for snapshots and transactions"],
    ["awaiting reclaim", space.awaiting_reclaim_bytes, "copies about to be deleted"],
    ["used", space.used_bytes, "all copies counted"],
    ["free", space.free_bytes, "on live datanodes"],
  ] : [];
  fill("space", bytes.map(([name, amount, note]) => row(name, size(amount), note)));
  const event = (it) => row(element("span", `dot ${EVENT_TONES[it.kind]}`, it.text), clock(it.at_ms));
  fill("events", events.toReversed().map(event), row(faint("no node has come or gone"), ""));
}

export function drawJobs({ jobs, jobs_running, now_ms }, chosen, choose) {
  const focused = document.activeElement.closest("#jobs button")?.textContent;
  const rows = jobs.map((job) => {
    const tone = STATE_TONES[job.state], { failed_attempts, interrupted_attempts } = job.counters;
    const setbacks = failed_attempts + interrupted_attempts;
    const made = row(
      element("button", "", job.name), faint(job.user), element("span", `chip ${tone}`, job.state),
      bar(tone, job.tasks_done, job.tasks), `${count(job.tasks_done)} / ${count(job.tasks)}`,
      faint(job.wait && !job.attempts_running ? WAITS[job.wait] : setbacks ? `${count(setbacks)} undone` : ""), duration(Math.max(0, (job.ended_ms ?? now_ms) - job.submitted_ms)));
    return Object.assign(made, { className: job.id === chosen ? "chosen" : "", title: job.queued_for ? `It waits for ${job.queued_for}.` : "", onclick: () => choose(job.id) });
  });
  byId("job-count").textContent = `${count(jobs_running)} running`;
  fill("jobs", rows, row(faint("none yet"), ""));
  rows.find((made) => made.firstChild.textContent === focused)?.querySelector("button").focus({ preventScroll: true });
}

export function describeAttempt(it) {
  const what = `${it.stage} ${it.task}, attempt ${it.attempt}${it.duplicate ? " (a duplicate)" : ""} on ${it.worker}`;
  const used = `queued ${duration(it.queued_ms)}, ${duration(it.cpu_ms)} of CPU, ${size(it.peak_memory_bytes)} of memory, ${size(it.moved_bytes)} read and written`;
  return `${what}: ${it.outcome} after ${duration(it.duration_ms)}${it.reason && `: ${it.reason}`}\n${it.outcome === "running" ? "" : `${used}\n`}${it.stderr}`;
}
