// Renders a result of /v1/status.

import {
  createElement, formatBytes, formatCount, formatField, formatRange, getElement, reconcileItems, renderTable,
  setText, sumValues,
} from "./page.js";

const MAX_GROUP_ROWS = 200;
const MAX_LISTED_NODES = 6;
const UNKNOWN = "unknown";

const formatRegion = (range) => formatRange(range, range) + (range.slots ? `, slots ${range.slots}` : "");

function renderSummary(status) {
  const isComplete = !status.groups_unavailable && !status.unavailable_ranges.length;
  const formatTotal = (name) => (isComplete ? formatCount(status[name]) : UNKNOWN);
  const figures = Object.entries({
    "Nodes up": `${status.nodes_up} / ${status.nodes.length}`,
    "Cluster version": status.cluster_version,
    "Groups": formatTotal("groups"),
    "Buckets": formatTotal("buckets"),
    "Index pages": formatCount(status.index_pages),
    "Splits": formatTotal("splits"),
    "Handoffs": formatTotal("handoffs"),
    "Writes/s": formatCount(status.writes_per_second),
    "Data, all replicas": (status.nodes_down ? "≥ " : "") + formatBytes(sumValues(status.nodes, "data_bytes")),
  });
  reconcileItems(getElement("summary"), figures, ([name]) => name,
    ([name]) => createElement("div", {}, [createElement("dt", { textContent: name }), createElement("dd", {})]),
    (element, [, value]) => setText(element.lastChild, value));
}

function renderProblems(status) {
  getElement("problem-section").hidden = !status.problems.length;
  reconcileItems(getElement("problems"), status.problems, (problem) => problem.message,
    (problem) => createElement("li", { textContent: problem.message }),
    (element, problem) => { element.className = problem.severity; });
  renderTable("unavailable", status.unavailable_ranges, {
    [`Unavailable ranges (${formatCount(status.unavailable_ranges.length)})`]: formatRegion,
    "Waiting for": (range) => range.waiting_for,
  });
}

function formatNodes({ nodes }) {
  const omittedCount = nodes.length - MAX_LISTED_NODES;
  return nodes.slice(0, MAX_LISTED_NODES).join(", ") + (omittedCount > 0 ? ` and ${omittedCount} more` : "");
}

function renderBusiest({ busiest_routes: routes = [], busiest_ranges: ranges = [] }) {
  getElement("no-load").hidden = routes.length + ranges.length > 0;
  renderTable("busiest-routes", routes, {
    "Route": (route) => formatField(route, "route"),
    "Writes/s": (route) => formatCount(route.writes_per_second),
    "Groups": (route) => route.groups,
    "Nodes": formatNodes,
  });
  renderTable("busiest-ranges", ranges, {
    "Range": formatRegion,
    "Writes/s": (range) => formatCount(range.writes_per_second),
    "Reads/s": (range) => formatCount(range.reads_per_second),
    "Nodes, leader first": formatNodes,
  });
}

function renderNodes(nodes) {
  const formatReported = (name, format) => (node) => (node.up ? format(node[name]) : UNKNOWN);
  getElement("node-grid").replaceChildren(...nodes.map((node) =>
    createElement("span", { title: node.address, className: node.up ? "" : "failed" })));
  renderTable("nodes", nodes.sort((left, right) => left.up - right.up), {
    "Address": (node) => node.address,
    "Zone": (node) => node.zone,
    "State": (node) => (node.up ? node.mode : "down"),
    "Version": formatReported("version", String),
    "Groups": (node) => node.groups,
    "Leaders": formatReported("leaders", formatCount),
    "Writes/s": formatReported("writes_per_second", formatCount),
    "Reads/s": formatReported("reads_per_second", formatCount),
    "Data": formatReported("data_bytes", formatBytes),
    "Segment files": formatReported("disk_bytes", formatBytes),
    "Disk free": formatReported("disk_available_bytes", formatBytes),
  }, (node) => !node.up);
}

function renderGroups(groups) {
  const formatReported = (name, format) => (group) => (group.available ? format(group[name]) : UNKNOWN);
  groups.sort((left, right) => left.available - right.available ||
    right.under_replicated - left.under_replicated || right.writes_per_second - left.writes_per_second);
  renderTable("groups", groups.slice(0, MAX_GROUP_ROWS), {
    "Group": (group) => group.id,
    "Replicas": (group) => group.replicas.join(", "),
    "State": (group) => group.waiting_for || (group.under_replicated ? "under-replicated" : "ok"),
    "Buckets": formatReported("buckets", formatCount),
    "Writes/s": formatReported("writes_per_second", formatCount),
    "Segment files": formatReported("disk_bytes", formatBytes),
  }, (group) => !group.available || group.under_replicated);
}

export function renderCluster(status) {
  renderSummary(status);
  renderProblems(status);
  renderBusiest(status);
  renderNodes(status.nodes);
  renderGroups(status.group_details);
}
