// Drives admin.html in Chromium. docs/internals/testing.md says how to run it. Each test starts from the state that the last one left.
import assert from "node:assert/strict";
import { once } from "node:events";
import { request as sendRequest } from "node:http";
import { after, afterEach, before, test } from "node:test";
import { enableLoopback, exchangeEcho, waitUntil } from "./cluster.mjs";
import { Fixture } from "./fixture.mjs";

// OBJECT_COUNT is the number of services, and of policies, in the test of long lists.
const objectCount = Number(process.env.OBJECT_COUNT ?? 250);
const fixture = new Fixture();
const { cluster, readText, waitForText, openPage } = fixture;
let page;

const applyObjects = (...objects) => cluster.runAs("admin", "apply", "-f", cluster.writeFile("objects.json", JSON.stringify(objects)));
const readObject = async (kind, name) => JSON.parse(await cluster.runAs("admin", "get", kind, name, "--linearizable", "-o", "json")).items[0];
const assertAbsent = (kind, name) => assert.rejects(readObject(kind, name), /NOT_FOUND/);
const clickButton = (name) => page.getByRole("button", { name, exact: true }).click();
const clickLink = (name) => page.getByRole("link", { name, exact: true }).click();
const findField = (label) => page.getByLabel(label, { exact: true });
const waitForStep = (pattern) => waitForText(".steps-column", pattern);
const postRoute = (route, request) => page.evaluate(async ([url, body]) => (await fetch(url, { method: "POST", body: new URLSearchParams(body) })).status,
  [`data/${route}`, { request: JSON.stringify(request) }]);

async function signIn(identity) {
  await cluster.killProcesses(["console"]);
  await page.goto(await cluster.startConsole(identity, fixture.consoleAddress));
  await clickLink("Configure");
  await waitForText("#page h1", /^Services$/);
}

// reviewNewService stops before the button Apply.
async function reviewNewService(name) {
  await openPage({ kind: "service" });
  await clickLink("Add a service");
  await findField("Name").fill(name);
  await findField("Attributes").fill("warehouse");
  await clickButton("Review the change");
  await waitForStep(/not applied yet/);
}

async function openObject(kind, name) {
  await openPage({ kind, name });
  await waitUntil(`the form shows ${name}`, async () => assert.equal(await findField("Name").inputValue({ timeout: 1000 }), name));
}

before(async () => {
  enableLoopback();
  await fixture.start("admin");
  clearInterval(fixture.traffic);
  page = fixture.page;
  await clickLink("Configure");
});
afterEach(() => assert.deepEqual(fixture.pageErrors.splice(0), []));
after(() => fixture.stop());

test("an admin adds a device, which enrolls with its token and connects", async () => {
  await clickLink("Devices");
  await clickLink("Add a device");
  await findField("Name").fill("scanner-ok");
  await clickButton("Review the change");
  await waitForStep(/Nothing was changed\s+Identity "scanner-ok" already exists/);
  await findField("Name").fill("scanner-new");
  await findField("Attributes").fill("scanner, site-12");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await waitForStep(/\+ identity scanner-new[^]*1 identity gains the right to connect to a service[^]*scanner-new\s+3 services/);
  await assertAbsent("identity", "scanner-new");
  await clickButton("Apply");
  await waitForStep(/Added device scanner-new[^]*hf1\./);
  await fixture.captureScreenshots("admin-token");
  await cluster.runAs("admin", "enroll", "--token", await readText("#token"), "--out", cluster.resolvePath("scanner-new.pem"));
  fixture.proxyAddresses["scanner-new"] = await cluster.startProxy("scanner-new", "wms", "edge-1");
  await fixture.waitForEcho("scanner-new");
});

test("a policy is added, edited and deleted, with the access that each review names", async () => {
  await clickLink("Policies");
  await waitForText("#objects", /scanners-dial-warehouse\s+identities with attribute scanner\s+connect to\s+services with attribute warehouse/);
  await fixture.captureScreenshots("admin-policies");
  await clickLink("Add a policy");
  await findField("Name").fill("guests");
  await findField("Identities: attributes").fill("visitor scanner");
  await findField("Services").selectOption("names");
  await findField("Services: names").fill("wms");
  await clickButton("Review the change");
  // The scanners already have this access.
  await waitForStep(/1 identity gains the right to connect to a service\s+Who\s+What\s+visitor\s+wms\s+Apply/);
  await clickButton("Apply");
  await waitForStep(/Added policy guests/);
  await fixture.waitForEcho("visitor");

  await clickLink("Back to the policies");
  await clickLink("guests");
  await clickButton("Review the change");
  await waitForStep(/Nothing differs/);
  await findField("Services: names").fill("planned");
  await clickButton("Review the change");
  await waitForStep(/- services: \{names: \[wms\]\}[^]*loses the right[^]*visitor\s+wms[^]*gains the right[^]*visitor\s+planned/);
  await fixture.captureScreenshots("admin-review");
  await clickButton("Apply");
  await waitForStep(/Updated policy guests/);
  await waitUntil("visitor is refused", async () => assert.equal(await exchangeEcho(fixture.proxyAddresses.visitor), false));

  await page.reload();
  await findField("May").selectOption("use_router");
  await findField("Routers").selectOption("all");
  await clickButton("Review the change");
  await waitForStep(/\+ action: use_router[^]*\+ routers: \{all: true\}/);
  await clickButton("Delete this policy");
  await waitForStep(/- policy guests[^]*loses the right[^]*visitor\s+planned/);
  await clickButton("Apply the deletion");
  await waitForStep(/Deleted policy guests/);
  await assertAbsent("policy", "guests");
});

test("a service's edit keeps its other fields, and its deletion shows the policies that change", async () => {
  await applyObjects({ kind: "Service", name: "erp", ports: ["tcp/443"], close_on_session_expiry: true, resume_timeout_ms: 60000 },
    { kind: "Policy", name: "erp-users", action: "dial", identities: { names: ["visitor"] }, services: { names: ["erp", "planned"] } });
  const stored = await readObject("service", "erp");
  await page.goto(new URL("./#service=erp", page.url()).href);
  await clickLink("Its configuration");
  await findField("Addresses").fill("erp.example.com");
  await clickButton("Review the change");
  await waitForStep(/No identity gains or loses access/);
  await fixture.captureScreenshots("admin-service");
  // A review must not outlive the values that it describes.
  await findField("Addresses").fill("erp.example.org");
  assert.equal(await page.getByRole("button", { name: "Apply" }).count(), 0);
  await clickButton("Review the change");
  await clickButton("Apply");
  await waitForStep(/Updated service erp/);
  assert.deepEqual(await readObject("service", "erp"), { ...stored, addresses: ["erp.example.org"] });
  await page.reload();
  await clickButton("Delete this service");
  await waitForStep(/- service erp[^]*~ policy erp-users[^]*loses the right[^]*visitor\s+erp/);
  await clickButton("Apply the deletion");
  await waitForStep(/Deleted service erp/);
  await assertAbsent("service", "erp");
});

test("invalid input gets the error of apply as text, and stays in the form", async () => {
  for (const [label, value, service] of [["Name", "<b>x</b>", { name: "<b>x</b>" }], ["Ports", "tcp/99999", { name: "web", ports: ["tcp/99999"] }]]) {
    await openPage({ kind: "service" });
    await clickLink("Add a service");
    await findField("Name").fill("web");
    await findField(label).fill(value);
    await clickButton("Review the change");
    await waitForStep(/Nothing was changed/);
    const message = (await readText('.steps-column [data-key="detail"]')).slice(1, -1);
    assert.ok(message.includes(value), message);
    await assert.rejects(applyObjects({ kind: "Service", ...service }), ({ stderr }) => stderr.includes(message));
    assert.equal(await findField(label).inputValue(), value);
  }
  await findField("Resume timeout (ms)").fill("soon");
  await clickButton("Review the change");
  await waitForStep(/Nothing was changed\s+resume_timeout_ms is "soon"/);
  await openPage({ kind: "policy", name: "<img src=x>" });
  await waitForText("#page", /<img src=x>[^]*does not exist/);
});

test("a concurrent edit of the same object fails, before or after the review", async () => {
  for (const isReviewed of [false, true]) {
    await openPage({ kind: "service" });
    await waitForText("#page h1", /^Services$/);
    await openObject("service", "planned");
    await findField("Ports").fill("tcp/1");
    if (isReviewed) {
      await clickButton("Review the change");
      await waitForStep(/not applied yet/);
    }
    const ports = [isReviewed ? "tcp/3" : "tcp/2"];
    await applyObjects({ kind: "Service", name: "planned", attributes: ["warehouse"], ports });
    await clickButton(isReviewed ? "Apply" : "Review the change");
    await waitForStep(/Nothing was changed\s+Service "planned" was changed after this form was opened/);
    assert.deepEqual((await readObject("service", "planned")).ports, ports);
  }
  await clickButton("Discard my edits and load the current version");
  await waitUntil("the form has the current ports", async () => assert.equal(await findField("Ports").inputValue(), "tcp/3"));
});

test("another write needs a new review only if it alters the effect", async () => {
  await reviewNewService("first");
  await applyObjects({ kind: "Identity", name: "unrelated" });
  await clickButton("Apply");
  await waitForStep(/Added service first/);

  await reviewNewService("second");
  await applyObjects({ kind: "Identity", name: "unrelated", attributes: ["scanner"] });
  await clickButton("Apply");
  await waitForStep(/review it again[^]*unrelated/);
  await assertAbsent("service", "second");
  await clickButton("Apply");
  await waitForStep(/Added service second/);
});

test("an edit applies although a device is added and enrolled before each attempt", async () => {
  let deviceCount = 0;
  for (const attributes of [[], ["scanner"]]) {
    const name = `busy-${attributes.length}`;
    await reviewNewService(name);
    await page.route("**/data/apply", async (route) => {
      const deviceName = `arrival-${deviceCount++}`;
      await applyObjects({ kind: "Identity", name: deviceName, attributes });
      await cluster.enroll(deviceName);
      await route.continue();
    });
    await clickButton("Apply");
    if (attributes.length > 0) {
      await waitForStep(/review it again[^]*arrival-/);
      await clickButton("Apply");
    }
    await waitForStep(new RegExp(`Added service ${name}`));
    await page.unroute("**/data/apply");
    await cluster.runAs("admin", "delete", "service", name);
  }
});

test("a lost response or request is an unknown outcome, which the page settles", async () => {
  const reportUnknown = (route) => route.fulfill({ status: 503, json: { code: "OUTCOME_UNKNOWN", message: "the leader did not answer" } });
  for (const [name, replaceResponse] of [["unanswered", (route) => route.abort()], ["unconfirmed", reportUnknown]]) {
    await reviewNewService(name);
    await page.route("**/data/apply", (route) => route.fetch().then(() => replaceResponse(route)), { times: 1 });
    await clickButton("Apply");
    await waitForStep(/The outcome is unknown/);
    await fixture.captureScreenshots("admin-unknown");
    await clickButton("Find out");
    await waitForStep(new RegExp(`Added service ${name}`));
  }

  await reviewNewService("dropped");
  let droppedRequest;
  await page.route("**/data/apply", (route) => {
    droppedRequest = JSON.parse(new URLSearchParams(route.request().postData()).get("request"));
    return route.abort();
  }, { times: 1 });
  await clickButton("Apply");
  await clickButton("Find out");
  await waitForStep(/Nothing was changed/);
  assert.notEqual(await postRoute("apply", droppedRequest), 200);
  await assertAbsent("service", "dropped");
});

test("another origin or Host cannot write with the admin's session", async () => {
  const body = new URLSearchParams({ request: JSON.stringify({ name: "visitor" }) });
  const target = new URL("data/token", page.url());
  assert.equal(await fixture.postFromOtherOrigin(new URL(`?${body}`, target)), 403);

  const [{ name, value }] = await page.context().cookies(target.href);
  for (const [host, expectedStatus] of [["other.example", 421], [target.host, 200]]) {
    const [answer] = await once(sendRequest(`${target}?${body}`, { method: "POST", headers: { host, cookie: `${name}=${value}` } }).end(), "response");
    assert.equal(answer.resume().statusCode, expectedStatus);
  }
  assert.equal(await postRoute("token", { name: "admin" }), 403);
});

test("long lists have pages and a filter", async () => {
  const names = Array.from({ length: objectCount }, (_, index) => `bulk-${String(index).padStart(6, "0")}`);
  for (let offset = 0; offset < objectCount; offset += 20000) {
    const objects = names.slice(offset, offset + 20000).flatMap((name) => [
      { kind: "Service", name }, { kind: "Policy", name, action: "dial", identities: { any_of: [`team-${name}`] }, services: { names: [name] } }]);
    await cluster.runAs("admin", "apply", "-f", cluster.writeFile("objects.json", JSON.stringify(objects)));
  }
  for (const [title, query] of [["Services", "BULK-000123"], ["Policies", "team-bulk-000123"]]) {
    await clickLink(title);
    await waitForText("#page h1", new RegExp(`^${title}$`));
    await findField("Filter").fill("bulk-000");
    await page.keyboard.press("Enter");
    await waitForText("#objects h2", /^Matches/);
    await fixture.captureScreenshots("admin-list");
    assert.deepEqual(await fixture.collectPages("Matches"), names.slice(0, 1000));
    await findField("Filter").fill(query);
    await page.keyboard.press("Enter");
    await waitForText("#objects", /^Matches\s+1\s[^]*bulk-000123/);
  }
  await clickLink("Add a policy");
  await findField("Name").fill("everything");
  await findField("Identities: attributes").fill("visitor");
  await findField("Services").selectOption("all");
  await clickButton("Review the change");
  await waitForStep(new RegExp(`visitor\\s+${(objectCount + 6).toLocaleString("en")} services, among them`));
});

test("a viewer and a helpdesk are offered only what the controllers let them do", async () => {
  const edit = { object: { kind: "KIND_SERVICE", name: "forbidden" }, json: JSON.stringify({ kind: "Service", name: "forbidden" }) };
  for (const [identity, expectedTabs, expectedTokenStatus] of [["observer", "Overview Services Policies", 403], ["desk", "Overview Devices Services Policies", 200]]) {
    await signIn(identity);
    assert.equal((await page.locator("#tabs a").allInnerTexts()).join(" "), expectedTabs);
    assert.equal(await page.getByText("Add a").count(), 0);
    await openObject("policy", "scanners-dial-warehouse");
    assert.ok(await findField("Identities: attributes").isDisabled());
    assert.equal(await page.locator("#page button").count(), 0);
    const { index } = JSON.parse(await cluster.runAs("admin", "get", "service", "wms", "--linearizable", "-o", "json"));
    assert.equal(await postRoute("preview", { edit }), 403);
    assert.equal(await postRoute("apply", { edit, expectedIndex: index, requestId: identity }), 403);
    assert.equal(await postRoute("token", { name: "scanner-off" }), expectedTokenStatus);
  }
  await assertAbsent("service", "forbidden");
  await page.goto(new URL("./#identity=scanner-off", page.url()).href);
  await clickLink("Enrollment token");
  await waitForText("#page h1", /^Devices$/);
  assert.equal(await page.getByText("Add a").count(), 0);
  await clickButton("Create a token");
  await waitForStep(/Enrollment token for scanner-off[^]*hf1\./);
  await fixture.captureScreenshots("admin-helpdesk");
});

test("without quorum the page says so first, and applies once it is back", async () => {
  const majorityNames = ["c1", "c2", "c3"];
  await signIn("admin");
  await cluster.killProcesses(majorityNames);
  await waitForText("#notice", /^No quorum: nothing can be changed now/);
  await reviewNewService("later");
  assert.ok(await page.getByRole("button", { name: "Apply" }).isDisabled());
  await fixture.captureScreenshots("admin-no-quorum");
  cluster.startNodes(majorityNames);
  await waitUntil("the notice is gone", async () => assert.equal(await readText("#notice"), ""));
  await waitUntil("a write commits", () => applyObjects({ kind: "Identity", name: "after-outage" }));
  await clickButton("Apply");
  await waitForStep(/Added service later/);
});
