// Draws page.json, once a second. Nothing here parses HTML: whatever comes from the cluster is set as text.
"use strict";

const SVG = "http://www.w3.org/2000/svg";
const LIST_LINES = 8;
const LARGE_FLEET_DRIVES = 200;
const VERDICTS = {
  healthy: ["good", "Healthy"],
  warning: ["warn", "Warning"],
  degraded: ["warn", "Degraded"],
  full: ["bad", "Full"],
  read_only: ["bad", "Read-only"],
  data_lost: ["bad", "Data lost"],
  unavailable: ["bad", "Unavailable"],
  forming: ["idle", "Forming"],
};
const TONES = { up: "good", down: "bad", failed: "bad", slow: "warn", partitioned: "warn" };

const find = (id) => document.getElementById(id);
const fill = (id, ...children) => find(id).replaceChildren(...children.flat());
const count = (number) => number.toLocaleString("en", { maximumFractionDigits: 1 });
const sum = (items, figure) => items.reduce((total, item) => total + figure(item), 0);
const traffic = (drive) => drive.read + drive.written;
const byName = (one, other) => one.localeCompare(other, "en", { numeric: true });
const rate = (number) => `${bytes(number)}/s`;

function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(number, 1)) / 10));
  return `${count(Number((number / 1024 ** power).toPrecision(3)))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

function span(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${count(seconds / 3600)} h`;
}

// As in make("p.dot.bad", "text").
function make(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = Object.assign(document.createElement(tag), { className: classes.join(" ") });
  element.append(...children.flat());
  return element;
}

function shape(tag, attributes, ...children) {
  const element = document.createElementNS(SVG, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children.flat());
  return element;
}

const titled = (element, title) => Object.assign(element, { title });
const heading = (title, ...note) => make("h2", title, make("span", ...note));

function table(names, rows) {
  const row = (tag, cells) => make("tr", cells.map((cell) => titled(make(tag, cell), cell)));
  return make("table", row("th", names), rows.map((cells) => row("td", cells)));
}

function drawVerdict([tone, verdict, explanation]) {
  Object.assign(find("verdict"), { className: tone, textContent: verdict });
  fill("explanation", explanation);
  document.title = `${verdict} · Catena`;
}

function drawTiles({ chains, copies, space, servers, history }) {
  const tile = (tone, name, figure, note) => make(`section.${tone}`, make("small", name), make("b", figure), make("small", note));
  const now = history.at(-1) ?? { read: 0, written: 0, reads: 0, writes: 0, meta_calls: 0 };
  const drives = servers.flatMap((server) => server.drives);
  const [serversUp, drivesUp] = [servers.filter((server) => server.up), drives.filter((drive) => drive.state === "up")];
  const chainsNote = chains.unavailable ? `${count(chains.unavailable)} unavailable` : `have all ${copies} copies`;
  fill(
    "tiles",
    tile("read", "Reading", rate(now.read), `${count(now.reads)} requests a second`),
    tile("written", "Writing", rate(now.written), "counting every copy"),
    tile("copied", "Metadata", count(now.meta_calls), "calls a second"),
    tile(chains.healthy < chains.total ? "warn" : "", "Chains", `${count(chains.healthy)} / ${count(chains.total)}`, chainsNote),
    tile(serversUp.length < servers.length ? "bad" : "", "Servers up", `${serversUp.length} / ${servers.length}`,
      `${count(drivesUp.length)} of ${count(drives.length)} drives`),
    tile("", "Free for files", bytes(space.free_bytes), `of ${bytes(space.capacity_bytes)}`),
  );
}

function drawWork(activities) {
  fill("work", activities.flatMap((work) => {
    const total = work.chains_done + work.chains_left;
    const pace = work.seconds_left === null
      ? "nothing is being copied now"
      : `${rate(work.bytes_per_second)} · about ${span(Math.max(work.seconds_left, 1))} left`;
    const done = make("div");
    done.style.width = `${(100 * work.chains_done) / Math.max(total, 1)}%`;
    const note = `${count(work.chains_done)} of ${count(total)} chains · up to ${bytes(work.bytes_left)} to copy · ${pace}`;
    return [heading(work.kind[0].toUpperCase() + work.kind.slice(1), note), make("div.bar.copied", done)];
  }));
}

// Each series is a field of the history, its tone, and its name in the key.
function drawPlot(id, title, history, format, series) {
  const [width, left, top, bottom] = [find(id).clientWidth - 34, format === rate ? 66 : 42, 8, 132];
  const seconds = Math.max(60, Math.ceil((history[0]?.age ?? 0) / 60) * 60);
  const peak = Math.max(2, ...series.flatMap(([field]) => history.map((point) => point[field])));
  const step = format === rate ? 2 ** Math.ceil(Math.log2(peak) - 3) : 2 * 10 ** Math.floor(Math.log10(peak / 2));
  const most = Math.ceil(peak / step) * step;
  const x = (age) => width - ((width - left) * age) / seconds;
  const y = (value) => bottom - ((bottom - top) * value) / most;
  const label = (text, x, y, anchor) => shape("text", { x, y, "text-anchor": anchor }, text);
  const grid = [0, most / 2, most].flatMap((value) => [
    shape("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
    label(format(value), left - 6, y(value) + 3, "end"),
  ]);
  const curves = (history.length ? series : []).map(([field, tone]) => {
    const points = history.map((point) => `${x(point.age)},${y(point[field])}`).join(" ");
    const floor = `${x(history.at(-1).age)},${bottom} ${x(history[0].age)},${bottom}`;
    return shape("g", { class: tone }, shape("polygon", { points: `${points} ${floor}` }), shape("polyline", { points }));
  });
  const times = [label(`${span(seconds)} ago`, left, 147, "start"), label("now", width, 147, "end")];
  const key = series.filter(([, , name]) => name).map(([, tone, name]) => make(`span.key.${tone}`, name));
  fill(id, heading(title, key), shape("svg", { role: "img", "aria-label": title }, grid, curves, times));
}

function drawServer(server, busiest) {
  const cells = server.drives.map((drive) => {
    const tone = drive.state === "up" && drive.joining ? "read" : (TONES[drive.state] ?? "idle");
    const cell = make(`i.${tone}`);
    if (tone === "good") cell.style.opacity = 0.35 + (0.65 * traffic(drive)) / busiest;
    return titled(cell, `${server.name} drive ${drive.drive_number}: ${drive.state}\n` +
      `reading ${rate(drive.read)}, writing ${rate(drive.written)}, ${bytes(drive.free)} free`);
  });
  const [name, note] = [titled(make("span", server.name), server.name), server.up ? rate(sum(server.drives, traffic)) : "down"];
  return make(server.up ? "div.server" : "div.server.bad", name, make("div", cells), make("span", note));
}

function drawFleet(servers) {
  const drives = servers.flatMap((server) => server.drives);
  const busiest = drives.reduce((most, drive) => Math.max(most, traffic(drive)), 1);
  const domains = new Map();
  for (const server of servers.toSorted((one, other) => byName(one.domain, other.domain) || byName(one.name, other.name))) {
    domains.set(server.domain, [...(domains.get(server.domain) ?? []), drawServer(server, busiest)]);
  }
  find("fleet").className = drives.length > LARGE_FLEET_DRIVES ? "large" : "";
  const caption = (domain) => (servers.some((server) => server.name === domain) ? [] : make("small", domain));
  fill("fleet", [...domains].map(([domain, rows]) => make("div", caption(domain), rows)));
  const key = { good: "up, stronger when busier", read: "receiving copies", warn: "slow or partitioned", bad: "down", idle: "draining" };
  fill("key", Object.entries(key).map(([tone, name]) => make(`span.key.${tone}`, name)));
}

function drawAttention({ conditions, servers }) {
  const trouble = (server) => server.up
    ? server.drives.filter((drive) => drive.state !== "up").map((drive) =>
      [TONES[drive.state] ?? "idle", `${server.name} drive ${drive.drive_number}: ${drive.state}${drive.reason ? `: ${drive.reason}` : ""}`])
    : [["bad", `${server.name} is down, silent for ${span(server.silent_ms / 1000)}`]];
  const lines = [...conditions.map(({ health, text }) => [VERDICTS[health][0], text]), ...servers.flatMap(trouble)];
  const shown = lines.slice(0, LIST_LINES).map(([tone, text]) => make(`p.dot.${tone}`, text));
  const more = lines.length > LIST_LINES ? `and ${lines.length - LIST_LINES} more` : "";
  fill("attention", lines.length ? [heading("Needs attention", more), ...shown] : []);
}

function drawTables({ hot_files, volumes }) {
  const name = (file) => (file.path ?? `inode ${file.inode}`) + (file.is_deleted ? " (deleted)" : "");
  const file = (file) => [name(file), rate(file.read_bytes), rate(file.written_bytes)];
  const files = hot_files.slice(0, LIST_LINES).map(file);
  fill("hot", heading("Hot files"), files.length ? table(["Path", "Reading", "Writing"], files) : make("small", "No traffic."));
  const within = (used, quota, format) => format(used) + (quota === null ? "" : ` of ${format(quota)}`);
  const rows = volumes.map(({ volume, usage }) =>
    [`${volume}`, within(usage.bytes, usage.quota.bytes, bytes), within(usage.files, usage.quota.files, count), count(usage.sessions)]);
  fill("volumes", rows.length ? table(["Volume", "Holds", "Files", "Clients"], rows) : []);
}

function draw(cluster) {
  Object.assign(document.querySelector("main"), { hidden: !cluster, className: "" });
  fill("leader", cluster ? `manager ${cluster.leader}` : "");
  if (!cluster) return drawVerdict(["idle", "Standing by", "This manager does not lead. `catena status` names the one that does."]);
  drawVerdict([...VERDICTS[cluster.health], cluster.conditions[0]?.text ?? "Every chain has all its copies."]);
  drawTiles(cluster);
  drawWork(cluster.activities);
  drawFleet(cluster.servers);
  drawAttention(cluster);
  drawTables(cluster);
  const { history } = cluster;
  drawPlot("traffic", "Traffic", history, rate, [["read", "read", "reading"], ["written", "written", "writing"], ["copied", "copied", "repair"]]);
  drawPlot("requests", "Requests a second", history, count, [["reads", "read", "reads"], ["writes", "written", "writes"], ["meta_calls", "copied", "metadata"]]);
  drawPlot("short", "Chains short of copies", history, count, [["short", "warn"]]);
}

async function refresh() {
  setTimeout(refresh, 1000);
  if (refresh.isWaiting || document.hidden) return;
  refresh.isWaiting = true;
  const answer = await fetch("page.json", { signal: AbortSignal.timeout(5000) }).then((response) => response.json()).catch(() => undefined);
  refresh.isWaiting = false;
  if (answer !== undefined) return draw(answer);
  document.querySelector("main").className = "stale";
  drawVerdict(["bad", "No answer", "This manager cannot be reached. What is shown is old."]);
}

refresh();
