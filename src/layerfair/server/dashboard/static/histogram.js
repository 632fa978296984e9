// A stacked histogram of the members' values.

import { addMarker, createPlot, divideExtent, listTicks } from "./axes.js";
import { createLegend } from "./components.js";
import { createElement, createSvgElement, setChildren } from "./dom.js";
import { formatCount, formatNumber } from "./format.js";
import { computeExtent } from "./statistics.js";

const HEIGHT = 240;
const MAX_BIN_COUNT = 40;
const MIN_BIN_WIDTH = 0.005;

/** `groups` are {label, color, values}. `marker` is optional. */
export function renderHistogram(container, groups, { isFraction, formatTick }, marker) {
  const [low, high] = computeExtent(groups.flatMap((group) => group.values));
  container.role = "img";
  if (low > high) {
    container.ariaLabel = "No member has this score.";
    setChildren(container, createElement("p", { class: "empty" }, container.ariaLabel));
    return;
  }
  const binWidth = divideExtent([low, high], MAX_BIN_COUNT, isFraction ? MIN_BIN_WIDTH : 0);
  const binLimit = isFraction ? Math.round(1 / binWidth) : Infinity;
  // The last bin includes 100%.
  const getBinIndex = (value) => Math.min(binLimit - 1, Math.floor(value / binWidth + 1e-9));
  const totals = new Map();
  const bars = groups.flatMap(({ label, color, values }) =>
    Array.from(Map.groupBy(values, getBinIndex), ([index, { length: count }]) => {
      const base = totals.get(index) ?? 0;
      totals.set(index, base + count);
      return { label, color, count, base, edges: [index * binWidth, (index + 1) * binWidth] };
    }),
  );
  const plot = createPlot({
    width: container.clientWidth,
    height: HEIGHT,
    xDomain: [
      Math.max(low < 0 ? -Infinity : 0, getBinIndex(low) - 2) * binWidth,
      Math.min(binLimit, getBinIndex(high) + 3) * binWidth,
    ],
    minimumXStep: binWidth,
    yTicks: listTicks([0, Math.max(...totals.values())], 5, 1),
    formatX: formatTick,
    formatY: formatNumber,
  });
  for (const { label, color, count, base, edges } of bars) {
    const [left, right] = edges.map(plot.scaleX);
    const [bottom, top] = [base, base + count].map(plot.scaleY);
    const range = edges.map(formatTick).join(" to ");
    plot.svg.append(
      createSvgElement(
        "rect",
        { class: color, x: left + 0.5, y: top, width: right - left - 1, height: bottom - top },
        createSvgElement("title", {}, `${label}, ${range}: ${formatCount(count, "member")}`),
      ),
    );
  }
  if (marker) addMarker(plot, marker.value, marker.color, marker.label);
  const legend = groups
    .filter(({ values }) => values.length)
    .map(({ label, color, values }) => ({ label: `${label} (${values.length})`, color }));
  container.ariaLabel = `Members by score, from ${formatTick(low)} to ${formatTick(high)}`;
  setChildren(container, createLegend(legend), plot.svg);
}
