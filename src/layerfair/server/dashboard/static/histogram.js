// A stacked histogram of fractions.

import { addMarker, chooseStep, createPlot, listTicks } from "./axes.js";
import { createLegend } from "./components.js";
import { createSvgElement, setChildren } from "./dom.js";
import { formatCount, formatNumber, formatPercentTick } from "./format.js";
import { computeExtent } from "./statistics.js";

const HEIGHT = 240;
const MAX_BIN_COUNT = 40;
const MIN_BIN_WIDTH = 0.005;

/** `groups` are {label, color, values}, with at least one value in all. `marker` is optional. */
export function renderHistogram(container, groups, marker) {
  const [low, high] = computeExtent(groups.flatMap((group) => group.values));
  const binWidth = chooseStep(Math.max(MIN_BIN_WIDTH, (high - low) / MAX_BIN_COUNT));
  const binLimit = Math.round(1 / binWidth);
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
      Math.max(0, getBinIndex(low) - 2) * binWidth,
      Math.min(binLimit, getBinIndex(high) + 3) * binWidth,
    ],
    minimumXStep: binWidth,
    yTicks: listTicks([0, Math.max(...totals.values())], 5, 1),
    formatX: formatPercentTick,
    formatY: formatNumber,
  });
  for (const { label, color, count, base, edges } of bars) {
    const [left, right] = edges.map(plot.scaleX);
    const [bottom, top] = [base, base + count].map(plot.scaleY);
    const range = edges.map(formatPercentTick).join(" to ");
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
  container.role = "img";
  container.ariaLabel = `Members by score, from ${formatPercentTick(low)} to ${formatPercentTick(high)}`;
  setChildren(container, createLegend(legend), plot.svg);
}
