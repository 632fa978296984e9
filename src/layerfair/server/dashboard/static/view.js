// What the user is looking at. It lives in the URL fragment, so links and the back button work.

const CHOICES = {
  page: ["overview", "members", "layers", "rounds", "cluster"],
  range: ["2000", "50", "200", "all"],
  metric: ["accuracy", "balanced_accuracy", "recall", "precision"],
};

/** An invalid value becomes the first of its CHOICES. `round` is null to follow the latest. */
export function readView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const round = Number(parameters.get("round"));
  const view = { round: Number.isSafeInteger(round) && round > 0 ? round : null };
  for (const [name, choices] of Object.entries(CHOICES)) {
    view[name] = choices.includes(parameters.get(name)) ? parameters.get(name) : choices[0];
  }
  return view;
}

export function buildViewUrl(changes) {
  const entries = Object.entries({ ...readView(), ...changes }).filter(
    ([name, value]) => value !== null && (name === "page" || value !== CHOICES[name]?.[0]),
  );
  return `#${new URLSearchParams(entries)}`;
}

export function changeView(changes) {
  location.hash = buildViewUrl(changes);
}
