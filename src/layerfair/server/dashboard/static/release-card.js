// The card of the current release. It needs only the status, so it is as current as that.

import { createBadge } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { capitalizeText, formatAge, formatCount, formatPercent, formatScore } from "./format.js";
import { SCORE_LABELS } from "./measures.js";

export const OUTCOMES = {
  won: { label: "Won", verb: "won", color: "green" },
  lost: { label: "Lost", verb: "lost", color: "orange" },
  undecided: { label: "Undecided", verb: "was not decided", color: "gray" },
  withdrawn: { label: "Withdrawn", verb: "was withdrawn", color: "gray" },
};

function describeOwnResult(result) {
  if (result === null) return "You have not evaluated it.";
  if (result.state === "failed") return "Your evaluation of it failed with a NaN or infinite loss.";
  if (result.state === "no_rows") return "You had no rows to evaluate it on.";
  const scores = [
    ...Object.entries(SCORE_LABELS)
      .filter(([name]) => result[name] != null)
      .map(([name, label]) => `${label.toLowerCase()} ${formatPercent(result[name])}`),
    ...[...Object.entries(result.metrics ?? {}), ["loss", result.loss]].map(
      ([name, value]) => `${name} ${formatScore(value)}`,
    ),
  ];
  return ["Your scores on it: ", createElement("strong", {}, scores.join(", ")), "."];
}

function describeHeadline({ metric, all_members: figures }) {
  return (
    `${SCORE_LABELS[metric]} of the ${formatCount(figures.member_count, "member")} that ` +
    `evaluated it: worst 10% ${formatPercent(figures.worst_decile)}, ` +
    `mean ${formatPercent(figures.mean)}. `
  );
}

function describeRelease(release, memberId) {
  if (release === null) return ["There is no release yet."];
  const { number, version, age_seconds: ageSeconds, reason, headline } = release;
  return [
    [
      createElement("strong", {}, `Release ${number}`),
      ` (version ${version}) is ${formatAge(ageSeconds)} old. ${capitalizeText(reason)}.`,
    ],
    (headline || memberId !== null) && [
      headline && describeHeadline(headline),
      memberId !== null && describeOwnResult(release.own_result),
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
      "Clients before 0.3 do not. Training continues.",
    ],
  ];
}

export function renderReleaseCard(status) {
  const paragraphs = [
    ...describeRelease(status.releases.current, status.member_id),
    ...describeCandidates(status),
  ];
  updateChildren(
    getElement("release-status"),
    paragraphs.filter(Boolean).map((content) => createElement("p", {}, content)),
  );
}
