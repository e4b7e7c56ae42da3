// A warehouse network with one device for each cause, and a browser that is signed in to the console.
import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdirSync } from "node:fs";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { join } from "node:path";
import { allocateAddress, Cluster, exchangeEcho, waitUntil } from "./cluster.mjs";

// require, unlike import, searches NODE_PATH.
const { chromium } = createRequire(import.meta.url)("playwright-core");
const outputDirectory = process.env.OUTPUT_DIRECTORY ?? "out/browser";
// These keep the browser from contacting any host but the console.
const browserFlags = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"];
export const desktopViewport = { width: 1440, height: 900 };
export const phoneViewport = { width: 390, height: 844 };
export const longName = `labels-${"x".repeat(110)}`;

const deviceRouters = { "scanner-ok": "edge-1", "scanner-off": "edge-1", "scanner-stolen": "edge-1", "scanner-west": "edge-3", visitor: "edge-1" };
const roles = { desk: "helpdesk", observer: "viewer" };
const identityNames = [...Object.keys(deviceRouters), ...Object.keys(roles), "wms-host", "label-host"];
const manifest = [
  ...identityNames.map((name) => ({ kind: "Identity", name, attributes: [name.split("-")[0], "site-12"], role: roles[name] })),
  ...["wms", longName, "planned"].map((name) => ({ kind: "Service", name, attributes: ["warehouse"] })),
  { kind: "Router", name: "edge-planned", region: "south" },
  { kind: "Policy", name: "scanners-dial-warehouse", action: "dial", identities: { any_of: ["scanner"] }, services: { any_of: ["warehouse"] } },
  { kind: "Policy", name: "hosts-bind-warehouse", action: "bind", identities: { names: ["wms-host", "label-host"] }, services: { any_of: ["warehouse"] } },
].map((document) => JSON.stringify(document)).join("\n---\n");

export class Fixture {
  cluster = new Cluster();
  proxyAddresses = {};
  // pageErrors holds uncaught exceptions and violations of the Content-Security-Policy.
  pageErrors = [];

  async start(consoleIdentity, devArguments = []) {
    const { cluster } = this;
    await cluster.start(devArguments);
    await waitUntil("the manifest is applied", () => cluster.runAs("admin", "apply", "-f", cluster.writeFile("network.yaml", manifest)));
    for (const name of identityNames) await cluster.enroll(name);
    cluster.startHost("wms-host", "wms", "edge-2");
    cluster.startHost("label-host", longName, "edge-2");
    for (const [name, router] of Object.entries(deviceRouters)) {
      this.proxyAddresses[name] = await cluster.startProxy(name, "wms", router);
      if (name !== "visitor") await this.waitForEcho(name);
    }
    this.traffic = setInterval(() => exchangeEcho(this.proxyAddresses["scanner-ok"]), 50);
    mkdirSync(outputDirectory, { recursive: true });
    this.browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", args: browserFlags });
    this.page = await (await this.browser.newContext({ viewport: desktopViewport })).newPage();
    this.page.on("dialog", (dialog) => dialog.accept());
    this.page.on("pageerror", (error) => this.pageErrors.push(error.stack));
    this.page.on("console", (message) => /Content Security Policy|Trusted/.test(message.text()) && this.pageErrors.push(message.text()));
    this.consoleAddress = await allocateAddress();
    await this.page.goto(await cluster.startConsole(consoleIdentity, this.consoleAddress));
  }

  waitForEcho = (name) => waitUntil(`${name} connects`, async () => assert.ok(await exchangeEcho(this.proxyAddresses[name])));

  readText = (selector) => this.page.locator(selector).first().innerText({ timeout: 1000 });

  waitForText = (selector, pattern) => waitUntil(`${selector} matches ${pattern}`, async () => assert.match(await this.readText(selector), pattern));

  // openBySearch opens the first match of query, with the keyboard only.
  async openBySearch(query) {
    await this.page.keyboard.press("/");
    await this.page.keyboard.type(query);
    await this.page.keyboard.press("Enter");
    await this.waitForText("#page h1", new RegExp(query));
  }

  // followLink presses Tab until a link or a summary whose text matches pattern has focus, and then Enter.
  async followLink(pattern) {
    for (let pressCount = 0; pressCount < 200; pressCount++) {
      await this.page.keyboard.press("Tab");
      const text = await this.page.evaluate(() => (document.activeElement.matches("a, summary") ? document.activeElement.textContent : ""));
      if (pattern.test(text)) return this.page.keyboard.press("Enter");
    }
    throw new Error(`Tab reaches no link that matches ${pattern}`);
  }

  // captureScreenshots also checks that the page does not scroll sideways.
  async captureScreenshots(name) {
    for (const [suffix, viewport] of [["phone", phoneViewport], ["desktop", desktopViewport]]) {
      await this.page.setViewportSize(viewport);
      await this.page.screenshot({ path: join(outputDirectory, `${name}-${suffix}.png`), fullPage: true });
      assert.equal(await this.page.evaluate(() => document.documentElement.scrollWidth), viewport.width, `width of ${name}-${suffix}`);
    }
  }

  openPage = (parameters) => this.page.evaluate((hash) => { location.hash = hash; }, String(new URLSearchParams(parameters)));

  // collectPages follows "Next page" in the panel with title, and returns the key of every row.
  async collectPages(title) {
    const panel = this.page.locator(`section[data-key="${title}"]`);
    const readKeys = () => panel.locator("tbody tr, .match").evaluateAll((rows) => rows.map((row) => row.dataset.key));
    const keys = [];
    for (let previous = ""; ;) {
      const current = await waitUntil(`${title} shows another page`, async () => {
        const shown = await readKeys();
        assert.ok(shown.length > 0 && String(shown) !== previous);
        return shown;
      });
      keys.push(...current);
      previous = String(current);
      const nextLink = panel.getByRole("link", { name: "Next page" });
      if (await nextLink.count() === 0) return keys;
      await nextLink.click();
    }
  }

  // runSuggestions runs each command of selector in a shell, as the admin, and returns their number. It skips those with a placeholder.
  async runSuggestions(selector) {
    const commands = (await this.page.locator(`${selector} code`).allInnerTexts()).filter((text) => text.startsWith("holdfast ") && !/ [A-Z]{3}/.test(text));
    for (const command of commands) await this.cluster.runInShell("admin", command);
    return commands.length;
  }

  // postFromOtherOrigin submits a form to url, a data route, from another port, and returns the status. That is the same site, so the browser sends the cookie.
  async postFromOtherOrigin(url) {
    const server = createServer((_, response) => response.end(`<!doctype html><form method="post" action="${url}"><button>Send</button></form>`)).listen(0, "127.0.0.1");
    await once(server, "listening");
    const otherPage = await this.page.context().newPage();
    try {
      await otherPage.goto(`http://127.0.0.1:${server.address().port}/`);
      // Chromium can ignore a close that arrives while a navigation commits, so this waits for the load.
      const [response] = await Promise.all([otherPage.waitForResponse(/\/data\//), otherPage.waitForURL(/\/data\//), otherPage.click("button")]);
      return response.status();
    } finally {
      server.close();
      await otherPage.close();
    }
  }

  async provokeCauses() {
    await this.cluster.killProcesses(["scanner-off", "label-host", "edge-3"]);
    await this.cluster.runAs("desk", "block", "scanner-stolen");
    assert.equal(await exchangeEcho(this.proxyAddresses.visitor), false);
  }

  async stop() {
    clearInterval(this.traffic);
    await this.browser?.close();
    await this.cluster.stop();
  }
}
