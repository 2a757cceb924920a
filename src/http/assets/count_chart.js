// The bar chart of a query's counts over time. The server counts, so a limit does not affect it.

import { createElement, describeFailure, fetchBody, formatCount, getElement, setMessage, setText } from "./page.js";
import { createTimeFormatter } from "./times.js";

const MINUTE_MS = 60000;
const INTERVALS_MS = {
  "1s": 1000, "10s": 10000, "1m": MINUTE_MS, "5m": 5 * MINUTE_MS, "15m": 15 * MINUTE_MS, "1h": 60 * MINUTE_MS,
  "6h": 360 * MINUTE_MS, "1d": 1440 * MINUTE_MS, "7d": 7 * 1440 * MINUTE_MS, "30d": 30 * 1440 * MINUTE_MS,
};
const PROBE_INTERVAL = "1h";
const MAX_AUTOMATIC_BARS = 100;
const MAX_BARS = 2000;

export const INTERVALS = Object.keys(INTERVALS_MS);

const selectInterval = (spanMs) =>
  INTERVALS.find((name) => spanMs / INTERVALS_MS[name] <= MAX_AUTOMATIC_BARS) ?? INTERVALS.at(-1);

async function fetchBars(selection, interval, signal) {
  const { rows } = await fetchBody("json", "v1/records", { ...selection, interval, require_time: true }, { signal });
  return rows.map(([time, count]) => ({ time, count, startMs: Date.parse(time) }));
}

function renderBars(bars, interval) {
  // A day is shorter when the clocks change.
  const getEndMs = (index) => Math.min(bars[index].startMs + INTERVALS_MS[interval], bars[index + 1]?.startMs ?? Infinity);
  const spanMs = getEndMs(bars.length - 1) - bars[0].startMs;
  const maxCount = Math.max(...bars.map((bar) => bar.count));
  const formatTime = createTimeFormatter(bars.map((bar) => bar.time));
  const summary = `Total: ${formatCount(bars.reduce((sum, bar) => sum + bar.count, 0))}. ` +
    `Each bar is ${interval}; the highest has ${formatCount(maxCount)}.`;
  getElement("chart-bars").replaceChildren(...bars.map((bar, index) => {
    const column = createElement("div", { title: `${formatTime(bar.time)}: ${formatCount(bar.count)}` },
      [createElement("div", {})]);
    column.style.left = `${100 * (bar.startMs - bars[0].startMs) / spanMs}%`;
    column.style.width = `${100 * (getEndMs(index) - bar.startMs) / spanMs}%`;
    column.firstChild.style.height = `${100 * bar.count / maxCount}%`;
    column.onpointerenter = () => setMessage("chart-detail", `${summary} From ${column.title}.`, false);
    return column;
  }));
  getElement("chart-bars").ariaLabel = `Counts over time. ${summary}`;
  setText(getElement("chart-start"), formatTime(bars[0].time));
  setText(getElement("chart-end"), bars.length > 1 ? `last bar from ${formatTime(bars.at(-1).time)}` : "");
  setMessage("chart-detail", summary, false);
}

export function hideChart() {
  getElement("chart").hidden = true;
}

// Counts the records that the parameters `selection` name. An empty `interval` is chosen by the
// time between the first and the last record, which `spanMs` gives unless it is undefined.
export async function refreshChart(selection, interval, spanMs, signal) {
  let problem = "";
  try {
    let usedInterval = interval || (spanMs === undefined ? PROBE_INTERVAL : selectInterval(spanMs));
    let bars = await fetchBars(selection, usedInterval, signal);
    if (bars.length && !interval && spanMs === undefined) {
      usedInterval = selectInterval(bars.at(-1).startMs + INTERVALS_MS[PROBE_INTERVAL] - bars[0].startMs);
      if (usedInterval !== PROBE_INTERVAL) bars = await fetchBars(selection, usedInterval, signal);
    }
    if (signal.aborted) return;
    if (!bars.length) return hideChart();
    if (bars.length <= MAX_BARS) renderBars(bars, usedInterval);
    else problem = `The chart would have ${formatCount(bars.length)} bars. Choose a longer interval.`;
  } catch (error) {
    if (signal.aborted) return;
    problem = `The counts are unknown. ${describeFailure(error)}`;
  }
  if (problem) setMessage("chart-detail", problem, true);
  getElement("chart-plot").hidden = Boolean(problem);
  getElement("chart").hidden = false;
}
