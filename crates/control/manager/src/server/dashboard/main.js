// Asks the manager for an overview each second, and shows it.

import { showNodes } from "./nodes.js";
import { bar, byId, bytes, clock, count, make, micros, roughly, whole } from "./parts.js";
import { linear, logarithmic, plot } from "./plot.js";

const MOST_ROWS = 50;
// From best to worst.
const HEADLINES = { ok: "Healthy", degraded: "Degraded", unknown: "Unknown", unavailable: "Unavailable" };
const OBSTACLES = {
  no_majority: "no majority", no_eligible_node: "no eligible node", no_room: "no room",
  replica_limit: "too many replicas", no_progress: "no progress",
};

const plots = [
  plot(byId("latency"), logarithmic, micros, {
    "write p99": sample => sample.writes.p99_micros,
    "p50": sample => sample.writes.p50_micros,
    "read p99": sample => sample.reads.p99_micros,
    "urgent p99": sample => sample.urgent_writes.p99_micros,
  }),
  plot(byId("requests"), linear(1000), count, {
    "writes/s": sample => sample.writes.per_second,
    "reads/s": sample => sample.reads.per_second,
  }),
  plot(byId("throughput"), linear(1024), bytes, {
    write: sample => sample.writes.bytes_per_second,
    read: sample => sample.reads.bytes_per_second,
    repair: sample => sample.copy_bytes_per_second,
  }),
];

let volumes = [];

function showFigures({ status, history, nodes: rows }) {
  const { nodes, chunks } = status;
  const { writes } = history.at(-1) ?? { writes: { per_second: 0, bytes_per_second: 0 } };
  const counted = (counts, ...kinds) =>
    kinds.filter(kind => counts[kind]).map(kind => `${whole(counts[kind])} ${kind}`).join(", ");
  const [missing, ailing] = [counted(nodes, "down", "unknown"), counted(chunks, "leaderless", "unknown", "degraded")];
  const figures = [
    ["Write p99", micros(writes.p99_micros), `median ${micros(writes.p50_micros)}`],
    ["Writes a second", whole(writes.per_second), `${bytes(writes.bytes_per_second)}/s`],
    ["Nodes up", `${nodes.up} of ${nodes.total}`, missing || "none down", missing && "degraded"],
    ["Chunks in sync", whole(chunks.total - chunks.degraded - chunks.leaderless - chunks.unknown),
      ailing || "all of them", ailing && status.health],
    ["Volumes", whole(status.volumes), `${volumes.filter(row => row.volume.owner).length} attached`],
    ["Space used", bytes(status.used_bytes), `of ${bytes(status.capacity_bytes)}`,
      rows.some(row => row.node.nearly_full) && "warning"],
  ];
  byId("figures").replaceChildren(...figures.map(([name, value, note, tone]) =>
    make("div", `card ${tone || ""}`, make("div", "faint", name), make("strong", "", value), make("div", "faint", note))));
}

function showTrouble({ health, problems, warnings, repair }) {
  byId("trouble").hidden = !problems.length && !warnings.length && !repair;
  byId("trouble").className = `card ${health == "ok" && warnings.length ? "warning" : health}`;
  byId("problems").replaceChildren(
    ...problems.map(problem => make("li", "", problem)), ...warnings.map(warning => make("li", "warning", warning)));
  byId("repair").replaceChildren(...(repair ? progress(repair) : []));
}

function progress({ replicas_done, replicas_left, bytes_done, bytes_left, bytes_per_second, seconds_left, blocked }) {
  const total = replicas_done + replicas_left;
  const title = total ? `Repair: ${whole(replicas_done)} of ${whole(total)} replicas` : "Catching up";
  const left = blocked ? `blocked: ${OBSTACLES[blocked]}`
    : seconds_left == null ? "no progress to judge by" : `about ${roughly(seconds_left)} left`;
  return [
    make("div", "spread", make("b", "", title), left),
    bar(bytes_done ? bytes_done / (bytes_done + bytes_left) : replicas_done / total),
    make("div", "faint", `${bytes(bytes_left)} to copy, at ${bytes(bytes_per_second)}/s`),
  ];
}

function showVolumes() {
  const sought = byId("find-volume").value.trim();
  const gravity = row => Object.keys(HEADLINES).indexOf(row.volume.health);
  const traffic = row => row.writes.per_second + row.reads.per_second;
  const found = volumes.filter(({ volume }) => volume.name.includes(sought) || volume.owner?.includes(sought));
  found.sort((a, b) => gravity(b) - gravity(a) || traffic(b) - traffic(a));
  const rows = found.slice(0, MOST_ROWS).map(row => {
    const { volume, writes, urgent_writes, reads } = row;
    const cause = volume.gateway && volume.gateway != "serving" ? make("span", "faint", ` (${volume.gateway})`) : "";
    const health = make("span", `dot ${volume.health}`, volume.health, cause);
    health.title = volume.problems.join("\n");
    const cells = [
      make("b", "", volume.name), health, make("span", "faint", [
        volume.fill ? `${Math.floor(100 * volume.fill.filled_bytes / volume.size)}% filled from ${volume.fill.source}` : volume.owner ?? "not attached",
        ...volume.readers.map(reader => `read by ${reader}`)].join(", ")), bytes(volume.size),
      ...[writes, urgent_writes, reads].flatMap(rate => [whole(rate.per_second), micros(rate.p99_micros)]),
      bytes(writes.bytes_per_second + reads.bytes_per_second),
      volume.snapshots ? `${whole(volume.snapshots)} (${bytes(volume.snapshot_bytes)})` : "",
    ];
    return make("tr", "", ...cells.map(cell => make("td", "", cell)));
  });
  const note = !volumes.length ? "None yet: run parvol volume create."
    : found.length > MOST_ROWS && `and ${found.length - MOST_ROWS} more, which a search finds`;
  if (note) rows.push(make("tr", "", Object.assign(make("td", "faint", note), { colSpan: 11 })));
  byId("volumes").replaceChildren(...rows);
}

function showHealth(tone, headline, note) {
  Object.assign(byId("health"), { className: `pill ${tone}`, textContent: headline });
  byId("contact").textContent = note;
  document.title = `parvol: ${headline}`;
}

function show(overview) {
  volumes = overview.volumes;
  showHealth(overview.status.health, HEADLINES[overview.status.health], `as of ${clock(Date.now())}`);
  showFigures(overview);
  showTrouble(overview.status);
  showNodes(overview.nodes);
  showVolumes();
  byId("events").replaceChildren(...overview.events.map(({ unix_millis, tone, text }) =>
    make("li", "", make("time", "faint", clock(unix_millis)), make("span", `dot ${tone}`, text))));
  plots.forEach(draw => draw(overview.history));
}

async function refresh() {
  try {
    const response = await fetch("v1/overview", { redirect: "manual", signal: AbortSignal.timeout(10_000) });
    // This manager has become a standby. It redirects the page itself too.
    if (response.type === "opaqueredirect") return location.reload();
    const answer = await response.json();
    if (!response.ok) throw new Error(answer.error);
    show(answer);
    document.body.classList.remove("stale");
  } catch (error) {
    // What was last known stays, dimmed, and is never passed off as the present.
    showHealth("plain", "No answer", `${error.message}. Attached volumes need no manager.`);
    document.body.classList.add("stale");
  }
  setTimeout(refresh, document.hidden ? 10_000 : 1000);
}

byId("find-volume").oninput = showVolumes;
refresh();
