// What the solver did in each layer of one round.

import {
  createBadge,
  createBar,
  createCell,
  createEmptyRow,
  createName,
  createRow,
  createTile,
} from "./components.js";
import { getElement, setChildren } from "./dom.js";
import { MISSING, formatCount, formatFixed, formatNumber, formatPercent } from "./format.js";
import { computeExtent } from "./statistics.js";

const COLUMN_COUNT = 6;
// History must never outweigh the live updates, so a full bar is one half.
const HISTORY_SHARE_LIMIT = 0.5;
const DEGRADED_STATUSES = ["fallback", "blocked"];
const SOLVER_COLORS = { solved: "green", fallback: "orange", blocked: "red", frozen: "gray" };

function formatCosine(cosine) {
  if (cosine === null) return MISSING;
  const isTiny = cosine !== 0 && Math.abs(cosine) < 0.001;
  return isTiny ? cosine.toExponential(1) : formatFixed(cosine, 3);
}

function listNames(names) {
  if (!names.length) return MISSING;
  return names.map((name, index) => [index > 0 && ", ", createName(name)]);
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
  if (count === memberIds.length) return listNames(memberIds);
  return listNames([...memberIds, formatCount(count - memberIds.length, "anonymous member")]);
}

function createLayerRow(layer, updateCount) {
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
    createCell(createBadge(layer.status, SOLVER_COLORS[layer.status] ?? "gray")),
    createCell(describeRelaxedMembers(layer), "wrap"),
  ]);
}

function listTiles(report) {
  const { layers, step_size: stepSize, strategy } = report;
  const outlierCount = layers[0].relaxed_count;
  const getExtent = (field) => computeExtent(layers.map((layer) => layer[field]));
  const degradedCount = layers.filter(({ status }) => DEGRADED_STATUSES.includes(status)).length;
  return [
    createTile(
      "Layers",
      formatNumber(layers.length),
      degradedCount
        ? `${degradedCount} blocked or on the fallback`
        : "None blocked or on the fallback",
      degradedCount ? "red" : null,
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
      "Always below 50%",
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
  const rows = report.layers.map((layer) => createLayerRow(layer, countComparedUpdates(report)));
  const hasStep = rows.length > 0 && report.restored_version === null;
  setChildren(getElement("layer-tiles"), hasStep && listTiles(report));
  setChildren(
    getElement("layer-rows"),
    hasStep ? rows : createEmptyRow("This round applied no step.", COLUMN_COUNT),
  );
}
