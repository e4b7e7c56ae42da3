# What a manifest means

**Problem.** Files are applied repeatedly, by automation, next to changes that the file does not know about: enrollments and blocks.

- **Deleting an object that a policy names.** Refusing would obstruct a revocation. Leaving the name would let a later object inherit
  the grant. The delete therefore edits the policy.
- **Assertions travel with a transaction.** Stored ones would also gate deletes, including urgent ones. They run inside the state
  machine, so no write can come between the check and the apply; a step limit bounds the delay.
- **Prune** spares admins, routers and `use_router` policies unless the file has one. Otherwise a team's first file of services and
  policies would disconnect every device.
- **An omitted key or block is kept,** and exports have no keys, so an old file undoes neither.
- **Staff attributes are committed at enrollment,** and a login checks that the ID token still grants them. Carrying them in the
  session token instead would make every later authorization of a circuit depend on that token.
- **Name syntax uses a fixed list of excluded characters.** `unicode.IsLetter` changes with the Go release, and controllers of two
  versions could diverge. Key sets are validated before they enter the log for the same reason.

**Parsing.** JSON has its own tokenizer in front of the YAML decoder, because YAML has no concatenated values. Of 114 rewritten forms
of a CSV, a JSON and a YAML sample, 64 gave the expected result, 50 were refused with a file and line, and none was misread. Most
refusals were names with spaces or markup, or missing values. Four fuzz targets ran 300,000 to 600,000 inputs each and found nothing.

**Faults found.** A dangling name was reported on the document's first line and not the selector's, because the source was cleared
before names were resolved. The object size limit also applied when loading a snapshot, where an object has gained its IDs: one just
under the limit would have made the snapshot unreadable.

**One reader for all files.** Manifests, node config files and scenarios each decoded text in their own way, with two YAML libraries.
Of 205 rewritten forms of six samples none was misread, but inputs typed by hand found four silent misreads:

| Input | Was read as | Now |
|---|---|---|
| `attributes: [“a”]`, or `a，b` | one attribute with that punctuation | refused, in the client only, so that stored names stay valid |
| `data_dir: ~/data` | an empty directory named `~` | refused |
| `B.YAML` in a directory given to `-f` | skipped, so `--prune` would delete its objects | read |
| `---` inside a scenario | the rest of the file dropped, faults included | refused by `textfile.DecodeMapping` |

The cost of `yaml.v3` for all of them is that a quoted number, such as `version: "1"`, is now refused. Still accepted silently: in a
scenario `0600` is octal, as YAML 1.1 says. Treating every `.json` file as JSON was tried and reverted, since YAML under that name worked.

**Output.** With 50,000 changed identities on four shared cores, three alternating runs each: caching the text of each field took `diff` from
2.7 to 3.3 s down to 2.0 to 2.1 s, and skipping the YAML text took `export -o json` from 1.6 to 2.1 s down to 0.8 to 0.9 s. Both outputs are identical.
