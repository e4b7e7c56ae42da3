// The parts that the pages of identities, services and routers share.
import { createElement, createName, createProse, createSVG, formatCount, joinNodes, setAttributes, setKey } from "./dom.js";

const severities = { SEVERITY_GOOD: "good", SEVERITY_WARNING: "warning", SEVERITY_CRITICAL: "critical" };

// readVerdict returns a controller's Verdict with the class of its severity. An absent one claims nothing.
export function readVerdict(verdict = { headline: "The controller gives no verdict" }) {
  return { ...verdict, severity: severities[verdict.severity] ?? "neutral" };
}

// createVerdict appends paragraphs to a Verdict.
export function createVerdict(verdict, ...paragraphs) {
  const { severity, headline, detail, nextStep } = readVerdict(verdict);
  return setKey("verdict", createElement("section", `verdict ${severity}`,
    createElement("h2", "", headline),
    detail && setKey("detail", createElement("p", "", createProse(detail.replace(/\.?$/, ".")))),
    nextStep && setKey("next-step", createElement("p", "", createElement("b", "", "Next step: "), createProse(nextStep))),
    paragraphs));
}

// createFacts takes [label, value] pairs, and omits those whose value is falsy or an empty array.
export function createFacts(facts) {
  return createElement("dl", "", facts.filter(([, value]) => value && value.length !== 0)
    .map(([label, value]) => [setKey(label, createElement("dt", "", label)), setKey(label, createElement("dd", "", value))]));
}

export const createColumns = (...panels) => createElement("div", "columns", panels);

export const createNames = (names) => joinNodes(names.map(createName));

const maxUnfoldedCount = 10;

// createFoldedList joins nodes, and folds those of a long list away.
export function createFoldedList(nodes) {
  const folded = nodes.slice(maxUnfoldedCount);
  return [
    joinNodes(nodes.slice(0, maxUnfoldedCount)),
    folded.length > 0 && createElement("details", "", createElement("summary", "", `${formatCount(folded.length)} more`), joinNodes(folded)),
  ];
}

export const createInput = (attributes) => setAttributes(createElement("input"), attributes);

// createSelect takes the labels of its options by their values.
export function createSelect(name, labels, selectedValue) {
  const options = Object.entries(labels).map(([value, label]) => setAttributes(createElement("option", "", label), { value, ...(value === selectedValue && { selected: "" }) }));
  return setAttributes(createElement("select", "", options), { name });
}

export const createGap = (gap) => createElement("p", "gap", createProse(`${gap}.`));

// createShare draws value as a bar that is full at maxValue.
export const createShare = (className, value, maxValue) =>
  createSVG("svg", { class: `share ${className}`, width: 50, height: 8 }, createSVG("rect", { width: (50 * value) / Math.max(maxValue, 1), height: 8, rx: 2 }));
