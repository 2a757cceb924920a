// Keys, values and names come from users, so they reach the page only through textContent.

const MAX_GROUP_ROWS = 200;
const LATENCY_METRICS = {
  "Scan request": "scan_request_duration",
  "Write request": "write_request_duration",
  "Read barrier": "read_barrier",
  "WAL sync": "wal_sync",
};

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => count.toLocaleString("en");
const sumValues = (items, name) => items.reduce((sum, item) => sum + item[name], 0);

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

function formatField(object, name) {
  const encoded = object[`${name}_base64`];
  return encoded === undefined ? object[name] : `base64:${encoded}`;
}

const formatRange = (first, last) =>
  `[${formatField(first, "low") || "start"}, ${formatField(last, "high") ?? "end"})`;

function createElement(tag, properties, children = []) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function setMessage(id, textContent, failed) {
  Object.assign(getElement(id), { textContent }).classList.toggle("failed", failed);
}

// `columns` maps each heading to a function that formats an item's cell.
function renderTable(id, items, columns, isFailed = () => false) {
  const createCells = (tag, texts) => texts.map((textContent) => createElement(tag, { textContent }));
  const rows = items.map((item) => createElement(
    "tr", { className: isFailed(item) ? "failed" : "" },
    createCells("td", Object.values(columns).map((format) => format(item)))));
  if (rows.length) rows.unshift(createElement("tr", {}, createCells("th", Object.keys(columns))));
  getElement(id).replaceChildren(...rows);
}

async function fetchJson(path, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  const response = await fetch(`${path}?${query}`);
  const body = await response.json();
  if (!response.ok) throw new Error(`${body.code}: ${body.message}`);
  return body;
}

function renderSummary(status) {
  const problems = Object.entries({
    "nodes down": status.nodes_down,
    "groups unavailable": status.groups_unavailable,
    "groups under-replicated": status.groups_under_replicated,
  }).filter(([, count]) => count).map(([name, count]) => `${name}: ${count}`);
  if (!status.initialized) problems.push("not initialized");
  setMessage("health", problems.join(", ") || "Healthy", problems.length > 0);
  getElement("summary").replaceChildren(...Object.entries({
    "Nodes up": `${status.nodes_up} / ${status.nodes.length}`,
    "Groups": formatCount(status.groups),
    "Buckets": formatCount(status.buckets),
    "Index pages": formatCount(status.index_pages),
    "Splits": formatCount(status.splits),
    "Handoffs": formatCount(status.handoffs),
    "Writes/s": formatCount(status.writes_per_second),
    "Data, all replicas": formatBytes(sumValues(status.nodes, "data_bytes")),
  }).map(([name, value]) => createElement("div", {}, [
    createElement("dt", { textContent: name }), createElement("dd", { textContent: value })])));

  getElement("unavailable-section").hidden = !status.unavailable_ranges.length;
  renderTable("unavailable", status.unavailable_ranges, {
    "Range": (range) => formatRange(range, range),
    "Waiting for": (range) => range.waiting_for,
  });
}

function renderNodes(nodes) {
  getElement("node-grid").replaceChildren(...nodes.map((node) =>
    createElement("span", { title: node.address, className: node.up ? "" : "failed" })));
  renderTable("nodes", nodes.sort((left, right) => left.up - right.up), {
    "Address": (node) => node.address,
    "Zone": (node) => node.zone,
    "State": (node) => (node.up ? node.mode : "down"),
    "Groups": (node) => node.groups,
    "Leaders": (node) => node.leaders,
    "Writes/s": (node) => formatCount(node.writes_per_second),
    "Reads/s": (node) => formatCount(node.reads_per_second),
    "Data": (node) => formatBytes(node.data_bytes),
    "Segment files": (node) => formatBytes(node.disk_bytes),
    "Disk free": (node) => formatBytes(node.disk_available_bytes),
  }, (node) => !node.up);
}

function renderGroups(groups) {
  groups.sort((left, right) => left.available - right.available ||
    right.under_replicated - left.under_replicated || right.writes_per_second - left.writes_per_second);
  renderTable("groups", groups.slice(0, MAX_GROUP_ROWS), {
    "Group": (group) => group.id,
    "Replicas": (group) => group.replicas.join(", "),
    "State": (group) => group.waiting_for || (group.under_replicated ? "under-replicated" : "ok"),
    "Buckets": (group) => formatCount(group.buckets),
    "Writes/s": (group) => formatCount(group.writes_per_second),
    "Segment files": (group) => formatBytes(group.disk_bytes),
  }, (group) => !group.available || group.under_replicated);
}

function renderHeatMap(buckets) {
  const canvas = getElement("heat-map");
  canvas.width = canvas.clientWidth;
  const columnSize = Math.ceil(buckets.length / (canvas.width / 3));
  const columns = Array.from({ length: Math.ceil(buckets.length / columnSize) },
    (_, index) => buckets.slice(index * columnSize, (index + 1) * columnSize));
  const rates = columns.map((column) => sumValues(column, "writes_per_second"));
  const sizes = columns.map((column) => sumValues(column, "size_bytes"));
  const [maxRate, maxSize] = [Math.max(1, ...rates), Math.max(1, ...sizes)];
  const width = canvas.width / columns.length;
  const context = canvas.getContext("2d");
  for (const index of columns.keys()) {
    const heat = Math.sqrt(rates[index] / maxRate);
    const height = 8 + (canvas.height - 8) * sizes[index] / maxSize;
    context.fillStyle = heat ? `hsl(${50 - 50 * heat} 85% ${62 - 17 * heat}%)` : "#b9c1cc";
    context.fillRect(index * width, canvas.height - height, width - 1, height);
  }
  canvas.onmouseleave = () => setMessage("heat-map-detail",
    `Buckets: ${formatCount(buckets.length)}. Point at a bar for its range.`, false);
  canvas.onmouseleave();
  canvas.onmousemove = (event) => {
    const index = Math.floor(event.offsetX / width);
    const column = columns[index];
    if (!column) return;
    setMessage("heat-map-detail", `${formatRange(column[0], column.at(-1))}: ` +
      `${formatBytes(sizes[index])}, ${formatCount(rates[index])} writes/s`, false);
  };
}

async function refreshStatus() {
  const status = await fetchJson("v1/status");
  renderSummary(status);
  renderNodes(status.nodes);
  renderGroups(status.group_details);
}

async function refreshHeatMap() {
  const pages = [];
  for (let range = {}; range; range = pages.at(-1).next) pages.push(await fetchJson("v1/buckets", range));
  renderHeatMap(pages.flatMap((page) => page.buckets));
}

// Returns the cumulative count per upper bound, summed over the node's threads.
function parseHistogram(metrics, name) {
  const counts = new Map();
  const pattern = new RegExp(`^rpstore_${name}_seconds_bucket.*le="(.+?)".* (\\S+)$`, "gm");
  for (const [, bound, count] of metrics.matchAll(pattern)) {
    counts.set(bound, (counts.get(bound) ?? 0) + Number(count));
  }
  return counts;
}

let previousMetrics = "";

async function refreshLatency() {
  const metrics = await (await fetch("metrics")).text();
  const rows = Object.entries(LATENCY_METRICS).map(([title, name]) => {
    const previous = parseHistogram(previousMetrics, name);
    const counts = [...parseHistogram(metrics, name)]
      .map(([bound, count]) => [bound, count - (previous.get(bound) ?? 0)]);
    return { title, counts, total: counts.at(-1)?.[1] ?? 0 };
  });
  previousMetrics = metrics;
  const formatPercentile = (fraction) => ({ counts, total }) => {
    if (!total) return "–";
    const [bound] = counts.find(([, count]) => count >= fraction * total);
    return bound === "+Inf" ? `> ${counts.at(-2)[0]} s` : `≤ ${formatCount(bound * 1000)} ms`;
  };
  renderTable("latency", rows, {
    "Operation": (row) => row.title,
    "Count": (row) => formatCount(row.total),
    "p50": formatPercentile(0.5),
    "p99": formatPercentile(0.99),
  });
}

// The delay grows with the duration of a refresh, which bounds the load on a large cluster.
async function refreshRepeatedly(refresh, messageId) {
  const startTime = performance.now();
  if (!document.hidden) await refresh().catch((error) => setMessage(messageId, error.message, true));
  const delayMs = Math.min(30000, 2000 + 10 * (performance.now() - startTime));
  setTimeout(refreshRepeatedly, delayMs, refresh, messageId);
}

async function runQuery(event) {
  event.preventDefault();
  const parameters = Object.fromEntries(new FormData(event.target));
  parameters.time_zone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  const button = event.target.querySelector("button");
  button.disabled = true;
  getElement("records").replaceChildren();
  setMessage("query-status", "Scanning…", false);
  try {
    const startTime = performance.now();
    const result = await fetchJson("v1/records", parameters);
    const limitNote = result.count === Number(parameters.limit) ? " (limit reached)" : "";
    const range = `[${formatField(result, "from") || "start"}, ${formatField(result, "to") ?? "end"})`;
    setMessage("query-status", `Records: ${formatCount(result.count)}${limitNote} in ${range}, ` +
      `${Math.round(performance.now() - startTime)} ms`, false);
    renderTable("records", result.records, {
      "Key": (record) => formatField(record, "key"),
      "Value": (record) => formatField(record, "value"),
    });
  } catch (error) {
    setMessage("query-status", error.message, true);
  }
  button.disabled = false;
}

getElement("query").addEventListener("submit", runQuery);
refreshRepeatedly(refreshStatus, "health");
refreshRepeatedly(refreshLatency, "health");
refreshRepeatedly(refreshHeatMap, "heat-map-detail");
