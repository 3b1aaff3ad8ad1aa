// The scripts of this directory are concatenated into one module; see page_sources.inc.in.

export const getElement = (id) => document.getElementById(id);

/** String children become text nodes, never markup. */
export function createElement(tag, attributes, ...children) {
  const isSvg = ["svg", "path", "line", "rect", "text"].includes(tag);
  const element = isSvg
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createNote = (text) => createElement("p", { class: "note" }, text);

export const createPanel = (title, ...children) =>
  createElement("div", {}, createElement("h3", {}, title), ...children);

export function createLegend(entries) {
  const createEntry = ({ label, color }) =>
    createElement("li", {}, createElement("i", { style: `background: ${color}` }), label);
  return createElement("ul", { class: "legend" }, ...entries.map(createEntry));
}

/** `columns` maps each heading to a function that formats its cell for one of `items`. */
export function createTable(items, columns) {
  if (items.length === 0) return createNote("None.");
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const rows = items.map((item) => Object.values(columns).map((formatCell) => formatCell(item)));
  return createElement(
    "table",
    {},
    createRow("th", Object.keys(columns)),
    ...rows.map((cells) => createRow("td", cells)),
  );
}

export const formatNumber = (value, digitCount = 0, unit = "") =>
  value === null ? "–" : value.toLocaleString("en", { maximumFractionDigits: digitCount }) + unit;

export const formatPercent = (ratio, digitCount = 0) =>
  formatNumber(ratio && 100 * ratio, digitCount, "%");

export const formatPosition = ({ x, y }) => `${Math.round(x)}, ${Math.round(y)}`;

export const computeSum = (values) => values.reduce((sum, value) => sum + value, 0);
