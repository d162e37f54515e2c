// @ts-check
// Everything from the node goes into the page as text nodes, never as markup.

/**
 * @typedef {{name: string, kind: string, open: number, inFlight: number, unknown: number,
 *   refused: number, oldestOpenSeconds: number, paused: boolean, unreachable: boolean, rateLimited: boolean,
 *   alarm?: string, hold?: string, breaker?: string, undeclared: boolean, outdatedReceiver: boolean,
 *   lastError: string}} Destination
 * @typedef {{group: number, primary?: number, view?: number, members: number[], sound: number[],
 *   report?: {destinations: Destination[]}}} Group
 * @typedef {{id: number, http: string, zone: string, state: string}} ClusterNode
 * @typedef {{node: number, state: string, cluster?: string, mapVersion: number,
 *   groupCount: number, nodeCount: number, nodes: ClusterNode[], groups: Group[], warnings: string[],
 *   counters: {rssBytes: number, diskBytes: number, viewChanges: number}}} Status
 * @typedef {{millis: number, events: Map<string, number>}} Sample
 */

const REFRESH_MILLIS = 1000;
const TIMEOUT_MILLIS = 4000;
const RATES = {
  command: "Commands/s",
  query: "Queries/s",
  effect_closed: "Effects closed/s",
  call_failed: "Failed calls/s",
  unhandled_refusal: "Unhandled refusals/s",
  overload_refusal: "Overloaded/s",
};

class TokenNeeded extends Error {}

let token = "";
/** @type {Sample | undefined} */
let lastSample;

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {number} value */
const count = (value) => Math.round(value).toLocaleString("en");
/** @param {number} bytes */
const mebibytes = (bytes) => `${count(bytes / 2 ** 20)} MiB`;

/** @param {string} tag @param {object} properties @param {(Node | string)[]} children */
function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** Leaves unchanged content alone, so that text can be selected and links keep their focus.
 * @param {string} id @param {HTMLElement[]} children */
function fill(id, children) {
  const old = byId(id).children;
  if (old.length !== children.length) {
    byId(id).replaceChildren(...children);
    return;
  }
  children.forEach((child, i) => {
    if (!child.isEqualNode(old[i])) {
      old[i].replaceWith(child);
    }
  });
}

/** @param {string} id @param {string[]} headings @param {(Node | string)[][]} rows */
function fillTable(id, headings, rows) {
  fill(id, [
    element("tr", {}, ...headings.map((heading) => element("th", { scope: "col" }, heading))),
    ...rows.map((row) => element("tr", {}, ...row.map((cell) => element("td", {}, cell)))),
  ]);
}

/** @param {string} path */
async function get(path) {
  const response = await fetch(path, {
    headers: token ? { authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  });
  if (response.status === 401) throw new TokenNeeded();
  if (!response.ok) throw new Error(`HTTP ${response.status}`);
  return response;
}

/** @param {string} metrics @returns {Sample} */
function sample(metrics) {
  const lines = metrics.matchAll(/^semel_events_total\{event="(\w+)"\} (\S+)$/gm);
  return {
    millis: performance.now(),
    events: new Map([...lines].map(([, event, value]) => [event, Number(value)])),
  };
}

/** @param {Status} status @param {Sample} now */
function showFigures(status, now) {
  /** @param {string} event */
  const rate = (event) => {
    const gain = (now.events.get(event) ?? NaN) - (lastSample?.events.get(event) ?? NaN);
    return lastSample && gain >= 0 ? count((1000 * gain) / (now.millis - lastSample.millis)) : "–";
  };
  const figures = [
    ...Object.entries(RATES).map(([event, label]) => [label, rate(event)]),
    ["View changes", count(status.counters.viewChanges)],
    ["Memory", status.counters.rssBytes ? mebibytes(status.counters.rssBytes) : "–"],
    ["Disk", mebibytes(status.counters.diskBytes)],
  ];
  fill(
    "figures",
    figures.map(([label, value]) => element("div", {}, element("dt", {}, label), element("dd", {}, value))),
  );
  lastSample = now;
}

/** @param {Destination[]} reports one destination's, from each group */
function hindrance(reports) {
  const alarm = reports.find((report) => report.alarm)?.alarm;
  const hold = reports.find((report) => report.hold)?.hold;
  const breaker = reports.find((report) => report.breaker)?.breaker;
  const failing = reports.find((report) => report.open > 0 && report.lastError);
  const notes = [
    alarm && `halted: ${alarm}`,
    hold && `held: ${hold}`,
    reports.some((report) => report.paused) && "paused",
    reports.some((report) => report.undeclared) && "this node declares no destination of this name and kind",
    breaker && `the breaker is open: ${breaker}`,
    reports.some((report) => report.unreachable && !report.undeclared) && "unreachable",
    reports.some((report) => report.rateLimited) && "rate-limited",
    reports.some((report) => report.outdatedReceiver) && "its receiver lacks leases or acts on uncounted reservations",
    failing && `last error: ${failing.lastError}`,
  ];
  return element("span", { className: "trouble" }, notes.filter(Boolean).join("; "));
}

/** @param {Status} status */
function showDestinations(status) {
  const led = status.groups.filter((group) => group.view !== undefined);
  const all = led.flatMap((group) => group.report?.destinations ?? []);
  // A name has two rows while effects of its earlier kind are open.
  /** @param {Destination} report */
  const rowOf = (report) => `${report.name} ${report.kind}`;
  const rows = [...new Set(all.map(rowOf))].sort().map((row) => {
    const reports = all.filter((report) => rowOf(report) === row);
    /** @param {"open" | "inFlight" | "unknown" | "refused"} field */
    const sum = (field) => count(reports.reduce((total, report) => total + report[field], 0));
    const oldest = Math.max(...reports.map((report) => report.oldestOpenSeconds));
    const kind = reports[0].kind.toLowerCase().replaceAll("_", "-");
    const figures = [sum("open"), sum("inFlight"), sum("unknown"), sum("refused"), `${count(oldest)} s`];
    return [reports[0].name, kind, ...figures, hindrance(reports)];
  });
  const headings = ["Destination", "Kind", "Open", "In flight", "Unknown", "Refused", "Oldest", "Trouble"];
  fillTable("destinations", headings, rows);
}

/** @param {Group} group @param {number} node */
function role(group, node) {
  if (!group.sound.includes(node)) return "down";
  if (group.primary === undefined) return "leaderless";
  return group.primary === node ? "primary" : "backup";
}

/** @param {Status} status */
function showNodes(status) {
  const rows = status.nodes.map((node) => {
    const held = status.groups.filter((group) => group.members.includes(node.id));
    const tiles = held.map((group) => {
      const its = role(group, node.id);
      const properties = { className: `group ${its}`, title: `group ${group.group}: ${its}` };
      return element("span", properties, `${group.group}`);
    });
    const state = node.state.toLowerCase();
    const notes = [node.id === status.node && "this node", node.zone, state !== "active" && state];
    return [
      `${node.id}`,
      element(
        "div",
        {},
        element("a", { href: `${location.protocol}//${node.http}/` }, node.http),
        element("div", { className: "note" }, notes.filter(Boolean).join(", ")),
      ),
      count(held.filter((group) => group.primary === node.id).length),
      element("div", {}, ...tiles),
    ];
  });
  fillTable("nodes", ["Node", "Address", "Leads", "Groups"], rows);
}

/** @param {string[]} warnings */
function warn(warnings) {
  fill(
    "warnings",
    warnings.map((warning) => element("li", {}, warning)),
  );
}

/** @param {Status} status @param {Sample} now */
function show(status, now) {
  document.title = byId("title").textContent = `Semel node ${status.node}`;
  byId("summary").textContent = status.cluster
    ? `${status.state} · cluster ${status.cluster} · ${status.nodeCount} nodes · ` +
      `${status.groupCount} groups · map version ${status.mapVersion}`
    : `${status.state} · in no cluster yet`;
  const leaderless = status.groups.filter((group) => group.primary === undefined).length;
  const short = status.groups.filter((group) => group.sound.length < group.members.length).length;
  warn([
    ...status.warnings.map((warning) => `This node: ${warning}.`),
    ...(leaderless ? [`Groups with no primary: ${leaderless}.`] : []),
    ...(short ? [`Groups short of members: ${short}.`] : []),
  ]);
  showFigures(status, now);
  showDestinations(status);
  showNodes(status);
  Object.assign(byId("status"), { hidden: false, className: "" });
  byId("sign-in").hidden = true;
}

async function refresh() {
  try {
    const status = await (await get("v1/status")).json();
    show(status, sample(await (await get("metrics")).text()));
  } catch (failure) {
    byId("status").className = "stale";
    if (failure instanceof TokenNeeded) {
      byId("sign-in").hidden = false;
      byId("summary").textContent = "This node asks for a token.";
      warn(token ? ["The node does not accept that token."] : []);
    } else {
      warn([`The node does not answer (${failure}). What is shown is out of date.`]);
    }
  }
  setTimeout(refresh, REFRESH_MILLIS);
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  token = /** @type {HTMLInputElement} */ (byId("token")).value.trim();
});
refresh();
