// Nodes by rack: a card each while they are few, and a shaded square each when they are many.

import { bar, byId, bytes, count, make, micros } from "./parts.js";

const MOST_CARDS = 18;
const SHADES = {
  "writes": row => row.writes.per_second,
  "write p99": row => row.writes.p99_micros ?? 0,
  "disk p99": row => row.disk.p99_micros ?? 0,
  "space used": row => row.node.used_bytes / row.node.capacity_bytes,
  "copying": row => row.copy_bytes_per_second,
};

const stateOf = ({ node }) => (node.state != "up" ? node.state : node.full ? "full" : node.nearly_full ? "nearly-full" : "up");
const rackOf = ({ node }) => node.rack ?? "no rack";

// The buttons outlive a refresh, so that none vanishes under the pointer or loses the focus.
const buttons = new Map();
let [rows, arrangement, chosen] = [[], "", null];

export function showNodes(latest) {
  rows = latest;
  const dense = rows.length > MOST_CARDS;
  const wanted = JSON.stringify(rows.map(row => [row.node.id, rackOf(row)]));
  if (wanted != arrangement) arrange(dense);
  arrangement = wanted;

  const [shade, sought] = [SHADES[byId("shade").value], byId("find-node").value.trim()];
  const most = Math.max(...rows.map(shade)) || 1;
  for (const row of rows) {
    const { id, host } = row.node;
    const button = buttons.get(id);
    button.className = `node ${stateOf(row)}`;
    button.classList.toggle("chosen", id == chosen);
    button.classList.toggle("passed-over", !!sought && !isFound(row, sought));
    button.style.setProperty("--shade", `${15 + (85 * shade(row)) / most}%`);
    button.title = `Node ${id} on ${host}: ${stateOf(row)}`;
    button.replaceChildren(...(dense ? [] : card(row)));
  }
  const states = [...Map.groupBy(rows, stateOf)].sort(([, some], [, others]) => others.length - some.length);
  byId("key").replaceChildren(...states.map(([state, all]) => make("span", `dot ${state}`, `${all.length} ${state}`)));

  const found = sought ? rows.filter(row => isFound(row, sought)) : [];
  const row = found.length == 1 ? found[0] : rows.find(row => row.node.id == chosen);
  byId("node").replaceChildren(...(row ? details(row) : []));
}

function isFound(row, sought) {
  if (/^\d+$/.test(sought)) return row.node.id == sought;
  return [row.node.host, rackOf(row), stateOf(row)].some(text => text.includes(sought));
}

function arrange(dense) {
  buttons.clear();
  const racks = [...Map.groupBy(rows, rackOf)].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  byId("racks").replaceChildren(...racks.map(([name, members]) => {
    const list = members.map(({ node: { id } }) => {
      const button = make("button");
      button.onclick = () => { chosen = chosen == id ? null : id; showNodes(rows); };
      buttons.set(id, button);
      return button;
    });
    return make("div", members.length > 64 ? "rack wide" : "rack", make("h3", "faint", name), make("div", "", ...list));
  }));
  byId("racks").classList.toggle("dense", dense);
  byId("shading").hidden = !dense;
}

function card(row) {
  const { node, writes } = row;
  const pair = (classes, left, right) => make("div", `spread ${classes}`, make("span", "", left), make("span", "", right));
  return [
    pair("", make("b", "", `Node ${node.id}`), make("span", "faint dot", stateOf(row))),
    pair("faint", `${count(writes.per_second)} writes/s`, `p99 ${micros(writes.p99_micros)}`),
    bar(node.used_bytes / node.capacity_bytes),
    pair("faint", `leads ${node.leaders} of ${node.replicas}`, bytes(node.used_bytes)),
  ];
}

function details(row) {
  const { node, writes, reads, disk } = row;
  return Object.entries({
    [`Node ${node.id}`]: stateOf(row),
    "Host": node.host,
    "Address": node.address,
    "Replicas": `${node.replicas}, leading ${node.leaders}` + (node.suspects ? `, ${node.suspects} may not vote` : ""),
    "Space": `${bytes(node.used_bytes)} of ${bytes(node.capacity_bytes)}`,
    "Writes": `${count(writes.per_second)}/s, p99 ${micros(writes.p99_micros)}`,
    "Reads": `${count(reads.per_second)}/s, p99 ${micros(reads.p99_micros)}`,
    "Disk": `${bytes(disk.bytes_per_second)}/s, p99 ${micros(disk.p99_micros)}`,
    "Copying": `${bytes(row.copy_bytes_per_second)}/s`,
  }).map(([name, value]) => make("div", "", make("dt", "faint", name), make("dd", "", value)));
}

byId("shade").append(...Object.keys(SHADES).map(name => make("option", "", name)));
byId("shade").onchange = byId("find-node").oninput = () => showNodes(rows);
