// The page of devices, and enrollment tokens. A token is only ever in the document, never in the URL or in storage.
import { createForm, createTextField } from "./admin-fields.js";
import { objectKinds } from "./admin-kinds.js";
import { createAddLink } from "./admin-list.js";
import { createButton, createWriteButton } from "./admin-session.js";
import { isOutcomeUnknown } from "./admin-write.js";
import { createElement, createNote, createPhrase, formatRoute, formatTime, setAttributes } from "./dom.js";
import { createColumns, createVerdict } from "./parts.js";
import { fetchData } from "./request.js";

export const regionWarning = "No controller in a second region has confirmed this write";

function createTokenPanel(name, { token, expiryMs, regionDurable }) {
  const copyStatus = setAttributes(createElement("span", "muted"), { role: "status" });
  const copyToken = () => navigator.clipboard.writeText(token).then(() => "Copied.", () => "The browser refused. Select the token and copy it.")
    .then((text) => { copyStatus.textContent = text; });
  return createElement("section", "panel review", createElement("h2", "prose", `Enrollment token for ${name}`),
    createElement("p", "", `It works once, until ${formatTime(expiryMs)}, and is not shown again. Whoever has it can become this device.`),
    !regionDurable && createElement("p", "gap", `${regionWarning}.`),
    setAttributes(createElement("pre", "", token), { id: "token" }),
    createElement("p", "buttons", createButton("", "Copy the token", copyToken), copyStatus),
    createElement("p", "", createPhrase("On the device, run `holdfast enroll --token TOKEN --out device.pem`. "),
      setAttributes(createElement("a", "", "Its page"), { href: `./${formatRoute({ identity: name })}` }), " then shows whether it can connect."));
}

// createTokenResult requests a token for the device with name, and returns the element that shows the outcome.
export async function createTokenResult(name) {
  try {
    return createTokenPanel(name, await fetchData("token", { name }, "POST"));
  } catch (error) {
    return isOutcomeUnknown(error)
      ? createVerdict({ severity: "SEVERITY_WARNING", headline: "Whether a token was created is unknown", detail: error.message, nextStep: "Create another under Devices. It replaces any earlier one." })
      : createVerdict({ severity: "SEVERITY_CRITICAL", headline: "No token was created", detail: error.message });
  }
}

export function showDevices(name) {
  const nameField = createTextField("Device name", "The token replaces the device's unused one. If the device is enrolled, using the token replaces its key.", name, { required: "" });
  const steps = setAttributes(createElement("div", "steps-column"), { tabindex: -1, "aria-live": "polite" });
  const form = createForm(async () => {
    form.firstChild.disabled = true;
    steps.replaceChildren(createNote("Creating a token"));
    steps.replaceChildren(await createTokenResult(nameField.readValue() ?? ""));
    form.firstChild.disabled = false;
    steps.focus();
  }, createElement("h2", "", "Enroll a device that exists"), nameField.element, createElement("p", "buttons", createWriteButton("Create a token")));
  document.getElementById("page").replaceChildren(
    createElement("div", "toolbar", createElement("h1", "", "Devices"), createAddLink(objectKinds.device)),
    createNote("A device joins the network with an enrollment token. ", setAttributes(createElement("a", "", "Browse all devices"), { href: "./#search=" })),
    createColumns(form, steps));
}
