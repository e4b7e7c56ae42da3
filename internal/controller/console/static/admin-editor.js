// The form of one object, and beside it the review of a change and its outcome.
import { createForm, createTextField } from "./admin-fields.js";
import { formatKind } from "./admin-kinds.js";
import { createPreview } from "./admin-preview.js";
import { createButton, createWriteButton, session } from "./admin-session.js";
import { createTokenResult, regionWarning } from "./admin-token.js";
import { applyEdit, fetchPreview, resolveRequest } from "./admin-write.js";
import { createElement, createLink, createNote, createPhrase, formatRoute, setAttributes } from "./dom.js";
import { createColumns, createVerdict } from "./parts.js";
import { fetchData } from "./request.js";

const createButtons = (...buttons) => createElement("p", "buttons", buttons);
const createListLink = (kind) => createLink({ kind: kind.noun }, `Back to the ${kind.title.toLowerCase()}`);

// Editor disables its form from the start of a request until the user may change the values, so that a review always describes them.
class Editor {
  steps = setAttributes(createElement("div", "steps-column"), { tabindex: -1, "aria-live": "polite" });

  // stored is the object's Document, or undefined for a new one.
  constructor(kind, stored) {
    Object.assign(this, { kind, version: stored?.version ?? "", original: stored ? JSON.parse(stored.json) : { kind: kind.documentKind } });
    const nameField = stored
      ? createTextField("Name", "A name cannot be changed.", this.original.name, { readonly: "" })
      : createTextField("Name", `Letters, digits and \`. _ - @\`, such as \`${kind.exampleName}\`. It cannot be changed later.`, "", { required: "" });
    this.fields = { name: nameField, ...kind.createFields(this.original) };
    this.form = createForm(() => this.reviewEdit(this.readManifest()), Object.values(this.fields).map(({ element }) => element),
      session.mayEdit && createButtons(createButton("primary", "Review the change"), stored && createButton("destructive", `Delete this ${kind.noun}`, () => this.reviewEdit(""))));
    this.form.addEventListener("input", () => this.resetSteps());
    this.resetSteps();
  }

  // readManifest keeps the keys for which the form has no field.
  readManifest() {
    return JSON.stringify({ ...this.original, ...Object.fromEntries(Object.entries(this.fields).map(([key, field]) => [key, field.readValue()])) });
  }

  resetSteps() {
    this.form.firstChild.disabled = !session.mayEdit;
    this.steps.replaceChildren(createNote(session.mayEdit
      ? "Nothing changes until you have seen the difference and who gains or loses access, and have applied it." : `Only an admin can change a ${this.kind.noun}.`));
  }

  showStep(isFormEnabled, ...children) {
    this.form.firstChild.disabled = !isFormEnabled;
    this.steps.replaceChildren(...children.filter(Boolean));
    this.steps.focus();
  }

  // reviewEdit takes "" for a deletion.
  async reviewEdit(json) {
    this.edit = { object: { kind: formatKind(this.kind), name: this.fields.name.readValue() }, json, version: this.version };
    this.showStep(false, createNote("Checking the change"));
    await fetchPreview(this.edit).then((preview) => this.showReview(preview), (error) => this.showRefusal(error));
  }

  // notice is present if preview replaces an outdated one.
  showReview(preview, notice) {
    if (preview.changeCount === 0) return this.showStep(true, createVerdict({ headline: "Nothing differs", detail: `The ${this.kind.noun} already has these values` }));
    const applyButton = createWriteButton(this.edit.json ? "Apply" : "Apply the deletion", () => this.awaitOutcome("Applying the change", applyEdit(this.edit, preview, Boolean(notice))));
    return this.showStep(true, notice, createElement("section", "panel review", createElement("h2", "", "Review", createElement("small", "", "not applied yet")),
      createPreview(preview), createButtons(applyButton, createButton("", "Cancel", () => this.resetSteps()))));
  }

  showRefusal(error) {
    const isStale = error.code === "CONFLICT" && this.version;
    this.showStep(true, createVerdict({ severity: "SEVERITY_CRITICAL", headline: "Nothing was changed", detail: error.message },
      isStale && createButtons(createButton("", "Discard my edits and load the current version", () => location.reload()))));
  }

  async awaitOutcome(progressText, pendingOutcome) {
    this.showStep(false, createNote(progressText));
    const { state, error, preview, requestID, isRegionDurable } = await pendingOutcome;
    if (state === "applied") await this.showSuccess(isRegionDurable);
    else if (state === "refused") this.showRefusal(error);
    else if (state === "unknown") this.showUnknownOutcome(requestID, error);
    else this.showReview(preview, createVerdict({ severity: "SEVERITY_WARNING", headline: "Not applied: review it again", detail: "The configuration has changed since your review, and so has this change's effect" }));
  }

  showUnknownOutcome(requestID, error) {
    this.showStep(false, createVerdict({ severity: "SEVERITY_WARNING", headline: "The outcome is unknown", detail: error.message },
      createElement("p", "", createPhrase(`The change may have applied, or may still apply. “Find out” cancels it unless it has applied, and says which happened. So does \`holdfast resolve ${requestID}\`.`)),
      createButtons(createWriteButton("Find out", () => this.awaitOutcome("Asking for the outcome", resolveRequest(requestID))))));
  }

  async showSuccess(isRegionDurable) {
    const { kind, edit: { json, version, object: { name } } } = this;
    const headline = `${json ? (version ? "Updated" : "Added") : "Deleted"} ${kind.noun} ${name}`;
    this.showStep(false, createVerdict({ severity: "SEVERITY_GOOD", headline, detail: !isRegionDurable && regionWarning }, createElement("p", "", createListLink(kind))));
    if (kind.noun === "device") this.steps.append(await createTokenResult(name));
  }
}

// showEditor takes "" as the name of a new object.
export async function showEditor(kind, name, signal) {
  const page = document.getElementById("page");
  const stateLink = name && kind.noun === "service" && setAttributes(createElement("a", "", "Its state and hosts"), { href: `./${formatRoute({ service: name })}` });
  const heading = createElement("div", "toolbar", createElement("h1", "", name ? [name, " ", createElement("small", "", kind.noun)] : `Add a ${kind.noun}`), stateLink);
  page.replaceChildren(heading);
  let stored;
  try {
    stored = name ? await fetchData("document", { object: { kind: formatKind(kind), name } }) : undefined;
  } catch (error) {
    if (!signal.aborted) page.append(createVerdict({ headline: `This ${kind.noun} cannot be loaded`, detail: error.message }, createElement("p", "", createListLink(kind))));
    return;
  }
  if (signal.aborted) return;
  const { form, steps } = new Editor(kind, stored);
  page.append(createColumns(form, steps));
  if (!stored) form.querySelector("input").focus();
}
