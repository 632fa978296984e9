// A measure gives uniform access to one score of a report: its statistics and its members' values.

import {
  capitalizeText,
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
export const RECALL_AT_RATE_PATTERN = /^recall_at_(0\.\d+)$/;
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

/** Returns the name of a primary metric for use within a sentence, as the command line does. */
export function describeMetric(name) {
  const rate = name.match(RECALL_AT_RATE_PATTERN)?.[1];
  if (rate) return `recall at an alert rate of ${Number(`${rate}e2`)}%`;
  return name === "auc" ? "AUC" : name.replaceAll("_", " ");
}

/** Gives the groups of a named score the fields of a headline's. */
function convertToScoreGroups(groups) {
  const convertGroup = (group) => group && { ...group, worst_decile: group.lowest_decile };
  const { all_members: allMembers, evaluated } = groups ?? {};
  return groups && { all_members: convertGroup(allMembers), evaluated: convertGroup(evaluated) };
}

/** A primary metric that members send as a named score. A value outside [0, 1] is not that one. */
function createRankingMeasure(name) {
  const named = createMetricMeasure(name);
  const keepFraction = (value) => (value >= 0 && value <= 1 ? value : null);
  const label = capitalizeText(describeMetric(name));
  return {
    ...FRACTION_FORMATS,
    key: named.key,
    name,
    label,
    shortLabel: label.replace("an alert rate of ", ""),
    getGroups: (summary) =>
      summary.headline?.metric === name
        ? summary.headline
        : convertToScoreGroups(named.getGroups(summary)),
    getValue: (member) => keepFraction(named.getValue(member)),
    getLastKnownValue: (member) => keepFraction(named.getLastKnownValue(member)),
    getInterval: (member) => getOwnProperty(member.metric_confidence_intervals, name),
    getOwnValue: (summary) => keepFraction(named.getOwnValue(summary)),
  };
}

export function createScoreMeasure(name) {
  if (!Object.hasOwn(SCORE_LABELS, name)) return createRankingMeasure(name);
  // The balanced accuracy can also arrive as a named score.
  const named = name === "balanced_accuracy" ? createRankingMeasure(name) : null;
  return {
    ...FRACTION_FORMATS,
    key: name,
    name,
    label: SCORE_LABELS[name],
    shortLabel: SCORE_LABELS[name].split(" ")[0],
    getGroups: (summary) =>
      summary.headline?.metric === name ? summary.headline : summary.scores[name],
    getValue: (member) => member[name] ?? named?.getValue(member) ?? null,
    getLastKnownValue: (member) =>
      member[`last_known_${name}`] ?? named?.getLastKnownValue(member) ?? null,
    getInterval: (member) => member[INTERVAL_FIELDS[name]] ?? named?.getInterval(member) ?? null,
    getOwnValue: (summary) => summary.own_scores[name] ?? named?.getOwnValue(summary) ?? null,
  };
}

export const ACCURACY_MEASURE = createScoreMeasure("accuracy");

export function isHeadlineMeasure(measure, summary) {
  return measure.isFraction && measure.name === summary.headline?.metric;
}

/** Before 0.5, a headline counted a member without a confusion matrix with its accuracy. */
export function selectMemberMeasure(measure, member, summary) {
  const hasMatrix = "balanced_accuracy" in member || "last_known_balanced_accuracy" in member;
  const hasAccuracy = (member.accuracy ?? member.last_known_accuracy) != null;
  const isMixed = summary.primary_metric === null && measure.key === "balanced_accuracy";
  return isMixed && hasAccuracy && !hasMatrix ? ACCURACY_MEASURE : measure;
}

/** Returns whether `member` has an accuracy, but no value of the headline's `measure`. */
export function lacksHeadlineScore(measure, member, summary) {
  const hasValue = (one) => (one.getValue(member) ?? one.getLastKnownValue(member)) !== null;
  return isHeadlineMeasure(measure, summary) && !hasValue(measure) && hasValue(ACCURACY_MEASURE);
}

/** An anonymous report has only the others' accuracies and headline scores. */
export function selectPublishedMeasure(report, measure) {
  const isPublished = report.visibility === "named" || isHeadlineMeasure(measure, report);
  return isPublished ? measure : ACCURACY_MEASURE;
}

/** Returns how many members count with their accuracy in the statistics of `measure`. */
export function countAccuracyFallbacks(summary, measure) {
  if (summary.primary_metric !== null || measure.key !== "balanced_accuracy") return 0;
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
  const isHeadline = (name) => name === summary.headline?.metric;
  const hasScore = (name) =>
    isHeadline(name) || name in summary.scores || (own[name] ?? own[`last_known_${name}`]) != null;
  const rankingName = summary.headline?.metric in SCORE_LABELS ? null : summary.headline?.metric;
  const metrics = { ...summary.metrics, ...own.metrics, ...own.last_known_metrics };
  const measures = [
    ...(rankingName ? [createRankingMeasure(rankingName)] : []),
    ...Object.keys(SCORE_LABELS).filter(hasScore).map(createScoreMeasure),
    ...Object.keys(metrics)
      .filter((name) => name !== rankingName)
      .map(createMetricMeasure),
    ...(summary.loss_summary ? [LOSS_MEASURE] : []),
  ];
  return measures.length ? measures : [createScoreMeasure("accuracy")];
}

/** Returns the measure `key`, or else that of the headline, or the first with a value. */
export function selectMeasure(summary, key) {
  const measures = listMeasures(summary);
  const headline = measures.find((measure) => isHeadlineMeasure(measure, summary));
  const fallback =
    measures.find((measure) => measure.getGroups(summary)) ??
    measures.find((measure) => measure.getValue(getOwnResult(summary)) !== null) ??
    measures[0];
  return measures.find((measure) => measure.key === key) ?? headline ?? fallback;
}

/** Returns the summary whose measures a page offers: the report's, unless it has no scores. */
export function findScoredSummary({ report, summaries }) {
  const hasScores = (summary) =>
    summary.headline ||
    summary.loss_summary ||
    Object.keys({ ...summary.metrics, ...getOwnResult(summary).metrics }).length > 0;
  return hasScores(report) ? report : (summaries?.findLast(hasScores) ?? report);
}
