// The columns of the member table, for the screen and for its CSV file.

import { createScale } from "./axes.js";
import { createBadge } from "./components.js";
import { createElement, createSvgElement } from "./dom.js";
import { capitalizeText, formatCount, formatInterval, formatNumber } from "./format.js";
import { ACCURACY_MEASURE, isHeadlineMeasure, listMeasures } from "./measures.js";
import {
  DIRECTION_LABELS,
  createMemberName,
  createStateBadges,
  formatKnownValue,
  listStates,
} from "./standings.js";
import { computeExtent } from "./statistics.js";
import { buildViewUrl } from "./view.js";

function createIntervalPlot(standing, scale, mean) {
  if (standing.knownValue === null) return null;
  const getX = (value) => `${scale(value)}%`;
  const color = standing.value === null ? "gray" : standing.isBehind ? "orange" : "blue";
  const [x1, x2] = standing.interval?.map(getX) ?? [];
  return createSvgElement(
    "svg",
    { class: `interval ${color}`, "aria-hidden": true },
    createSvgElement("line", {
      class: "reference",
      x1: getX(mean),
      x2: getX(mean),
      y1: "-45%",
      y2: "145%",
    }),
    standing.interval && createSvgElement("line", { x1, x2, y1: "50%", y2: "50%" }),
    createSvgElement("circle", { cx: getX(standing.knownValue), cy: "50%", r: 3 }),
  );
}

/** An absent member's interval is in the report that it last evaluated. */
function describeInterval(standing) {
  const { memberId, interval, confidence_interval: accuracy, scoreVersion: round } = standing;
  if (interval && !standing.usesAccuracy) return formatInterval(interval);
  if (accuracy || !round) return [accuracy && "accuracy ", formatInterval(accuracy)];
  const href = buildViewUrl({ round, search: memberId, filter: null });
  return createElement("a", { href }, `See round ${round}`);
}

function createIntervalFields({ key, getInterval }) {
  return {
    [`${key}_low`]: (standing) => getInterval(standing)?.[0],
    [`${key}_high`]: (standing) => getInterval(standing)?.[1],
  };
}

function describeUpdate({ hasUpdate, updateDirection, rejectionReason }) {
  if (rejectionReason) return [createBadge("Rejected", "red"), rejectionReason];
  return hasUpdate && capitalizeText(DIRECTION_LABELS[updateDirection]);
}

function createMeasureColumn(measure) {
  return {
    label: measure.shortLabel,
    key: measure.key,
    getSortValue: (standing) => measure.getValue(standing) ?? measure.getLastKnownValue(standing),
    className: "number",
    createContent: (standing) => formatKnownValue(standing, measure),
    csvFields: {
      [measure.key]: measure.getValue,
      [`last_known_${measure.key}`]: measure.getLastKnownValue,
    },
  };
}

function createPlotColumn(standings, measure, mean) {
  const bounds = standings.flatMap((standing) => standing.interval ?? standing.knownValue ?? []);
  const scale = createScale(computeExtent([...bounds, mean]), [2, 98]);
  return {
    label: `Against the mean, ${measure.formatValue(mean)}`,
    createContent: (standing) => createIntervalPlot(standing, scale, mean),
  };
}

/** A column with a `key` can be sorted. `csvFields` maps CSV headers to functions of a standing. */
export function listColumns(standings, report, measure, baseline, ownId) {
  const mean = measure.getGroups(report)?.all_members.mean;
  const otherMeasures = listMeasures(report).filter(({ key }) => key !== measure.key);
  return [
    {
      label: "Member",
      key: "member",
      getSortValue: (standing) => standing.memberId,
      createContent: (standing) => [
        createMemberName(standing),
        ownId !== null && standing.memberId === ownId && createBadge("You", "purple"),
      ],
      csvFields: { member_id: (standing) => standing.memberId },
    },
    { ...createMeasureColumn(measure), getSortValue: (standing) => standing.knownValue },
    {
      label: "State",
      key: "state",
      getSortValue: (standing) => standing.absentRoundCount,
      createContent: createStateBadges,
      csvFields: {
        state: (standing) =>
          listStates(standing)
            .map(([text]) => text)
            .join("; ") || "Evaluated",
      },
    },
    standings.some(({ scoreAge }) => scoreAge > 0) && {
      label: "Score's age",
      key: "age",
      getSortValue: (standing) => standing.scoreAge,
      className: "number",
      createContent: ({ scoreAge }) => scoreAge > 0 && formatCount(scoreAge, "round"),
      csvFields: { score_age_rounds: (standing) => standing.scoreAge },
    },
    (measure.name?.endsWith("accuracy") || isHeadlineMeasure(measure, report)) && {
      label: "95% interval",
      className: "muted",
      createContent: describeInterval,
      csvFields: {
        ...createIntervalFields(measure),
        // A member without the headline's score has only this one.
        ...createIntervalFields(ACCURACY_MEASURE),
        last_known_version: (standing) => standing.scoreVersion,
      },
    },
    mean != null && createPlotColumn(standings, measure, mean),
    baseline && {
      label: `Since round ${baseline.version}`,
      key: "change",
      getSortValue: (standing) => standing.change,
      className: "number",
      createContent: (standing) => measure.formatDifference(standing.change),
      csvFields: { [`change_since_round_${baseline.version}`]: (standing) => standing.change },
    },
    ...otherMeasures.map(createMeasureColumn),
    {
      label: "Samples",
      key: "samples",
      getSortValue: (standing) => standing.sample_count,
      className: "number",
      createContent: (standing) => formatNumber(standing.sample_count),
      csvFields: { sample_count: (standing) => standing.sample_count },
    },
    {
      label: "Update",
      className: "wrap",
      createContent: describeUpdate,
      csvFields: {
        update: ({ hasUpdate, rejectionReason }) =>
          rejectionReason ? `Rejected: ${rejectionReason}` : hasUpdate ? "Included" : null,
        update_direction: (standing) => standing.updateDirection,
      },
    },
  ].filter(Boolean);
}
