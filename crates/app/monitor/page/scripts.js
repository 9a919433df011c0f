// The table of batch scripts: a sample of them, with those that failed first.

import { faint, fill, row } from "./panels.js";
import { byId, count, duration, element } from "./words.js";

const TONES = { RUNNING: "blue", COMPLETING: "blue", PENDING: "grey", CANCELLED: "amber", COMPLETED: "green" };
const rank = (script) => Object.keys(TONES).indexOf(script.state);

function detail({ state, reason, message, exit, log }) {
  if (state in TONES) return reason ?? log ?? "";
  const why = message || (exit.signal ? `signal ${exit.signal}` : `exit ${exit.code}`);
  return log ? `${why}; see ${log}` : why;
}

export function drawScripts({ scripts, script_counts, now_ms }) {
  const rows = scripts.toSorted((a, b) => rank(a) - rank(b)).map((it) => row(
    `${it.id} ${it.name.slice(0, 60)}`, faint(it.user), faint(it.queue),
    element("span", `chip ${TONES[it.state] ?? "red"}`, it.state.toLowerCase().replaceAll("_", " ")),
    faint(`${it.cores} ${it.cores === 1 ? "core" : "cores"}${it.worker ? ` on ${it.worker}` : ""}`), faint(detail(it)),
    duration(Math.max(0, (it.ended_ms ?? now_ms) - it.since_ms))));
  byId("script-count").textContent = Object.entries(script_counts ?? {}).map(([state, number]) => `${count(number)} ${state}`).join(", ");
  fill("scripts", rows, row(faint("none lately"), ""));
}
