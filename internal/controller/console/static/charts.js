// Rates, circuits and latency over time, from each controller's history.
import { createElement, createSVG, formatCompact, formatTime, selectSeriesClass, setChildren, sumBy } from "./dom.js";

const retentionMs = 30 * 60 * 1000;
const plot = { left: 38, right: 312, top: 8, bottom: 112 };

// histories outlives an unreachable controller, so that its past stays in the charts.
const histories = new Map();

export function buildHistoryRequest() {
  return { afterMs: Object.fromEntries([...histories].map(([name, { samples }]) => [name, samples.at(-1)?.timeMs ?? 0])) };
}

export function mergeHistories(response) {
  for (const { controller, intervalMs, samples } of response.histories) {
    const known = histories.get(controller)?.samples ?? [];
    const merged = known.concat(samples.map((sample) => ({ ...sample, timeMs: Number(sample.timeMs), circuitCount: Number(sample.circuitCount) })));
    histories.set(controller, { intervalMs, samples: merged.filter((sample) => sample.timeMs > merged.at(-1).timeMs - retentionMs) });
  }
}

// alignSamples returns, for each of times, the sample whose interval contains it, or undefined.
function alignSamples(history, times) {
  let index = 0;
  return times.map((time) => {
    while (history?.samples[index]?.timeMs < time) index++;
    const sample = history?.samples[index];
    return sample && sample.timeMs - time < 2 * history.intervalMs ? sample : undefined;
  });
}

function roundUpScale(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value || 1));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

// createChart draws areas in the given order, then lines. A line has a gap where its value is 0.
function createChart(timeline, title, summary, areas, lines) {
  const { times, quorumLost } = timeline;
  const maxValue = roundUpScale(Math.max(0, ...[...areas, ...lines].map(({ values }) => Math.max(...values))));
  const scaleX = (index) => (plot.left + ((plot.right - plot.left) * index) / (times.length - 1)).toFixed(1);
  const scaleY = (value) => (plot.bottom - ((plot.bottom - plot.top) * value) / maxValue).toFixed(1);
  const createArea = ({ className, values }) => createSVG("path", {
    class: `area ${className}`,
    d: `M${plot.left},${plot.bottom}${values.map((value, index) => `L${scaleX(index)},${scaleY(value)}`).join("")}V${plot.bottom}Z`,
  });
  const createLine = ({ className, values }) => createSVG("path", {
    class: `line ${className}`,
    d: values.map((value, index) => (value ? `${values[index - 1] ? "L" : "M"}${scaleX(index)},${scaleY(value)}h0` : "")).join(""),
  });
  const axis = [0, maxValue / 2, maxValue].flatMap((value) => [
    createSVG("path", { class: "grid", d: `M${plot.left},${scaleY(value)}H${plot.right}` }),
    createSVG("text", { x: plot.left - 6, y: scaleY(value), dy: 3, "text-anchor": "end" }, formatCompact(value)),
  ]);
  return createElement("div", "panel chart",
    createElement("h2", "", title, createElement("small", "", summary)),
    createSVG("svg", { viewBox: "0 0 314 128", role: "img", "aria-label": title },
      createSVG("path", {
        class: "area outage",
        d: `M${plot.left},${plot.bottom}${quorumLost.map((isLost, index) => `V${isLost ? plot.top : plot.bottom}H${scaleX(index)}`).join("")}V${plot.bottom}Z`,
      }),
      axis, areas.map(createArea), lines.map(createLine),
      createSVG("text", { x: plot.left, y: 126 }, formatTime(times[0])),
      createSVG("text", { x: plot.right, y: 126, "text-anchor": "end" }, formatTime(times.at(-1)))));
}

// stackSeries returns cumulative areas, the tallest first.
function stackSeries({ times, series }, readValue) {
  let values = times.map(() => 0);
  return series.map((samples, memberIndex) => {
    values = values.map((total, index) => total + (samples[index] ? readValue(samples[index]) : 0));
    return { className: selectSeriesClass(memberIndex), values };
  }).reverse();
}

function createRateChart(timeline, title, operation) {
  const areas = stackSeries(timeline, (sample) => sample[operation].successesPerSecond);
  const failures = timeline.columns.map((samples) => sumBy(samples, (sample) => sample[operation].failuresPerSecond));
  const failed = failures.at(-1) > 0 && createElement("span", "failure", ` · ${formatCompact(failures.at(-1))} failed`);
  return createChart(timeline, title, [formatCompact(areas[0].values.at(-1)), failed], areas, [{ className: "failure", values: failures }]);
}

// Quantiles cannot be summed, so each point is that of the slowest controller.
function createLatencyChart(timeline) {
  const lines = [["dial", "p99Ms", "dial p99"], ["dial", "p50Ms", "dial p50"], ["login", "p99Ms", "login p99"]].map(([operation, field, label], index) => ({
    label, className: `latency-${index}`,
    values: timeline.columns.map((samples) => Math.max(0, ...samples.map((sample) => sample[operation][field]))),
  }));
  return createChart(timeline, "Latency, ms", lines.map(({ className, label }) => createElement("span", `key ${className}`, label)), [], lines);
}

export function renderCharts(status, windowMs) {
  const recorded = status.members.map(({ name }) => histories.get(name)).filter((history) => history?.samples.length > 1);
  if (recorded.length === 0) return;
  const { intervalMs } = recorded[0];
  // Controllers sample out of phase. The charts end where all that still report have data.
  const lastTimes = recorded.map(({ samples }) => samples.at(-1).timeMs);
  const endMs = Math.min(...lastTimes.filter((time) => time > Math.max(...lastTimes) - 2 * intervalMs));
  const startMs = Math.max(endMs - windowMs, Math.min(...recorded.map(({ samples }) => samples[0].timeMs)));
  const stepCount = Math.max(Math.floor((endMs - startMs) / intervalMs), 1);
  const times = Array.from({ length: stepCount + 1 }, (_, index) => endMs - (stepCount - index) * intervalMs);
  const series = status.members.map(({ name }) => alignSamples(histories.get(name), times));
  const columns = times.map((_, index) => series.map((samples) => samples[index]).filter(Boolean));
  const timeline = { times, series, columns, quorumLost: columns.map((samples) => samples.length > 0 && !samples.some((sample) => sample.quorum)) };

  const circuits = stackSeries(timeline, (sample) => sample.circuitCount);
  setChildren("charts",
    createRateChart(timeline, "New circuits per second", "dial"), createRateChart(timeline, "Logins per second", "login"),
    createChart(timeline, "Circuits by owner", formatCompact(circuits[0].values.at(-1)), circuits, []), createLatencyChart(timeline));
  const createKey = (className, label) => createElement("span", "", createElement("i", `swatch ${className}`), label);
  setChildren("legend",
    status.members.map(({ name }, index) => createKey(selectSeriesClass(index), histories.has(name) ? name : `${name} (no data)`)),
    createKey("failure", "failed"), createKey("outage", "no quorum"));
}
