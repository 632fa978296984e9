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
import { countAccuracyFallbacks, findScoredSummary, selectMeasure } from "./measures.js";
import { renderOwnStanding } from "./own-standing.js";
import {
  createMemberName,
  createStateBadges,
  formatRankedValue,
  listStandings,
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

const listStatistics = (measure) => (measure.isFraction ? FRACTION_STATISTICS : NUMBER_STATISTICS);

function createStatisticTile(groups, measure, [label, color, field]) {
  const { all_members: allMembers, evaluated } = groups ?? {};
  const detail =
    allMembers?.member_count > evaluated?.member_count
      ? `${measure.label}; ${measure.formatValue(evaluated[field])} without absent members`
      : measure.label;
  return createTile(label, measure.formatValue(allMembers?.[field]), detail, color);
}

function createFairnessTile({ headline, fairness_score: fairnessScore }) {
  const isSameScore = !headline || headline.fairness_score === fairnessScore;
  return createTile("Fairness score", formatFixed(headline?.fairness_score, 4), [
    `Jain's index of ${(headline?.metric ?? "accuracy").replace("_", " ")}`,
    !isSameScore && `; ${formatFixed(fairnessScore, 4)} of evaluated accuracies`,
  ]);
}

function renderTiles(report, measure) {
  const groups = measure.getGroups(report);
  const gap = groups?.all_members.gap_points;
  const localCount = report.local_tensor_evaluation_count;
  setChildren(
    getElement("overview-tiles"),
    listStatistics(measure).map((statistic) => createStatisticTile(groups, measure, statistic)),
    measure.isFraction && [
      createTile("Gap in points", formatFixed(gap, 1), "The five largest minus the worst 10%"),
      createFairnessTile(report),
    ],
    createTile("Coverage", formatPercent(report.coverage), [
      `${formatNumber(report.evaluation_count)} of ${formatNumber(report.member_count)} evaluated`,
      localCount > 0 && `, ${formatNumber(localCount)} with local tensors`,
    ]),
  );
}

function renderMatrixNotice(report, measure) {
  const count = countAccuracyFallbacks(report, measure);
  const notice = getElement("matrix-notice");
  notice.hidden = count === 0;
  notice.textContent =
    `These figures use the accuracy of ${formatCount(count, "member")} ` +
    "without a confusion matrix.";
}

function renderHistory(reports, view, measure, memberId) {
  const { summaries } = reports;
  const shared = { summaries, events: groupEventsByRound(reports), selectedRound: view.round };
  const hasOwnSeries =
    memberId !== null && summaries.some((summary) => measure.getOwnValue?.(summary) != null);
  const title = `${measure.label} by round`;
  const ownSeries = { label: "You", color: "purple", getValue: measure.getOwnValue };
  const series = listStatistics(measure).map(([label, color, field]) => ({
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
    series: hasOwnSeries ? [ownSeries, ...series] : series,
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
    { label: "Absent, last known", color: "gray", values: listValues(isAbsent) },
    { label: "Failed, counted as 0", color: "red", values: listValues((one) => one.countsAsZero) },
  ];
  const value = own?.knownValue;
  const marker = value != null && { value, color: "purple", label: "You" };
  getElement("distribution-title").textContent = `${measure.label} distribution`;
  renderHistogram(getElement("distribution-chart"), groups, measure, marker);
}

function renderLowestMembers(standings, measure, own) {
  const rows = standings.slice(0, LOWEST_MEMBER_COUNT).map((standing) => {
    const cells = [
      createCell(createMemberName(standing)),
      createCell(formatRankedValue(standing, measure), "number"),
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
  renderOwnStanding(memberId, report, measure);
  renderTiles(report, measure);
  renderMatrixNotice(report, measure);
  renderHistory(reports, view, measure, memberId);

  // An anonymous report has no other score of single members than their accuracy.
  const memberMeasure =
    report.visibility === "anonymous" ? selectMeasure(report, "accuracy") : measure;
  const standings = listStandings(report, memberMeasure);
  const own = standings.find((standing) => memberId !== null && standing.memberId === memberId);
  renderDistribution(standings, memberMeasure, own);
  renderLowestMembers(standings, memberMeasure, own);
}
