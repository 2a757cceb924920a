// The latency table, from the metrics of the serving node or gateway.

import { fetchBody, formatCount, renderTable } from "./page.js";

const LATENCY_METRICS = {
  "Scan request": "scan_request_duration_seconds_bucket",
  "Write request": "write_request_duration_seconds_bucket",
  "Read barrier": "read_barrier_seconds_bucket",
  "WAL sync": "wal_sync_seconds_bucket",
  "HTTP scan": 'http_request_duration_seconds_bucket{kind="scan"',
  "HTTP write": 'http_request_duration_seconds_bucket{kind="write"',
};

// Returns the cumulative count per upper bound, summed over the node's threads.
function parseHistogram(metrics, name) {
  const counts = new Map();
  const pattern = new RegExp(`^rpstore_${name}.*le="(.+?)".* (\\S+)$`, "gm");
  for (const [, bound, count] of metrics.matchAll(pattern)) {
    counts.set(bound, (counts.get(bound) ?? 0) + Number(count));
  }
  return counts;
}

let previousMetrics = "";

export async function refreshLatency() {
  const metrics = await fetchBody("text", "metrics", {}, { timeoutMs: 5000 }).catch(() => "");
  // A gateway has only the HTTP metrics.
  const isGateway = (metrics || previousMetrics).includes("rpstore_gateway_ready");
  const entries = Object.entries(LATENCY_METRICS).filter(([, name]) => !isGateway || name.startsWith("http_"));
  const rows = entries.map(([title, name]) => {
    const previous = parseHistogram(previousMetrics, name);
    const current = [...parseHistogram(metrics, name)];
    // A restart of the node resets its counters.
    if (current.some(([bound, count]) => count < previous.get(bound))) previous.clear();
    const counts = current.map(([bound, count]) => [bound, count - (previous.get(bound) ?? 0)]);
    return { title, counts, total: counts.at(-1)?.[1] ?? 0 };
  });
  previousMetrics = metrics || previousMetrics;
  const formatPercentile = (fraction) => ({ counts, total }) => {
    if (!total) return "–";
    const [bound] = counts.find(([, count]) => count >= fraction * total);
    return bound === "+Inf" ? `> ${counts.at(-2)[0]} s` : `≤ ${formatCount(bound * 1000)} ms`;
  };
  renderTable("latency", rows, {
    "Operation": (row) => row.title,
    "Count": (row) => (metrics ? formatCount(row.total) : "unknown"),
    "p50": formatPercentile(0.5),
    "p99": formatPercentile(0.99),
  });
}
