// A measure gives uniform access to one score of a report: its statistics and its members' values.

import {
  formatPercent,
  formatPercentTick,
  formatPoints,
  formatScore,
  formatSigned,
} from "./format.js";

export const SCORE_LABELS = {
  accuracy: "Accuracy",
  balanced_accuracy: "Balanced accuracy",
  recall: "Recall",
  precision: "Precision",
};
const INTERVAL_FIELDS = {
  accuracy: "confidence_interval",
  balanced_accuracy: "balanced_confidence_interval",
};
const FRACTION_FORMATS = {
  isFraction: true,
  formatValue: formatPercent,
  formatTick: formatPercentTick,
  formatDifference: formatPoints,
};
const NUMBER_FORMATS = {
  isFraction: false,
  formatValue: formatScore,
  formatTick: (value) => String(Number(value.toPrecision(6))),
  formatDifference: (difference) => formatSigned(difference, formatScore),
  getInterval: () => null,
};

/** Members choose the names of metrics, so a name such as "constructor" must not be inherited. */
function getOwnProperty(object, name) {
  return object && Object.hasOwn(object, name) ? object[name] : null;
}

export function createScoreMeasure(name) {
  return {
    ...FRACTION_FORMATS,
    key: name,
    label: SCORE_LABELS[name],
    shortLabel: SCORE_LABELS[name].split(" ")[0],
    getGroups: (summary) =>
      summary.headline?.metric === name ? summary.headline : summary.scores[name],
    getValue: (member) => member[name] ?? null,
    getLastKnownValue: (member) => member[`last_known_${name}`] ?? null,
    getInterval: (member) => member[INTERVAL_FIELDS[name]] ?? null,
    getOwnValue: (summary) => summary.own_scores[name] ?? null,
  };
}

/** As in a report's headline, a member without a confusion matrix is ranked by its accuracy. */
export function selectMemberMeasure(measure, member) {
  const hasMatrix = "balanced_accuracy" in member || "last_known_balanced_accuracy" in member;
  const hasAccuracy = (member.accuracy ?? member.last_known_accuracy) != null;
  const usesAccuracy = measure.key === "balanced_accuracy" && hasAccuracy && !hasMatrix;
  return usesAccuracy ? createScoreMeasure("accuracy") : measure;
}

/** Returns how many members count with their accuracy in the statistics of `measure`. */
export function countAccuracyFallbacks(summary, measure) {
  if (measure.key !== "balanced_accuracy") return 0;
  const countMembers = (groups) => groups?.all_members.member_count ?? 0;
  return countMembers(measure.getGroups(summary)) - countMembers(summary.scores[measure.key]);
}

function createMetricMeasure(name) {
  return {
    ...NUMBER_FORMATS,
    key: `metric:${name}`,
    label: name,
    shortLabel: name,
    getGroups: (summary) => getOwnProperty(summary.metrics, name),
    getValue: (member) => getOwnProperty(member.metrics, name),
    getLastKnownValue: (member) => getOwnProperty(member.last_known_metrics, name),
    getOwnValue: (summary) => getOwnProperty(summary.own_metrics, name),
  };
}

export const LOSS_MEASURE = {
  ...NUMBER_FORMATS,
  key: "loss",
  label: "Loss",
  shortLabel: "Loss",
  getGroups: (summary) => summary.loss_summary,
  getValue: (member) => member.loss ?? null,
  getLastKnownValue: () => null,
  getOwnValue: null,
};

/** Returns the reader's entry of a release, an anonymous report or a listed summary. */
function getOwnResult(summary) {
  const entry = summary.visibility === "anonymous" ? Object.values(summary.members)[0] : null;
  return summary.own_result ?? entry ?? { ...summary.own_scores, metrics: summary.own_metrics };
}

/** Returns the measures with statistics or with a score of the reader, or else only accuracy. */
export function listMeasures(summary) {
  const own = getOwnResult(summary);
  const hasScore = (name) =>
    name in summary.scores || (own[name] ?? own[`last_known_${name}`]) != null;
  const metrics = { ...summary.metrics, ...own.metrics, ...own.last_known_metrics };
  const measures = [
    ...Object.keys(SCORE_LABELS).filter(hasScore).map(createScoreMeasure),
    ...Object.keys(metrics).map(createMetricMeasure),
    ...(summary.loss_summary ? [LOSS_MEASURE] : []),
  ];
  return measures.length ? measures : [createScoreMeasure("accuracy")];
}

/** Returns the measure `key`, or else that of the headline, or the first with statistics. */
export function selectMeasure(summary, key) {
  const measures = listMeasures(summary);
  const findMeasure = (expected) => measures.find((measure) => measure.key === expected);
  const fallback = measures.find((measure) => measure.getGroups(summary)) ?? measures[0];
  return findMeasure(key) ?? findMeasure(summary.headline?.metric) ?? fallback;
}

/** Returns the summary whose measures a page offers: the report's, unless it has no scores. */
export function findScoredSummary({ report, summaries }) {
  const hasScores = (summary) =>
    summary.headline || summary.loss_summary || Object.keys(summary.metrics).length > 0;
  return hasScores(report) ? report : (summaries?.findLast(hasScores) ?? report);
}
