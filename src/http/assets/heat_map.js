// The chart of the buckets' sizes and write rates, and of the ranges that are unavailable.

import {
  fetchBody, formatBytes, formatCount, formatRange, getElement, getFieldBytes, setMessage, sumValues,
} from "./page.js";

const MIN_COLUMN_PIXELS = 3;
const END_KEY = "\uffff"; // Above every string of bytes.

const canvas = getElement("heat-map");
let listing = null; // The columns of the latest buckets, their count and their time.
let unavailableRanges = [];
let groupsWithoutLease = new Set();
let columns = [];
let pointerX = null;

// `first` and `last` are the ranges that have its bounds.
const createColumn = (first, last, sizeBytes = 0, rate = 0) =>
  ({ first, last, low: getFieldBytes(first, "low"), high: getFieldBytes(last, "high") ?? END_KEY, sizeBytes, rate });

function groupBuckets(buckets) {
  const size = Math.max(1, Math.ceil(buckets.length / (canvas.parentElement.clientWidth / MIN_COLUMN_PIXELS)));
  return Array.from({ length: Math.ceil(buckets.length / size) }, (_, index) => {
    const group = buckets.slice(index * size, (index + 1) * size);
    const column = createColumn(group[0], group.at(-1), sumValues(group, "size_bytes"), sumValues(group, "writes_per_second"));
    return { ...column, groupIds: [...new Set(group.map((bucket) => bucket.group))] };
  });
}

// A range whose replicas are all down has no listed bucket, so it gets a column of its own.
function addUnavailableRanges(bucketColumns) {
  const overlaps = (a, b) => a.low < b.high && b.low < a.high;
  const ranges = unavailableRanges.map((range) => createColumn(range, range));
  const unlisted = ranges.filter((range) => !bucketColumns.some((column) => overlaps(column, range)));
  return [...bucketColumns, ...unlisted]
    .map((column) => ({ ...column, isUnavailable: ranges.some((range) => overlaps(column, range)) ||
      column.groupIds.some((id) => groupsWithoutLease.has(id)) }))
    .sort((a, b) => (a.low > b.low) - (a.low < b.low));
}

function createHatchPattern(context) {
  const tile = new OffscreenCanvas(8, 8).getContext("2d");
  tile.fillStyle = "#1b2330";
  tile.fillRect(0, 0, 8, 8);
  tile.strokeStyle = "white";
  tile.stroke(new Path2D("M0 8L8 0"));
  return context.createPattern(tile.canvas, "repeat");
}

function renderDetail() {
  if (!listing) return;
  const column = pointerX === null ? null : columns[Math.floor(pointerX / canvas.clientWidth * columns.length)];
  if (column) {
    const state = column.isUnavailable ? "has unavailable keys" :
      `${formatBytes(column.sizeBytes)}, ${formatCount(column.rate)} writes/s`;
    return setMessage("heat-map-detail", `${formatRange(column.first, column.last)}: ${state}`, column.isUnavailable);
  }
  const count = unavailableRanges.length;
  setMessage("heat-map-detail", `Buckets: ${formatCount(listing.bucketCount)}, as of ${listing.time}. ` +
    `${count ? `Unavailable ranges: ${formatCount(count)}. ` : ""}Point at a bar for its range.`, count > 0);
}

function renderHeatMap() {
  if (!listing) return;
  columns = addUnavailableRanges(listing.columns);
  canvas.hidden = false;
  canvas.width = canvas.clientWidth;
  const [maxRate, maxSize] = ["rate", "sizeBytes"].map((name) => Math.max(1, ...columns.map((column) => column[name])));
  const width = canvas.width / columns.length;
  const context = canvas.getContext("2d");
  const hatchPattern = createHatchPattern(context);
  for (const [index, { rate, sizeBytes, isUnavailable }] of columns.entries()) {
    const heat = Math.sqrt(rate / maxRate);
    const height = isUnavailable ? canvas.height : 8 + (canvas.height - 8) * sizeBytes / maxSize;
    const color = heat ? `hsl(${50 - 50 * heat} 85% ${62 - 17 * heat}%)` : "#b9c1cc";
    context.fillStyle = isUnavailable ? hatchPattern : color;
    context.fillRect(index * width, canvas.height - height, Math.max(1, width - 1), height);
  }
  renderDetail();
}

// `status` is refreshed more often than the buckets. A group whose running nodes all lack a lease
// has a quorum, but refuses every request.
export function markUnavailableRanges(status) {
  unavailableRanges = status.unavailable_ranges;
  const getHost = (address) => address.split("/")[0];
  const servingHosts = new Set(status.nodes.filter((node) => node.up && node.lease !== "expired")
    .map((node) => getHost(node.address)));
  groupsWithoutLease = new Set(status.group_details
    .filter((group) => !group.replicas.some((address) => servingHosts.has(getHost(address)))).map((group) => group.id));
  renderHeatMap();
}

export async function refreshHeatMap() {
  try {
    const pages = [];
    for (let range = {}; range; range = pages.at(-1).next) pages.push(await fetchBody("json", "v1/buckets", range));
    const buckets = pages.flatMap((page) => page.buckets);
    listing = { columns: groupBuckets(buckets), bucketCount: buckets.length, time: new Date().toLocaleTimeString("en-GB") };
    renderHeatMap();
  } catch {
    listing = null;
    canvas.hidden = true;
    setMessage("heat-map-detail", "Unknown: the buckets cannot be listed now.", true);
  }
}

for (const type of ["mousemove", "mouseleave"]) {
  canvas.addEventListener(type, (event) => {
    pointerX = type === "mousemove" ? event.offsetX : null;
    renderDetail();
  });
}
