// What the solver did in each layer of one round.

import {
  createBadge,
  createBar,
  createCell,
  createEmptyRow,
  createRow,
  createTile,
  listNames,
} from "./components.js";
import { getElement, setChildren } from "./dom.js";
import { MISSING, formatCount, formatFixed, formatNumber, formatPercent } from "./format.js";
import { computeExtent } from "./statistics.js";

const COLUMN_COUNT = 6;
// History must never outweigh the live updates, so a full bar is one half.
const HISTORY_SHARE_LIMIT = 0.5;
const SOLVER_COLORS = { solved: "green", fallback: "orange", blocked: "red", frozen: "gray" };
const PROJECTION_EXPLANATION =
  "The conflicts were corrected, so the minimum cosine is at least −1e-6. A blocked layer had no " +
  "direction without conflicts, and did not change.";
const AVERAGE_EXPLANATION =
  "This round used plain averaging, which leaves conflicts in the step. A negative cosine means " +
  "that the step opposes a member's update.";

function formatCosine(cosine) {
  if (cosine === null) return MISSING;
  const isTiny = cosine !== 0 && Math.abs(cosine) < 0.001;
  return isTiny ? cosine.toExponential(1) : formatFixed(cosine, 3);
}

/** A frozen layer has no step, and therefore no cosine. */
function findMinimumCosine(layers) {
  const cosines = layers.flatMap((layer) => (layer.status === "frozen" ? [] : layer.min_cosine));
  return cosines.length ? computeExtent(cosines)[0] : null;
}

/** Conflicts are counted among the updates that are not relaxed as outliers. */
function countComparedUpdates(report) {
  return report.update_count - report.layers[0].relaxed_count;
}

function describeRelaxedMembers({ relaxed_member_ids: memberIds, relaxed_count: count }) {
  if (count === 0) return MISSING;
  if (count === memberIds.length) return listNames(memberIds);
  return listNames([...memberIds, formatCount(count - memberIds.length, "anonymous member")]);
}

function createSolverBadge({ status }, strategy) {
  if (strategy === "average" && status === "solved") return createBadge("averaged", "gray");
  return createBadge(status, SOLVER_COLORS[status] ?? "gray");
}

function createLayerRow(layer, report) {
  const updateCount = countComparedUpdates(report);
  const { conflict_count: conflictCount, history_share: historyShare } = layer;
  const nameCell = createCell(listNames(layer.layer_names), "wrap");
  nameCell.title = layer.tensor_names.join(", ");
  return createRow([
    nameCell,
    createCell(
      createBar(conflictCount / updateCount, `${conflictCount} of ${updateCount}`, "orange"),
    ),
    createCell(createBar(historyShare / HISTORY_SHARE_LIMIT, formatPercent(historyShare), "blue")),
    createCell(formatCosine(findMinimumCosine([layer])), "number"),
    createCell(createSolverBadge(layer, report.strategy)),
    createCell(describeRelaxedMembers(layer), "wrap"),
  ]);
}

function listTiles(report) {
  const { layers, step_size: stepSize, strategy } = report;
  const outlierCount = layers[0].relaxed_count;
  const getExtent = (field) => computeExtent(layers.map((layer) => layer[field]));
  const [blockedCount, fallbackCount] = ["blocked", "fallback"].map(
    (expected) => layers.filter(({ status }) => status === expected).length,
  );
  return [
    createTile(
      "Layers",
      formatNumber(layers.length),
      `${blockedCount} blocked, ${fallbackCount} on the fallback`,
      blockedCount ? "red" : fallbackCount ? "orange" : null,
    ),
    createTile(
      "Most conflicts in a layer",
      formatNumber(getExtent("conflict_count")[1]),
      [
        `Of ${formatCount(countComparedUpdates(report), "live update")}`,
        outlierCount > 0 && `, besides ${formatCount(outlierCount, "outlier")}`,
      ],
      "orange",
    ),
    createTile(
      "Largest history share",
      formatPercent(getExtent("history_share")[1]),
      strategy === "average" ? "Averaging uses no history" : "Always below 50%",
      "blue",
    ),
    createTile(
      "Minimum cosine",
      formatCosine(findMinimumCosine(layers)),
      "Over the layers that are not frozen",
    ),
    createTile("Step size", Number(stepSize.toPrecision(3)), `Strategy: ${strategy}`),
  ];
}

export function renderLayers({ reports: { report } }) {
  const rows = report.layers.map((layer) => createLayerRow(layer, report));
  getElement("layer-guarantee").textContent =
    report.strategy === "average" ? AVERAGE_EXPLANATION : PROJECTION_EXPLANATION;
  const hasStep = rows.length > 0 && report.restored_version === null;
  setChildren(getElement("layer-tiles"), hasStep && listTiles(report));
  setChildren(
    getElement("layer-rows"),
    hasStep ? rows : createEmptyRow("This round applied no step.", COLUMN_COUNT),
  );
}
