// The status bar and the outage notice, which every page shows.

import { createBadge } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { capitalizeText, formatCount } from "./format.js";
import { assessHealth, renderCluster, renderClusterOutage } from "./page-cluster.js";

export function renderStatus({ status, updatedAt }) {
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
    status.pending_rollback && createBadge("Rollback pending", "orange"),
    status.settings.paused && createBadge("Paused", "orange"),
    createElement("strong", {}, capitalizeText(status.waiting_reason)),
    createElement(
      "span",
      { class: "muted" },
      `${formatCount(status.update_count, "update")} in round ${status.open_round}`,
    ),
    createElement("span", { class: "hint" }, `Updated ${updatedAt.toLocaleTimeString()}`),
  );
  renderCluster(status);
}

/** Replaces every statement about the present with what `readiness` (possibly null) shows. */
function renderUnavailableStatus({ status, readiness }) {
  const hasNoMajority = readiness?.detail?.startsWith("no majority");
  const summary = readiness?.detail
    ? { label: hasNoMajority ? "No majority" : "Not ready", color: "red" }
    : { label: "Health unknown", color: "gray" };
  const detail = capitalizeText(
    readiness?.detail ?? `this page's server ${readiness ? "sent no status" : "does not answer"}`,
  );
  updateChildren(
    getElement("status-bar"),
    createBadge(summary.label, summary.color),
    createElement("strong", {}, detail.replace("No majority: ", "")),
  );
  if (status) renderClusterOutage(status, summary, readiness?.reachableUrls ?? null);
}

/** `error` is null when the last refresh succeeded. The status can be current despite an error. */
export function renderOutage(state, error) {
  const { status, updatedAt, isStatusCurrent } = state;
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
