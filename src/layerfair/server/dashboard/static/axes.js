// Scales and axes that the charts share.

import { createSvgElement } from "./dom.js";

const MARGIN = { top: 20, right: 20, bottom: 22, left: 50 };
const PIXELS_PER_X_TICK = 70;
const PIXELS_PER_CHARACTER = 8;
const MIN_RELATIVE_STEP = 0.001;

export function createScale([domainStart, domainEnd], [rangeStart, rangeEnd]) {
  if (domainStart === domainEnd) return () => (rangeStart + rangeEnd) / 2;
  const ratio = (rangeEnd - rangeStart) / (domainEnd - domainStart);
  return (value) => rangeStart + (value - domainStart) * ratio;
}

/** Returns the smallest of 1, 2 or 5 times a power of ten that is at least `minimumStep`. */
function chooseStep(minimumStep) {
  const magnitude = 10 ** Math.floor(Math.log10(minimumStep));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= minimumStep * (1 - 1e-9));
}

/** Returns a step that divides the extent into at most `intervalCount` distinguishable parts. */
export function divideExtent([low, high], intervalCount, minimumStep) {
  const resolution = MIN_RELATIVE_STEP * Math.max(Math.abs(low), Math.abs(high));
  return chooseStep(Math.max(minimumStep || resolution || 1, (high - low) / intervalCount));
}

/**
 * Returns at least two evenly spaced round values that enclose the extent. None is negative unless
 * `low` is. A `minimumStep` of 0 derives the minimum from the magnitude of the values.
 */
export function listTicks([low, high], intervalCount, minimumStep) {
  const step = divideExtent([low, high], intervalCount, minimumStep);
  const lowestIndex = low < 0 ? -Infinity : 0;
  const last = Math.max(lowestIndex + 1, Math.ceil(high / step - 1e-9));
  const first = Math.max(lowestIndex, Math.min(last - 1, Math.floor(low / step + 1e-9)));
  return Array.from({ length: last - first + 1 }, (_, index) => (first + index) * step);
}

/** Returns an SVG with a grid and tick labels, its scales and the bounds of its plot area. */
export function createPlot({ width, height, xDomain, minimumXStep, yTicks, formatX, formatY }) {
  const [left, right] = [MARGIN.left, width - MARGIN.right];
  const [top, bottom] = [MARGIN.top, height - MARGIN.bottom];
  const scaleX = createScale(xDomain, [left, right]);
  const scaleY = createScale([yTicks[0], yTicks.at(-1)], [bottom, top]);
  const xTicks = listTicks(xDomain, width / PIXELS_PER_X_TICK, minimumXStep).filter(
    (tick) => tick >= xDomain[0] - 1e-9 && tick <= xDomain[1] + 1e-9,
  );
  const createLabel = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const svg = createSvgElement(
    "svg",
    { width, height, "aria-hidden": true },
    yTicks.map((tick) => [
      createSvgElement("path", { class: "grid", d: `M${left},${scaleY(tick)}H${right}` }),
      createLabel(left - 6, scaleY(tick) + 4, "end", formatY(tick)),
    ]),
    xTicks.map((tick) => {
      const [x, text] = [scaleX(tick), formatX(tick)];
      const maxX = width - (PIXELS_PER_CHARACTER * text.length) / 2;
      return createLabel(Math.min(x, maxX), height - 5, "middle", text);
    }),
  );
  return { svg, scaleX, scaleY, left, right, top, bottom };
}

/** Adds a dashed vertical line at the domain value `value`, with an optional label above it. */
export function addMarker(plot, value, color, label) {
  const x = plot.scaleX(value);
  const anchor = x > plot.right - 40 ? "end" : "middle";
  plot.svg.append(
    createSvgElement(
      "g",
      { class: color },
      createSvgElement("path", { class: "marker", d: `M${x},${plot.top - 4}V${plot.bottom}` }),
      label && createSvgElement("text", { x, y: plot.top - 8, "text-anchor": anchor }, label),
    ),
  );
}
