// The queues, a job's failed attempts, and the log of one attempt.

import { bar, describeAttempt, faint, fill, row } from "./panels.js";
import { byId, count, element, size } from "./words.js";

const FAILURES_SHOWN = 50;

export function drawQueues({ queues, workers }) {
  const slots = (workers ?? []).reduce((sum, worker) => sum + worker.slots, 0);
  const headings = ["queue", "priority", "weight", "for", "cores", "", "recently", "waiting"];
  const rows = (queues ?? []).map(({ name, settings: it, slots: held, recent_slots, tasks_waiting }) => row(
    name, `${it.priority}${it.preempts ? ", preempts" : ""}`, count(it.weight), it.group ?? faint("all"),
    `${count(held)}${it.cores_max === null ? "" : ` of ${count(it.cores_max)}`}`, bar("blue", held, Math.min(it.cores_max ?? slots, slots)),
    count(recent_slots), count(tasks_waiting)));
  fill("queues", rows.length ? [row(...headings.map(faint)), ...rows] : [], row(faint("unknown"), ""));
}

// The buttons are made again only if they differ, so that one keeps the focus.
export function drawFailures(job, attempts, open) {
  const failed = attempts.filter((it) => it.outcome === "failed").slice(-FAILURES_SHOWN).reverse();
  const labels = failed.map((it) => `${it.stage} ${it.task}, attempt ${it.attempt}`), key = [job.id, ...labels].join();
  if (byId("failures").dataset.key === key) return;
  byId("failures").dataset.key = key;
  fill("failures", failed.map((it, at) => Object.assign(element("button", "chip red", labels[at]), { onclick: () => open(it) })));
}

// `files` is what the attempt has kept. With none, all of its stderr is in its own report.
export function showLog(job, attempt, files, refusal) {
  const file = ({ name, bytes, left_out_bytes, text }) => [
    element("h2", "", name, element("small", "", left_out_bytes ? `the end of ${size(bytes)}; pactfs job logs has all of it` : size(bytes))),
    element("pre", "", text),
  ];
  const report = describeAttempt(files.length ? { ...attempt, stderr: "" } : attempt);
  fill("log-text", [element("h2", "", job.name, element("small", "", refusal ?? "")), element("pre", "", report), ...files.flatMap(file)]);
  byId("log").showModal();
  for (const text of byId("log").querySelectorAll("pre")) text.scrollTop = text.scrollHeight;
}
