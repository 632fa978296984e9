// The list of models in the header. Choosing one loads the page again, with ?model=NAME.

import { MODEL_NAME, requestJson } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { capitalizeText } from "./format.js";

const SHOWN_NAME = MODEL_NAME ?? "default";
let models = [];

function renderModelSelector() {
  const selector = getElement("model");
  const isListed = models.some(({ name }) => name === SHOWN_NAME);
  const options = [...models, ...(isListed ? [] : [{ name: SHOWN_NAME }])];
  updateChildren(
    selector,
    options.map(({ name, state }) =>
      createElement("option", { value: name }, state === "retired" ? `${name} (retired)` : name),
    ),
  );
  selector.value = SHOWN_NAME;
  selector.hidden = options.length < 2 && SHOWN_NAME === "default";
}

export function initializeModelSelector() {
  const selector = getElement("model");
  selector.onchange = () => {
    const url = new URL(location);
    url.hash = "";
    url.searchParams.set("model", selector.value);
    location.assign(url);
  };
  // The back button can restore this page as it was left, with the other model selected.
  window.onpageshow = renderModelSelector;
  renderModelSelector();
}

/** In an outage, the last list stays. */
export async function refreshModels() {
  const listed = (await requestJson("models").catch(() => ({ models }))).models;
  const describeModels = (list) => String(list.map(({ name, state }) => [name, state]));
  if (describeModels(listed) === describeModels(models)) return;
  models = listed;
  renderModelSelector();
}

/** Returns whether the credential is valid, but cannot read the model in the URL. */
export async function isModelRefused(error) {
  if (MODEL_NAME === null || !["forbidden", "not_found"].includes(error.code)) return false;
  await refreshModels();
  return models.length > 0;
}

export function renderModelRefusal(error) {
  const createLink = ({ name }) => [" ", createElement("a", { href: `?model=${name}` }, name)];
  updateChildren(getElement("status-bar"));
  getElement("outage").hidden = false;
  updateChildren(
    getElement("outage"),
    createElement("strong", {}, `${capitalizeText(error.message)}.`),
    " You can open:",
    models.map(createLink),
  );
}
