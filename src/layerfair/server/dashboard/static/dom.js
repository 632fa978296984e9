// Element constructors. Children are appended as nodes or text, and never parsed as HTML.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

export function getElement(id) {
  return document.getElementById(id);
}

/** Nested arrays are flattened. `null`, `undefined` and `false` are omitted. */
export function setChildren(element, ...children) {
  const nodes = children.flat(Infinity).filter((child) => child != null && child !== false);
  element.replaceChildren(...nodes);
  return element;
}

function initializeElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value != null) element.setAttribute(name, value);
  }
  return setChildren(element, children);
}

export function createElement(tagName, attributes = {}, ...children) {
  return initializeElement(document.createElement(tagName), attributes, children);
}

export function createSvgElement(tagName, attributes = {}, ...children) {
  return initializeElement(document.createElementNS(SVG_NAMESPACE, tagName), attributes, children);
}

/** Like `setChildren`, but keeps the focus, the selection and screen readers quiet if unchanged. */
export function updateChildren(element, ...children) {
  const candidate = setChildren(element.cloneNode(), children);
  if (!candidate.isEqualNode(element)) element.replaceChildren(...candidate.childNodes);
}
