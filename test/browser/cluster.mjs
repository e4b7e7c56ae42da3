// Runs `holdfast dev`, devices and the console as child processes.
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { networkInterfaces, tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const executable = fileURLToPath(new URL("../../bin/holdfast", import.meta.url));
// minorityGroupID marks the processes on one side of a partition.
export const minorityGroupID = 4242;

export async function waitUntil(description, checkCondition, timeoutMs = 40000) {
  for (const deadline = Date.now() + timeoutMs; ; await sleep(100)) {
    try {
      return await checkCondition();
    } catch (cause) {
      if (Date.now() > deadline) throw new Error(`timeout of ${timeoutMs} ms until ${description}: ${cause.message}`, { cause });
    }
  }
}

export async function allocateAddress() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

const parsePort = (address) => Number(address.split(":")[1]);

// exchangeEcho resolves to whether a message came back through address.
export function exchangeEcho(address) {
  return new Promise((resolve) => {
    const socket = connect(parsePort(address), "127.0.0.1", () => socket.write("scan".repeat(300)));
    socket.setTimeout(3000, () => socket.destroy()).on("error", () => {}).on("close", () => resolve(false));
    socket.once("data", () => {
      resolve(true);
      socket.end();
    });
  });
}

// openEchoConnection resolves to a socket that has had one reply through address.
export async function openEchoConnection(address) {
  const socket = connect(parsePort(address), "127.0.0.1", () => socket.write("scan"));
  await once(socket, "data");
  return socket;
}

// enableLoopback refuses to run outside a new network namespace, because partition changes the firewall.
export function enableLoopback() {
  const names = Object.keys(networkInterfaces());
  if (names.length > 0) throw new Error(`network interfaces ${names} are up; run this under \`unshare --net\``);
  execFileSync("ip", ["link", "set", "lo", "up"]);
}

export class Cluster {
  directory = mkdtempSync(join(tmpdir(), "holdfast-browser-"));
  // processIDs maps a name to the ID of a running process that this object started, directly or through `dev`.
  processIDs = new Map();
  echoServer = createServer((socket) => socket.on("error", () => {}).pipe(socket));

  async start(devArguments) {
    this.startProcess("dev", [executable, "dev", "--dir", this.directory, ...devArguments]);
    this.layout = await waitUntil("cluster.json exists", () => JSON.parse(readFileSync(this.resolvePath("cluster.json"))));
    this.nodes = [...this.layout.controllers, ...this.layout.routers];
    for (const { name, pid } of this.nodes) this.processIDs.set(name, pid);
    await once(this.echoServer.listen(0, "127.0.0.1"), "listening");
  }

  resolvePath = (name) => join(this.directory, name);

  writeFile(name, content) {
    writeFileSync(this.resolvePath(name), content);
    return this.resolvePath(name);
  }

  async runAs(identity, ...commandArguments) {
    const { stdout } = await promisify(execFile)(executable, ["--identity", this.resolvePath(`${identity}.pem`), ...commandArguments]);
    return stdout.trim();
  }

  runInShell(identity, commandLine) {
    const env = { ...process.env, PATH: `${dirname(executable)}:${process.env.PATH}`, HOLDFAST_IDENTITY: this.resolvePath(`${identity}.pem`) };
    return promisify(execFile)("sh", ["-c", commandLine], { env });
  }

  async enroll(name) {
    const token = await this.runAs("admin", "enrollment", "create", "--for", name);
    await this.runAs("admin", "enroll", "--token", token, "--out", this.resolvePath(`${name}.pem`));
  }

  startProcess(name, [command, ...commandArguments], options = {}) {
    const child = spawn(command, commandArguments, { stdio: ["ignore", "ignore", "ignore"], ...options });
    this.processIDs.set(name, child.pid);
    child.on("exit", () => this.processIDs.get(name) === child.pid && this.processIDs.delete(name));
    return child;
  }

  startAs(name, identity, commandArguments, options) {
    return this.startProcess(name, [executable, "--identity", this.resolvePath(`${identity}.pem`), ...commandArguments], options);
  }

  startHost(identity, service, router) {
    this.startAs(identity, identity, ["host", "--service", service, "--target", `127.0.0.1:${this.echoServer.address().port}`, "--router", router]);
  }

  // startProxy returns the local address of service.
  async startProxy(identity, service, router) {
    const address = await allocateAddress();
    this.startAs(identity, identity, ["proxy", "--service", service, "--listen", address, "--router", router]);
    return address;
  }

  // startConsole returns the login link.
  async startConsole(identity, address, options, flags = []) {
    const child = this.startAs("console", identity, ["console", "--listen", address, "-o", "table", ...flags], { stdio: ["ignore", "pipe", "inherit"], ...options });
    const [line] = await once(createInterface(child.stdout), "line");
    return line.match(/http:\S+/)[0];
  }

  startNodes(names, options) {
    for (const name of names) this.startProcess(name, this.nodes.find((node) => node.name === name).command, options);
  }

  async addController(name) {
    const member = `${name},south,${await allocateAddress()}`;
    await this.runAs("admin", "cluster", "add", "--member", member, "--root-key", this.layout.root_key_file, "--out", this.directory, "--metrics-listen", "off");
    this.startProcess(name, [executable, "controller", "run", "--config", this.resolvePath(`${name}/controller.yaml`)]);
  }

  async killProcesses(names) {
    for (const name of names) {
      if (this.processIDs.has(name)) process.kill(this.processIDs.get(name), "SIGKILL");
      this.processIDs.delete(name);
    }
    await sleep(300);
  }

  // partition drops all packets between the processes of minorityGroupID, which include minorityNames, and the other nodes.
  partition(minorityNames) {
    const formatPorts = (isMinority) => this.nodes.filter(({ name }) => minorityNames.includes(name) === isMinority).map((node) => parsePort(node.api ?? node.address)).join(",");
    execFileSync("nft", ["-f", this.writeFile("partition.nft", `table inet partition { chain output { type filter hook output priority 0;
      meta skgid ${minorityGroupID} tcp dport { ${formatPorts(false)} } drop;
      meta skgid != ${minorityGroupID} tcp dport { ${formatPorts(true)} } drop; }; }\n`)]);
  }

  // dropTraffic drops what the processes of minorityGroupID send to the nodes with names, until healPartition.
  dropTraffic(names) {
    const ports = this.nodes.filter(({ name }) => names.includes(name)).map((node) => parsePort(node.api ?? node.address));
    execFileSync("nft", ["-f", this.writeFile("partition.nft", `table inet partition { chain output { type filter hook output priority 0;
      meta skgid ${minorityGroupID} tcp dport { ${ports} } drop; }; }\n`)]);
  }

  // delayConnections adds roundTripMs to each new connection to the router with name, through a relay that it returns.
  async delayConnections(name, roundTripMs) {
    const port = parsePort(this.nodes.find((node) => node.name === name).address);
    const copyLate = (source, destination) => source.setNoDelay().on("error", () => {})
      .on("data", (data) => setTimeout(() => destination.write(data), roundTripMs / 2)).on("close", () => destination.destroy());
    const relay = createServer((incoming) => {
      const outgoing = connect({ port, host: "127.0.0.1", localAddress: "127.0.0.2" });
      copyLate(incoming, outgoing);
      copyLate(outgoing, incoming);
    }).listen(0, "127.0.0.1");
    await once(relay, "listening");
    execFileSync("nft", ["-f", this.writeFile("delay.nft", `table ip delay { chain output { type nat hook output priority -100;
      ip saddr != 127.0.0.2 tcp dport ${port} redirect to ${relay.address().port}; }; }\n`)]);
    return relay;
  }

  healPartition() {
    execFileSync("nft", ["delete", "table", "inet", "partition"]);
  }

  async stop() {
    await this.killProcesses([...this.processIDs.keys()].reverse());
    this.echoServer.close();
    rmSync(this.directory, { recursive: true, force: true });
  }
}
