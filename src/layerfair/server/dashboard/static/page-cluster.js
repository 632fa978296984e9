// The servers' health and the round settings.

import { createBadge, createCell, createRow, createTile } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { MISSING, formatBytes, formatCount, formatNumber } from "./format.js";

const STATE_COLORS = { healthy: "green", repairing: "orange", degraded: "orange", down: "red" };
// In any other state, the figures of the last heartbeat are out of date.
const MEASURED_STATES = ["healthy", "repairing", "degraded"];
// The status has these fields only for the administrator.
const ADMINISTRATOR_COLUMNS = [
  { label: "Free disk", field: "free_disk_bytes", formatValue: formatBytes },
  { label: "Missing shards", field: "missing_shard_count", formatValue: formatNumber },
  { label: "Metadata", field: "metadata_bytes", formatValue: formatBytes },
];

/** A server counts as failed until it is repaired. */
export function assessHealth(servers) {
  const healthyCount = servers.filter((server) => server.state === "healthy").length;
  const spareCount = healthyCount - (Math.floor(servers.length / 2) + 1);
  const color = healthyCount === servers.length ? "green" : spareCount > 0 ? "orange" : "red";
  return { healthyCount, spareCount, color };
}

function renderTiles(status) {
  const { healthyCount, spareCount, color } = assessHealth(status.servers);
  const tolerance =
    spareCount > 0
      ? `Tolerates ${formatCount(spareCount, "more failure")}`
      : "Tolerates no further failure";
  updateChildren(
    getElement("cluster-tiles"),
    createTile("Healthy servers", `${healthyCount} of ${status.servers.length}`, tolerance, color),
    createTile(
      "Open round",
      status.open_round,
      `${formatNumber(status.update_count)} of ${formatNumber(status.member_count)} members submitted`,
    ),
    createTile(
      "Published version",
      status.published_version,
      `SHA-256 ${status.digest.slice(0, 12)}…`,
    ),
    createTile(
      "Committed version",
      status.committed_version,
      status.committed_version < status.published_version
        ? "Evaluations are pending"
        : "Up to date",
    ),
  );
}

function renderServers({ servers, coordinator, member_id: memberId }) {
  const columns = memberId === null ? ADMINISTRATOR_COLUMNS : [];
  updateChildren(
    getElement("server-columns"),
    ["Server", "State", "URL"].map((label) => createElement("th", {}, label)),
    columns.map(({ label }) => createElement("th", { class: "number" }, label)),
  );
  const rows = servers.map((server) =>
    createRow([
      createCell(server.name),
      createCell([
        createBadge(server.state, STATE_COLORS[server.state] ?? "gray"),
        server.name === coordinator && createBadge("coordinator", "blue"),
        server.problems.map(({ detail }) =>
          createElement("div", { class: "hint server-problem" }, detail),
        ),
      ]),
      createCell(server.url, "muted"),
      columns.map(({ field, formatValue }) =>
        createCell(
          MEASURED_STATES.includes(server.state) ? formatValue(server[field]) : MISSING,
          "number",
        ),
      ),
    ]),
  );
  updateChildren(getElement("server-rows"), rows);
}

/** `status` is the last one received. `readiness` is null if this server does not answer. */
export function renderClusterOutage(status, { label, color }, readiness) {
  const reachableUrls = readiness?.reachableUrls;
  const detail = reachableUrls
    ? `${reachableUrls.length} of ${formatCount(status.servers.length, "server")} reachable`
    : "Open another server to see its view";
  updateChildren(getElement("cluster-tiles"), createTile("Servers", label, detail, color));
  const getState = ({ url }) => {
    if (reachableUrls) return reachableUrls.includes(url) ? "reachable" : "down";
    return readiness === null && new URL(url).origin === location.origin ? "down" : "unknown";
  };
  const servers = status.servers.map((server) => ({
    ...server,
    state: getState(server),
    problems: [],
  }));
  renderServers({ ...status, servers, coordinator: null });
}

export function renderCluster(status) {
  renderTiles(status);
  renderServers(status);
  const settings = Object.entries(status.settings).map(([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, String(value))),
  );
  updateChildren(getElement("settings"), settings);
}
