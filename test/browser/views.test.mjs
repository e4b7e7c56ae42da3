// Drives the pages that rank load and predict losses, and the paging of lists. docs/internals/testing.md says how to run it.
import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { enableLoopback, exchangeEcho, openEchoConnection, waitUntil } from "./cluster.mjs";
import { Fixture, longName } from "./fixture.mjs";

const fixture = new Fixture();
const { cluster, proxyAddresses, readText, waitForText, openPage } = fixture;
let page;

const selectPanel = (title) => `section[data-key="${title}"]`;
const applyObjects = (...objects) => cluster.runAs("admin", "apply", "-f", cluster.writeFile("objects.yaml", JSON.stringify(objects)));
const clickShow = () => page.getByRole("button", { name: "Show" }).click();
const readRows = (title) => page.locator(`${selectPanel(title)} tbody tr`).evaluateAll((rows) => rows.map((row) => [...row.cells].map((cell) => cell.innerText.trim())));
const readEvents = async (type, subject) =>
  (await cluster.runAs("admin", "audit", "--type", type, "--subject", subject, "--no-follow")).split("\n").filter(Boolean).map((line) => JSON.parse(line));

// replaceResponse lets convert change each response of a data route, until the test of context ends.
async function replaceResponse(context, route, convert) {
  context.after(() => page.unrouteAll({ behavior: "ignoreErrors" }));
  await page.route(`**/data/${route}?*`, async (request) => request.fulfill({ json: convert(await (await request.fetch()).json()) }));
}

before(async () => {
  enableLoopback();
  await fixture.start("desk");
  clearInterval(fixture.traffic);
  page = fixture.page;
});
afterEach(() => assert.deepEqual(fixture.pageErrors.splice(0), []));
after(() => fixture.stop());

test("a connection whose end is on an earlier page, or after the period, is not shown as open", async () => {
  const socket = await openEchoConnection(proxyAddresses["scanner-west"]);
  const untilMs = Math.ceil(Date.now() / 1000) * 1000 + 2000;
  await waitUntil("the period has ended", () => assert.ok(Date.now() > untilMs + 2000));
  for (let count = 0; count < 110; count++) assert.ok(await exchangeEcho(proxyAddresses["scanner-west"]));
  socket.end();
  const ends = await waitUntil("every circuit has an end", async () => {
    const events = await readEvents("circuit", "scanner-west");
    const ended = events.filter(({ phase }) => phase === "end").map(({ circuit }) => circuit);
    assert.ok(ended.length >= 112 && events.every(({ circuit }) => ended.includes(circuit)));
    return ended;
  });
  await openPage({ identity: "scanner-west" });
  const keys = await fixture.collectPages("Connections");
  assert.doesNotMatch(await readText(selectPanel("Connections")), /Opened/);
  assert.deepEqual(keys.toSorted(), ends.toSorted());

  await openPage({ identity: "scanner-west", period: "hour", until: new Date(untilMs - new Date().getTimezoneOffset() * 60000).toISOString().slice(0, 19) });
  await waitForText(selectPanel("Connections"), /Closed[^]*\d\.\d s/);
  assert.doesNotMatch(await readText(selectPanel("Connections")), /Opened/);
});

test("Show refreshes the callers of an unchanged period", async () => {
  await openPage({ service: longName, period: "day", until: "" });
  await waitForText(selectPanel("Reached by"), /None recorded/);
  await cluster.runAs("scanner-ok", "ping", longName, "--count", "1");
  await waitForText(selectPanel("Connections"), /scanner-ok/);
  await clickShow();
  await waitUntil("the caller is listed", async () => assert.match(await readText(selectPanel("Reached by")), /scanner-ok/), 15000);
});

test("a loss shows its sites and services, as the command predicts them", async () => {
  await openPage({});
  await page.getByRole("link", { name: "What if" }).click();
  await waitForText(selectPanel("Each region"), /controllers and transit routers of east\s+Lost[^]*all of west\s+Survives/);
  await fixture.captureScreenshots("loss-regions");
  await page.getByRole("link", { name: "all of east" }).click();
  await waitForText(".verdict", /^Without all of east: .*no quorum/);
  const [predicted] = JSON.parse(await cluster.runAs("admin", "cluster", "what-if", "--region", "east", "-o", "json")).items;
  assert.deepEqual(await readRows("Sites whose devices lose their router"), [["edge-1", String(predicted.displaced_device_count), "0"]]);

  await openPage({ router: "edge-2" });
  await page.getByRole("link", { name: "What would its loss do?" }).click();
  await waitForText(".verdict", /^Without router edge-2: 2 services would be lost/);
  await page.fill("[name=region]", "east");
  await page.keyboard.press("Enter");
  await waitForText(".verdict", /^Without all of east, router edge-2: 2 services would be lost and there would be no quorum/);
  await fixture.captureScreenshots("loss");
  await page.locator(selectPanel("Services that are lost")).getByRole("link", { name: "wms" }).click();
  await waitForText("#page h1", /^wms/);

  await openPage({});
  await page.locator("#map a", { hasText: "west" }).click();
  await waitForText(".verdict", /^Without all of west: every device and service would still work/);
  await openPage({ "what-if": "", region: "<b>north</b>" });
  await waitForText(".verdict", /cannot be predicted[^]*<b>north<\/b>[^]*central, east, south, west/);
});

test("links rank by their circuits, and services by their connects and failures", async (context) => {
  const sockets = [];
  context.after(() => sockets.forEach((socket) => socket.destroy()));
  for (const name of ["scanner-west", "scanner-west", "scanner-west", "scanner-ok"]) sockets.push(await openEchoConnection(proxyAddresses[name]));
  await assert.rejects(cluster.runAs("scanner-ok", "ping", "planned", "--count", "1"));
  assert.equal(await exchangeEcho(proxyAddresses.visitor), false);
  await openPage({ load: "60" });
  await waitUntil("the counts equal the access log's", async () => {
    await clickShow();
    const connectCount = new Set((await readEvents("circuit", "wms")).map(({ circuit }) => circuit)).size;
    // The fixture's first dials may precede the host's bind, and fail.
    const denials = await readEvents("denial", "wms");
    const deniedCount = denials.filter(({ identity }) => identity === "visitor").length;
    // A retry through another router may be recorded by another controller.
    const unhosted = await readEvents("denial", "planned");
    assert.ok(deniedCount > 0 && unhosted.length > 0);
    const [[name, connects, failed, denied, , open]] = await readRows("Services");
    assert.deepEqual([name, connects, failed, denied, open], ["wms", connectCount, denials.length - deniedCount, deniedCount, 4].map(String));
    assert.deepEqual((await readRows("Services")).find(([service]) => service === "planned"), ["planned", "0", String(unhosted.length), "0", "0", "0"]);
  });
  await page.locator(selectPanel("Links")).getByRole("link", { name: "Open circuits" }).click();
  await waitForText(`${selectPanel("Links")} .ranks b`, /Open circuits/);
  await fixture.captureScreenshots("load");
  const links = (await readRows("Links")).map(([name, , count]) => ({ name, count: Number(count) }));
  const countAt = (router) => links.reduce((total, { name, count }) => total + (name.includes(router) ? count : 0), 0);
  assert.deepEqual(["edge-1", "edge-2", "edge-3"].map(countAt), [1, 4, 3]);
  assert.deepEqual(links, links.toSorted((a, b) => b.count - a.count));
  await page.getByRole("link", { name: "Failed dials" }).click();
  await waitForText(`${selectPanel("Services")} .ranks b`, /Failed dials/);
  const failedCounts = (await readRows("Services")).map(([, , failed]) => Number(failed));
  assert.deepEqual(failedCounts, failedCounts.toSorted((a, b) => b - a));
});

test("the links of 4,000 routers rank and page with one request", async (context) => {
  const linkCount = 12050;
  let requestCount = 0;
  await replaceResponse(context, "load", (load) => {
    requestCount++;
    const links = Array.from({ length: linkCount }, (_, index) => ({
      circuitCount: index, link: { name: String(index), from: `site-${index % 4000}`, to: `transit-${index % 40}`, up: index > 0, roundTripUs: (linkCount - index) * 10 },
    }));
    return { ...load, links };
  });
  await openPage({ load: "10" });
  const panel = page.locator(selectPanel("Links"));
  await waitForText(`${selectPanel("Links")} tbody tr`, /^site-1 and transit-1\s+120 ms/);
  await panel.getByRole("link", { name: "Last page" }).click();
  await waitForText(selectPanel("Links"), /12,001 to 12,050 of 12,050[^]*Down\s+0\s+First page/);
  await panel.getByRole("link", { name: "Open circuits" }).click();
  await waitForText(selectPanel("Links"), /1 to 100 of 12,050[^]*Open circuits\s+site-49 and transit-9\s+0.0 ms\s+12,049/);
  assert.equal(requestCount, 1);
});

test("the map shows every pair of nine regions, and the overview what is avoided", async (context) => {
  const regionCount = 9;
  await replaceResponse(context, "network", (network) => {
    const regions = Array.from({ length: regionCount }, (_, index) => ({ ...network.regions[0], name: `region-${index}`, onlineEdgeCount: 440, deviceCount: 33000, circuitCount: 220000 }));
    const links = regions.flatMap((_, to) => regions.slice(0, to).map((__, from) => ({
      from, to, linkCount: 300, upLinkCount: to === 8 && from < 2 ? 150 * from : 300, roundTripUs: 12000 * (to - from), maxRoundTripUs: 15000 * (to - from),
    })));
    const avoided = { kind: "router", name: "<i>edge-1</i>", cause: "its process stalls", nextStep: "check its CPU quota", ageMs: "95000", delayMs: 120, reporters: ["edge-2"], reporterCount: 5 };
    return { ...network, regions, links, avoidedNodes: [avoided], avoidedNodeCount: 1 };
  });
  await openPage({});
  await waitForText("#faults", /Router <i>edge-1<\/i>\s+1:35 min\s+120 ms\s+edge-2 and 4 more\s+Its process stalls/);
  const countCells = (severity) => page.locator(`.matrix td.${severity}`).count();
  assert.deepEqual(await Promise.all(["good", "warning", "critical"].map(countCells)), [regionCount * (regionCount - 1) - 4, 2, 2]);
  await fixture.captureScreenshots("nine-regions");
});

test("the overview warns while one of a service's two hosts is down", async () => {
  await cluster.killProcesses(["label-host"]);
  cluster.startAs("second-host", "label-host", ["host", "--service", "wms", "--target", `127.0.0.1:${cluster.echoServer.address().port}`, "--router", "edge-1"]);
  cluster.startHost("label-host", longName, "edge-2");
  await openPage({ service: "wms" });
  await waitForText(".verdict", /Online, with 2 of 2 hosts/);
  await openPage({});
  await waitForText("#headline", /^Devices can connect$/);
  await cluster.killProcesses(["wms-host"]);
  await waitForText("#banner.warning", /^Devices can connect, but a host of 1 service is down/);
  await waitForText(selectPanel("Services with a host down"), /wms\s+1 of 2 hosts\s+Host wms-host is down/);
  await fixture.captureScreenshots("host-down");
  const { items } = JSON.parse(await cluster.runAs("admin", "get", "terminators", "-o", "json"));
  await cluster.runAs("admin", "delete", "terminator", items.find(({ host }) => host === "wms-host").name);
  await waitForText("#headline", /^Devices can connect$/);
});

test("lists are in name order, start each page at its top, and filter by state", async () => {
  const names = Array.from({ length: 205 }, (_, index) => `gate-${index}`);
  await applyObjects(...names.map((name) => ({ kind: "Identity", name })));
  await openPage({ search: "gate-" });
  const panel = page.locator(selectPanel("Identities"));
  const nextLink = panel.getByText("Next page");
  await waitForText(selectPanel("Identities"), /1 to 100 of 205\s+gate-0\s+not enrolled\s+gate-1\s+not enrolled\s+gate-10\s/);
  const box = await nextLink.boundingBox();
  for (const lastName of [names.toSorted()[199], "gate-99"]) {
    await panel.locator(".list").evaluate((list) => { list.scrollTop = list.scrollHeight; });
    await page.mouse.click(box.x + 5, box.y + 5);
    await waitForText(`${selectPanel("Identities")} .match:last-child b`, new RegExp(`^${lastName}$`));
    assert.deepEqual([await panel.locator(".list").evaluate((list) => list.scrollTop), await nextLink.boundingBox()], [0, box]);
  }

  await cluster.killProcesses(["scanner-off"]);
  await cluster.runAs("desk", "block", "gate-7");
  await page.fill("[name=search]", "");
  for (const [flag, expected] of [["blocked", ["gate-7"]], ["offline", ["scanner-off", "wms-host"]]]) {
    await page.selectOption("[name=flag]", flag);
    await page.getByRole("button", { name: "Filter" }).click();
    await waitUntil(`only the ${flag} are listed`, async () => assert.deepEqual(await panel.locator(".match b").allInnerTexts(), expected));
  }
  await fixture.captureScreenshots("filter");
});

test("a device behind a dead transit router is told that router's name", async () => {
  await applyObjects({ kind: "Router", name: "edge-3", region: "west", attributes: ["edge"], uplinks: ["transit-3"] });
  await openPage({ router: "edge-3" });
  await waitUntil("edge-3 has one link", async () => assert.equal((await readRows("Links")).length, 1));
  await cluster.killProcesses(["transit-3"]);
  await waitForText(".verdict", /Cut off[^]*power and the uplink of router transit-3/);
  await openPage({ identity: "scanner-west" });
  await waitForText(".verdict", /its site is cut off[^]*power and the uplink of router transit-3, without which router edge-3 has no uplink/);
});

test("losses and load are shown without quorum, and the missing counts are named", async () => {
  await cluster.killProcesses(["c1", "c2", "c3"]);
  await waitForText("#headline", /^Quorum is lost/);
  await openPage({ "what-if": "", router: "edge-1" });
  await waitForText(".verdict", /^Without router edge-1: 1 service would be lost and there would be no quorum/);
  await openPage({ load: "" });
  await waitForText("#page", /The records of c1, c2, c3 are missing[^]*edge-3 and transit-3\s+Down/);
});
