// Element construction and number formats. Strings always become text nodes, never markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity));
  return element;
}

export const createHTML = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
export const createSVG = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const createNote = (text) => createHTML("p", { class: "note" }, text);
export const createEmpty = (text, tone = "") => createHTML("p", { class: `empty ${tone}` }, text);
export const createSwatch = (tone) => createHTML("span", { class: `swatch ${tone}` });
export const createLegend = (series) =>
  createHTML("div", { class: "legend" }, series.map(({ name, tone }) => createHTML("span", { title: name }, createSwatch(tone), name)));
export const createRow = (attributes, cells) => createHTML("tr", attributes, cells.map((cell) => createHTML("td", {}, cell)));
export const createTile = (label, value, detail, tone = "") =>
  createHTML("div", { class: `card ${tone}` }, createNote(label), createHTML("strong", {}, value), createNote(detail));

// Control and direction characters are shown as escapes, so that a name cannot hide or reverse its extension.
export const escapeName = (name) =>
  name.replace(/[\p{Cc}\p{Bidi_Control}\p{Zl}\p{Zp}]/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);
// With a direction of its own, a name that starts with a right-to-left letter would have its extension on the left.
export const createName = (name) => createHTML("bdi", { dir: "ltr" }, escapeName(name));

export function createTable(headings, rows) {
  const header = createHTML("tr", {}, headings.map((heading) => createHTML("th", { scope: "col" }, heading)));
  return createHTML("table", {}, createHTML("thead", {}, header), createHTML("tbody", {}, rows));
}

// Returns the node and offset of a position in an element's text.
function findTextPosition(element, textOffset) {
  const walker = document.createTreeWalker(element, NodeFilter.SHOW_TEXT);
  while (walker.nextNode() && textOffset > walker.currentNode.length) textOffset -= walker.currentNode.length;
  return [walker.currentNode, textOffset];
}

// Replaces an element's children. Text that is selected in it stays selected, at the nearest offset where it still occurs.
export function replaceContent(element, children) {
  const selection = getSelection(), range = selection.isCollapsed ? null : selection.getRangeAt(0).cloneRange();
  const text = range && element.contains(range.commonAncestorContainer) ? range.toString() : "";
  if (!text) return element.replaceChildren(...children);
  range.collapse(true);
  range.setStart(element, 0);
  const formerStart = range.toString().length;
  element.replaceChildren(...children);
  const [start] = [element.textContent.lastIndexOf(text, formerStart), element.textContent.indexOf(text, formerStart)]
    .filter((index) => index >= 0).sort((a, b) => Math.abs(a - formerStart) - Math.abs(b - formerStart));
  if (start !== undefined) selection.setBaseAndExtent(...findTextPosition(element, start), ...findTextPosition(element, start + text.length));
}

export const sumValues = (values) => values.reduce((total, value) => total + value, 0);
export const formatCount = (value) => value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
export const formatCompact = (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
export const formatPercent = (fraction) => `${Math.round(100 * fraction)}%`;
export const formatShare = (fraction) => fraction.toLocaleString("en-US", { style: "percent", maximumSignificantDigits: fraction < 0.1 ? 2 : 3 });
export const formatLatency = (ms) => (ms === null ? "–" : ms < 1000 ? `≤ ${ms} ms` : `≤ ${Math.ceil(ms / 100) / 10} s`);
export const formatQuantity = (count, noun, plural = `${noun}s`) => `${formatCount(count)} ${count === 1 ? noun : plural}`;

export function formatBytes(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];
  const rounded = Number(Math.round(bytes).toPrecision(3));
  const exponent = Math.min(Math.floor(Math.log10(Math.max(1, Math.abs(rounded))) / 3), units.length - 1);
  return `${rounded / 1000 ** exponent} ${units[exponent]}`;
}

const dateFormat = new Intl.DateTimeFormat("en-US", { timeZone: "UTC", month: "short", day: "numeric" });
export const formatDate = (seconds) => dateFormat.format(1000 * seconds);
export const formatClock = (seconds) => new Date(1000 * seconds).toISOString().slice(11, 16);
export const formatTime = (seconds) => `${formatDate(seconds)}, ${formatClock(seconds)} UTC`;
