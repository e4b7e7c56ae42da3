// The parts that the pages of identities, services and routers share.
import { createElement, createName, createProse, joinNodes, setKey } from "./dom.js";

// createVerdict appends paragraphs to detail and nextStep, which are optional.
export function createVerdict(severity, headline, { detail, nextStep }, ...paragraphs) {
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
