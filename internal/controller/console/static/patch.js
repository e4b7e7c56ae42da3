// Updates a DOM tree in place. Replacing nodes would drop focus, selection, typed text and scroll offsets.

// A key, or else the order among siblings of one node type, identifies a node across refreshes.
const identifyNode = (node) => `${node.nodeName} ${node.dataset?.key ?? ""}`;

// patchText replaces only the changed range, so that a selection outside it remains.
function patchText(node, text) {
  const current = node.data;
  if (current === text) return;
  const maxCommonLength = Math.min(current.length, text.length);
  let prefixLength = 0;
  let suffixLength = 0;
  while (prefixLength < maxCommonLength && current[prefixLength] === text[prefixLength]) prefixLength++;
  while (prefixLength + suffixLength < maxCommonLength && current.at(-1 - suffixLength) === text.at(-1 - suffixLength)) suffixLength++;
  node.replaceData(prefixLength, current.length - prefixLength - suffixLength, text.slice(prefixLength, text.length - suffixLength));
}

function patchAttributes(element, template) {
  for (const name of element.getAttributeNames()) {
    // The user sets open, on a details element.
    if (name !== "open" && !template.hasAttribute(name)) element.removeAttribute(name);
  }
  for (const { name, value } of template.attributes) {
    if (element.getAttribute(name) === value) continue;
    // The Content-Security-Policy forbids setting the style attribute.
    if (name === "style") element.style.cssText = value;
    else element.setAttribute(name, value);
  }
}

// patchChildren makes the children of parent equal to those of template, from which it takes any new ones.
export function patchChildren(parent, template) {
  const candidates = Map.groupBy(parent.childNodes, identifyNode);
  const pairs = [...template.childNodes].map((expected) => [candidates.get(identifyNode(expected))?.shift(), expected]);
  for (const unmatched of [...candidates.values()].flat()) unmatched.remove();
  let cursor = parent.firstChild;
  for (const [existing, expected] of pairs) {
    if (existing && existing === cursor) cursor = cursor.nextSibling;
    else parent.insertBefore(existing ?? expected, cursor);
    if (existing instanceof Text) {
      patchText(existing, expected.data);
    } else if (existing) {
      patchAttributes(existing, expected);
      patchChildren(existing, expected);
    }
  }
}
