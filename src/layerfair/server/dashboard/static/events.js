// The events that move the curves, derived from consecutive report summaries.

import { capitalizeText, formatCount } from "./format.js";
import { isInRanges } from "./round-numbers.js";
import { sortNumbers } from "./statistics.js";

// A frequent kind gets only its symbol in a chart, and no row of its own among the older rounds.
export const EVENT_KINDS = {
  restore: { label: "Restore", color: "red", symbol: "▼" },
  pending: { label: "Rollback pending", color: "red", symbol: "▽" },
  abort: { label: "Round aborted", color: "red", symbol: "□" },
  discard: { label: "Discarded", color: "gray", symbol: "○", isFrequent: true },
  replacement: { label: "Model replaced", color: "purple", symbol: "■" },
  members: { label: "Members revoked or added", color: "blue", symbol: "●" },
  settings: { label: "Setting changed", color: "gray", symbol: "▲" },
  rejection: { label: "Updates rejected", color: "orange", symbol: "×", isFrequent: true },
  release: { label: "Release", color: "green", symbol: "◆", isFrequent: true },
};

function describeMemberChanges(previous, summary) {
  const growth = summary.member_count - previous.member_count;
  // A report before 0.3.0 has no count of revoked members, so only the net change is known.
  const counts = [previous.revoked_member_count, summary.revoked_member_count];
  const revokedCount = Math.max(
    summary.newly_revoked_member_count ?? 0,
    -growth,
    counts.includes(null) ? 0 : counts[1] - counts[0],
  );
  const addedCount = growth + revokedCount;
  return [
    revokedCount > 0 && `${formatCount(revokedCount, "member")} revoked, and no longer counted`,
    addedCount > 0 && `${formatCount(addedCount, "member")} added`,
  ];
}

function getSettings({ strategy, policy_version, policy_settings, round_settings }) {
  return { strategy, policy_version, ...policy_settings, ...round_settings };
}

function describeSettingChanges(previous, summary) {
  const earlier = getSettings(previous);
  const digests = [previous.member_settings_digest, summary.member_settings_digest];
  return [
    ...Object.entries(getSettings(summary))
      .filter(([name, value]) => Object.hasOwn(earlier, name) && earlier[name] !== value)
      .map(([name, value]) => `Setting ${name} changed from ${earlier[name]} to ${value}`),
    !digests.includes(null) && digests[0] !== digests[1] && "The members' settings changed",
  ];
}

function describeRestore({ restored_version: version, restored_release: release }) {
  if (version === null) return null;
  return release === null ? `Restored version ${version}` : `Restored release ${release}`;
}

/** Returns the texts of one round's events by kind. `previous` is undefined for the first. */
function describeEvents(previous, summary, discardedRanges) {
  const rejectedCount = summary.rejected_update_count;
  return {
    restore: [describeRestore(summary)],
    pending: [
      summary.is_rollback_pending &&
        !summary.is_aborted &&
        "Committed early, because a rollback was pending",
    ],
    abort: [summary.is_aborted && "Aborted, because no member had scored this version"],
    discard: [isInRanges(summary.version, discardedRanges) && "Discarded by a later restore"],
    replacement: [summary.is_replacement && "An administrator replaced the model"],
    members: previous ? describeMemberChanges(previous, summary) : [],
    settings: previous ? describeSettingChanges(previous, summary) : [],
    rejection: [rejectedCount > 0 && `${formatCount(rejectedCount, "update")} rejected`],
  };
}

/**
 * A release belongs to the last round that closed before it was made, whatever its version.
 * `recentReleases` includes those that no summary names.
 */
function listReleaseEvents(summaries, recentReleases) {
  const known = summaries.flatMap((one) => one.current_release ?? []).concat(recentReleases);
  const versions = new Map(known.map(({ number, version }) => [number, version]));
  const isBefore = (summary, number) => (summary.current_release?.number ?? 0) < number;
  let nextIndex = 0;
  return sortNumbers([...versions.keys()]).flatMap((number) => {
    while (nextIndex < summaries.length && isBefore(summaries[nextIndex], number)) nextIndex++;
    // The charts have no round 0, so a release that precedes round 1 is marked there.
    const round = summaries[nextIndex - 1]?.round_number ?? (summaries[0]?.round_number === 1 && 1);
    const version = versions.get(number);
    const text = `Release ${number}${version === round ? "" : `, of version ${version}`}`;
    return round ? { round, kind: EVENT_KINDS.release, text } : [];
  });
}

/** Returns a Map from round numbers to their events: {kind, text, detail}. */
export function groupEventsByRound(reports) {
  const { summaries, releases, pendingRollbackVersion, discardedRanges } = reports;
  const listTexts = (summary, index) =>
    Object.entries(describeEvents(summaries[index - 1], summary, discardedRanges));
  const events = summaries.flatMap((summary, index) =>
    listTexts(summary, index).flatMap(([name, texts]) =>
      texts.filter(Boolean).map((text) => ({
        round: summary.round_number,
        kind: EVENT_KINDS[name],
        text,
        detail: name === "restore" ? capitalizeText(summary.restore_reason ?? text) : null,
      })),
    ),
  );
  events.push(...listReleaseEvents(summaries, releases));
  if (pendingRollbackVersion !== null) {
    const text = `A rollback to version ${pendingRollbackVersion} is pending`;
    events.push({ round: summaries.at(-1).round_number, kind: EVENT_KINDS.pending, text });
  }
  return Map.groupBy(events, (event) => event.round);
}
