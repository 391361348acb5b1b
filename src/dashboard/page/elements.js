// Formatting, and the construction and update of elements.

const KIB = 1024;

// Strings among `children` become text nodes, so users' text is never parsed as HTML.
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function setAttribute(element, name, value) {
  element.setAttribute(name, value);
  return element;
}

// Replaces only the characters that differ, which keeps a selection in the others.
function patchText(node, text) {
  const oldText = node.data;
  if (oldText === text) return;
  const maxCount = Math.min(oldText.length, text.length);
  let prefixCount = 0;
  let suffixCount = 0;
  while (prefixCount < maxCount && oldText[prefixCount] === text[prefixCount]) ++prefixCount;
  while (prefixCount + suffixCount < maxCount && oldText.at(-1 - suffixCount) === text.at(-1 - suffixCount)) ++suffixCount;
  node.replaceData(prefixCount, oldText.length - prefixCount - suffixCount, text.slice(prefixCount, text.length - suffixCount));
}

// Makes the children of `parent` equal to `newNodes` and reuses the existing nodes, so that the selection, the focus,
// scroll positions and collapsed cards survive a refresh. A node matches one with the same tag and data-key.
function patchChildren(parent, newNodes) {
  const getKey = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const oldNodesByKey = new Map();
  for (const node of [...parent.childNodes].reverse()) {
    if (!oldNodesByKey.has(getKey(node))) oldNodesByKey.set(getKey(node), []);
    oldNodesByKey.get(getKey(node)).push(node);
  }
  const nodes = newNodes.map((newNode) => {
    const node = oldNodesByKey.get(getKey(newNode))?.pop();
    if (!node) return newNode;
    if (node instanceof Text) {
      patchText(node, newNode.data);
    } else {
      node.className = newNode.className;
      if (node.style.width !== newNode.style.width) node.style.width = newNode.style.width;
      patchChildren(node, [...newNode.childNodes]);
    }
    return node;
  });
  for (const unusedNodes of oldNodesByKey.values()) unusedNodes.forEach((node) => node.remove());
  // Moving a node clears a selection in it, so the selected node stays and the others pass it.
  let position = parent.firstChild;
  for (const node of nodes) {
    if (node.parentNode === parent && node.contains(getSelection().anchorNode)) position = node;
    if (node === position) position = position.nextSibling;
    else parent.insertBefore(node, position);
  }
}

const setText = (element, text) => patchChildren(element, [new Text(text)]);

const createBar = (segments) =>
  createElement("div", "bar", ...segments.map(([className, share]) => {
    const segment = createElement("span", className);
    segment.style.width = `${100 * share}%`;
    return segment;
  }));

// On a narrow page, each cell shows its column's title.
const createRow = (key, titles, cells) =>
  setAttribute(
    createElement("tr", "", ...cells.map((cell, index) => setAttribute(createElement("td", "", cell), "data-title", titles[index]))),
    "data-key", key);

const sumValues = (items, getValue) => items.reduce((sum, item) => sum + Number(getValue(item)), 0);
const formatCount = (count) => Number(count).toLocaleString("en-US");
const formatRate = (bytesPerSecond) => `${formatSize(bytesPerSecond)}/s`;

function formatSize(bytes) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, Number(bytes))) / 10));
  return `${(bytes / KIB ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

function formatDuration(seconds) {
  if (seconds < 10) return `${seconds.toFixed(1)} s`;
  if (seconds < 120) return `${Math.round(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}
