// The chart of the buckets' sizes and write rates.

import { fetchBody, formatBytes, formatCount, formatRange, getElement, setMessage, sumValues } from "./page.js";

function renderHeatMap(buckets) {
  const canvas = getElement("heat-map");
  canvas.hidden = false;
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
  const time = new Date().toLocaleTimeString("en-GB");
  canvas.onmouseleave = () => setMessage("heat-map-detail",
    `Buckets: ${formatCount(buckets.length)}, as of ${time}. Point at a bar for its range.`, false);
  canvas.onmouseleave();
  canvas.onmousemove = (event) => {
    const index = Math.floor(event.offsetX / width);
    const column = columns[index];
    if (!column) return;
    setMessage("heat-map-detail", `${formatRange(column[0], column.at(-1))}: ` +
      `${formatBytes(sizes[index])}, ${formatCount(rates[index])} writes/s`, false);
  };
}

export async function refreshHeatMap() {
  try {
    const pages = [];
    for (let range = {}; range; range = pages.at(-1).next) pages.push(await fetchBody("json", "v1/buckets", range));
    renderHeatMap(pages.flatMap((page) => page.buckets));
  } catch {
    getElement("heat-map").hidden = true;
    setMessage("heat-map-detail", "Unknown: the buckets cannot be listed now.", true);
  }
}
