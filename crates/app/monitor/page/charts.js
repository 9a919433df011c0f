// Drawing on a canvas, and two kinds of picture: figures over time, and a job's attempts.

import { clock, count, duration, element } from "./words.js";

export const LEFT = 54, RIGHT = 6, BOTTOM = 18;
export const EVENT_TONES = { failover: "violet", loss: "red", recovery: "green" };
const OUTCOME_TONES = { committed: "green", running: "blue", failed: "red", interrupted: "amber", superseded: "grey" };

export const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

// Fills `box` with a legend, and a blank canvas whose horizontal axis is the time from `from` to `to`.
export function begin(box, legend, from, to) {
  if (!box.firstChild) box.append(element("div", "legend"), element("canvas", ""));
  const [heading, canvas] = box.children, { clientWidth: width, clientHeight: height } = canvas;
  heading.replaceChildren(...legend.map(([tone, value, label]) => element("span", `dot ${tone}`, element("b", "", value), label)));
  Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(pen, { font: "11px Inter, system-ui, sans-serif", textBaseline: "middle", lineJoin: "round" });
  const x = (ms) => LEFT + ((ms - from) / Math.max(to - from, 1)) * (width - LEFT - RIGHT);
  return { canvas, pen, x, right: width - RIGHT, bottom: height - BOTTOM };
}

export function write(pen, text, x, y, align, tone = "faint") {
  Object.assign(pen, { textAlign: align, fillStyle: colour(tone) });
  pen.fillText(text, x, y);
}

export function stroke(pen, points, tone, { width = 1, dash = [] } = {}) {
  Object.assign(pen, { strokeStyle: colour(tone), lineWidth: width });
  pen.setLineDash(dash);
  pen.beginPath();
  points.forEach(([x, y]) => pen.lineTo(x, y));
  pen.stroke();
}

export function timeAxis({ pen, x, right, bottom }, from, to, label) {
  const parts = right > 500 ? 4 : 2;
  for (let part = 0; part <= parts; part++) {
    const at = from + ((to - from) * part) / parts;
    write(pen, label(at), x(at), bottom + 11, part === 0 ? "left" : part === parts ? "right" : "center");
  }
}

// Dashed lines for events. With `labelled`, failovers are named, and then as many others as have room.
export function mark({ pen, x, right, bottom }, events, labelled) {
  const shown = events.filter((event) => x(event.at_ms) >= LEFT && x(event.at_ms) <= right);
  const failoversFirst = shown.toSorted((a, b) => (b.kind === "failover") - (a.kind === "failover"));
  const oneAMoment = [...Map.groupBy(failoversFirst, (event) => event.at_ms).values()].map(([first]) => first);
  for (const { at_ms, kind } of oneAMoment) {
    stroke(pen, [[x(at_ms), 0], [x(at_ms), bottom]], EVENT_TONES[kind], { width: kind === "failover" ? 1.5 : 0.8, dash: [3, 3] });
  }
  const rows = [[], []];
  for (const event of labelled ? oneAMoment : []) {
    const at = x(event.at_ms), tone = EVENT_TONES[event.kind], width = pen.measureText(event.text).width + 8;
    const start = at + width > right ? at - width : at;
    const row = rows.findIndex((taken) => taken.every(([a, b]) => start > b || start + width < a));
    if (row < 0) continue;
    rows[row].push([start, start + width]);
    pen.fillStyle = colour("card");
    pen.fillRect(start + 2, row * 14, width - 4, 14);
    write(pen, event.text, start + 4, 7 + row * 14, "left", tone);
  }
}

export const roundUp = (value) => [1, 1.2, 1.6, 2, 3, 4, 6, 8, 10].map((n) => n * 10 ** Math.floor(Math.log10(value))).find((n) => n >= value);

// Each series is {key, label, tone}. A sample that lacks a figure leaves a gap, and time without writes is shaded.
export function drawChart(box, { samples, events, from, to }, series, { format = count, labelled = false } = {}) {
  const latest = (key) => samples.at(-1)?.[key];
  const legend = series.map(({ key, label, tone }) => [tone, latest(key) == null ? "–" : format(latest(key)), label]);
  const frame = begin(box, legend, from, to), { pen, x, right, bottom } = frame;
  const most = roundUp(Math.max(4, ...series.flatMap(({ key }) => samples.map((sample) => sample[key] ?? 0))));
  const y = (value) => bottom - (value / most) * (bottom - (labelled ? 30 : 8));
  for (const value of [0, most / 2, most]) {
    stroke(pen, [[LEFT, y(value)], [right, y(value)]], "line");
    write(pen, value ? format(value) : "0", LEFT - 8, y(value), "right");
  }
  timeAxis(frame, from, to, clock);
  pen.fillStyle = `${colour("red")}22`;
  samples.forEach((sample, at) => {
    const since = x(samples[at - 1]?.at_ms ?? sample.at_ms);
    if (!sample.writable) pen.fillRect(since, 0, x(sample.at_ms) - since, bottom);
  });
  for (const { key, tone } of series.toReversed()) {
    const runs = [[]];
    samples.forEach((it) => (it[key] == null ? runs.push([]) : runs.at(-1).push([x(it.at_ms), y(it[key])])));
    for (const run of runs.filter((run) => run.length)) {
      if (run.length === 1) run.unshift([run[0][0] - 2, run[0][1]]);
      stroke(pen, run, tone, { width: 1.6 });
      pen.lineTo(run.at(-1)[0], bottom);
      pen.lineTo(run[0][0], bottom);
      pen.fillStyle = `${colour(tone)}1c`;
      pen.fill();
    }
  }
  mark(frame, events, labelled);
}

// One band for each worker, in which attempts that overlap take separate lanes. `point` is told of the one under the mouse.
export function drawTimeline(box, job, attempts, { events, to: now }, point) {
  const end = (attempt) => attempt.started_ms + attempt.duration_ms;
  const from = job.submitted_ms, to = attempts.reduce((last, it) => Math.max(last, end(it)), job.ended_ms ?? now);
  const byOutcome = Map.groupBy(attempts, (attempt) => attempt.outcome);
  const legend = Object.entries(OUTCOME_TONES).map(([outcome, tone]) => [tone, count(byOutcome.get(outcome)?.length ?? 0), outcome]);
  const frame = begin(box, legend, from, to), { canvas, pen, x, right, bottom } = frame;
  timeAxis(frame, from, to, (at) => (at > from ? duration(at - from) : "submitted"));

  const bands = [...Map.groupBy(attempts, (attempt) => attempt.worker)].sort().map(([worker, its]) => {
    const laneEnds = [];
    const placed = its.map((attempt) => {
      const free = laneEnds.findIndex((busyUntil) => busyUntil <= attempt.started_ms), lane = free < 0 ? laneEnds.length : free;
      laneEnds[lane] = end(attempt);
      return { attempt, lane };
    });
    return { worker, placed, lanes: laneEnds.length + 1 };
  });
  const laneHeight = Math.min(22, bottom / bands.reduce((sum, band) => sum + band.lanes, 0)), bars = [];
  let top = 0;
  for (const { worker, placed, lanes } of bands) {
    if (lanes * laneHeight >= 11) write(pen, worker, LEFT - 8, top + (lanes * laneHeight) / 2, "right");
    for (const { attempt, lane } of placed) {
      const left = x(attempt.started_ms);
      const rect = [left, top + (lane + 0.5) * laneHeight, Math.max(2, x(end(attempt)) - left - 1), laneHeight * 0.8];
      pen.fillStyle = colour(OUTCOME_TONES[attempt.outcome]) + (attempt.stage === "reduce" ? "90" : "");
      pen.fillRect(...rect);
      bars.push({ attempt, rect });
    }
    top += lanes * laneHeight;
    stroke(pen, [[LEFT, top], [right, top]], "line");
  }
  mark(frame, events, false);
  canvas.onmousemove = canvas.onclick = ({ offsetX, offsetY, type }) => {
    const under = bars.find(({ rect: [x, y, w, h] }) => offsetX >= x - 1 && offsetX <= x + w + 1 && offsetY >= y && offsetY <= y + h);
    if (under) point(under.attempt, type === "click");
  };
}
