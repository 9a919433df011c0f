// Everything that is text or a table. Each function draws one panel from the newest overview.

import { EVENT_TONES } from "./charts.js";
import { byId, clock, count, duration, element, size } from "./words.js";

const STATE_TONES = { queued: "grey", running: "blue", published: "green", failed: "red", cancelled: "amber" };

const fill = (id, children, otherwise) => byId(id).replaceChildren(...(children.length || !otherwise ? children : [otherwise]));
const row = (...cells) => element("tr", "", ...cells.map((cell) => element("td", "", cell)));
const faint = (text) => element("span", "faint", text);
const node = (name, tone, state, ...more) => element("div", `node ${tone}`, element("b", "", name), element("span", "", state), ...more);

function bar(tone, part, whole) {
  const filled = element("div", "");
  filled.style.width = `${whole ? (100 * part) / whole : 0}%`;
  return element("div", `bar ${tone}`, filled);
}

export function showHealth(tone, text) {
  Object.assign(byId("health"), { className: `chip ${tone}`, textContent: text });
}

export function drawCluster({ status, roster, viewer, scheduler, workers, datanodes }) {
  const degraded = status?.advice.length || status?.datanodes_dead || status?.members.length < roster.namenodes.length;
  if (!status?.writable) showHealth("red", status ? "writes are waiting" : "no namenode answers");
  else showHealth(degraded || !scheduler ? "amber" : "green", degraded || !scheduler ? "writable, degraded" : "healthy");
  byId("viewer").textContent = `viewing as ${viewer.name}`;
  fill("advice", (status?.advice ?? []).map((advice) => element("li", "", advice)));

  const replica = ({ name }) =>
    !status ? node(name, "grey", "unknown")
    : name === status.coordinator ? node(name, "violet", "coordinator")
    : status.members.includes(name) ? node(name, "green", "member")
    : node(name, "red", "out of the view");
  const arbiter = ({ name }) => (name === status?.arbiter ? node(name, "blue", "arbiter") : node(name, "grey", "not in use"));
  fill("view", [...roster.namenodes.map(replica), ...roster.arbiters.map(arbiter)]);

  const datanode = (it) => {
    const [tone, state] = !it.live ? ["red", "dead"] : it.draining ? ["amber", "draining"] : ["green", size(it.used_bytes)];
    return node(it.name, tone, state, bar(tone, it.live ? it.used_bytes : 0, it.used_bytes + it.free_bytes));
  };
  // Of hundreds only the first few are in sight, so those in trouble come first.
  const byName = (a, b) => a.name.localeCompare(b.name, "en", { numeric: true });
  const inOrder = (datanodes ?? []).toSorted((a, b) => a.live - b.live || b.draining - a.draining || byName(a, b));
  byId("datanode-count").textContent = datanodes ? `${inOrder.filter((it) => it.live).length} of ${inOrder.length} live` : "";
  fill("datanodes", inOrder.map(datanode), faint(datanodes ? "none yet" : "unknown"));

  const worker = (it) => node(it.name, "blue", `${it.busy_slots} of ${it.slots} busy`, bar("blue", it.busy_slots, it.slots));
  byId("scheduler").textContent = scheduler ? `scheduled by ${scheduler}` : "no scheduler is active";
  fill("workers", (workers ?? []).toSorted(byName).map(worker), faint(workers ? "none yet" : "unknown"));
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
      faint(setbacks ? `${count(setbacks)} undone` : ""), duration(Math.max(0, (job.ended_ms ?? now_ms) - job.submitted_ms)));
    return Object.assign(made, { className: job.id === chosen ? "chosen" : "", onclick: () => choose(job.id) });
  });
  byId("job-count").textContent = `${count(jobs_running)} running`;
  fill("jobs", rows, row(faint("none yet"), ""));
  rows.find((made) => made.firstChild.textContent === focused)?.querySelector("button").focus({ preventScroll: true });
}

export function describeAttempt(it) {
  const what = `${it.stage} ${it.task}, attempt ${it.attempt}${it.duplicate ? " (a duplicate)" : ""} on ${it.worker}`;
  return `${what}: ${it.outcome} after ${duration(it.duration_ms)}${it.reason && `: ${it.reason}`}\n${it.stderr}`;
}
