// Drives the console in Chromium. docs/internals/testing.md says how to run it. Each test starts from the state that the last one left.
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { enableLoopback, minorityGroupID, waitUntil } from "./cluster.mjs";
import { desktopViewport, Fixture, longName } from "./fixture.mjs";

// IDENTITY_COUNT imports that many more identities.
const importedCount = Number(process.env.IDENTITY_COUNT ?? 0);
const majorityNames = ["c1", "c2", "c3"];
const minorityNames = ["c4", "c5"];
const transitNames = ["transit-1", "transit-2", "transit-3"];
const fixture = new Fixture();
const { cluster, readText, waitForText } = fixture;
let page;

const showOverview = () => page.locator("#home").press("Enter");

before(async () => {
  enableLoopback();
  await fixture.start("desk");
  page = fixture.page;
  if (importedCount === 0) return;
  const rows = Array.from({ length: importedCount }, (_, index) => `scanner-${String(index).padStart(6, "0")},scanner site-${index % 4000}\n`);
  await cluster.runAs("admin", "import", "-f", cluster.writeFile("identities.csv", `name,attributes\n${rows.join("")}`));
});
afterEach(() => assert.deepEqual(fixture.pageErrors.splice(0), []));
after(() => fixture.stop());

test("unused services and routers are no outage", async () => {
  await waitForText("#headline", /^Devices can connect$/);
  await waitForText("#unused", /1 service never hosted\s+1 router not enrolled/);
  await waitForText("#charts small", /^[1-9]/);
  await fixture.captureScreenshots("healthy");
});

test("search stays on screen, matches regions, and keeps text as text", async () => {
  await page.keyboard.press("/");
  await page.keyboard.type("<b>x</b>");
  await waitForText("#results", /Nothing matches “<b>x<\/b>”/);
  await page.fill("#query", "east");
  await waitForText("#results", /edge-1[^]*transit-1/);
  // ArrowDown precedes the response, and must not select a match of the previous query.
  await page.route("**/data/search?*", (route) => sleep(300).then(() => route.continue()), { times: 1 });
  await page.fill("#query", "visitor");
  await page.keyboard.press("ArrowDown");
  await waitForText("#results a:focus", /^visitor/);
  await page.fill("#query", "l");
  await waitForText("#results", /labels-x/);
  for (const width of [320, 600, 721, 800, 1024, 1280]) {
    await page.setViewportSize({ width, height: 900 });
    const box = await page.locator("#results").boundingBox();
    assert.ok(box.x >= 0 && box.x + box.width <= width, `results at x=${box.x} with width=${box.width} in a viewport of ${width}`);
  }
  await fixture.captureScreenshots("search");
  await page.keyboard.press("Escape");
  assert.ok(await page.locator("#results").isHidden());
  await page.evaluate(() => { location.hash = "identity=<img src=x>"; });
  await waitForText("#page", /<img src=x>[^]*No identity has this name/);
});

test("pages are linkable, and refreshes keep focus, selection and typed text", async () => {
  await fixture.openBySearch("scanner-ok");
  await waitForText(".verdict", /Online, and can connect/);
  await waitForText('[data-key="Connections"]', /wms-host/);
  await fixture.captureScreenshots("identity");
  await fixture.followLink(/^edge-1$/);
  await waitForText('[data-key="Devices"]', /scanner-ok/);
  await page.goBack();
  await page.reload();
  await page.fill("input[name=service]:visible", "wms");
  await page.locator('[data-key="May reach"] a').first().focus();
  await page.evaluate(() => getSelection().selectAllChildren(document.querySelector('dd[data-key="Source address"]')));
  const readState = () => page.evaluate(() => [document.activeElement.href, String(getSelection()), document.forms[0].service.value]);
  const expected = await readState();
  assert.ok(expected.every(Boolean), `state = ${expected}`);
  await sleep(6000);
  assert.deepEqual(await readState(), expected);
  await page.press("input[name=service]:visible", "Enter");
  await waitForText(".verdict", /Can connect to this service[^]*wms/);
  assert.match(await page.title(), /^scanner-ok · Devices can connect/);
});

test("a partition leaves the console with the minority", async () => {
  await cluster.killProcesses([...minorityNames, "console"]);
  await waitForText("#headline", /No connection to holdfast console/);
  cluster.startNodes(minorityNames, { gid: minorityGroupID });
  const link = await cluster.startConsole("desk", fixture.consoleAddress, { gid: minorityGroupID });
  await waitForText("#banner", /signed out[^]*restarted/);
  await page.reload();
  await waitForText("body", /Open the latest link/);
  await fixture.captureScreenshots("signed-out");
  await page.goto(`${link}#service=wms`);
  await waitForText(".verdict", /Online, with 1 of 1 host/);
  await showOverview();
  await waitForText("#headline", /^Devices can connect$/);
  // Connections that are open stall, because the rule drops their packets in one direction.
  cluster.partition(minorityNames);
  await waitForText("#banner", /Devices may be unable to connect[^]*reaches only c4, c5/);
  await fixture.waitForEcho("scanner-ok");
  await waitForText("#faults", /edge-1\s+Offline/);
  await fixture.captureScreenshots("partition");
  await fixture.openBySearch("scanner-ok");
  await waitForText("#banner", /may be working there/);
  await waitForText(".verdict", /Cannot connect/);
  await waitForText('[data-key="Connections"]', /The records of c1, c2, c3 are missing/);
  await fixture.captureScreenshots("partition-identity");
  cluster.healPartition();
  await showOverview();
  await waitForText("#headline", /^Devices can connect$/);
});

test("the banner reports dead routers", async () => {
  await cluster.killProcesses(["transit-1"]);
  await waitForText("#headline", /^Devices can connect, but 1 router is faulty$/);
  await fixture.captureScreenshots("one-transit");
  await cluster.killProcesses(transitNames);
  await waitForText("#headline", /^Devices cannot connect to other sites$/);
  await cluster.killProcesses(["edge-1", "edge-2", "edge-3"]);
  await waitForText("#banner", /^Devices cannot connect\n[^]*Start the routers/);
  assert.match(await page.title(), /^Devices cannot connect/);
  assert.match(await readText("#capabilities"), /New circuits\s+Failing/);
  await fixture.captureScreenshots("no-routers");
  cluster.startNodes([...transitNames, "edge-1", "edge-2", "edge-3"]);
  await waitForText("#headline", /^Devices can connect$/);
  for (const name of ["scanner-off", "scanner-stolen", "scanner-west"]) await fixture.waitForEcho(name);
});

test("a helpdesk finds each cause without quorum, by keyboard", async (context) => {
  await cluster.killProcesses(majorityNames);
  await waitForText("#headline", /^Quorum is lost\. Devices can still connect\.$/);
  await page.keyboard.press("/");
  await page.keyboard.type("scanner-stolen");
  await waitForText("#results", /scanner-stolen/);
  await page.keyboard.press("ArrowDown");
  await fixture.provokeCauses();
  await waitForText("#results a:focus", /blocked/);
  await waitForText("#headline", /1 device cannot connect, and 1 service is offline/);
  for (const [name, link, expected] of [
    ["scanner-off", undefined, /it is offline[^]*last seen/],
    ["scanner-stolen", undefined, /it is blocked[^]*holdfast unblock/],
    ["visitor", /^wms$/, /Cannot connect: no policy allows it[^]*service wms/],
    ["scanner-west", undefined, /its site is cut off[^]*edge-3/],
    ["scanner-ok", /^labels-x/, /Cannot connect: the host is down[^]*label-host[^]*service labels-x/],
  ]) {
    const startedAt = performance.now();
    await fixture.openBySearch(name);
    if (link) {
      await waitForText(".verdict", /Why it/);
      await fixture.followLink(link);
    }
    await waitForText(".verdict", expected);
    context.diagnostic(`${name}: cause shown ${Math.round(performance.now() - startedAt)} ms after the first key`);
    await fixture.captureScreenshots(`cause-${name}`);
  }
});

test("a fault shows whom it affects", async () => {
  await fixture.openBySearch("labels-x");
  await waitForText(".verdict", new RegExp(`Offline, which affects ${(4 + importedCount).toLocaleString("en")} identities`));
  await fixture.captureScreenshots("service");
  await showOverview();
  await waitForText("#faults", /edge-3\s+Offline\s+1 device[^]*label-host/);
  const stateBox = await page.locator(`#faults [data-key="${longName}"] .badge`).boundingBox();
  assert.ok(stateBox.x + stateBox.width < desktopViewport.width);
  await fixture.captureScreenshots("no-quorum");
  await fixture.followLink(/forced recovery/);
  await waitForText("#findings", /--survivors c4,c5 --dry-run[^]*runbook-lost-region[^]*stays off[^]*loses every write/);
  await fixture.captureScreenshots("recovery-advice");
  await fixture.followLink(/^edge-3$/);
  await waitForText("#page", /Offline, which affects 1 device[^]*scanner-west\s+Lost with its router/);
  await fixture.captureScreenshots("router");
});

test("a helpdesk blocks without quorum, and cannot unblock", async () => {
  await fixture.openPage({ identity: "visitor" });
  await page.getByRole("button", { name: "Block" }).click();
  await waitForText("#page", /it is blocked[^]*Blocked visitor at c4, c5\. The block is committed when quorum returns/);
  await page.getByRole("button", { name: "Unblock" }).click();
  await waitForText(".actions", /not confirmed \(NO_QUORUM\)/);
});

test("a restarted controller in a bare majority gets its command", async () => {
  await showOverview();
  const { data_dir: dataDirectory } = cluster.nodes.find(({ name }) => name === "c1");
  cluster.startNodes(["c1"]);
  await waitForText("#findings", new RegExp(`Start c2, c3\\.[^]*holdfast cluster trust-disk --data-dir ${dataDirectory} on c1`));
  await cluster.killProcesses(["c1"]);
  await waitForText("#findings", /Start c1, c2, c3/);
});

test("the console follows a recovery to new controllers", async () => {
  await showOverview();
  const survivor = cluster.nodes.find(({ name }) => name === "c4");
  await cluster.runAs("admin", "cluster", "recover", "--data-dir", survivor.data_dir, "--survivors", "c4,c5", "--confirm");
  await waitForText("#members-note", /epoch 1/);
  await waitUntil("quorum is back", async () => {
    const banner = await readText("#banner");
    if (/forced recovery/.test(banner)) fixture.pageErrors.push(`recovery is advised after a recovery: ${banner}`);
    assert.match(banner, /2 of 2 voters[^]*One more failure/);
  });
  await waitForText("#findings", /Unreachable: c1, c2, c3[^]*replace the lost controllers/);
  await fixture.captureScreenshots("recovered");
  for (const name of majorityNames) {
    await waitForText("#findings", new RegExp(`holdfast cluster remove ${name}`));
    await waitUntil(`${name} is removed`, () => fixture.runSuggestions('#findings [data-key="quorum"]'));
  }
  await waitForText("#findings", /To survive another failure, replace the lost controllers/);
  await fixture.openPage({ service: "wms" });
  for (const title of ["Reached by", "Connections"]) await waitForText(`section[data-key="${title}"]`, /controller c1 was removed, so the records that it held are missing/);
  await fixture.captureScreenshots("removed-controllers");
  await showOverview();
  for (const name of ["c6", "c7", "c8"]) await cluster.addController(name);
  await waitForText("#members", /c6\s+Serving[^]*c7\s+Serving[^]*c8\s+Serving/);
  await waitForText("#findings", /5 of 5 voters/);
  await cluster.killProcesses(minorityNames);
  await waitForText("#findings", /3 of 5 voters are reachable\. One more failure/);
});

test("the banner gives a next step when no controller answers", async () => {
  await cluster.killProcesses(["c6", "c7", "c8"]);
  await waitForText("#banner", /No controller answers[^]*start any one[^]*restore a backup/);
  assert.doesNotMatch(await readText("#banner"), /connection refused/);
  await fixture.captureScreenshots("no-controllers");
});

test("a viewer sees the lease end", async (context) => {
  const expiring = new Fixture();
  context.after(() => expiring.stop());
  await expiring.start("observer", ["--max-isolation", "8s", "--session-ttl", "8s"]);
  await expiring.waitForText("#headline", /^Devices can connect$/);
  await expiring.cluster.killProcesses(majorityNames);
  await expiring.waitForText("#banner", /^Logins have stopped[^]*New circuits stop within/);
  await expiring.waitForText("#headline", /^Devices cannot connect: logins and new circuits have stopped/);
  await expiring.page.evaluate(() => { location.hash = "identity=scanner-ok"; });
  await expiring.waitForText(".verdict", /not available now[^]*--data-dir/);
  await expiring.captureScreenshots("lease-ended");
  assert.deepEqual(expiring.pageErrors, []);
});
