// Polls for the overview, for the night and for one job's attempts, and has them drawn.

import { drawChart, drawTimeline } from "./charts.js";
import { drawNight } from "./night.js";
import { describeAttempt, drawCluster, drawJobs, drawTables, showHealth } from "./panels.js";
import { drawScripts } from "./scripts.js";
import { byId, duration } from "./words.js";
import { drawFailures, drawQueues, showLog } from "./work.js";

const POLL_MS = 1000, NIGHT_POLL_MS = 2000, PATIENCE_MS = 10_000, KEPT_MS = 3_600_000;
const main = document.querySelector("main");

let overview, night, samples = [];
// The job whose attempts are shown, the attempt described beneath them, and what was last fetched for that job.
let chosen, pointed, timeline;

// The pass comes in the link's fragment, which no request or log repeats, and at once leaves the address bar.
function takePass() {
  if (location.hash.length > 1) sessionStorage.setItem("pass", location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}

async function ask(path) {
  const pass = sessionStorage.getItem("pass");
  const response = await fetch(path, { headers: pass ? { authorization: `Bearer ${pass}` } : {}, signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response.json();
}

function period() {
  const to = overview.now_ms, earliest = to - byId("span").value * 1000;
  const shown = samples.filter((sample) => sample.at_ms >= earliest);
  return { samples: shown, events: overview.events, from: shown[0]?.at_ms ?? earliest, to };
}

function draw() {
  if (!overview) return;
  const shown = period();
  drawCluster(overview);
  drawTables(overview);
  drawQueues(overview);
  drawJobs(overview, chosen, choose);
  drawScripts(overview);
  if (night) drawNight(night, overview.events, chosen, choose);
  drawChart(byId("rate"), shown, [
    { key: "commits_per_s", label: "committed", tone: "blue" },
    { key: "conflicts_per_s", label: "conflicts", tone: "amber" },
  ], { labelled: true });
  drawChart(byId("latency"), shown, [
    { key: "p50_us", label: "median", tone: "green" },
    { key: "p99_us", label: "99th percentile", tone: "amber" },
  ], { labelled: true, format: (us) => duration(us / 1000) });
  drawChart(byId("open"), shown, [
    { key: "open_transactions", label: "open", tone: "blue" },
    { key: "in_doubt_batches", label: "batches in doubt", tone: "amber" },
  ]);
  drawChart(byId("repair"), shown, [
    { key: "under_replicated_blocks", label: "blocks short of copies", tone: "blue" },
    { key: "blocks_one_loss_from_lost", label: "one loss from lost", tone: "amber" },
    { key: "lost_blocks", label: "lost", tone: "red" },
  ]);
  if (!timeline) return;
  const { job, attempts, refusal } = timeline;
  const note = () => {
    const attempt = pointed ?? attempts.findLast((it) => it.outcome === "failed" || it.cause === "conflict");
    byId("attempt").textContent = refusal ?? (!pointed && (job.error ?? job.warning ?? (job.queued_for && `It waits for ${job.queued_for}.`)) || (attempt ? describeAttempt(attempt) : "Point at an attempt to read about it, and click for its log."));
  };
  byId("job-name").textContent = `of ${job.name}${job.stages.some((it) => it.stage === "reduce") ? "; reduces are darker" : ""}`;
  drawTimeline(byId("timeline"), job, attempts, shown, (attempt, isClicked) => { pointed = attempt; note(); if (isClicked) openLog(job, attempt); });
  drawFailures(job, attempts, (attempt) => openLog(job, attempt));
  note();
}

function choose(id) {
  [chosen, pointed] = [id, undefined];
  fetchAttempts().then(draw);
}

const hex = (text) => Array.from(new TextEncoder().encode(text), (byte) => byte.toString(16).padStart(2, "0")).join("");
const naming = (job) => `job=${hex(job.name)}&user=${hex(job.user)}`;

async function openLog(job, attempt) {
  try {
    showLog(job, attempt, attempt.log ? await ask(`api/log?${naming(job)}&log=${attempt.log}`) : []);
  } catch (error) {
    showLog(job, attempt, [], error.message);
  }
}

async function fetchAttempts() {
  const { jobs, viewer } = overview;
  chosen ??= jobs.find((job) => viewer.superuser || job.user === viewer.name)?.id;
  const job = [...jobs, ...(night?.jobs ?? [])].find((job) => job.id === chosen);
  if (!job || (job.ended_ms && timeline?.job.id === job.id && timeline.job.ended_ms === job.ended_ms && !timeline.refusal)) return;
  const answer = await ask(`api/attempts?${naming(job)}`).then((attempts) => ({ attempts }), (error) => ({ attempts: [], refusal: error.message }));
  if (job.id === chosen) timeline = { job, ...answer };
}

// If that fails, so will the next overview, which says why.
async function fetchNight() {
  night = await ask(`api/night?span=${byId("night-span").value * 1000}`).catch(() => night);
}

async function poll() {
  try {
    overview = await ask(`api/overview?after=${samples.at(-1)?.at_ms ?? 0}`);
    samples = [...samples, ...overview.samples].filter((sample) => sample.at_ms > overview.now_ms - KEPT_MS);
  } catch (error) {
    const refused = error.status === 401 || error.status === 403;
    showHealth(refused ? "grey" : "red", refused ? "locked" : "this scheduler does not answer");
    main.className = "stale";
    if (refused) [main.hidden, byId("gate").hidden, byId("refusal").textContent] = [true, false, error.message];
    return;
  }
  [main.hidden, main.className, byId("gate").hidden] = [false, "", true];
  draw();
  await Promise.all([fetchAttempts(), overview.now_ms - night?.now_ms < NIGHT_POLL_MS || fetchNight()]);
  draw();
}

takePass();
addEventListener("hashchange", () => { takePass(); location.reload(); });
addEventListener("resize", draw);
byId("span").onchange = draw;
byId("night-span").onchange = () => fetchNight().then(draw);
for (;;) {
  if (!document.hidden) await poll();
  await new Promise((wake) => setTimeout(wake, POLL_MS));
}
