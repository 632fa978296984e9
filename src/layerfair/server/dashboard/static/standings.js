// Each member's results in one report.

import { createBadge, createName } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatPercent } from "./format.js";
import {
  ACCURACY_MEASURE,
  isHeadlineMeasure,
  lacksHeadlineScore,
  selectMemberMeasure,
} from "./measures.js";
import { countRoundsBetween } from "./round-numbers.js";

export const DIRECTION_LABELS = { gradient: "gradient", weights: "weight change" };
const NAME_COLLATOR = new Intl.Collator(undefined, { numeric: true });

export function hasFailed(member) {
  return member.state === "failed" || member.has_last_evaluation_failed === true;
}

/** Returns an entry for each value of `measure` that an anonymous report lists without a name. */
function listUnnamedMembers(report, measure) {
  const headlineScores = isHeadlineMeasure(measure, report) ? report.other_scores : [];
  return (measure.key === "accuracy" ? report.other_accuracies : headlineScores).map((value) => {
    const scores = { [measure.name]: value };
    return [null, { state: "evaluated", ...scores, metrics: scores }];
  });
}

/**
 * Returns one record per member, by ascending value of `measure`. An anonymous member's `memberId`
 * is null. `change` needs a value on both this version and that of the optional report `baseline`.
 */
export function listStandings({ report, baseline, skippedRanges }, measure) {
  const getAge = (version) =>
    version == null ? null : countRoundsBetween(version, report.version, skippedRanges);
  // Member IDs are arbitrary text such as "constructor", so they are not used as property names.
  const earlierMembers = new Map(Object.entries(baseline?.members ?? {}));
  const directions = new Map(
    report.updates.map((update) => [update.member_id, update.update_direction]),
  );
  const rejections = new Map(
    report.rejected_updates.map((update) => [update.member_id, update.reason]),
  );
  const behindIds = new Set(report.behind_member_ids);
  const outlierIds = new Set(report.outlier_member_ids);
  const members = [...Object.entries(report.members), ...listUnnamedMembers(report, measure)];
  const hasStatistics = Boolean(measure.getGroups(report));
  const standings = members.map(([memberId, member]) => {
    const ownMeasure = selectMemberMeasure(measure, member, report);
    const value = ownMeasure.getValue(member);
    const earlierValue = ownMeasure.getValue(earlierMembers.get(memberId) ?? {});
    const lastKnownValue = ownMeasure.getLastKnownValue(member);
    const scoreVersion =
      new Map(Object.entries(member.last_known_versions ?? {})).get(ownMeasure.name) ??
      member.last_known_version;
    // As in the report's `all_members`.
    const countsAsZero = hasFailed(member) && measure.isFraction && hasStatistics;
    const lastVersion = member.state
      ? report.version
      : (member.last_evaluated_version ?? member.last_known_version);
    return {
      ...member,
      memberId,
      state: member.state ?? (member.refusal_code ? "refused" : "absent"),
      value,
      lastKnownValue,
      knownValue: countsAsZero ? 0 : (value ?? lastKnownValue),
      countsAsZero,
      interval: ownMeasure.getInterval(member),
      usesAccuracy: ownMeasure !== measure,
      lacksHeadlineScore: ownMeasure === measure && lacksHeadlineScore(measure, member, report),
      absentRoundCount: getAge(lastVersion),
      scoreVersion,
      scoreAge: value === null && lastKnownValue !== null ? getAge(scoreVersion) : null,
      isBehind: behindIds.has(memberId),
      isOutlier: outlierIds.has(memberId),
      hasUpdate: directions.has(memberId),
      updateDirection: directions.get(memberId),
      rejectionReason: rejections.get(memberId),
      change: value === null || earlierValue === null ? null : value - earlierValue,
    };
  });
  return sortStandings(standings, (standing) => standing.knownValue);
}

/** Missing values come last in either direction. */
export function sortStandings(standings, getValue, isDescending = false) {
  return standings.toSorted((leftStanding, rightStanding) => {
    const [left, right] = [getValue(leftStanding), getValue(rightStanding)];
    if (left == null || right == null) return (left == null) - (right == null);
    const order = typeof left === "string" ? NAME_COLLATOR.compare(left, right) : left - right;
    return isDescending ? -order : order;
  });
}

/** A last known value is in parentheses. */
export function formatKnownValue(member, measure) {
  const lastKnownValue = measure.getLastKnownValue(member);
  return lastKnownValue === null
    ? measure.formatValue(measure.getValue(member))
    : `(${measure.formatValue(lastKnownValue)})`;
}

/** For a member without the headline's `measure`, this is its accuracy, with that name. */
export function formatRankedValue(member, measure, summary) {
  return lacksHeadlineScore(measure, member, summary)
    ? `accuracy ${formatKnownValue(member, ACCURACY_MEASURE)}`
    : formatKnownValue(member, measure);
}

/** Says how many of the headline's scores are of earlier versions. Returns null if none is. */
export function describeLastKnownScores(headline) {
  if (!headline?.last_known) return null;
  const { member_count: count, oldest_version: version } = headline.last_known;
  const scores = formatCount(count, "last known score");
  return `${scores} of earlier weights, the oldest of version ${version}`;
}

/** Says which members have yet to send the headline's score. Returns null if none has. */
export function describeOmittedMembers(headline) {
  if (!headline?.omitted) return null;
  const { member_count: count, worst_decile_auc: auc } = headline.omitted;
  return (
    `These figures omit ${formatCount(count, "member")} that last evaluated without this metric; ` +
    `their worst 10% have an AUC of ${formatPercent(auc)}.`
  );
}

export function createMemberName({ memberId }) {
  return memberId === null
    ? createElement("span", { class: "member-name muted" }, "Another member")
    : createElement("span", { class: "member-name" }, createName(memberId));
}

/** Returns a [text, color] for each state that applies. */
export function listStates(standing) {
  const absence =
    standing.absentRoundCount === null
      ? "Never evaluated"
      : `Absent ${formatCount(standing.absentRoundCount, "round")}`;
  return [
    standing.state === "absent" && [absence, "gray"],
    standing.state === "refused" && [`Upload refused: ${standing.refusal_code}`, "red"],
    hasFailed(standing) && [
      standing.state === "failed" ? "Evaluation failed" : "Last evaluation failed",
      "red",
    ],
    standing.state === "no_rows" && ["No rows", "gray"],
    standing.isBehind && ["Behind", "orange"],
    standing.isOutlier && ["Outlier", "red"],
    standing.uses_local_tensors && ["Local tensors", "blue"],
  ].filter(Boolean);
}

export function createStateBadges(standing) {
  return listStates(standing).map(([text, color]) => [createBadge(text, color), " "]);
}
