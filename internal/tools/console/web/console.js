// Draws view.json once a second. Text from nodes only ever becomes text nodes.
import { plot } from "./plot.js";

const inStepBlocks = 50; // a heartbeat can be this old

const $ = (id) => document.getElementById(id);
const count = (n) => Math.round(n).toLocaleString("en");
const some = (n, thing) => `${count(n)} ${thing}${n === 1 ? "" : "s"}`;
const ms = (wait) => (wait ? `${wait.toFixed(1)} ms` : "–");

function h(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

const list = (items) => items.length > 0 && h("ul", "", items.map((item) => h("li", "", item)));
const table = (heads, rows) => h("table", "", h("tr", "", heads.map((head) => h("th", "", head))), rows);

function verdict(s) {
  const slack = s.tolerates > 0 ? `It can take ${some(s.tolerates, "more failure")}.`
    : s.tolerates === 0 ? "One more failure may stop the log." : "";
  if (s.fork) return ["bad", "The log has forked.", "Nodes that know of it serve no appends or reads."];
  if (!s.fresh) return ["bad", "No quorum.", "Appends are waiting."];
  if (!s.healthy) return ["warn", s.working ? "Busy with routine work." : "Not healthy.", slack];
  return [s.problems.length > 0 ? "warn" : "good", "Healthy.", slack];
}

function showHealth(tone, word, sentence, problems = [], advice = []) {
  $("health").className = tone;
  $("health").replaceChildren(h("h2", "", h("b", "", word), " ", h("span", "", sentence)), list(problems) || "",
    ...advice.map((line) => h("p", "advice", line)));
}

function showFigures({ status: s, samples }) {
  const last = samples.at(-1);
  $("figures").replaceChildren(...[
    ["Entries", count(s.next_position)], ["Appends a second", last ? count(last.rate) : "–"],
    ["Median wait", ms(last?.p50)], ["99th percentile", ms(last?.p99)], ["Leader", s.leader || "none"], ["Round", s.round],
    ...(s.archive ? [["Archive's lag", `${s.archive.lag_s.toFixed(1)} s`]] : []),
  ].map(([name, value]) => h("div", "", h("dt", "", name), h("dd", "", value))));
}

function rolesOf(s, m) {
  return Object.entries({
    leader: m.name === s.leader, acceptor: s.acceptors.includes(m.name), matchmaker: s.matchmakers.includes(m.name),
    replica: m.replica, light: m.light, gateway: m.gateway_only && !m.light, spare: s.spares.includes(m.name), barred: m.barred, [m.standing]: m.standing !== "serving",
  }).filter(([, has]) => has).map(([role]) => h("span", `role ${role}`, role));
}

function condition(s, m) {
  if (m.standing === "released") return ["", m.successor ? `replaced by ${m.successor}` : "gone"];
  if (s.fresh && m.replica && !s.acceptors.includes(m.name) && !s.matchmakers.includes(m.name)) {
    return s.silent_replicas.includes(m.name) ? ["bad", "not following"] : ["good", "following"];
  }
  if (s.fresh && m.gateway_only) return s.silent_replicas.includes(m.name) ? ["bad", "down"] : ["good", "up"];
  if (!m.heartbeat && (s.node !== s.leader || m.gateway_only || m.replica)) return ["", "unknown"];
  if (!m.heartbeat?.alive) return m.heard && !m.heard.by ? ["bad", "up, but not heard"] : ["bad", "down"];
  if (s.spares.includes(m.name)) return ["good", "idle"];
  if (m.heartbeat.stuck) return ["bad", "stuck"];
  if (!m.heartbeat.current) return ["warn", "restarted"];
  return m.heartbeat.lag > inStepBlocks ? ["warn", some(m.heartbeat.lag, "block")] : ["good", "in step"];
}

function showMembers(s) {
  const shownReleased = 4;
  const released = s.members.filter((m) => m.standing === "released").slice(-shownReleased);
  const sites = Map.groupBy(s.members.filter((m) => m.standing !== "released").concat(released), (m) => m.site || m.hospital);
  const rows = [...sites].flatMap(([site, members]) => members.map((m, i) => {
    const [tone, lag] = condition(s, m);
    return h("tr", "", h("td", "faint", i === 0 && site), h("td", `name ${tone}`, m.name), h("td", "roles", rolesOf(s, m)),
      h("td", "faint version", m.version), h("td", tone === "good" ? "" : tone, lag));
  }));
  $("members").replaceChildren(table(["Site", "Node", "Roles", "Version", "Lag"], rows));
}

function probeCell(p, lastOnly) {
  if (!p) return h("td", "faint", "–");
  const share = !lastOnly && p.made > 0 && `${Math.floor((1000 * (p.made - p.failed)) / p.made) / 10}% of ${count(p.made)}, `;
  return h("td", p.failing ? "failure" : "", share, p.failing ? `failing at ${some(p.failing, "node")}` : ms(p.last));
}

function showHospitals({ status: s, hospitals }) {
  const rows = (hospitals ?? []).map((row) => {
    const [tone, word] = s.unserved?.includes(row.name) ? ["bad", "no node"] : row.asked === 0 ? ["", "not asked"]
      : [row.answering === 0 ? "bad" : row.answering < row.asked || Object.values(row.probes).some((p) => p.failing) ? "warn" : "good", `${row.answering} of ${row.nodes} answer`];
    return h("tr", "", h("td", `name ${tone}`, row.name), probeCell(row.probes.append), probeCell(row.probes.lookup),
      h("td", "", ms(row.p99.pack)), h("td", "", ms(row.p99.flight)), probeCell(row.probes.feed, true), h("td", tone, word));
  });
  $("hospitals").replaceChildren(table(["Hospital", "Appends that worked, and the last", "Fresh lookups", "Packing, p99", "In flight, p99", "Feed's lag", "Nodes"], rows));
}

function bar(s, className, from, through) {
  const element = h("div", className), percent = (blocks) => `${(100 * Math.max(0, blocks)) / Math.max(1, s.height)}%`;
  element.style.left = percent(from - 1);
  element.style.width = percent(through - from + 1);
  return element;
}

function showCopies(s) {
  const keepers = s.members.filter((m) => s.acceptors.includes(m.name) || m.standing === "leaving");
  const known = s.node === s.leader;
  const rows = keepers.map(({ name, heartbeat: p }) => {
    const [tone, word] = !known ? ["", "unknown"] : !p?.alive ? ["bad", "down"] : p.whole ? ["good", "whole"] : ["warn", "copying"];
    // A whole acceptor has its share of the newest blocks, which its range of complete blocks leaves out.
    const bars = known && p ? [bar(s, tone, p.holds_from, p.whole ? s.height : p.holds_through)] : [];
    if (s.archive) bars.unshift(bar(s, `${tone} archived`, 1, s.archive.keep_from - 1));
    return h("tr", "", h("td", `name ${tone}`, name), h("td", "span", h("div", "track", bars)), h("td", tone, word));
  });
  const whole = keepers.filter((m) => s.acceptors.includes(m.name) && m.heartbeat?.whole).length;
  const summary = known
    ? `${whole} of ${s.acceptors.length} acceptors hold all the history that they should. A member is released only when a majority does.`
    : "Only a leader hears what every acceptor holds.";
  const heading = `Blocks 1 to ${count(s.height)}: on its disk${s.archive ? ", or in the archive (pale)" : ""}`;
  $("copies").replaceChildren(h("p", "faint", summary), table(["Node", heading, "Copy"], rows),
    ...(s.archive?.caveats ?? []).map((caveat) => h("p", "warn note", `Note: ${caveat}.`)));
}

function showFork(fork) {
  if (($("fork").hidden = !fork)) return;
  const named = new Set(fork.findings.map((f) => f.node));
  const entries = (b) => (b.count === 0 ? `comes at position ${count(b.first)}` : b.count === 1 ? `holds position ${count(b.first)}` : `holds positions ${count(b.first)} to ${count(b.first + b.count - 1)}`);
  const branch = (b, i) => h("div", "branch", h("h3", "", `Branch ${"AB"[i]}`),
    h("p", "", `Block ${count(b.height)}, `, h("code", "", b.hash), `, ${entries(b)}.`),
    h("p", "", `Proposed by ${b.leader} in round ${b.round}.`),
    h("p", "", "Certified by ", b.signers.map((name) => h("span", named.has(name) ? "role barred" : "role", name))));
  $("fork").replaceChildren(
    h("p", "", "Both of these blocks are committed, and they cannot be in one log. This console has checked both against genesis."),
    h("div", "pair", fork.branches.map(branch)),
    h("h3", "", "What the signatures prove"),
    list(fork.findings.map((f) => f.sentence)) || h("p", "", "These two blocks alone convict no one. Run kestrel audit on the nodes' evidence."));
}

function describeFound(key, found) {
  const word = found.sources.length > 0 ? `, on the word of ${found.sources.join(" and ")}` : "";
  const rows = found.entries.map((e) => h("tr", "", h("td", "", count(e.position)), h("td", "faint", new Date(e.time).toLocaleString()),
    h("td", "", e.origin), h("td", "payload", h("code", "", e.text))));
  return [
    h("p", "", `${key} has ${count(found.total)} ${found.total === 1 ? "entry" : "entries"}${word}.`),
    found.complete_from > 0 && h("p", "failure", `It may have had more before position ${count(found.complete_from)}, which are discarded or beyond the index's reach.`),
    rows.length < found.total && h("p", "failure", `These are only the latest ${count(rows.length)}. Run kestrel lookup for all.`),
    rows.length > 0 && table(["Position", "Time", "Hospital", "Entry"], rows),
  ].filter(Boolean);
}

// The form waits for its answer, so that a slow one cannot be shown under a later key.
async function lookUp(event) {
  event.preventDefault();
  const key = $("key").value;
  $("find").disabled = true;
  $("found").replaceChildren();
  const found = await fetch("lookup", { method: "POST", body: key }).then((response) => response.json())
    .catch(() => ({ error: "The console has stopped." }));
  $("found").replaceChildren(...(found.error ? [h("p", "failure", found.error)] : describeFound(key, found)));
  $("find").disabled = false;
}

function show(view) {
  const s = view.status;
  $("log").textContent = view.log.replace(/^Kestrel /, "");
  if (view.trouble) showHealth("bad", "No node answers.", view.trouble);
  if (!s) return;
  if (!view.trouble) showHealth(...verdict(s), view.fork ? [] : s.problems, s.advice);
  $("source").textContent = `Read-only · according to ${s.node}`;
  view.samples ??= [];
  showFork(view.fork);
  showFigures(view);
  $("rate").replaceChildren(plot(view.samples, ["rate"], view.marks ?? []));
  $("wait").replaceChildren(plot(view.samples, ["p50", "p99"], view.marks ?? []));
  const recent = view.samples.slice(-3); // an append and its wait can fall in neighbouring samples
  $("untimed").hidden = recent.some((sample) => sample.p50) || !recent.at(-2)?.rate;
  showMembers(s);
  showCopies(s);
  showHospitals(view);
  $("lookup").hidden = !view.may_read;
}

async function refresh() {
  setTimeout(refresh, 1000);
  const view = await fetch("view.json").then((response) => response.json()).catch(() => null);
  if (view) show(view);
  else showHealth("bad", "The console has stopped.", "What is shown below is out of date.");
}

$("lookup").addEventListener("submit", lookUp);
refresh();
