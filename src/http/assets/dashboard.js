import { startHealthMonitor } from "./health.js";
import { refreshHeatMap } from "./heat_map.js";
import { refreshLatency } from "./latency.js";
import { refreshRepeatedly } from "./page.js";
import { startQueryForm } from "./query.js";

startQueryForm();
startHealthMonitor();
refreshRepeatedly(refreshLatency, () => 2000);
// Listing every bucket is expensive on a large cluster, so the delay grows with its duration.
refreshRepeatedly(refreshHeatMap, (durationMs) => Math.min(60000, 2000 + 10 * durationMs));
