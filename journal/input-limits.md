# Refusing input cheaply, and ignoring none

**Problem.** Limits were in bytes and were checked after parsing. A value takes 2 bytes in a file and about 200 in memory, so 60 MB of
YAML, JSON or CSV crashed the CLI under a 4 GiB cap, and a 66 MB `Apply` of empty objects took a controller to 3.6 GiB.

**Options.** A byte limit low enough for the worst case (5 MB) would refuse an export of 300,000 identities. The YAML library has no
event API, and splitting a top-level list into documents shifts its line numbers. So one pass over the bytes counts what can become a
value before any parser runs. JSON arrays are read one element at a time. Objects are validated whenever their count doubles, which
finds a repeated mistake at once without a second validator. The cost is three new limits in `docs/configuration.md`.

One run each, on a shared 32-core machine under other load, with a 4 GiB address space:

| Input | Time | Peak memory |
|---|---|---|
| 60 MB of YAML, 9 shapes | 0.4 to 1.3 s | 137 to 260 MiB |
| One YAML document just under the value limit | 1.4 s | 380 MiB |
| 60 MB of JSON, 4 shapes | 0.6 to 1.2 s | 139 to 286 MiB |
| 60 MB of `[][][]...` | 0.6 to 0.8 s; 2.9 s beside a compilation | 139 MiB |
| 60 MB of CSV, 3 shapes | 0.3 s | 137 MiB |
| `Apply` of 66 MB of empty objects, binary and JSON | 0.7 s, 0.4 s | 254 MiB |
| `Apply` with a 30 MB field name (the reply has 1.9 kB) | 0.3 s | 254 MiB |
| `Apply` of gzip that expands to 4 GB | 0.3 s | 290 MiB |
| `Apply` of 2.09 million empty objects, just under the count | 0.4 s, 1.0 s | 384 MiB |

The controller's figures are the peak so far of one process that took the requests in this order. A file within every limit whose only
mistake is in its last object still costs a whole parse.

**Connect's own errors.** It wraps a codec's error in a new one and answers before any interceptor, so neither can add the error code.
Decoding each request in a middleware first would double the work of a login. The response is instead held back until an interceptor
marks the request as dispatched, and is rewritten if none does. Connect also decompresses all of an oversized body to report its size,
so the decompressor has its own limit.

**Flags.** Wrapping each flag's value to count calls would break shell completion, which parses twice. A second pass that sets nothing
finds repeats. Equal values are allowed, and an unused `--controller` only warns, because wrapper scripts add common flags to every
command. The same search found `--ttl` ignored with `--oidc-provider`, `--name` ignored with a single-use token, an ID token that
displaced the enrollment token, `--request-id ""` and `--expected-index 0` switching their safeguard off, and node addresses with a
space or a prefix length in the host.

**Rewritten files.** Of 167 forms of a YAML manifest, a JSON manifest, a CSV file and both node files, one was misread: a name in
decomposed Unicode silently became a second identity. Refusing it would refuse the export of a cluster that has one, so it warns.
