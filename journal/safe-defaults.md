# Safe defaults at the edge

Each of these was seen on real nodes with default settings, or was a caveat in SECURITY.md or docs/limits.md that stood for harm. [Old versions](forgetting.md) have their own note.

## Decisions

**A write at the replica is 421.** `curl --fail` took 307 for success, and with `-L` it drops the token. Passing the write on to the primary was rejected: the replica's host would need the whole token.

**The loader.** Routes name an audience, since the roles are no longer in one order. A loader gets `GET /declarations`, a program with no rules, so that clients keep one parser.
`Peerlog-Role: auditor` used to turn any token into an auditor's, which would have let a loader query; it now only lowers an owner's. A loader is not blind: a dry run tells it what would change.

**An identity provider needs `require`.** Refusing ID tokens by their type, as RFC 9068 has it, would not do: common providers give access tokens the type `JWT` too, and an employee's access token is no more an auditor's. There is no default claim, so a node with the old setting does not start.
An expiry has no leeway, since a request under way already ends at that second. Only `nbf` has.

**An outage of the provider.** Its library reports a rate limit both after a forged key id and after failed fetches. The node notes whether the last fetch failed, and says 503 if so.

**Aliases.** With the documented `name-claim = email`, every member that a query reached saw the auditor's address. Callees share their time by asker, so the name can't be dropped. A plain hash can be reversed by guessing addresses.
A random alias needs no key; the price is that it changes at a restart and differs between the copies. Named tokens keep their names, which the owner chooses.

**The authority in a browser.** Name constraints on `ca.pem` itself were rejected: members' hosts are unknown at the founding, so each new member would change every node's and client's anchor, and existing authorities would stay unlimited.
A second certificate for the same key and name, limited to one peer's hosts, works with every certificate that has been issued. A kind of name that a constraint does not list is not limited, so both kinds are always listed.

**A backup over HTTP/1.0** is zipped twice, first to count its bytes. Refusing would have broken `peerlog backup` behind nginx's defaults, and a temporary file needs the peer's size in free disk.

**Languages.** Neither Java nor RocksDB gives an error's number, so the launcher sets `LC_MESSAGES=C`, and keeps only the character set of `LC_ALL`. A node that is started with `java -jar` does not get that. The JVM's default locale is the root, which mends every format at once.

## Caveats that were mended

| caveat | now |
|---|---|
| The runbook sends the whole owner's token to either node | It sends the read-only form. |
| A replaced machine takes its disclosure log with it, and the new log looks whole | The new log begins with a gap, and limits.md says what to copy. |
| "Alert on free space", with no metric | `peerlog_disk_free_bytes`. |
| The first 500 is missed by `increase()`; the certificate's expiry looks like a duration | The counters start at 0. The page says that it is a Unix time; renaming it would break alerts that work. |
| Found on the way: a mistyped command printed its `--token` to standard error | Tokens are left out of that message. |
| "Clocks matter only for expiry" | Corrected. |
| systemd stops the node when its training is killed for memory | `OOMPolicy=continue`. Not run under systemd. |

## Caveats that were left

| caveat | why |
|---|---|
| The asker chooses `today`, so a date in a rule hides nothing | The interface fixes it, and audits of another day need it. |
| `today` is in UTC, so a revocation may count up to 14 hours late in the east | The interface fixes it. SECURITY.md says how to date one. |
| What a rule hides today can be read at an older version | It was readable then. `forget` ends it, and doing that unasked would spoil audit records. |
| No write, not even a revocation, while a copy is down | A write must be on both disks. It gets an honest 503. |
| Versions go after 30 days, and records can't then be verified | An honest refusal. Signed records are the fix, and are not built. |
| The disclosure log is in no backup, and a full disk has no reserve | Each needs a design of its own. Neither gives a wrong answer or loses an acknowledged write. |
| A verdict names the lower tiers, and a proof shows the values that private premises supplied | The first is the audit's purpose. The second needs a member's own rules, and the page gives the remedy. |
| `/metrics` needs no token | It shows the peers' names, which the certificate shows too, and load. |
| Clients trust a removed node until they get the new `ca.pem`; all that needs a lying member or host | Not ordinary use. |
| Under systemd the training runs as root, and a port that is in use stops the node for good | It could not be tried here. |
