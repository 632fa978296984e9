// Loads the reports that a view needs, reusing what cannot have changed.

import { requestJson } from "./api.js";
import { listDiscardedRanges, subtractRounds } from "./round-numbers.js";

// Late evaluations revise a report until it is archived, within this many rounds plus the
// staleness limit.
const REVISABLE_ROUND_COUNT = 48;
const BASELINE_DISTANCE = 25;
const MAX_RESTORED_REPORT_COUNT = 3;

export const HISTORY_PAGES = ["overview", "rounds"];
export const RELEASE_PAGES = ["overview", "releases"];
const REFUSAL_PAGES = ["overview", "members"];
export const ROUND_PAGES = [...HISTORY_PAGES, "members", "layers"];

// The reports of one deployment under one `report_visibility`, which limits what members read.
let cache = { scope: null, entries: new Map() };

const isEqual = (left, right) => JSON.stringify(left) === JSON.stringify(right);
/** The page is rendered again only if an object is new. */
const keepIfEqual = (previous, value) => (isEqual(previous, value) ? previous : value);

/** Returns null for a report that does not exist yet, or that a restore from backup skipped. */
async function findReport(path, signal) {
  try {
    return await requestJson(path, signal);
  } catch (error) {
    if (error.code === "report_not_found") return null;
    throw error;
  }
}

/** Follows the cursor, since a restore from a backup skips millions of round numbers. */
async function loadSummariesFrom(firstRound, lastRound, signal) {
  let summaries = [];
  for (let start = firstRound; start !== null && start <= lastRound;) {
    const page = await requestJson(`report-summaries?first_round=${start}`, signal);
    summaries = summaries.concat(page.summaries);
    start = page.next_round;
  }
  return summaries.filter((summary) => summary.round_number <= lastRound);
}

async function loadSummaries(firstRound, status, previous, signal) {
  const lastRound = status.committed_version;
  const revisableCount = REVISABLE_ROUND_COUNT + status.settings.max_staleness;
  const known = (previous?.firstRound <= firstRound ? previous.summaries : []).filter(
    (summary) => summary.round_number >= firstRound,
  );
  const final = known.slice(0, -revisableCount);
  const start = final.length ? final.at(-1).round_number + 1 : firstRound;
  const recent = await loadSummariesFrom(start, lastRound, signal);
  const isUnchanged =
    previous?.firstRound === firstRound && isEqual(recent, known.slice(final.length));
  return isUnchanged ? previous : { firstRound, summaries: final.concat(recent) };
}

/** Reuses the last value of `name` if it has the same `key` and is recent enough. */
async function loadCached(name, key, maxAgeMilliseconds, load) {
  const { entries } = cache;
  const entry = entries.get(name);
  const now = performance.now();
  if (entry?.key === key && now - entry.loadedAt < maxAgeMilliseconds) return entry.value;
  const value = await load(entry?.value);
  entries.set(name, { key, value, loadedAt: now });
  return value;
}

/** A released version's report gains later evaluations, and an erasure changes any report. */
async function loadReleases(page, { current, last_candidate: last }, maxAgeMilliseconds, signal) {
  const loadList = (name, latest, maxAge) =>
    loadCached(name, JSON.stringify({ ...latest, age_seconds: null }), maxAge, async (previous) =>
      keepIfEqual(previous, latest ? (await requestJson(name, signal))[name] : []),
    );
  const loadCandidate = async (previous) =>
    keepIfEqual(previous, await findReport(`candidates/${last.number}`, signal));
  const isReleasePage = page === "releases";
  const [releases, candidates, lastCandidate] = await Promise.all([
    isReleasePage || HISTORY_PAGES.includes(page)
      ? loadList("releases", current, isReleasePage ? maxAgeMilliseconds : Infinity)
      : null,
    isReleasePage ? loadList("candidates", last, Infinity) : null,
    isReleasePage && last
      ? loadCached("candidate", last.number, maxAgeMilliseconds, loadCandidate)
      : null,
  ]);
  return { releases, candidates, lastCandidate };
}

/** Returns the member's evaluation of the release's weights under a version that restored them. */
async function findRestoredEvaluation({ member_id: memberId, releases, restores }, signal) {
  const release = releases.current;
  if (memberId === null || release === null || release.own_result !== null) return null;
  const versions = [release.version];
  for (const [version, restoredVersion] of restores) {
    if (versions.includes(restoredVersion)) versions.push(version);
  }
  for (const version of versions.slice(1).slice(-MAX_RESTORED_REPORT_COUNT).reverse()) {
    const report = await findReport(`reports/${version}`, signal);
    const result = report?.digest === release.digest && report.members[memberId];
    if (result?.state) return { digest: release.digest, result };
  }
  return null;
}

async function listRefusedMembers(status, signal) {
  if (!status.refused_member_count) return null;
  const { members } = await requestJson("admin/members", signal);
  return members.filter(({ refusals }) => refusals.length > 0);
}

/**
 * Loads only what `view.page` shows. `report` is the selected round's, and `baseline` an earlier
 * one, against which each member's change is measured. Either is null if it does not exist.
 */
export async function loadReports(view, status, maxAgeMilliseconds, signal) {
  const scope = `${status.deployment_id} ${status.settings.report_visibility}`;
  if (scope !== cache.scope) cache = { scope, entries: new Map() };
  // The status lists the discarded versions only of the current model.
  const earlierRestores = status.restores.filter(([first]) => first < status.replacement_version);
  const [skippedRanges, discardedRanges] = await Promise.all(
    Object.entries({
      skipped: status.skipped_versions,
      discarded: [...listDiscardedRanges(earlierRestores), ...status.discarded_versions],
    }).map(([name, ranges]) => loadCached(name, String(ranges), Infinity, () => ranges)),
  );
  const findEarlier = (number, count) => Math.max(1, subtractRounds(number, count, skippedRanges));
  const lastRound = status.committed_version;
  const firstRound = view.range === "all" ? 1 : findEarlier(lastRound, Number(view.range) - 1);
  const roundNumber = view.round ?? lastRound;
  const baselineNumber = Math.min(roundNumber - 1, findEarlier(roundNumber, BASELINE_DISTANCE));
  const loadReport = (name, number) =>
    number < 1 || number > lastRound
      ? null
      : loadCached(name, number, maxAgeMilliseconds, async (previous) =>
          keepIfEqual(previous, await findReport(`reports/${number}`, signal)),
        );
  const loadOnPages = (pages, name, load) =>
    pages.includes(view.page)
      ? loadCached(name, null, maxAgeMilliseconds, async (previous) =>
          keepIfEqual(previous, await load(status, signal)),
        )
      : null;
  const loadHistory = (previous) => loadSummaries(firstRound, status, previous, signal);
  const results = await Promise.all([
    ROUND_PAGES.includes(view.page) ? loadReport("report", roundNumber) : null,
    view.page === "members" ? loadReport("baseline", baselineNumber) : null,
    HISTORY_PAGES.includes(view.page)
      ? loadCached("history", `${firstRound}-${lastRound}`, maxAgeMilliseconds, loadHistory)
      : null,
    loadReleases(view.page, status.releases, maxAgeMilliseconds, signal),
    loadOnPages(RELEASE_PAGES, "restored", findRestoredEvaluation),
    loadOnPages(REFUSAL_PAGES, "refusals", listRefusedMembers),
  ]);
  const [report, baseline, history, releaseReports, restoredEvaluation, refusedMembers] = results;
  return {
    view,
    lastRound,
    roundNumber,
    report,
    baseline,
    summaries: history?.summaries,
    pendingRollbackVersion: status.pending_rollback?.version ?? null,
    skippedRanges,
    discardedRanges,
    restoredEvaluation,
    refusedMembers,
    ...releaseReports,
  };
}
