// The list of models in the header. Choosing one loads the page again, with ?model=NAME.

import { MODEL_NAME, requestJson } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";

export async function initializeModelSelector() {
  const selector = getElement("model");
  selector.onchange = () => {
    const url = new URL(location);
    url.hash = "";
    url.searchParams.set("model", selector.value);
    location.assign(url);
  };
  const { models } = await requestJson("models").catch(() => ({ models: [] }));
  updateChildren(
    selector,
    models.map(({ name, state }) =>
      createElement("option", { value: name }, state === "retired" ? `${name} (retired)` : name),
    ),
  );
  selector.value = MODEL_NAME ?? "default";
  selector.hidden = models.length < 2;
}
