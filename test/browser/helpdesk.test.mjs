// Drives the console as a helpdesk whose role comes from an OIDC provider, with lists that exceed a page. docs/internals/testing.md says how to run it.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { generateKeyPairSync, sign } from "node:crypto";
import { cpSync, rmSync } from "node:fs";
import { after, afterEach, before, test } from "node:test";
import { enableLoopback, exchangeEcho, minorityGroupID, openEchoConnection, waitUntil } from "./cluster.mjs";
import { Fixture } from "./fixture.mjs";

const importedCount = 20000;
const serviceCount = 122;
const callerCount = 136;
const fixture = new Fixture();
const { cluster, readText, waitForText, openPage } = fixture;
let page;

const listNames = (prefix, count) => Array.from({ length: count }, (_, index) => `${prefix}-${String(index).padStart(String(count).length, "0")}`);
const applyObjects = (...objects) => cluster.runAs("admin", "apply", "-f", cluster.writeFile("objects.yaml", JSON.stringify(objects)));
const readCause = async (name) => JSON.parse(await cluster.runAs("admin", "explain", name, "-o", "json")).cause;

// enrollStaff returns the flags that run a command as ada, whose group maps to the role helpdesk.
async function enrollStaff() {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const provider = { kind: "OidcProvider", name: "corp", issuer: "https://login.example", audience: "holdfast" };
  await applyObjects({ ...provider, jwks: JSON.stringify({ keys: [publicKey.export({ format: "jwk" })] }), mappings: [{ claim: "groups", value: "support", role: "helpdesk" }] });
  const now = Math.floor(Date.now() / 1000);
  const claims = { iss: provider.issuer, aud: provider.audience, sub: "1", email: "ada@corp.example", groups: ["support"], iat: now, exp: now + 3600 };
  const signed = [{ alg: "EdDSA" }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  const flags = ["--id-token-file", cluster.writeFile("id-token", `${signed}.${sign(null, Buffer.from(signed), privateKey).toString("base64url")}`)];
  await cluster.runAs("admin", "enroll", "--token", await cluster.runAs("admin", "enrollment", "create", "--oidc-provider", "corp"), "--out", cluster.resolvePath("ada.pem"), ...flags);
  return flags;
}

before(async () => {
  enableLoopback();
  await fixture.start("observer");
  clearInterval(fixture.traffic);
  page = fixture.page;
});
afterEach(() => assert.deepEqual(fixture.pageErrors.splice(0), []));
after(() => fixture.stop());

test("a viewer is named, and cannot block", async () => {
  await openPage({ identity: "scanner-ok" });
  await waitForText("#caller", /Signed in as observer \(viewer\)/);
  await waitForText(".verdict", /Online/);
  assert.ok(await page.locator("[data-action]").isHidden());
  assert.equal(await page.evaluate(async () => (await fetch('data/block?request={"identity":"scanner-ok"}', { method: "POST" })).status), 403);
});

test("staff with a mapped role block and unblock, and another origin cannot", async () => {
  await cluster.killProcesses(["console"]);
  await page.goto(`${await cluster.startConsole("ada", fixture.consoleAddress, {}, await enrollStaff())}#identity=scanner-stolen`);
  await waitForText("#caller", /Signed in as ada@corp.example \(helpdesk\)/);

  assert.equal(await fixture.postFromOtherOrigin(new URL('data/block?request={"identity":"scanner-stolen"}', page.url())), 403);
  assert.equal(await readCause("scanner-stolen"), "");

  await page.getByRole("button", { name: "Block" }).click();
  await waitForText("#page", /it is blocked[^]*Blocked scanner-stolen\./);
  await waitUntil("scanner-stolen is refused", async () => assert.equal(await exchangeEcho(fixture.proxyAddresses["scanner-stolen"]), false));
  await fixture.captureScreenshots("blocked");
  await page.getByRole("button", { name: "Unblock" }).click();
  await waitForText("#page", /Unblocked scanner-stolen/);
  await fixture.waitForEcho("scanner-stolen");

  await openPage({ identity: "admin" });
  await waitForText("#page h1", /^admin/);
  await page.getByRole("button", { name: "Block" }).click();
  await waitForText(".actions", /not confirmed \(PERMISSION_DENIED\)/);
});

test("the commands that a page suggests run, whatever the name", async () => {
  await applyObjects({ kind: "Identity", name: "o'brien" }, { kind: "Router", name: "dock'2", region: "east" });
  for (const parameters of [{ router: "dock'2" }, { identity: "o'brien" }]) {
    await openPage(parameters);
    await waitForText("#page", new RegExp(`^${Object.values(parameters)}[^]*enrollment create`));
    assert.equal(await fixture.runSuggestions(".verdict"), 1);
  }
  await cluster.runAs("admin", "block", "o'brien");
  await waitForText(".verdict", /it is blocked/);
  assert.equal(await fixture.runSuggestions(".verdict"), 2);
  await waitForText(".verdict", /it is not enrolled/);
});

test("every identity can be browsed", async () => {
  await cluster.runAs("admin", "import", "-f", cluster.writeFile("fleet.csv", `name,attributes\n${listNames("handheld", importedCount).join(",\n")},\n`));
  await page.fill("#query", "handheld");
  await page.getByText("Show all 20,000").click();
  await waitForText('section[data-key="Identities"]', /1 to 100 of 20,000/);
  await page.getByText("Last page").click();
  await waitForText('section[data-key="Identities"]', /19,901 to 20,000 of 20,000[^]*handheld-19999/);
  await fixture.captureScreenshots("browse");
  await openPage({ search: "handheld-12" });
  await waitForText("#page", /1 to 100 of 1,000/);
  assert.deepEqual(await fixture.collectPages("Identities"), listNames("handheld", importedCount).slice(12000, 13000));
});

test("a verdict uses the last of 122 services, and an address selects its service", async () => {
  const services = listNames("printer", serviceCount);
  const echoTarget = `127.0.0.1:${cluster.echoServer.address().port}`;
  await applyObjects({ kind: "Policy", name: "west-prints", action: "dial", identities: { names: ["scanner-west"] }, services: { any_of: ["printer"] } },
    ...services.flatMap((name) => [
      { kind: "Service", name, attributes: ["printer"], addresses: [`${name}.site12.example`] },
      { kind: "Terminator", name, service: name, router: "edge-3", target: echoTarget, disabled: name === services.at(-1) },
    ]));
  await openPage({ identity: "scanner-west" });
  await waitForText(".verdict", /cannot reach 1 of its 125 services[^]*printer-121/);
  assert.match(await cluster.runAs("admin", "explain", "scanner-west"), new RegExp(await readText(".verdict h2")));
  assert.equal(await fixture.runSuggestions(".verdict"), 1);
  await fixture.captureScreenshots("many-services");
  assert.equal(new Set(await fixture.collectPages("May reach")).size, serviceCount + 3);
  await page.fill("input[name=service]:visible", "printer-121.site12.example:9100");
  await page.keyboard.press("Enter");
  await waitForText(".verdict", /the configuration does not let the host serve[^]*is disabled[^]*Checked for service printer-121/);
});

test("a busy service shows who reached it in a chosen period", async () => {
  const callers = listNames("picker", callerCount);
  const token = await cluster.runAs("admin", "enrollment", "create", "--key", "pickers", "--attribute", "scanner");
  await Promise.all([0, 1, 2, 3].map(async (lane) => {
    for (const name of callers.filter((_, index) => index % 4 === lane)) {
      await cluster.runAs("admin", "enroll", "--token", token, "--name", name, "--out", cluster.resolvePath(`${name}.pem`));
      await cluster.runAs(name, "ping", "wms", "--count", "1");
    }
  }));
  for (let count = 0; count < 150; count++) await exchangeEcho(fixture.proxyAddresses["scanner-ok"]);
  const readCircuits = async () => new Set((await cluster.runAs("admin", "audit", "--type", "circuit", "--subject", "wms", "--no-follow")).split("\n").map((line) => JSON.parse(line).circuit));
  await waitUntil("all circuits are logged", async () => assert.ok((await readCircuits()).size >= callerCount + 150));
  await openPage({ service: "wms", period: "hour" });
  await waitForText('section[data-key="Reached by"]', /100 on this page, and more: 140 from here on/);
  await fixture.captureScreenshots("callers");
  assert.equal((await fixture.collectPages("Reached by")).length, callerCount + 4);
  assert.deepEqual(new Set(await fixture.collectPages("Connections")), await readCircuits());

  const later = new Date(Date.now() + 2 * 3600 * 1000 - new Date().getTimezoneOffset() * 60000);
  await page.fill("[name=until]", later.toISOString().slice(0, 16));
  await page.getByRole("button", { name: "Show" }).click();
  for (const title of ["Reached by", "Connections"]) await waitForText(`section[data-key="${title}"]`, /None recorded in this period/);
  await page.selectOption("[name=period]", "day");
  await page.getByRole("button", { name: "Show" }).click();
  await waitForText('section[data-key="Reached by"]', /140 from here on/);
  await page.goBack();
  await waitForText('section[data-key="Reached by"]', /None recorded in this period/);
  assert.equal(await page.inputValue("[name=period]"), "hour");
  await page.goBack();
  await waitForText('section[data-key="Reached by"]', /\b40 on this page/);
  assert.equal(await page.inputValue("[name=until]"), "");
});

test("a connection that opened before the period is listed", async (context) => {
  const socket = await openEchoConnection(fixture.proxyAddresses["scanner-west"]);
  context.after(() => socket.destroy());
  const fromMs = Math.ceil(Date.now() / 1000) * 1000 + 2000;
  await waitUntil("the period has begun", () => assert.ok(Date.now() > fromMs + 1000));
  const until = new Date(fromMs + 3600 * 1000 - new Date().getTimezoneOffset() * 60000).toISOString().slice(0, 19);
  await openPage({ service: "wms", period: "hour", until });
  await waitForText('section[data-key="Reached by"]', /scanner-west/);
  await waitForText('section[data-key="Connections"]', /scanner-west[^]*Opened/);
  assert.doesNotMatch(await readText('section[data-key="Reached by"]'), /picker/);
  await fixture.captureScreenshots("open-connection");
  await openPage({ identity: "scanner-west", period: "hour", until });
  await waitForText('section[data-key="Connections"]', /wms[^]*Opened/);
});

test("the map shows a slow link beside a fast one", async (context) => {
  const relay = await cluster.delayConnections("transit-3", 180);
  const restartTransit = () => cluster.killProcesses(["transit-3"]).then(() => cluster.startNodes(["transit-3"]));
  context.after(() => {
    execFileSync("nft", ["delete", "table", "ip", "delay"]);
    relay.close();
    return restartTransit();
  });
  await restartTransit();
  await openPage({});
  await waitForText("#map", /links · [\d.]+–(1[89]|2\d)\d ms[^]*slowest link has a round trip of (1[89]|2\d)\d ms, between .*transit-3/);
  await fixture.captureScreenshots("slow-link");
});

test("an address that two services cover equally is explained", async () => {
  const sites = ["site-1", "site-2"].map((name) => ({ kind: "Service", name, attributes: ["lan"], addresses: ["192.168.1.0/24"] }));
  await applyObjects(...sites, { kind: "Policy", name: "lans", action: "dial", identities: { names: ["scanner-off"] }, services: { any_of: ["lan"] } });
  await openPage({ identity: "scanner-off", service: "192.168.1.50:9100" });
  await waitForText(".verdict", /cover that address equally[^]*services site-1 and site-2[^]*192-168-1-50.site-1.holdfast.internal/);
  await fixture.captureScreenshots("tie");
  await openPage({});
  await waitForText("#members-panel", /Services site-1 and site-2 cover 192.168.1.0\/24 equally/);
  await cluster.runAs("admin", "delete", "policy", "lans");
});

test("a service's page omits the events of an identity with its name", async () => {
  await applyObjects({ kind: "Service", name: "scanner-ok" });
  await openPage({ identity: "scanner-ok" });
  await waitForText('section[data-key="Connections"]', /wms/);
  await openPage({ service: "scanner-ok" });
  await waitForText('section[data-key="Connections"]', /None recorded in this period/);
});

test("a router's page lists the connections that it hosts", async () => {
  await applyObjects({ kind: "Terminator", name: "printer-000", service: "printer-000", router: "transit-1", target: `127.0.0.1:${cluster.echoServer.address().port}` });
  await openPage({ router: "transit-1" });
  await waitUntil("transit-1 lists a connection to printer-000", async () => {
    await cluster.runAs("scanner-west", "ping", "printer-000", "--count", "1");
    assert.match(await readText('section[data-key="Connections"]'), /printer-000/);
  });
});

test("events of an earlier release, older than an hour, are found", async () => {
  const { data_dir: dataDirectory } = cluster.nodes.find(({ name }) => name === "c1");
  await cluster.killProcesses(["c1"]);
  rmSync(`${dataDirectory}/access-log`, { recursive: true });
  cpSync(new URL("../formats/testdata/v2/c1/data/access-log", import.meta.url), `${dataDirectory}/access-log`, { recursive: true });
  cluster.startNodes(["c1"]);
  // That cluster's identity does not exist in this one.
  await openPage({ identity: "scanner", period: "all" });
  await waitForText("#page", /No identity has this name[^]*Connections[^]*CIRCUIT_LOST/);
  await fixture.captureScreenshots("old-events");
  await page.selectOption("[name=period]", "hour");
  await page.getByRole("button", { name: "Show" }).click();
  await waitForText('section[data-key="Connections"]', /None recorded in this period/);
});

test("a host's lost uplinks show on its service, its clients and their dials", async () => {
  await cluster.killProcesses(["edge-2"]);
  cluster.startNodes(["edge-2"], { gid: minorityGroupID });
  await fixture.waitForEcho("scanner-ok");
  cluster.dropTraffic(["transit-1", "transit-2", "transit-3", "edge-1", "edge-3"]);
  await openPage({ service: "wms" });
  await waitForText(".verdict", /Cut off from other sites, which affects 140 identities[^]*edge-2/);
  assert.equal(await fixture.runSuggestions(".verdict"), 1);
  await waitUntil("a failed dial is listed", async () => {
    await exchangeEcho(fixture.proxyAddresses["scanner-ok"]);
    assert.match(await readText('section[data-key="Denials and failed dials"]'), /scanner-ok/);
  });
  await fixture.captureScreenshots("cut-off-service");
  await openPage({ identity: "scanner-ok" });
  await waitForText(".verdict", /Cannot connect: there is no path to the host[^]*edge-2/);
  await fixture.captureScreenshots("cut-off-client");
  await openPage({});
  await waitForText("#faults", /edge-2\s+Cut off[^]*wms\s+Offline/);
});
