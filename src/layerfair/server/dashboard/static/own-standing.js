// The card that compares the signed-in member with the alliance.

import { createElement, getElement, setChildren } from "./dom.js";
import { formatCount, formatInterval, formatPercent, formatScore } from "./format.js";
import { ACCURACY_MEASURE, describeMetric, isHeadlineMeasure } from "./measures.js";
import { DIRECTION_LABELS, listStandings } from "./standings.js";

const STATE_SENTENCES = {
  absent: "You did not evaluate this version.",
  refused: "Your latest upload was refused, and you did not evaluate this version.",
  failed: "Your evaluation of this version failed with a NaN or infinite loss.",
  no_rows: "You had no rows to evaluate this version on.",
};

function describeValue(own, measure, report) {
  if (own.usesAccuracy) {
    return "You sent no confusion matrix, so the alliance's figures count your plain accuracy.";
  }
  if (own.lacksHeadlineScore) {
    return (
      `You have no ${describeMetric(measure.name)}, which needs rows of two classes and an ` +
      "evaluation that reports it, so the alliance's figures omit you."
    );
  }
  const measuredValue = own.value ?? own.lastKnownValue;
  if (measuredValue === null) return null;
  const name = measure.isFraction ? describeMetric(measure.name) : measure.label;
  const value = createElement("strong", {}, measure.formatValue(measuredValue));
  if (own.value === null) {
    const age = own.scoreAge > 0 ? `, ${formatCount(own.scoreAge, "round")} earlier` : "";
    return [`Your ${name} was `, value, ` on version ${own.scoreVersion}${age}.`];
  }
  const mean = measure.getGroups(report)?.all_members.mean;
  return [
    `Your ${name} is `,
    value,
    own.interval && ` (95% interval ${formatInterval(own.interval)})`,
    mean == null ? "." : `, against a mean of ${measure.formatValue(mean)}.`,
  ];
}

/** An anonymous report rounds the others' scores, so the member's own is rounded alike. */
function describeRank({ own, standings, measure }, { visibility }) {
  const getComparedValue = ({ value }) =>
    visibility === "anonymous" ? parseFloat(formatPercent(value)) : value;
  const values = standings.filter(({ value }) => value !== null).map(getComparedValue);
  const ownValue = getComparedValue(own);
  const rank = 1 + values.filter((value) => value > ownValue).length;
  const tieCount = values.filter((value) => value === ownValue).length - 1;
  const ties = tieCount ? `, tied with ${formatCount(tieCount, "other")}` : "";
  const members = formatCount(values.length, "evaluated member");
  return `By ${describeMetric(measure.name)}, you rank ${rank} of ${members}${ties}.`;
}

function describeUpdate(own) {
  if (own.rejectionReason) return `Your update was rejected: ${own.rejectionReason}.`;
  if (own.isOutlier) return "Your update was treated as an outlier in this round.";
  if (!own.hasUpdate) return "You have no update in this round.";
  return `Your update is in this round, as a ${DIRECTION_LABELS[own.updateDirection]}.`;
}

function listSentences(memberId, reports, measure) {
  const [byAccuracy, selected] = [ACCURACY_MEASURE, measure].map((one) => {
    const standings = listStandings(reports, one);
    const own = standings.find((standing) => standing.memberId === memberId);
    return { own, standings, measure: one };
  });
  const [{ report }, { own }] = [reports, byAccuracy];
  if (!own) return ["You were not enrolled when this round was committed."];
  const hasHeadlineScore = isHeadlineMeasure(measure, report) && selected.own.value !== null;
  const ranking = hasHeadlineScore && !selected.own.usesAccuracy ? selected : byAccuracy;
  const hasOnlyLoss = own.state === "evaluated" && own.value === null && measure.key !== "loss";
  return [
    own.absentRoundCount === null
      ? "You have not evaluated any version yet."
      : STATE_SENTENCES[own.state],
    measure.key !== "accuracy" && describeValue(selected.own, measure, report),
    describeValue(own, ACCURACY_MEASURE, report),
    own.isBehind && !own.countsAsZero && "You are behind: your whole interval is below the mean.",
    own.countsAsZero && "Your latest evaluation failed, so the alliance's figures count you as 0%.",
    hasOnlyLoss && `Your loss is ${formatScore(own.loss)}.`,
    ranking.own.value !== null && describeRank(ranking, report),
    describeUpdate(own),
  ].filter(Boolean);
}

export function renderOwnStanding(memberId, reports, measure) {
  const card = getElement("own-standing");
  card.hidden = memberId === null;
  if (card.hidden) return;
  const sentences = listSentences(memberId, reports, measure).map((sentence) => [sentence, " "]);
  setChildren(
    card,
    createElement("h2", {}, "You and the alliance"),
    createElement("p", {}, sentences),
  );
}
