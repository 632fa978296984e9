// The card that compares the signed-in member with the alliance.

import { createElement, getElement, setChildren } from "./dom.js";
import { formatCount, formatInterval, formatScore } from "./format.js";
import { createScoreMeasure } from "./measures.js";
import { listStandings } from "./standings.js";

const STATE_SENTENCES = {
  absent: "You did not evaluate this version.",
  failed: "Your evaluation of this version failed with a NaN or infinite loss.",
  no_rows: "You had no rows to evaluate this version on.",
};

function describeValue(own, measure, report) {
  if (own.knownValue === null) return null;
  const name = measure.isFraction ? measure.label.toLowerCase() : measure.label;
  const value = createElement("strong", {}, measure.formatValue(own.knownValue));
  if (own.value === null) {
    return [`Your ${name} was `, value, ` on version ${own.last_known_version}.`];
  }
  const mean = measure.getGroups(report).all_members.mean;
  return [
    `Your ${name} is `,
    value,
    own.interval && ` (95% interval ${formatInterval(own.interval)})`,
    `, against a mean of ${measure.formatValue(mean)}.`,
  ];
}

function describeRank(own, standings) {
  const accuracies = standings.map(({ value }) => value).filter((value) => value !== null);
  const rank = 1 + accuracies.filter((accuracy) => accuracy > own.value).length;
  return `By accuracy, you rank ${rank} of ${formatCount(accuracies.length, "evaluated member")}.`;
}

function describeUpdate(own) {
  if (own.rejectionReason) return `Your update was rejected: ${own.rejectionReason}.`;
  if (own.isOutlier) return "Your update was treated as an outlier in this round.";
  return own.hasUpdate ? "Your update is in this round." : "You have no update in this round.";
}

function listSentences(memberId, report, measure) {
  const findOwn = (standings) => standings.find((standing) => standing.memberId === memberId);
  const accuracyMeasure = createScoreMeasure("accuracy");
  const standings = listStandings(report, accuracyMeasure);
  const own = findOwn(standings);
  if (!own) return ["You were not enrolled when this round was committed."];
  const hasOnlyLoss = own.state === "evaluated" && own.value === null && measure.key !== "loss";
  return [
    own.absentRoundCount === null
      ? "You have not evaluated any version of this model yet."
      : STATE_SENTENCES[own.state],
    measure.key !== "accuracy" &&
      describeValue(findOwn(listStandings(report, measure)), measure, report),
    describeValue(own, accuracyMeasure, report),
    hasOnlyLoss && `Your loss is ${formatScore(own.loss)}.`,
    own.value !== null && describeRank(own, standings),
    describeUpdate(own),
  ].filter(Boolean);
}

export function renderOwnStanding(memberId, report, measure) {
  const card = getElement("own-standing");
  card.hidden = memberId === null;
  if (card.hidden) return;
  const sentences = listSentences(memberId, report, measure).map((sentence) => [sentence, " "]);
  setChildren(
    card,
    createElement("h2", {}, "You and the alliance"),
    createElement("p", {}, sentences),
  );
}
