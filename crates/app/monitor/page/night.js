// The night as a whole: all jobs on one timeline, who held the slots, and where the time went.

import { BOTTOM, LEFT, begin, colour, mark, roundUp, stroke, timeAxis, write } from "./charts.js";
import { STATE_TONES, bar, faint, fill, row } from "./panels.js";
import { byId, clock, count, duration, element, size } from "./words.js";

const USER_TONES = ["blue", "green", "violet", "amber", "pink", "teal"];
const CAUSES = {
  failures: "tasks that failed",
  memory: "out of memory",
  conflicts: "conflicts",
  superseded: "duplicates, preemption, ended jobs",
  workers: "lost or sick workers",
  filesystem: "filesystem out of reach",
};

const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const percent = (part, whole) => `${Math.round(whole ? (100 * part) / whole : 0)}%`;
const wasted = (usage) => sum(Object.values(usage.wasted_slot_ms));
const meanWait = (usage) => duration(usage.queued_ms / Math.max(usage.attempts, 1));

export function drawNight(night, events, chosen, choose) {
  drawTotals(night);
  drawJobTimeline(night, events, chosen, choose);
  const names = [...new Set(night.occupancy.flatMap((sample) => Object.keys(sample.users)))].sort();
  const users = names.filter((name) => name).map((name, at) => ({ name, tone: USER_TONES[at] }));
  if (names.includes("")) users.push({ name: "", tone: "grey" });
  fill("user-legend", users.map(({ name, tone }) => element("span", `dot ${tone}`, name || "others")));
  drawStack(byId("slots"), night, events, users, "slots", "slots held", count);
  drawStack(byId("waiting"), night, events, users, "tasks_waiting", "tasks waiting for a slot", count);
  drawStack(byId("memory"), night, events, users, "memory_bytes", "of memory reserved", size);
  drawUsers(night);
  drawWaste(night);
}

function drawTotals({ total }) {
  const tile = (value, label) => element("div", "", element("b", "", value), label);
  fill("totals", [
    tile(count(total.jobs), `jobs of ${count(total.tasks)} tasks`),
    tile(count(total.scripts), "batch scripts"),
    tile(duration(total.slot_ms), `of slots, ${percent(total.cpu_ms, total.slot_ms)} of it on a CPU`),
    tile(meanWait(total), "queued, for each attempt"),
    tile(percent(wasted(total), total.slot_ms), "of slot time wasted"),
    tile(size(total.moved_bytes), "read and written by tasks"),
    tile(size(total.shuffle_bytes), "shuffled"),
    tile(size(total.output_bytes), "of output"),
  ]);
}

function describeScript({ script, name, user, scripts, submitted_ms, started_ms, slot_ms }) {
  return `Batch job ${script}, ${name} of ${user}: ${duration(Math.max(0, started_ms - submitted_ms))} until it started. ` +
    `${scripts === 1 ? "It" : `${count(scripts)} of its tasks`} held slots for ${duration(slot_ms)}.`;
}

function describeJob(job, now) {
  if (job.script) return describeScript(job);
  const end = job.ended_ms ?? now, usage = { ...job.counters, attempts: job.attempts - job.attempts_running };
  return `${job.name} of ${job.user}: ${job.state}, ${duration(Math.max(0, end - job.submitted_ms))} in all, ` +
    `${duration(Math.max(0, (job.started_ms ?? end) - job.submitted_ms))} until it started. ` +
    `${count(job.attempts)} attempts at ${count(job.tasks)} tasks were queued for ${meanWait(usage)} each, ` +
    `held slots for ${duration(usage.slot_ms)}, and wasted ${percent(wasted(job), usage.slot_ms)} of that.`;
}

// One band for each user, in which jobs and scripts that overlap take separate lanes. A job is grey until its first attempt.
function drawJobTimeline(night, events, chosen, choose) {
  const { total, from_ms: from, now_ms: now } = night, jobs = [...night.jobs, ...night.scripts];
  const byState = Map.groupBy(jobs, (job) => job.state);
  const legend = Object.entries(STATE_TONES).map(([state, tone]) => [tone, count(byState.get(state)?.length ?? 0), state === "published" ? "succeeded" : state]);
  const frame = begin(byId("job-timeline"), legend, from, now), { canvas, pen, x, right, bottom } = frame;
  timeAxis(frame, from, now, clock);
  const isCut = night.jobs.length < total.jobs || sum(night.scripts.map((bar) => bar.scripts)) < total.scripts;
  byId("night-note").textContent = isCut ? `the ${count(jobs.length)} largest jobs and scripts are drawn` : "";

  const inOrder = jobs.toSorted((a, b) => a.submitted_ms - b.submitted_ms);
  const bands = [...Map.groupBy(inOrder, (job) => job.user)].sort().map(([user, its]) => {
    const laneEnds = [];
    const placed = its.map((job) => {
      const free = laneEnds.findIndex((busyUntil) => busyUntil <= job.submitted_ms), lane = free < 0 ? laneEnds.length : free;
      laneEnds[lane] = job.ended_ms ?? Infinity;
      return { job, lane };
    });
    return { user, placed, lanes: laneEnds.length + 0.5 };
  });
  const laneHeight = Math.min(20, bottom / sum(bands.map((band) => band.lanes))), bars = [];
  let top = 0;
  for (const { user, placed, lanes } of bands) {
    if (lanes * laneHeight >= 10) write(pen, user.slice(0, 8), LEFT - 6, top + (lanes * laneHeight) / 2, "right");
    for (const { job, lane } of placed) {
      const end = job.ended_ms ?? now, y = top + (lane + 0.35) * laneHeight, height = laneHeight * 0.8;
      const [left, started, ended] = [job.submitted_ms, job.started_ms ?? end, end].map((at) => x(Math.max(from, at)));
      pen.fillStyle = `${colour("grey")}88`;
      pen.fillRect(left, y, started - left, height);
      pen.fillStyle = colour(STATE_TONES[job.state]);
      pen.fillRect(started, y, Math.max(2, ended - started - 1), height);
      if (height >= 10 && pen.measureText(job.name).width + 8 < ended - started) write(pen, job.name, started + 4, y + height / 2 + 1, "left", "page");
      if (job.id && job.id === chosen) stroke(pen, [[left, y + height + 1], [Math.max(left + 2, ended), y + height + 1]], "text", { width: 1.5 });
      bars.push({ job, rect: [left, y, Math.max(2, ended - left), height] });
    }
    top += lanes * laneHeight;
    stroke(pen, [[LEFT, top], [right, top]], "line");
  }
  mark(frame, events, false);
  const under = ({ offsetX, offsetY }) => bars.find(({ rect: [x, y, w, h] }) => offsetX >= x - 1 && offsetX <= x + w + 1 && offsetY >= y && offsetY <= y + h)?.job;
  canvas.onmousemove = (mouse) => under(mouse) && (byId("job-note").textContent = describeJob(under(mouse), now));
  canvas.onclick = (mouse) => under(mouse)?.id && choose(under(mouse).id);
}

// Each user's part of one figure, stacked. What the workers have of it in all is a dashed line.
function drawStack(box, { occupancy, from_ms: from, now_ms: now }, events, users, key, label, format) {
  const upTo = (sample, end) => sum(users.slice(0, end).map(({ name }) => sample.users[name]?.[key] ?? 0));
  const latest = occupancy.at(-1);
  const frame = begin(box, [["grey", latest ? format(upTo(latest)) : "–", label]], from, now), { pen, x, right, bottom } = frame;
  const highest = Math.max(4, ...occupancy.map((sample) => Math.max(upTo(sample), sample[key] ?? 0)));
  const most = key === "memory_bytes" ? highest : roundUp(highest), y = (value) => bottom - (value / most) * (bottom - BOTTOM / 2);
  for (const value of [0, most / 2, most]) {
    stroke(pen, [[LEFT, y(value)], [right, y(value)]], "line");
    write(pen, value ? format(value) : "0", LEFT - 6, y(value), "right");
  }
  timeAxis(frame, from, now, clock);
  users.forEach(({ tone }, at) => {
    pen.beginPath();
    occupancy.forEach((sample) => pen.lineTo(x(sample.at_ms), y(upTo(sample, at + 1))));
    occupancy.toReversed().forEach((sample) => pen.lineTo(x(sample.at_ms), y(upTo(sample, at))));
    pen.fillStyle = `${colour(tone)}d0`;
    pen.fill();
  });
  if (latest?.[key]) stroke(pen, occupancy.map((sample) => [x(sample.at_ms), y(sample[key])]), "text", { dash: [2, 3] });
  mark(frame, events, false);
}

function drawUsers({ users, total }) {
  const headings = ["user", "jobs", "scripts", "slot time", "", "on a CPU", "queued each", "read and written", "peak memory", "wasted"];
  const rows = Object.entries(users).sort(([, a], [, b]) => b.slot_ms - a.slot_ms).map(([name, it]) => row(
    name, count(it.jobs), count(it.scripts), duration(it.slot_ms), bar("blue", it.slot_ms, total.slot_ms), percent(it.cpu_ms, it.slot_ms),
    meanWait(it), size(it.moved_bytes), size(it.peak_memory_bytes), percent(wasted(it), it.slot_ms)));
  fill("users", [row(...headings.map(faint)), ...rows]);
}

function drawWaste({ total }) {
  const causes = Object.entries(total.wasted_slot_ms).sort(([, a], [, b]) => b - a);
  fill("waste", causes.map(([cause, ms]) => row(CAUSES[cause], bar("amber", ms, wasted(total)), duration(ms))));
}
