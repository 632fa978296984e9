// The card of the current release.

import { createBadge, listNames } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { capitalizeText, formatAge, formatCount, formatPercent, formatScore } from "./format.js";
import { RECALL_AT_RATE_PATTERN, SCORE_LABELS, describeMetric } from "./measures.js";
import { isInRanges } from "./round-numbers.js";
import { describeLastKnownScores, describeOmittedMembers } from "./standings.js";

export const OUTCOMES = {
  won: { label: "Won", verb: "won", color: "green" },
  lost: { label: "Lost", verb: "lost", color: "orange" },
  undecided: { label: "Undecided", verb: "was not decided", color: "gray" },
  withdrawn: { label: "Withdrawn", verb: "was withdrawn", color: "gray" },
};

function describeOwnResult(result, metric) {
  if (result === null) return "You have not evaluated it.";
  if (result.state === "failed") return "Your evaluation of it failed with a NaN or infinite loss.";
  if (result.state === "no_rows") return "You had no rows to evaluate it on.";
  const scores = [
    ...Object.entries(SCORE_LABELS)
      .filter(([name]) => result[name] != null)
      .map(([name, label]) => `${label.toLowerCase()} ${formatPercent(result[name])}`),
    ...[...Object.entries(result.metrics ?? {}), ["loss", result.loss]].map(([name, value]) =>
      name === metric || RECALL_AT_RATE_PATTERN.test(name)
        ? `${describeMetric(name)} ${formatPercent(value)}`
        : `${name} ${formatScore(value)}`,
    ),
  ];
  const values = createElement("strong", {}, scores.join(", "));
  return ["Your scores on it: ", values, ", from your latest evaluation of it."];
}

function describeHeadline(headline) {
  const { metric, all_members: figures } = headline;
  const lastKnown = describeLastKnownScores(headline);
  return (
    `${capitalizeText(describeMetric(metric))} of the ${formatCount(figures.member_count, "member")} ` +
    `with a known score: worst 10% ${formatPercent(figures.worst_decile)}, ` +
    `mean ${formatPercent(figures.mean)}. ` +
    (lastKnown ? `These figures include ${lastKnown}. ` : "") +
    (headline.omitted ? `${describeOmittedMembers(headline)} ` : "")
  );
}

/** Returns why training no longer continues from the release's `version`, or false if it does. */
function describeLineage(version, status) {
  const replacementVersion = status.replacement_version;
  if (version < replacementVersion) {
    const isPending = replacementVersion > status.published_version;
    return [
      createBadge(isPending ? "Replacement pending" : "Model replaced", "purple"),
      `This release is of the model before version ${replacementVersion}.`,
    ];
  }
  return (
    isInRanges(version, status.discarded_versions) && [
      createBadge("Discarded", "red"),
      `Training has discarded version ${version}, but members still get this release.`,
    ]
  );
}

function describeRelease(status, statusAgeSeconds, restored) {
  const { current: release } = status.releases;
  if (release === null) return ["There is no release yet."];
  const { number, version, reason, headline } = release;
  const restoredResult = restored?.digest === release.digest ? restored.result : null;
  const [memberId, ageSeconds] = [status.member_id, release.age_seconds + statusAgeSeconds];
  return [
    [
      createElement("strong", {}, `Release ${number}`),
      ` (version ${version}) is ${formatAge(ageSeconds)} old. ${capitalizeText(reason)}.`,
      release.harmed_member_ids?.length > 0 && [
        " It is clearly worse than an earlier release for ",
        listNames(release.harmed_member_ids),
        ".",
      ],
    ],
    describeLineage(version, status),
    (headline || memberId !== null) && [
      headline && describeHeadline(headline),
      memberId !== null &&
        describeOwnResult(release.own_result ?? restoredResult, headline?.metric),
    ],
  ];
}

function describeCandidates({ releases, settings, credential_role: role }) {
  const { last_candidate: last, open_candidate: open, recommended_candidate: winner } = releases;
  const nameCandidate = ({ number, version }) => `Candidate ${number} (version ${version})`;
  const command = createElement("code", {}, `layerfair model release --candidate ${winner}`);
  return [
    last && `${nameCandidate(last)} ${OUTCOMES[last.outcome].verb}: ${last.reason}.`,
    open && [
      `${nameCandidate(open)} is open, with `,
      `${formatCount(releases.open_evaluation_count, "evaluation")} so far.`,
      releases.pending_candidate && " It awaits yours.",
    ],
    winner !== null && [
      createBadge("Awaiting approval", "blue"),
      `Candidate ${winner} needs an administrator's approval`,
      role === "administrator" ? [": ", command] : ".",
    ],
    winner === null &&
      settings.release_approval === "manual" &&
      "Approval is manual: only an administrator releases a model.",
    releases.is_stalled && [
      createBadge("Stalled", "orange"),
      "No recent candidate has won or lost, usually because too few members evaluate them. ",
      "Clients before 0.3 do not. A stall does not block training.",
    ],
  ];
}

/** `updatedAt` is when `status` arrived, which in an outage can be long ago. */
export function renderReleaseCard({ status, updatedAt, reports }) {
  const statusAgeSeconds = Math.max(0, Date.now() - updatedAt) / 1000;
  const paragraphs = [
    ...describeRelease(status, statusAgeSeconds, reports?.restoredEvaluation),
    ...describeCandidates(status),
  ];
  updateChildren(
    getElement("release-status"),
    paragraphs.filter(Boolean).map((content) => createElement("p", {}, content)),
  );
}
