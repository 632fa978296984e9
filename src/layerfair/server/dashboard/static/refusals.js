// The members whose uploads are refused, which the reports show only as absent.

import { createName } from "./components.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

function describeRefusal(memberId, { count, detail, last_refused_at: time }) {
  const text = `: ${formatCount(count, "upload")} refused, the last at ${formatTime(time)}: ${detail}`;
  return createElement("p", {}, createElement("strong", {}, createName(memberId)), text);
}

/** `members` are entries of the administrator's member list. */
export function renderRefusals(members) {
  getElement("refusals").hidden = members.length === 0;
  updateChildren(
    getElement("refusal-list"),
    members.map(({ member_id: id, refusals }) => refusals.map((one) => describeRefusal(id, one))),
  );
}
