// Logs in over HTTPS, verifies the session token against the JWKS, and lists services.
//
//   node client.mjs IDENTITY_FILE CA_FILE HOST:PORT [HOST:PORT...]
import { readFileSync } from "node:fs";
import { request } from "node:https";
import { json } from "node:stream/consumers";
import { createLocalJWKSet, jwtVerify } from "jose";

const [identityFile, caFile, ...controllers] = process.argv.slice(2);
if (controllers.length === 0) {
  console.error("usage: node client.mjs IDENTITY_FILE CA_FILE HOST:PORT [HOST:PORT...]");
  process.exit(2);
}
// An identity file is a PEM bundle that holds both the certificate and its key.
const identity = readFileSync(identityFile);
const tls = { cert: identity, key: identity, ca: readFileSync(caFile) };

async function callController(address, path, body) {
  const options = {
    ...tls,
    method: body ? "POST" : "GET",
    headers: { "content-type": "application/json" },
    signal: AbortSignal.timeout(2000),
  };
  const response = await new Promise((resolve, reject) =>
    request(`https://${address}${path}`, options, resolve).on("error", reject).end(JSON.stringify(body)),
  );
  const reply = await json(response);
  if (response.statusCode !== 200) throw new Error(reply.message);
  return reply;
}

// A controller may be down, or behind minIndex (STALE_REPLICA), so try each in turn.
async function callCluster(path, body) {
  const failures = [];
  for (const address of controllers) {
    try {
      return await callController(address, path, body);
    } catch (error) {
      failures.push(`${address}: ${error.message}`);
    }
  }
  console.error(`${path} failed\n${failures.join("\n")}`);
  process.exit(1);
}

const login = await callCluster("/holdfast.v1.DeviceService/Login", {});
const keys = createLocalJWKSet(await callCluster("/.well-known/jwks.json"));
const { payload } = await jwtVerify(login.token, keys, { algorithms: ["EdDSA"] });
console.log(`logged in as ${payload.sub} until ${new Date(payload.exp * 1000).toISOString()}`);

// An index is a 64-bit number, which JSON carries as a string. Send the highest
// one seen, so that no answer is older than an earlier one.
const view = await callCluster("/holdfast.v1.DeviceService/ListServices", { minIndex: login.index });
console.log(`services at index ${view.index}: ${(view.services ?? []).map((service) => service.name).join(", ")}`);
