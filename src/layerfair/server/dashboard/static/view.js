// What the user is looking at. It lives in the URL fragment, so links and the back button work.

const CHOICES = {
  page: ["overview", "releases", "members", "layers", "rounds", "cluster"],
  range: ["2000", "50", "200", "all"],
  order: ["ascending", "descending"],
};
// The pages validate these, since their valid values depend on the report.
const TEXT_PARAMETERS = ["metric", "search", "filter", "sort"];
export const DEFAULT_TABLE_SELECTION = { search: null, filter: null, sort: null, order: null };

/** An invalid value becomes the first of its CHOICES. `round` is null to follow the latest. */
export function readView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const round = Number(parameters.get("round"));
  const view = { round: Number.isSafeInteger(round) && round > 0 ? round : null };
  for (const [name, choices] of Object.entries(CHOICES)) {
    view[name] = choices.includes(parameters.get(name)) ? parameters.get(name) : choices[0];
  }
  for (const name of TEXT_PARAMETERS) view[name] = parameters.get(name);
  return view;
}

export function buildViewUrl(changes) {
  const entries = Object.entries({ ...readView(), ...changes }).filter(
    ([name, value]) => value && (name === "page" || value !== CHOICES[name]?.[0]),
  );
  return `#${new URLSearchParams(entries)}`;
}

export function changeView(changes) {
  location.hash = buildViewUrl(changes);
}

/** Changes the URL without a history entry and without loading or rendering anything. */
export function replaceView(changes) {
  history.replaceState(null, "", buildViewUrl(changes));
}
