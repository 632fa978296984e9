// A line chart of report summaries by round, with a cursor for the pointer and the keyboard.

import { addMarker, createPlot, listTicks } from "./axes.js";
import { createLegend, createSymbol } from "./components.js";
import { createElement, createSvgElement, setChildren } from "./dom.js";
import { EVENT_KINDS } from "./events.js";
import { formatTime } from "./format.js";
import { computeExtent, computeMean } from "./statistics.js";
import { changeView } from "./view.js";

const PIXELS_PER_POINT = 4;
const PIXELS_PER_Y_TICK = 36;
const PIXELS_PER_SYMBOL = 11;
const PIXELS_PER_DIGIT = 13;
const MAX_MARKED_POINT_COUNT = 60;
const KEY_STEPS = {
  ArrowLeft: -1,
  ArrowRight: 1,
  PageDown: -25,
  PageUp: 25,
  Home: -Infinity,
  End: Infinity,
};
// The round under each chart's cursor, which outlasts a refresh.
const cursorRounds = new WeakMap();

/** Returns the runs of consecutive buckets that have values, as points in pixels. */
function listRuns(plot, summaries, getValue, bucketSize) {
  const getPosition = (summary) => plot.positions.get(summary.round_number);
  const buckets = Map.groupBy(
    summaries.filter((summary) => getValue(summary) != null),
    (summary) => Math.floor((getPosition(summary) - 1) / bucketSize),
  );
  const runs = [];
  for (const [index, bucket] of buckets) {
    if (!buckets.has(index - 1)) runs.push([]);
    const values = bucket.map(getValue);
    const [low, high] = computeExtent(values).map(plot.scaleY);
    const x = plot.scaleX(computeMean(bucket.map(getPosition)));
    runs.at(-1).push({ x, y: plot.scaleY(computeMean(values)), low, high });
  }
  return runs;
}

function createSeries(runs, color) {
  const joinPoints = (run, field) => run.map((point) => `${point.x},${point[field]}`).join("L");
  const outlineBand = (run) =>
    `M${joinPoints(run, "high")}L${joinPoints(run.toReversed(), "low")}Z`;
  const hasFewPoints = runs.flat().length <= MAX_MARKED_POINT_COUNT;
  const markedPoints = runs.filter((run) => hasFewPoints || run.length === 1).flat();
  return createSvgElement(
    "g",
    { class: color },
    createSvgElement("path", { class: "band", d: runs.map(outlineBand).join("") }),
    createSvgElement("path", {
      class: "line",
      d: runs.map((run) => `M${joinPoints(run, "y")}`).join(""),
    }),
    markedPoints.map(({ x, y }) => createSvgElement("circle", { cx: x, cy: y, r: 2 })),
  );
}

function describeRound(summary, { series, events, formatValue }) {
  return [
    createElement("strong", {}, `Round ${summary.round_number}`),
    createElement("p", { class: "muted" }, formatTime(summary.closed_at)),
    series.map(({ label, color, getValue }) =>
      createElement(
        "p",
        { class: `swatch ${color}` },
        `${label} `,
        createElement("b", {}, formatValue(getValue(summary))),
      ),
    ),
    events
      .get(summary.round_number)
      ?.map(({ kind, text }) => createElement("p", {}, createSymbol(kind), text)),
  ];
}

/** Marks the plot's events, stacking symbols that coincide, and returns their kinds. */
function addEventMarkers(plot, events, hasSymbols) {
  const visibleEvents = [...events.values()]
    .flat()
    .filter(({ round }) => plot.positions.has(round));
  const eventsByKind = Map.groupBy(visibleEvents, (event) => event.kind);
  const kinds = Object.values(EVENT_KINDS).filter((kind) => eventsByKind.has(kind));
  const symbolCounts = new Map();
  const getColumn = ({ round }) => Math.round(plot.scaleRound(round) / PIXELS_PER_SYMBOL);
  for (const kind of kinds) {
    for (const [column, [{ round }]] of Map.groupBy(eventsByKind.get(kind), getColumn)) {
      if (!kind.isFrequent) addMarker(plot, plot.positions.get(round), kind.color);
      if (!hasSymbols) continue;
      const row = symbolCounts.get(column) ?? 0;
      symbolCounts.set(column, row + 1);
      const position = { x: plot.scaleRound(round), y: plot.bottom - 3 - row * PIXELS_PER_SYMBOL };
      plot.svg.append(
        createSvgElement("text", { class: `event ${kind.color}`, ...position }, kind.symbol),
      );
    }
  }
  return kinds;
}

function attachCursor(container, plot, options) {
  const { summaries } = options;
  const line = plot.svg.appendChild(createSvgElement("path", { class: "cursor" }));
  const tooltip = container.appendChild(createElement("div", { class: "tooltip", role: "status" }));
  let cursorIndex = -1;

  /** An index of -1 hides the cursor. */
  function moveCursor(index) {
    const summary = summaries[(cursorIndex = index)];
    cursorRounds.set(container, summary?.round_number);
    tooltip.hidden = !summary;
    if (!summary) return line.removeAttribute("d");
    const x = plot.scaleRound(summary.round_number);
    line.setAttribute("d", `M${x},${plot.top}V${plot.bottom}`);
    setChildren(tooltip, describeRound(summary, options));
    const left = x > plot.right / 2 ? x - tooltip.offsetWidth - 10 : x + 10;
    tooltip.style.left = `${Math.max(0, Math.min(left, plot.right - tooltip.offsetWidth))}px`;
  }

  function moveCursorToPointer(event) {
    const x = event.clientX - plot.svg.getBoundingClientRect().left;
    const distances = summaries.map((summary) =>
      Math.abs(plot.scaleRound(summary.round_number) - x),
    );
    moveCursor(distances.indexOf(computeExtent(distances)[0]));
  }

  const selectRound = () => changeView({ round: summaries[cursorIndex].round_number });
  plot.svg.onpointermove = moveCursorToPointer;
  plot.svg.onclick = (event) => {
    moveCursorToPointer(event);
    selectRound();
  };
  container.onpointerleave = container.onblur = () => moveCursor(-1);
  container.onfocus = () => moveCursor(cursorIndex < 0 ? summaries.length - 1 : cursorIndex);
  container.onkeydown = (event) => {
    if (event.key === "Escape") moveCursor(-1);
    if (event.key === "Enter" && cursorIndex >= 0) selectRound();
    if (!Object.hasOwn(KEY_STEPS, event.key) || event.altKey) return;
    event.preventDefault();
    const lastIndex = summaries.length - 1;
    const index = (cursorIndex < 0 ? lastIndex : cursorIndex) + KEY_STEPS[event.key];
    moveCursor(Math.max(0, Math.min(lastIndex, index)));
  };
  moveCursor(summaries.findIndex((one) => one.round_number === cursorRounds.get(container)));
}

/**
 * `options` has `title`, `summaries` (at least one), `series` ({label, color, getValue}), `height`,
 * `events`, `formatValue`, `minimumTickStep` and `selectedRound`. Optional: `formatTick`, `hasKey`,
 * which explains the band and the markers, and `includedValues`, which the vertical axis must span.
 */
export function renderHistoryChart(container, options) {
  const { summaries, series, height, selectedRound, includedValues = [], hasKey = true } = options;
  // The rounds are evenly spaced, so the numbers that a restore skipped take no room.
  const start = summaries[0].round_number;
  const positions = new Map(summaries.map((one, index) => [one.round_number, start + index]));
  const xDomain = [start, start + summaries.length - 1];
  const labelWidth = PIXELS_PER_DIGIT * String(summaries.at(-1).round_number).length;
  const values = series
    .flatMap(({ getValue }) => summaries.map(getValue))
    .filter((value) => value != null)
    .concat(includedValues);
  const extent = values.length ? computeExtent(values) : [0, 1];
  const plot = createPlot({
    width: container.clientWidth,
    height,
    xDomain,
    minimumXStep: Math.max(1, (summaries.length * labelWidth) / Math.max(1, container.clientWidth)),
    yTicks: listTicks(extent, height / PIXELS_PER_Y_TICK, options.minimumTickStep),
    formatX: (position) => String(summaries[position - start].round_number),
    formatY: options.formatTick ?? options.formatValue,
  });
  Object.assign(plot, { positions, scaleRound: (round) => plot.scaleX(positions.get(round)) });
  const pointCount = Math.max(1, (plot.right - plot.left) / PIXELS_PER_POINT);
  const bucketSize = Math.ceil((xDomain[1] - xDomain[0] + 1) / pointCount);
  for (const { getValue, color } of series.toReversed()) {
    plot.svg.append(createSeries(listRuns(plot, summaries, getValue, bucketSize), color));
  }
  const eventKinds = addEventMarkers(plot, options.events, hasKey);
  if (positions.has(selectedRound)) {
    addMarker(plot, positions.get(selectedRound), "gray", hasKey && `Round ${selectedRound}`);
  }
  const key = hasKey ? eventKinds : [];
  const note = hasKey && bucketSize > 1 && `Line: mean of ${bucketSize} rounds. Band: their range.`;
  container.tabIndex = 0;
  container.role = "application";
  container.ariaLabel = `${options.title}. Arrow keys move between rounds, and Enter opens one.`;
  setChildren(container, createLegend([...series, ...key], note), plot.svg);
  attachCursor(container, plot, options);
}
