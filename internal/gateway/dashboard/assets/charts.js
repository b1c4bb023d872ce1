// SVG charts. A series is {name, tone, values}; its tone is a class that sets a color.
import { createSVG, formatClock, formatDate, formatTime, sumValues } from "./dom.js";

const daySeconds = 86400;
const margin = { left: 50, right: 6, top: 13, bottom: 20 };

const createText = (x, y, anchor, text) => createSVG("text", { x, y, "text-anchor": anchor }, text);
const createRect = (tone, x, y, width, height, title) =>
  createSVG("rect", { class: tone, x, y, width, height }, title ? createSVG("title", {}, title) : []);
const createCanvas = (width, height, label) => createSVG("svg", { width, height, role: "img", "aria-label": label });

// Returns an SVG with a value axis from zero to at least maximum, and the geometry of its plot area.
function createPlot({ width, height, label, format }, maximum) {
  const roughStep = Math.max(1, maximum / (height > 130 ? 4 : 2));
  const magnitude = 10 ** Math.floor(Math.log10(roughStep));
  const step = magnitude * [1, 2, 3, 5, 10].find((factor) => factor * magnitude >= roughStep);
  const top = Math.max(1, Math.ceil(maximum / step)) * step;
  const bottom = height - margin.bottom;
  const getY = (value) => bottom - (value / top) * (bottom - margin.top);
  const svg = createCanvas(width, height, label);
  for (let value = 0; value <= top; value += step) {
    const y = getY(value);
    svg.append(createSVG("line", { x1: margin.left, x2: width - margin.right, y1: y, y2: y }), createText(margin.left - 6, y + 4, "end", format(value)));
  }
  return { svg, getY, bottom, plotWidth: width - margin.left - margin.right };
}

// Draws series over a time axis of the API, as stacked areas or, with options.hasBars, as bars.
export function drawTimeChart(options, axis, series) {
  const { start_seconds: start, end_seconds: end, step_seconds: step } = axis;
  const totals = series[0].values.map((_, index) => sumValues(series.map(({ values }) => values[index])));
  const { svg, getY, bottom, plotWidth } = createPlot(options, Math.max(...totals));
  const getX = (seconds) => margin.left + ((seconds - start) / (end - start)) * plotWidth;
  const getEdge = (index) => Math.min(Math.max((Math.floor(start / step) + index) * step, start), end);
  const edges = [...totals, 0].map((_, index) => getX(getEdge(index)));
  let lower = totals.map(() => 0);
  for (const { tone, values } of series) {
    const upper = lower.map((value, index) => value + values[index]);
    if (options.hasBars) {
      upper.forEach((value, index) => svg.append(
        createRect(tone, edges[index], getY(value), 0.8 * (edges[index + 1] - edges[index]), getY(lower[index]) - getY(value))));
    } else {
      const listPoints = (levels) => [
        [edges[0], getY(levels[0])],
        ...levels.map((level, index) => [(edges[index] + edges[index + 1]) / 2, getY(level)]),
        [edges.at(-1), getY(levels.at(-1))],
      ];
      svg.append(createSVG("path", { class: tone, d: `M${listPoints(upper).join("L")}L${listPoints(lower).reverse().join("L")}Z` }));
    }
    lower = upper;
  }
  const tickMinutes = [1, 5, 15, 60, 180, 360, 720, 1440, 2880, 10080, 20160, 40320];
  const tickStep = 60 * (tickMinutes.find((minutes) => (60 * minutes * plotWidth) / (end - start) >= 64) ?? tickMinutes.at(-1));
  for (let tick = Math.ceil(start / tickStep) * tickStep; getX(tick) < options.width - 20; tick += tickStep) {
    svg.append(createText(getX(tick), bottom + 15, "middle", tick % daySeconds ? formatClock(tick) : formatDate(tick)));
  }
  totals.forEach((_, index) => {
    const lines = series.map(({ name, values }) => `${name}: ${options.format(values[index])}`).reverse();
    svg.append(createRect("hover", edges[index], margin.top, edges[index + 1] - edges[index], bottom - margin.top,
      [formatTime(getEdge(index)), ...lines].join("\n")));
  });
  return svg;
}

// Draws a cluster of bars for each category {label, bars: [{tone, value, title}]}. A bar above zero is always visible.
export function drawBarChart(options, categories) {
  const { svg, getY, bottom, plotWidth } = createPlot(options, Math.max(...categories.flatMap(({ bars }) => bars.map(({ value }) => value))));
  const slotWidth = plotWidth / categories.length;
  categories.forEach(({ label, bars }, index) => {
    const left = margin.left + index * slotWidth;
    const barWidth = (0.8 * slotWidth) / bars.length;
    if (index % Math.ceil(16 / slotWidth) === 0) svg.append(createText(left + slotWidth / 2, bottom + 15, "middle", label));
    bars.forEach(({ tone, value, title }, barIndex) => {
      if (value === 0) return;
      const x = left + 0.1 * slotWidth + barIndex * barWidth;
      const height = Math.max(2, bottom - getY(value));
      svg.append(createRect(tone, x, bottom - height, barWidth - 1, height, title));
      if (barWidth >= 20) svg.append(createText(x + barWidth / 2, bottom - height - 3, "middle", options.format(value)));
    });
  });
  return svg;
}

// Draws one column for each day and one row for each hour. A cell's color is its share of online time, unless most of
// its recorded time is unknown. A cell without a record stays blank.
export function drawHeatMap(width, uptime) {
  const left = 38, top = 4, cellHeight = 10, dayCount = uptime.online_seconds.length / 24;
  const cellWidth = (width - left) / Math.max(dayCount, 7);
  const svg = createCanvas(width, top + 24 * cellHeight + margin.bottom, "Uptime by day and hour");
  for (let hour = 0; hour < 24; hour += 6) svg.append(createText(left - 5, top + hour * cellHeight + 9, "end", formatClock(3600 * hour)));
  for (let day = 0; day < dayCount && left + day * cellWidth < width - 38; day += Math.ceil(50 / cellWidth)) {
    svg.append(createText(left + day * cellWidth, top + 24 * cellHeight + 14, "start", formatDate(uptime.start_seconds + day * daySeconds)));
  }
  uptime.online_seconds.forEach((online, index) => {
    const offline = uptime.offline_seconds[index], unknown = uptime.unknown_seconds[index];
    if (online + offline + unknown === 0) return;
    const box = [left + Math.floor(index / 24) * cellWidth, top + (index % 24) * cellHeight, cellWidth - 1, cellHeight - 1];
    const minutes = Object.entries({ online, offline, unknown }).map(([name, seconds]) => `${name}: ${Math.round(seconds / 60)} min`);
    const isUnknown = unknown > online + offline;
    svg.append(createRect(isUnknown ? "unknown" : "offline", ...box));
    const overlay = createRect("online", ...box, [formatTime(uptime.start_seconds + 3600 * index), ...minutes].join("\n"));
    overlay.setAttribute("fill-opacity", isUnknown ? 0 : online / (online + offline));
    svg.append(overlay);
  });
  return svg;
}
