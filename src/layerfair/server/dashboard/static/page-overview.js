// The alliance's scores in one round and over time.

import { createCell, createRow, createTile } from "./components.js";
import { getElement, setChildren } from "./dom.js";
import { groupEventsByRound } from "./events.js";
import {
  formatCount,
  formatFixed,
  formatNumber,
  formatPercent,
  formatPercentTick,
} from "./format.js";
import { renderHistogram } from "./histogram.js";
import { renderHistoryChart } from "./history-chart.js";
import {
  ACCURACY_MEASURE,
  LOSS_MEASURE,
  countAccuracyFallbacks,
  describeMetric,
  findScoredSummary,
  isHeadlineMeasure,
  selectMeasure,
  selectPublishedMeasure,
} from "./measures.js";
import { renderOwnStanding } from "./own-standing.js";
import { countRoundsBetween } from "./round-numbers.js";
import {
  createMemberName,
  createStateBadges,
  describeOmittedMembers,
  formatRankedValue,
  listStandings,
  sortStandings,
} from "./standings.js";

const LOWEST_MEMBER_COUNT = 8;
// Either end of a named score or the loss can be the worse one.
const NUMBER_STATISTICS = [
  ["Lowest 10%", "orange", "lowest_decile"],
  ["Mean", "blue", "mean"],
  ["Highest 10%", "gray", "highest_decile"],
  ["Five largest", "green", "largest_members"],
];
const FRACTION_STATISTICS = [
  ["Worst 10%", "orange", "worst_decile"],
  ["Mean", "blue", "mean"],
  ["Five largest", "green", "largest_members"],
];

/** An anonymous report does not say which members are the largest. */
function listStatistics(measure, { visibility }) {
  const statistics = measure.isFraction ? FRACTION_STATISTICS : NUMBER_STATISTICS;
  return statistics.filter(([, , field]) => visibility === "named" || field !== "largest_members");
}

function createStatisticTile(report, measure, [label, color, field]) {
  const { all_members: allMembers, evaluated } = measure.getGroups(report) ?? {};
  const omittedCount = allMembers?.member_count - evaluated?.member_count;
  const failedCount = report.failed_evaluation_count;
  const omitted = [
    omittedCount > failedCount && "absent members",
    failedCount > 0 && formatCount(failedCount, "failed evaluation"),
  ].filter(Boolean);
  const detail = [
    measure.label,
    omittedCount > 0 &&
      `; ${measure.formatValue(evaluated[field])} without ${omitted.join(" and ")}`,
  ];
  return createTile(label, measure.formatValue(allMembers?.[field]), detail, color);
}

function createFairnessTile({ headline, fairness_score: score, fairness_metric: metric }) {
  const [value, evaluatedValue] = [headline?.fairness_score ?? score, score].map((one) =>
    formatFixed(one, 4),
  );
  const isSameScore = !headline || (value === evaluatedValue && metric === headline.metric);
  return createTile("Fairness score", value, [
    score === 0 && !metric
      ? "No evaluation has a score"
      : `Jain's index of ${describeMetric(headline?.metric ?? metric ?? "accuracy")}`,
    !isSameScore &&
      metric &&
      `; ${evaluatedValue} of the evaluated members' ${describeMetric(metric)}`,
  ]);
}

function renderTiles(report, measure) {
  const gap = measure.getGroups(report)?.all_members.gap_points;
  const reference = report.visibility === "named" ? "five largest" : "mean";
  const localCount = report.local_tensor_evaluation_count;
  setChildren(
    getElement("overview-tiles"),
    listStatistics(measure, report).map((one) => createStatisticTile(report, measure, one)),
    measure.isFraction && [
      createTile("Gap in points", formatFixed(gap, 1), `The ${reference} minus the worst 10%`),
      createFairnessTile(report),
    ],
    createTile("Coverage", formatPercent(report.coverage), [
      `${formatNumber(report.evaluation_count)} of ${formatNumber(report.member_count)} evaluated`,
      localCount > 0 && `, ${formatNumber(localCount)} with local tensors`,
    ]),
  );
}

/** An anonymous report lists no other member, so only its headline has the count and the age. */
function summarizeLastKnownScores(reports, measure) {
  const { report, skippedRanges } = reports;
  if (report.visibility === "anonymous") {
    const known = report.headline?.last_known;
    const age = known && countRoundsBetween(known.oldest_version, report.version, skippedRanges);
    return { count: known?.member_count ?? 0, age };
  }
  const ages = listStandings(reports, measure)
    .filter((one) => one.scoreAge > 0 && !one.countsAsZero)
    .map((one) => one.scoreAge);
  return { count: ages.length, age: Math.max(...ages) };
}

/** Says where the figures are not every member's current score in the primary metric. */
function renderScoreNotice(reports, measure) {
  const { report } = reports;
  const countMembers = (groups) => groups?.all_members.member_count ?? 0;
  const isPrimary = report.primary_metric !== null && isHeadlineMeasure(measure, report);
  const fallbackCount = countAccuracyFallbacks(report, measure);
  const omittedCount =
    countMembers(report.scores.accuracy) -
    countMembers(report.headline) -
    (report.headline?.omitted?.member_count ?? 0);
  const lastKnown = summarizeLastKnownScores(reports, measure);
  const sentences = [
    fallbackCount > 0 &&
      `These figures use the accuracy of ${formatCount(fallbackCount, "member")} ` +
        "without a confusion matrix.",
    isPrimary &&
      measure.name !== report.primary_metric &&
      `Too few members report the primary metric, ${describeMetric(report.primary_metric)}.`,
    isPrimary && describeOmittedMembers(report.headline),
    isPrimary &&
      omittedCount > 0 &&
      `These figures omit ${formatCount(omittedCount, "member")} with no ` +
        `${describeMetric(measure.name)}, which needs rows of two classes.`,
    lastKnown.count > 0 &&
      `The figures include ${formatCount(lastKnown.count, "last known score")}, ` +
        `up to ${formatCount(lastKnown.age, "round")} old.`,
  ].filter(Boolean);
  getElement("score-notice").hidden = sentences.length === 0;
  getElement("score-notice").textContent = sentences.join(" ");
}

/** A member that never has the headline's score gets a line of its accuracy, with that name. */
function listOwnSeries({ report, summaries }, measure) {
  const hasValues = ({ getOwnValue }) => summaries.some((one) => getOwnValue?.(one) != null);
  const createSeries = (label, { getOwnValue }) => [
    { label, color: "purple", getValue: getOwnValue },
  ];
  if (hasValues(measure)) return createSeries("You", measure);
  const hasSubstitute = isHeadlineMeasure(measure, report) && hasValues(ACCURACY_MEASURE);
  return hasSubstitute ? createSeries("You (accuracy)", ACCURACY_MEASURE) : [];
}

function renderHistory(reports, view, measure, memberId) {
  const { summaries } = reports;
  const shared = { summaries, events: groupEventsByRound(reports), selectedRound: view.round };
  const title = `${measure.label} by round`;
  const series = listStatistics(measure, reports.report).map(([label, color, field]) => ({
    label,
    color,
    getValue: (summary) => measure.getGroups(summary)?.all_members[field],
  }));
  getElement("history-title").textContent = title;
  renderHistoryChart(getElement("accuracy-chart"), {
    ...shared,
    title,
    height: 280,
    formatValue: measure.formatValue,
    formatTick: measure.formatTick,
    minimumTickStep: measure.isFraction ? 0.001 : 0,
    series: memberId === null ? series : [...listOwnSeries(reports, measure), ...series],
  });
  renderHistoryChart(getElement("coverage-chart"), {
    ...shared,
    title: "Coverage by round",
    height: 100,
    formatValue: formatPercent,
    formatTick: formatPercentTick,
    minimumTickStep: 0.5,
    includedValues: [0, 1],
    hasKey: false,
    series: [{ label: "Coverage", color: "gray", getValue: (summary) => summary.coverage }],
  });
}

function renderDistribution(standings, measure, own) {
  const known = standings.filter((standing) => standing.knownValue !== null);
  const listValues = (isMatch) => known.filter(isMatch).map(({ knownValue }) => knownValue);
  const isAbsent = ({ value, countsAsZero }) => value === null && !countsAsZero;
  const groups = [
    { label: "Evaluated", color: "blue", values: listValues(({ value }) => value !== null) },
    { label: "Last known", color: "gray", values: listValues(isAbsent) },
    { label: "Failed, counted as 0", color: "red", values: listValues((one) => one.countsAsZero) },
  ];
  const value = own?.knownValue;
  const marker = value != null && { value, color: "purple", label: "You" };
  getElement("distribution-title").textContent = `${measure.label} distribution`;
  renderHistogram(getElement("distribution-chart"), groups, measure, marker);
}

function renderLowestMembers(standings, report, measure, own) {
  const isLoss = measure === LOSS_MEASURE;
  const ordered = sortStandings(standings, (standing) => standing.knownValue, isLoss);
  const unranked = ordered.filter((standing) => standing.lacksHeadlineScore && standing.isBehind);
  const listed = new Set([ordered, unranked].flatMap((one) => one.slice(0, LOWEST_MEMBER_COUNT)));
  getElement("lowest-title").textContent = isLoss ? "Highest losses" : "Lowest scores";
  const rows = [...listed].map((standing) => {
    const cells = [
      createCell(createMemberName(standing)),
      createCell(formatRankedValue(standing, measure, report), "number"),
      createCell(createStateBadges(standing)),
    ];
    return createRow(cells, standing === own);
  });
  getElement("lowest-measure").textContent = measure.shortLabel;
  setChildren(getElement("lowest-members"), rows);
}

export function renderOverview({ view, status: { member_id: memberId }, reports }) {
  const { report } = reports;
  const measure = selectMeasure(findScoredSummary(reports), view.metric);
  renderOwnStanding(memberId, reports, measure);
  renderTiles(report, measure);
  renderScoreNotice(reports, measure);
  renderHistory(reports, view, measure, memberId);

  const memberMeasure = selectPublishedMeasure(report, measure);
  const standings = listStandings(reports, memberMeasure);
  const own = standings.find((standing) => memberId !== null && standing.memberId === memberId);
  renderDistribution(standings, memberMeasure, own);
  renderLowestMembers(standings, report, memberMeasure, own);
}
