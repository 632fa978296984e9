// Each member's position in one report.

import { createBadge } from "./components.js";
import { formatCount, formatPercent } from "./format.js";

/** Returns the member's accuracy, or its last known one, or null if it never evaluated. */
function getKnownAccuracy(member) {
  return member?.accuracy ?? member?.last_known_accuracy ?? null;
}

/** Returns one record per member, by ascending accuracy. `baseline` is an optional report. */
export function listStandings(report, baseline) {
  // Member IDs are arbitrary text such as "constructor", so they are not used as property names.
  const earlierMembers = new Map(Object.entries(baseline?.members ?? {}));
  const participantIds = new Set(report.updates.map((update) => update.member_id));
  const rejections = new Map(report.rejected_updates.map((one) => [one.member_id, one.reason]));
  const standings = Object.entries(report.members).map(([memberId, member]) => {
    const knownAccuracy = getKnownAccuracy(member);
    const earlierAccuracy = getKnownAccuracy(earlierMembers.get(memberId));
    const isAbsent = member.accuracy === null;
    const lastVersion = isAbsent ? member.last_known_version : report.version;
    const hasChange = earlierAccuracy !== null && lastVersion > baseline.version;
    return {
      ...member,
      memberId,
      knownAccuracy,
      isAbsent,
      absentRoundCount: report.version - (lastVersion ?? 0),
      isBehind: !isAbsent && member.confidence_interval[1] < report.mean_accuracy,
      isOutlier: report.outlier_member_ids.includes(memberId),
      hasUpdate: participantIds.has(memberId),
      rejectionReason: rejections.get(memberId),
      change: hasChange ? knownAccuracy - earlierAccuracy : null,
    };
  });
  return sortStandings(standings, (standing) => standing.knownAccuracy);
}

const NAME_COLLATOR = new Intl.Collator(undefined, { numeric: true });

/** Missing values come last in either direction. */
export function sortStandings(standings, getValue, isDescending = false) {
  return standings.toSorted((leftStanding, rightStanding) => {
    const [left, right] = [getValue(leftStanding), getValue(rightStanding)];
    if (left == null || right == null) return (left == null) - (right == null);
    const order = typeof left === "string" ? NAME_COLLATOR.compare(left, right) : left - right;
    return isDescending ? -order : order;
  });
}

export function formatKnownAccuracy({ knownAccuracy, isAbsent }) {
  const text = formatPercent(knownAccuracy);
  return isAbsent && knownAccuracy !== null ? `(${text})` : text;
}

export function createStateBadges(standing) {
  const absence =
    standing.knownAccuracy === null
      ? "Never evaluated"
      : `Absent ${formatCount(standing.absentRoundCount, "round")}`;
  return [
    standing.isAbsent && createBadge(absence, "gray"),
    standing.isBehind && createBadge("Behind", "orange"),
    standing.isOutlier && createBadge("Outlier", "red"),
  ];
}
