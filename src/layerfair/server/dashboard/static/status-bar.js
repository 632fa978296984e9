// The status bar and the outage notice, which every page shows.

import { createBadge } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { capitalizeText, formatCount } from "./format.js";
import { assessHealth, renderCluster, renderClusterOutage } from "./page-cluster.js";
import { renderReleaseCard } from "./release-card.js";

const MOVE_DESCRIPTIONS = {
  copying: "A move to other servers is in progress, which does not block training.",
  sealed: "Updates are refused until an administrator finishes or abandons the move.",
  activated: "The deployment has moved, and this server only forwards requests.",
};

const MISSING_STAND_IN_CAUSES = {
  similar_member_attends:
    "members with similar inputs attend, which helps only if their labels follow the same rule",
  no_reference: "no reference was sent",
  no_release: "training descends from no release yet",
  expired: "the history has expired, or the strategy keeps none",
  model_retrained: "the model was replaced, and has been trained anew without them",
  no_program: "no worker runs, and the model file has no program",
  no_pytorch: "no worker runs, and the coordinator lacks PyTorch",
  worker_late: "the worker has not finished in time",
  worker_failed: "the worker cannot run the model on the reference",
};

function describeMissingStandIns(coverage) {
  return Object.entries(coverage?.missing_counts ?? {})
    .filter(([reason]) => reason in MISSING_STAND_IN_CAUSES)
    .map(
      ([reason, count]) =>
        `No stand-in protects ${formatCount(count, "overdue member")}: ` +
        `${MISSING_STAND_IN_CAUSES[reason]}.`,
    );
}

function renderDeploymentNotice({ move, lost_rounds: lostRounds, stand_in_coverage: coverage }) {
  const formatRange = ([first, last]) => (first === last ? first : `${first} to ${last}`);
  const paragraphs = [
    MOVE_DESCRIPTIONS[move?.state] && [
      `${MOVE_DESCRIPTIONS[move.state]} New servers:`,
      move.server_urls.map((href) => [" ", createElement("a", { href }, href)]),
    ],
    lostRounds.length > 0 &&
      `Reports of rounds ${lostRounds.map(formatRange).join(", ")} are lost: disks were damaged.`,
    ...describeMissingStandIns(coverage),
    coverage?.diverged_member_count > 0 &&
      `The outputs for ${formatCount(coverage.diverged_member_count, "overdue member")} have ` +
        "changed despite a stand-in, which can be harm or further learning.",
  ].filter(Boolean);
  getElement("deployment-notice").hidden = paragraphs.length === 0;
  updateChildren(
    getElement("deployment-notice"),
    paragraphs.map((content) => createElement("p", {}, content)),
  );
}

/** This problem leaves a server healthy, so the count of healthy servers does not show it. */
function hasSettingsMismatch({ problems }) {
  return problems.some(({ code }) => code === "settings_mismatch");
}

export function renderStatus({ status, updatedAt, reports }) {
  const { healthyCount, color } = assessHealth(status.servers);
  getElement("identity").textContent =
    status.member_id ?? `${capitalizeText(status.credential_role)} (${status.credential_name})`;
  updateChildren(
    getElement("status-bar"),
    createBadge(
      `${healthyCount} of ${formatCount(status.servers.length, "server")} healthy`,
      color,
    ),
    !status.is_accepting_updates && createBadge("Updates refused", "red"),
    status.refused_member_count > 0 &&
      createBadge(
        `Uploads of ${formatCount(status.refused_member_count, "member")} refused`,
        "orange",
      ),
    status.pending_rollback && createBadge("Rollback pending", "orange"),
    status.servers.some(hasSettingsMismatch) && createBadge("Settings differ", "orange"),
    status.blocked_layer_count > 0 &&
      createBadge(`${formatCount(status.blocked_layer_count, "layer")} blocked`, "red"),
    status.stand_in_coverage?.represented_member_count > 0 &&
      createBadge(
        `Stand-in for ${formatCount(status.stand_in_coverage.represented_member_count, "member")}`,
        "gray",
      ),
    status.releases.is_stalled && createBadge("Releases stalled", "orange"),
    status.settings.paused && createBadge("Paused", "orange"),
    createElement("strong", {}, capitalizeText(status.waiting_reason)),
    createElement(
      "span",
      { class: "muted" },
      `${formatCount(status.update_count, "update")} in round ${status.open_round}`,
    ),
    createElement("span", { class: "hint" }, `Updated ${updatedAt.toLocaleTimeString()}`),
  );
  renderDeploymentNotice(status);
  renderReleaseCard({ status, updatedAt, reports });
  renderCluster(status);
}

/** Replaces every statement about the present with what `readiness` (possibly null) shows. */
function renderUnavailableStatus({ status, readiness, updatedAt, reports }) {
  const hasNoMajority = readiness?.detail?.startsWith("no majority");
  const summary = readiness?.detail
    ? { label: hasNoMajority ? "No majority" : "Not ready", color: "red" }
    : { label: "Health unknown", color: "gray" };
  const symptom = readiness === null ? "does not answer" : "has sent no status";
  const detail = capitalizeText(readiness?.detail ?? `this page's server ${symptom}`);
  updateChildren(
    getElement("status-bar"),
    createBadge(summary.label, summary.color),
    createElement("strong", {}, detail.replace("No majority: ", "")),
  );
  if (!status) return;
  renderClusterOutage(status, summary, readiness);
  renderReleaseCard({ status, updatedAt, reports });
}

/** The status can be current although the reports cannot be loaded. */
export function renderOutage(state) {
  const { status, updatedAt, statusError, reportError } = state;
  const [error, isStatusCurrent] = [statusError ?? reportError, statusError === null];
  const notice = getElement("outage");
  notice.hidden = error === null;
  if (error === null) return;
  if (!isStatusCurrent) renderUnavailableStatus(state);
  const problem = isStatusCurrent ? "Cannot load reports" : "Cannot refresh";
  const otherServers = (status?.servers ?? []).filter(
    (server) => new URL(server.url).origin !== location.origin,
  );
  updateChildren(
    notice,
    createElement("strong", {}, `${problem}: ${error.message}.`),
    status && !isStatusCurrent && ` Reports and settings are from ${updatedAt.toLocaleString()}.`,
    " This page keeps retrying.",
    otherServers.length > 0 && " Other servers:",
    otherServers.map((server) => [" ", createElement("a", { href: server.url }, server.name)]),
  );
}
