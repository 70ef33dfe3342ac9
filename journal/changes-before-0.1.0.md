# The changes on the way to 0.1.0

This was the changelog while 0.1.0 was being built. Later lines overrule earlier ones.

- Recursive Datalog queries across peers, each ending in a verdict: complete at stated versions, or incomplete with who is missing.
- Versioned facts and rules, acknowledged once they are on the disks of both of a peer's copies.
- An HTTP API with an OpenAPI description, a web console, and a Java client.
- The `peerlog` command: `demo`, `cluster`, `node`, `query`, `why`, `explain`, `shell`, `rules`, `load` and `import` (CycloneDX).
- A busy copy passes auditors' queries to its partner, unless `query.delegate` is off. The replica's host is then trusted with those answers. **Wire:** two new messages.
- A deadline counts from when the request reached the node's machine, and a verdict no longer waits behind rows that the node has been too slow to send.
- One token's costly queries, and one member's flood of frames, hold up other tokens much less.
- On a fast network, a busy node is sent fewer and larger bundles. **Wire:** every frame says how busy its sender is.
- A damaged copy is rebuilt from its partner with no operator, and a copy that is not serving shows the version on its disk. **Disk:** files of tokens have a checksum.
- A node refuses a directory that gives out a number again. **Wire and disk:** frames between copies name their peer, and `owners.txt` has no numbers.
- RocksDB's indexes and filters count towards `store.memory`, and a query with `as_of` is charged for the old rules that it reads.
- **Disk:** folders that earlier builds wrote are not read. `cluster upgrade`, `authority upgrade` and the editions of the rule language are gone.
- `peerlog import` replaces a product's earlier bill, keeps components that only depend on each other, and lists a part in `raw` where the document states that it is empty.
- `peerlog import` refuses a bill that calls itself incomplete unless it is given `--force`. A line that names only its own part is no bill, and a negative quantity gives no total.
- A query that only names a union of its own rules sends each part straight to its maker, as the forms now do. **Wire:** a new kind of continuation.
- `peerlog load` checks files of the standard relations first, and refuses padded or blank identifiers and equal lines of a bill unless it is given `--force`.
- `quantities` no longer applies a member's own bill to the parts of the same number that it buys from a non-member.
- A date in another form, such as `04-04-2027` or `4/4/27`, is refused, and is no longer read as arithmetic.
- The last columns of a stored relation may have defaults, and such a column can be added to a relation that has facts.
- The `upstream`, `expiring` and `where-used` forms pass a part only on evidence, judged by the standards of the peer that is asked. The standard rules gain `raw`, `revoked`,
  a certificate's day of issue and `evidence`; `certificate_of` has four columns, and `valid_until` is gone. Every member must install them anew.
- Forms are worked out at the origin, and can be asked over HTTP with `"form"`. A record of `quantities` holds the totals.
- A member that breaks the protocol can no longer hide or alter what an audit reaches through honest peers, and an entry of `missing` that rests on a third node's word names that node. **Wire:** an attempt's id is a hash of its terms, and tags are secret.
- A query during which a peer is restored from a backup ends with `version_gone`, and does not mix the two histories. **Wire:** reports carry each version's epoch.
- The disclosure log has an entry for each `caller`, the peer whose rule made the call. **Disk:** a new format of its blocks.
- Audit records, which `peerlog verify` re-runs and `peerlog diff` compares.
- Links over mutual TLS. Members join, move, renew and leave with `peerlog member` and `peerlog authority`, without stopping the others.
- A copy with an old or empty disk catches up from its partner; `peerlog backup` and `peerlog restore` cover the loss of both.
- While a query waits for a peer that is down or slow, a `waiting` line in the answer says which. The command line and the console show it.
- A node whose directory does not list a query's origin yet says so, and the query uses the peer's other copy. **Wire:** a new kind of fault.
- A query no longer runs out of time because many nodes hold a stale key for one that has restarted. **Wire:** a new kind of fault, and a flag in an attempt's terms.
- Admission refuses by the backlog of the nodes that a query is likely to need, so an overload from hundreds of origins is refused within a second, and one token's
  costly queries are refused before other tokens' queries. The metric `peerlog_query_backlog_seconds` replaces `peerlog_query_window`. **Wire:** each frame carries six bytes of news about load.
- A node has one memory budget for all requests, divided among members and their tokens, so no request can stop it. The setting `request.memory` replaces
  `query.memory` and `http.backlog`, and the metric `peerlog_request_memory_bytes` replaces theirs.
- Connections, uploads, planning time and workers are shared fairly among tokens. Revoking a token ends its requests.
- A query that loses its memory for others' sake gets 429, and `limit` is only for one that is too big in itself. **Wire:** a new kind of fault.
- `why`, and requests that wait to be parsed or planned, end within a second of their deadlines.
- HTTPS handshakes use BoringSSL, which costs a tenth as much, and are paced for each address.
- A text may have 8 KiB, the texts of one fact, binding or row 32 KiB together, and a program, a query or a proof 1 MiB. A peer may make 20,000 tokens. **Wire:** frames for queries and tokens have at most 8 MiB, and names and lists in them have limits.
- `links.backlog` now bounds all the frames that a node holds for all others together, and defaults to a fifth of the heap.
- Long facts no longer take memory outside the heap in proportion to their number. **Disk:** the format is now 3.
- The launcher sets `MALLOC_ARENA_MAX`, `MALLOC_MMAP_THRESHOLD_` and `MALLOC_TRIM_THRESHOLD_` for a node, unless they are set already.
- A long answer, or a flood of connections, frames or sites, delays other clients less.
- Sorted and CSV answers spill to disk like any other.
- Apart from clients' requests, each class logs at most 2,000 lines of one level a minute.
- New limits, each with a clear error: 128 columns in an answer, 8 MiB for a program once read, and a fifth of the heap for one write with its indexes.
- Each node remembers across queries what its peers' subgoals expand to, in `query.cache` bytes, and an audit ships a quarter fewer tuples. **Wire:** batches have a new format.
- An answer that is too large for memory spills to disk at its origin, up to `request.spill`.
- A release archive with a systemd unit.
- Dates, `today`, exact decimals, `ratio`, `lower`, `upper`, `trim`, `concat`, `starts_with` and `contains`. `today` is now a reserved word.
  **Disk:** there are two new forms of value, and rules are stored with their edition of the language. Existing data opens as it is, but an older
  version can't read a store once this one has installed rules in it. **Wire:** an attempt's terms carry the date.
- Ordering one kind of value against another is an error, also in rules that are already installed. It used to put numbers before text.
- A query may end in `order by` and `limit`, and may take `$parameters`.
- `POST /query` gives CSV to a client that accepts `text/csv`, but only if the answer is complete.
- Audit records have the format `peerlog-audit-record/2`, with `today` and `parameters`. The first format is not read.
- Standard rules, which `peerlog load` and `peerlog import` install at a new peer. Every part that an audit reaches has a row, with a readable reason if it is not certified.
- Every node has four forms, in the console and as `peerlog query --form`: upstream sources, where-used, expiring certificates and quantities. The demo and the tutorial use them.
- In the console, a complete audit with findings is red, and one with no rows is not green.
- `GET /members` lists the peers, and the function `text` turns a date or a number into text.
- `.mode` says which columns a caller must give, so a rule can speak of an unknown part and an export need not allow a dump. **Wire:** an attempt's terms have one more flag.
- Each write is synced in its copy's own RocksDB log, and waits for no other peer's. **Disk:** a node has no `data/commits/`, and the setting `store.commit-delay` is gone.
- A damaged RocksDB manifest no longer leaves a copy serving with some of its facts missing.
- A bulk load rewrites each fact once, and a sweep of old versions gives the disk space back.
- A copy that moves away and back no longer accepts a token that was revoked in between.
- `peerlog demo` refuses a folder that holds other files, and uses ports from 7300, clear of a cluster's.
- `peerlog why` draws a proof of any depth, and a malformed proof from another member is a 503 that says so.
- The console says whether a query with no columns is true, false or unknown, and shows a disclosure log that a crash has torn.
- A burst of queries may wait for most of its time, and a query that load makes late gets 429 even after it has begun. **Wire:** query frames end in a time stamp.
- The disclosure log has what a peer's own auditors read from it.
- Among more than `query.sort-above` nodes, small batches travel sealed by way of the origin, in far fewer frames. **Wire:** reports carry parcels.
- Rules that part ways at `p` and `not p` ask once, and a relation that only renames another peer's is unfolded.
- A dry run of rules that drop or retype a relation with facts gives the same error as installing them would.
- A query whose own copy stops serving gets 503 or no verdict, so that the client asks the other copy.
- A short pause of a replica no longer costs it a whole checkpoint.
- `peerlog train` saves an ahead-of-time cache, with which nodes start and warm up sooner. A node that has none makes one for its next start.
- Queries leave a silent node after `links.suspicion` (250 ms), and `links.patience` is 3 s. A failed first dial is repeated. **The wire format changed.**
- Busy indexes are copied into hash index files, which make lookups quick and survive a restart; scans are cached; and the stores take at most an eighth of `store.memory` from the heap.
  **Disk:** a copy's folder has `hashed/`, which may be deleted while the node is stopped.
- On Linux a node gives freed native memory back to the system every 30 s.
- Two copies that each hold writes that the other lacks stop in the state `conflict`, where one used to overwrite the other. **Wire and disk:** epochs are random, and a copy saves where past ones ended.
- A primary takes entries or a checkpoint from its replica only with proof that it wrote a later version itself. **Wire and disk:** each entry carries a MAC; older disks are still read.
- Each peer has an owner's key. `peerlog owner place` signs for its two nodes, which `authority place` and `admit` now need, and `peerlog owner token` replaces `member token`. **Disk and wire:** the directory and the tokens changed format.
- A replica's host can no longer make or revoke tokens, and clients show it only a read-only form of theirs. A revocation made at the replica holds only there.
- `peerlog verify` prints a record's query, and asks it with an auditor's rights.
- Between distant nodes, a lost packet costs about 75 ms where it cost 250, and a burst after a quiet spell is not slowed: see "Across the internet" in docs/operations.md.
- `why` gives 404 for an absent row whose values name no peer, or would cause some other error.
- The command line's CSV puts `'` before text that a spreadsheet would run.
- A JWT whose name has a control character is refused, and no message can start a line of its own in a node's log.
- Nodes learn supply loops and other long chains of tail calls in idle time, and a query then crosses one in a few round trips. See the settings `paths.*`, and the asker `(walk)` in the disclosure log. **Wire:** version 11. **Disk:** `data/paths`.
- A loop that was broken or only partly learnt is mapped again, and so is one whose node has lost `data/paths`. **Wire:** the steps of walks. **Disk:** a new format of `data/paths`, so nodes learn again.
- Learning loops sends far fewer frames, and slows down on a busy node.
- `/metrics` no longer shows each peer's version; `GET /status` and `GET /copies` do.
- `peerlog authority rotate` and `retire` change the authority's key while the consortium runs.
- The authority's `ca.pem` lists the certificates of removed or changed nodes, and the client refuses them.
- `peerlog authority admit` refuses another node's host name, unless given `--shared-host`.
- A verdict cuts very long names short and lists about 1,000 entries at most. Such a verdict, very large facts, or facts that compress very well could each run a node out of memory.
- Links use less CPU and send about 5% fewer packets. `links.native` now chooses only the TLS library, and no longer turns off the tuning of TCP.
- An origin refuses a query in its first second if its own queries are ending too slowly, so a sudden overload, a full link or an overloaded small origin no longer makes admitted queries late.
- A query through a hub with thousands of seeds completes, or ends with `limit`, and no longer stops its node.
- A request has at most 100 headers, and a client may pipeline at most 32 KiB ahead of a reply. Without those bounds a stranger could stop a node.
- Times and sizes in `node.conf` need their unit, and a node with a bare number does not start. Add the unit before upgrading.
- A new token or a revocation survives a power cut that comes just after its folder was made.
- The command line refuses arguments and piped text that it can't decode, and reads UTF-8 arguments when the locale is not installed.
- `peerlog import` refuses documents in which different parts would share a number's bill, also with a part of another product. `--with-groups` keeps groups apart. It heeds every `incomplete` composition, keeps the bill of a product whose contents are not given, accepts services and empty XML lists, and no longer puts a product inside itself.
- An audit record made with `--as-of` has `as_of`, which its digest covers; 534a749 calls such a record changed. Other records are as before. `peerlog verify` asks only at the record's peer, and warns if the record is of past versions or the latest versions give other rows.
- Queries and newly installed rules are refused if they have a date like `2027-12` or `12/2027`, or give an expression to a relation named `contains` or `starts_with`. Rules that are already stored keep their meaning, but must be corrected before they are installed again.
- A command that runs out of memory exits with 1, not 3. `why` exits with 3 on an incomplete answer. `--as-of` refuses a name that is no member's. `--record` writes through a pipe, device or link. `load` checks every file's name first, and sees more invisible characters.
- The console asks the question of a link that is opened over an answer, spells out more invisible characters, and repeats a record with an auditor's rights.
- A damaged JVM cache is ignored. `cluster down` stops nodes that are still starting, or whose folder was renamed. Every read of the client moves on from a silent node, and `backup` gives up on one.
- Removed facts no longer come back when old versions are swept. Any that already have must be removed again.
- **Disk:** each write in a write-ahead log says whether all before it were synced, so damage in the middle of a log or manifest is found, and the copy is rebuilt. Folders from 534a749 open as they are.
- **Disk:** old versions age by the time for which a copy has served a later one, and not by the wall clock. A store saves that time in one new record, which needs no step at an upgrade.
- A release that can't read a store's rules stops that copy and leaves the store, where it used to set it aside as corrupt.
- `peerlog backup` saves nothing from a damaged copy, and without `--force` replaces only an earlier backup of the same peer and history. **Disk:** a backup lists its epochs; those from 534a749 still restore.
- A running copy writes a damaged manifest again and drops a damaged replication log, so it can still rebuild its partner.
- A copy with an unreadable sector is rebuilt, a kill while a store is first made needs no operator, and trimming the replication log no longer crashes a node.
- Rules whose defaults would take a fact over 32 KiB are refused with `too_large`.
- A supplier can no longer make another maker appear to certify a part (B24). **Wire:** an answer to a query's second call is a new kind of batch entry.
- A busy copy no longer passes queries to the other copy, whose host could falsify them (B25). Delete `query.delegate` from `node.conf` before you upgrade, or the node will not start. Its two metrics are gone. **Wire:** so are its two messages.
- A query whose `as_of` names a peer that the origin does not know ends with `unknown_peer`. The name used to be ignored (B21).
- A copy reads the same version in all the attempts of a query (B22). **Wire:** one new message.
- An origin can't replay a sealed call (B72). **Wire:** seals are bound differently.
- A query no longer hangs when a node that it had only checked restarts (B63), and ends with `version_gone` when its own peer's version is swept under it (B99).
- `upstream` and `expiring` check each maker's own bill. A part is a finding if a line of its bill has no row, if its bill leads only round a loop, or if only some of its evidence came. An audit now needs `component` from the makers of assemblies, and ships about six times the tuples. Members need not change their rules.
- In the standard rules, a part that has a bill and is also in `raw` lets its loop pass, and a certificate that was revoked twice is reported by the first day. docs/standard-rules.md says how to take them.
- `expiring` heeds the standards that each maker accepts, as well as the auditor's.
- `quantities` gives no totals, and exits with 3, while a part has no bill and is not raw. It rounds each total only once.
- A form's `Standard` and `Expires` are those of the certificate that its `Status` speaks of.
- A reached part keeps its row in an audit when its maker is `version_gone`, or has rules that are too costly. Such rules now fail only their own peer's calls, with `limit`.
- `why` neither denies a row nor proves a doubtful one from an incomplete form, or from an incomplete answer with `limit`. It names the missing peer instead.
- `why` proves a row whose value, had it been given first, would have sent another rule to a non-member.
- The authority refuses any step, or series of steps, that leaves a peer without a copy known to have its facts and tokens. `owner place` now asks the nodes, and has `--survivor-is-complete` for when it can't.
- **Disk:** placements are in format 2 and directories in format 3. Those signed at 534a749 are still read, and the next change writes the new formats, which 534a749 refuses. Upgrade every node before the administrator and the owners.
- Tokens and revocations follow the primary through any move. A former primary's key is believed once, and `--drop-tokens` drops every token at both copies. **Wire:** a list of tokens says whether a primary sent it. **Disk:** `tokens/PEER.json.taken-over`, and after a drop `data/tokens/PEER.json.TIME`.
- A machine that was replaced or removed stops serving when it reaches any node that knows. **Wire:** the frame `DISMISSAL`, and a hello with the serial -1. **Disk:** `dismissed.txt`. A key that left the directory under 534a749 has no such notice; stop its machine by hand.
- `owner place --former-is-off` signs that a former copy is off. **Wire:** an attempt's terms then carry a digest of such copies, and a node that disagrees takes no part.
- A query whose copy is moved away fails over at once, and the client asks the second address if the first no longer holds the peer.
- `authority remove --peer` also removes the peer's former and spare nodes. `member install` refuses a second directory with one serial. A removed peer returns with another owner's key only by `--new-owner`.
- `authority admit` no longer places a peer on a running node in the step that issues the certificate for it. `cluster status` shows copies that are not paired, and then exits with 1.
- A copy never serves without a version that it has known of; both copies stop in `conflict` instead. **Disk:** `metadata` has one more entry, in the old format. Folders from 534a749 open as they are.
- Two emptied disks no longer serve as a new peer. Restore a backup, or run `peerlog rules install --afresh`. **Disk:** a node keeps `copies/PEER` in its own folder, which it makes at its first start; keep that folder writable.
- After a move, a peer takes no writes until the former copy has confirmed that it stopped, or the owner has signed `--former-is-off`. **Wire:** `Vacate` and `Vacated`, and a longer `Hello` and `Welcome`.
- Any answer can be repeated by either copy alone. A write takes one more round trip between the copies. **Wire:** `Show` and `Shown`.
- A damaged copy of a peer that has had no writes is rebuilt with no operator.
- A partner's false confirmations can no longer fill a node's memory, and catch-ups to one node share a window of 16 MiB.
- A member can no longer make a query read an old version of a peer that joined so recently that the origin has not heard of it.
- A request's body is not read while its JWT or owner's proof is being checked, and a pipelined request is not read until the reply before it has left. A stranger could stop a node in both ways.
- `peerlog import` needs `--force` to change a product that its documents do not describe, or to take a bill from a document that reports vulnerabilities and does not call it complete. It removes the bill of a non-member's part that nothing buys any more.
- `owner place` refuses to take away the only copy that it sees to be complete, unless you say `--survivor-is-complete`.
- Neither an owner's folder from a backup nor the return of a removed peer brings back revoked or dropped tokens.
- The forms need more memory at the node that is asked: about five times as much for `upstream` and `expiring`, and twice as much for `quantities`. An audit that was near the limit now ends with `limit`; give that node more heap.
- A saved query with `totals` may have more than five columns, as before. Only one that is called `Supplier` marks a part as bought from a non-member.
- A store that was set aside is put back at a restart if the copy is still empty and the store proves sound. A copy is rebuilt at most ten times in one run of its node.
- A store that has lost its file `CURRENT` keeps its tables however often it is opened. `peerlog backup` also compares the history of a file that 534a749 made.
- A copy that is killed just after a write still knows of it, even if its log loses it. **Disk:** a small file `note` beside `metadata`, which needs no step at an upgrade.
- A catch-up that hangs no longer stalls the others to the same node. `peerlog rules install` without `--afresh` needs a copy that is serving.
- A node that comes back to a peer counts as complete only once it has met the other copy under that placement. `--former-is-off` also covers machines that the placement no longer lists, and the authority refuses such marks from a restored owner's folder if they are out of date. **Disk:** placement format 2 says when each former copy left, and when the owner last signed them off. **Wire:** `Hello` and `Welcome` carry the placement's time, and two copies pair only under the same placement.
- **Wire:** the version is 14, and 15 with the changes below. None of them talks to another, or to 534a749's 12. Stop every node, mend `node.conf` as above, upgrade, and start them again.
- `peerlog import` needs `--force` to give contents to a part that is raw in another product. The authority checks the marks of `--former-is-off` for a removed peer that comes back, too.
- A query that turns to a peer's other copy reads the version that the first copy had read (B142). **Wire:** two new messages between copies.
- `peerlog verify` exits with 5 if a record's rows had changed by its date (B38). **Disk:** a store keeps the times at which its versions were served; 534a749 ignores them. **Wire:** a new kind of pin.
- A primary that returns on two different old disks in turn no longer causes a needless conflict (B127). **Wire:** two new messages between copies.
- A removed peer that is admitted again takes no writes while one of its former nodes may be serving it, and those nodes stop when they hear of it. From a new owner's folder, it needs `owner place --former-is-off` unless it names them all.
- A new primary takes over tokens only from the primary that was last in force. If that one never ran, say `owner place --trust-earlier-primaries`. **Disk:** the directory names that primary, and a placement may have one more part; files from 534a749 are read as they are.
- The command line and the Java client show the whole token only to the primary, in whatever order the addresses are given. New tokens are longer, and earlier ones go on working. A revocation that the primary has not confirmed always fails.
- A node's name no longer passes for a host name. New certificates have no common name, and our clients do not go by that of earlier ones.
- A request ends when its JWT or owner's proof expires, and a JWT whose header is `null` gets 401.
- Placing a peer on a node that has not yet installed its new certificate holds up only that peer. **Disk:** the directory may have lines `added-peers`.
- `member request`, `member install` and `restore`, run as root, give their files to the owner of the node's key. A node closes an existing data folder to other users.
- A link outlasts the certificate that it began under, if that was renewed. **Wire:** a frame `CERTIFICATE`.
- A running node that is removed and admitted again serves with no restart.
- A node whose query worker is stuck, as on a disk that hangs, says `stopped`, answers 503 and is failed over, until the worker is free (B59). A node that has not closed 9 s after `shutdown.grace` halts with the exit code 1.
- A Java `Error` on any thread stops the node, and a passing shortage of threads (B60) or of file descriptors (B61) needs no operator. Handshakes of links take at most an eighth of the limit on open files.
- A lost ACCEPT no longer keeps two nodes apart (B66), a client that reads slowly but steadily is not cut off (B95), and a large ordered answer does not stall small ones on one core (B114).
- A node goes on when its standard error blocks, and leaves lines out (B137). A spill that hangs no longer stops HTTP (B138). A node trains by itself only if its control group has room (B140).
- `expiring` foresees a member's own rules that depend on the date, or on another peer, by asking that member about each day. **Wire:** the forms call relations whose names begin with `form__`, which every node derives from a peer's rules. No member has to change its rules.
- `expiring` also foresees a dated `source`, `finding` or `objection`, and lines that a raw part will gain (B150).
- `peerlog verify` warns if the peers can't confirm that a record's versions existed by its date (B151).
- A removed peer that comes back must account for a node that a restored owner's folder once left out (B152). **Disk:** the authority keeps the placements that named it.
- A new token names its owner's key, so the clients check a lone address against the owner's signed placement, and send a change to the primary that it names (B77). **API:** `GET /placement`.
- A comparison guards any amount of later arithmetic, in aggregates too (B94).
- `upstream` has room for about three times as many parts as it had since the forms began to check each maker's bill.
- Any one rule or query within the language's limits is planned in a fraction of a second, so a rule of 256 calls no longer ends with `limit`.
- An `=` gives its value to the call after it, and a comparison guards later arithmetic, in any order of a body.
- New rules and queries are refused if a fact's texts pass 32 KiB. Installed rules with such a fact are still read.
- `why` proves a row of a query that has over 128 variables that start with `_`.
- The largest write is the same at every node: 512 MiB with its indexes. A replica applies it whatever its heap, and copies that catch up together take turns. An older log with a heavier write needs a receiving node with six times that much heap, once; its status says so, and nothing is lost.
- False directories, long lists of tokens, and a partner's rules, epochs or checkpoint can no longer fill a node's heap. Rules that are replaced while queries hold them are charged to their peer. Memory bounds lists every such limit.
- A query's tables at another node live on a lease of 30 s, which its origin renews, and a dead origin's no longer count as load. **Wire:** the frame `Renew`; terms have a limit, and only an origin opens a site by pins or a bundle.
- A query that is under way loses what a peer stops exporting, and starts again when a peer is moved or removed. **Wire:** the fault `OUTDATED`.
- The disclosure log gets a long query's entries every few seconds and at a stop, and shows a gap after a crash. **Disk:** `data/disclosures/.stopped` marks an orderly stop, so a log from 534a749 shows one gap at its first start.
- A query that waits for a dead member pays for its list of missing peers, and a full node may end it.
- A peer decides a negation or an aggregate only once the nodes that it has called have said themselves that they are done, so an origin can't open a guard. Such a negation over a recursion through other peers is slower. **Wire:** two new kinds of entry in a batch, within version 14.
- A relation that is exported `to` some members answers only once the origin's own node has vouched for the query.
- A relation with a mode is on no learned path, so long loops are slower under the standard rules. To have them quick again, read "Opting in to paths" in SECURITY.md, and list the peer in `paths.opt-in`. Only calls that answer to the origin's node use paths.
- When a third peer's rule calls a relation that a peer lacks, the entry in `missing` names that caller.
- A node that can't read queries as fast as they come refuses them unread, so that far fewer replies are late after a restart. It starts about half a second later.
- A longer route, other nodes' lies and another token's flood no longer get a light load refused, and one token's steady overload is refused at once.
- An answer's first line comes with its first row, or its verdict, so that load can still get it 429 until then. Uploads and other work on a node count as load.
- An admitted long query keeps up to two thirds of a worker in a surge. A worker takes only a few such queries at once, and refuses the others in their first second.
- At the deadline, `missing` names each peer that was called and still owes an answer, with its present reason, and no longer stops at 1,000 entries. The `waiting` line is timed from the query's arrival. **Wire:** a report lists a message once for each peer that it is for, within version 14.
- `deadline` and `limit` name the peer that ran away, and not another on its node, whose calls are now answered meanwhile.
- When several links between members are cut, a query looks for the copies that can still reach each other.
- A peer that is removed while a query runs keeps its name in the verdict, and one that goes back to an older version is `version_gone`.
- A query no longer ends with `limit` because one step makes several MiB of rows, or because many peers on one node must plan their rules at once.
- A node that sends rows faster than the origin takes them is slowed, where the query used to end with `limit`.
- A peer on a stale path can no longer end a query with `limit` by having costly rules.
- A node refuses a directory with an older placement of a peer that it once held, and not only of one that it is to hold (B145).
- A peer that 534a749 removed needs `owner place --former-is-off` to come back without its former nodes (B128).
- A replica that is promoted serves without the owner's word if it has the last primary's tokens (B73). **Disk:** a peer's first primary also writes `tokens/PEER.json.taken-over`, which 534a749 ignores.
- `peerlog verify` refuses a record whose date is not in UTC, or is over a day ahead. **Wire:** a catch-up's entries carry the times at which they were served, so a rebuilt or moved copy checks a record's date too.
- `peerlog import` needs `--force` to give a first bill to a part that another product holds, or to call it raw (B34).
- `expiring` lists a part whose evidence conflicts from a coming day, and a member's large rules no longer end an audit with `limit` (B130).
- A backup, `/relations` or `/disclosures` that waits for the disk no longer holds up other requests, and a node whose read of an old version's rules hangs is failed over (B59).
- A relation that passes its caller's key on to another peer without looking it up is on no path, unless its owner opts in, since its links' ids got round that peer's mode.
- A member's reports can no longer hold a worker of the query's origin for seconds or minutes.
- A retried query keeps its version though both copies restart, and one member's queries can't push out another's (B22). **Wire:** a copy's readers name their origin and sender. **Disk:** a store saves the versions that it keeps for them.
- A replica's host can't hide a revocation from a new primary, which now asks the former one, and answers 503 until it has heard or the owner has signed `--former-is-off` (B146). **Wire:** one new message about tokens.
- A forged checkpoint can't kill the node that receives it, and a rebuild takes several times as long (B143). **Wire:** a checkpoint is sent as records, and not as files.
- `PUT /rules` takes `?if_version=`. `load` and `import` use it, and so never replace rules that were just installed at a new peer (B158).
- `import` reads CycloneDX up to 1.7, leaves out XML extensions, and refuses a repeated element or a field that CycloneDX does not define (B159). It refuses another member's product, and no longer drops letters from a company's name (B160).
- A backup's version is the last that was on both disks, so a write that got 503 can't make it another history (B161). **Disk:** a store that is restored from such a backup has a mark in its metadata.
- The console no longer trims a form's values (B162). `verify` refuses a record with a repeated row (B163). A member's own relations may have the names that the forms use (B164).
- A few large queries at a hub get less of a light load refused (B122). A lone query's `waiting` line comes within its first second (B116).
- A survivor that restarts during a move serves only with all that the former copy had, or after `owner place --former-is-off` (B154). **Wire:** `Vacated` carries a position. **Disk:** `copies/PEER` has one more word, and revocations are also kept in `tokens/PEER.json.revoked`.
- A survivor whose whole folder is from before an earlier move also waits for the copies that it missed (B173). **Disk:** the last word of `copies/PEER` has three more parts.
- The refusals that ask for `--trust-earlier-primaries` also name `--former-is-off`, since the same placement needs both.
- A removed peer that comes back on neither of its last two nodes needs `--drop-tokens`, and does not serve a folder that a move left behind (B155).
- A revocation gets 503 while a former copy may be serving (B156). Two revocations at once leave an owner's token (B157).
- A process serves no peer once its node has been given another address (B165). A primary on an old disk catches up by itself after a swap of roles and back (B166).
- `verify` calls a record of 534a749 different if its form now gives other rows, as `quantities` does for a part that has no bill and is not raw (B167).
- A copy that moves back to an earlier node does not wait for machines that have stopped since (B168). The authority refuses a new primary that would find no tokens because the last one never met the replica (B169).
- A query ends with `version_gone` if a peer that has answered it is removed and admitted again (B171). `limit` names the peer that holds the most memory (B86).
- Names that were chosen to have one hash code, in `as_of`, in calls or as a member's tokens, no longer hold a worker for seconds (B170).
- A query waits until its origin has heard of each peer that it reads, so no verdict gives a version under a bare number (B171).
- An answer is not called complete if a member takes back, in a later attempt, what earlier rows rested on (B176).
- `import` refuses a company with no name, and a document whose product and component share a supplier that may be a distributor (B178). A `POST` or `DELETE` with parameters in its address gets 400 (B179). `verify` also doubts the date of versions that a record leaves out (B180).
- A moved peer serves though its former primary had a write that is known never to have been confirmed (B175), and a node that was removed with its peer says how far it had come, also to two new nodes (B174). A replaced key is not believed in that (B211). **Wire:** version 15, with a new frame in the handshake and a longer handover. **Disk:** `copies/PEER` is longer.
- A primary whose whole machine went back while its replica was moved gets its revocations back from the former replica (B172). **Wire:** the answer about revocations may carry a list. **Disk:** `tokens/PEER.json.heard` is new.
- No copy waits for a machine that the owner signed for and that never held the peer (B177). A folder that was off or dismissed when its peer left it counts as left over when the peer comes back (B181). **Wire and disk:** a peer's line in the directory may be longer.
- That also holds if it becomes the replica, or a new owner signs the move (B172). A replaced primary's farewell has its revocations (B174), and a former primary that is still a member hands over the tokens that the replica's disk lacks (B213). **Wire:** a part of version 15. **Disk:** `tokens/PEER.json.farewell` is new.
- No copy waits for a machine that the owner signed for and that never held the peer (B177). A folder that was off when its peer left it counts as left over when the peer comes back (B181). **Wire and disk:** a peer's line in the directory may be longer.
- A replaced primary's farewell does not count when the same key is replaced again (B216). **Disk:** `tokens/PEER.json.farewell` ends in its term.
- A removed peer that comes back does not wait for nodes and keys that had been settled before its removal (B217). The authority asks for `--former-is-off` if a restored owner's folder does not know that such a node held the peer again.
- An authority's folder that is restored still knows where removed peers were (B182). **Wire and disk:** the directory lists the latest 128, and earlier releases can't read such a directory.
- The authority refuses a new owner's placement that moves a copy, unless the one that stays was seen to be complete, and `owner place` checks that after any number of placements (B183).
- A primary that a peer comes back to takes the tokens over again, also after a removal, with the tools of 534a749, or if an earlier owner's clock was ahead (B197). **Disk:** `tokens/PEER.json.deposed` and the authority's `removed/PEER.term` are new.
- A revocation that has outlived both copies' `data/` still reaches a node that has the token as a live one (B198). One node's flood of frames about tokens no longer holds up other peers' revocations (B199).
- `import` refuses a company with no name (B178). **It also refuses a product whose maker is not written as your peer's name,** until `--supplier 'Acme Aerospace Ltd=acme'` says that it is you (B185). A `POST` or `DELETE` with parameters in its address gets 400 (B179). `verify` also doubts the date of versions that a record leaves out (B180).
- A query that arrives as its peer's rules change is answered at the version by whose rules it was read (B184).
- A busy node writes the replies that are due before it reads more requests, so far fewer refusals come late in a crowd (B107, B108).
- Lost packets, and the queries that wait for them, are less often taken for load (B111).
- A CSV upload ends with `columns_changed` if its relation's columns change meanwhile (B188), and `"if_version": null` is refused (B189).
- A copy keeps its facts when a merge meets a damaged table of its log, or such a table is cut or missing (B190). Index builds no longer hold up other peers' writes (B192), and no rules can be chosen to collide in the planner's tables (B191).
- `load` exits with 4 at a busy node, and `why` waits for as long as its deadline (B193).
- The client leaves a silent node only for one that responds, and comes back to it if that one can't serve (B186). `verify` shows a query's parameters (B187).
- A fact with a long or wide history no longer holds a worker or fills the heap when it is read (B195, B196).
- A `--former-is-off` that was never in force does not count in a later placement: the authority asks for the word again (B200).
- A move ends even if its placement does not list the former copy, as when it comes from 534a749's tools or a restored owner's folder (B202).
- Clients refuse a revoked certificate that a restored authority's folder has forgotten (B201). **Disk:** `ca.pem` may end in `revoked-key` lines, which earlier clients ignore.
- A directory with a node's number over 65,535, or a peer's over 1,048,575, is refused (B203). docs/operations.md has the steps of an upgrade (B204).
- `import` leaves out components with `scope: excluded` (B206), and beside `bom` changes `raw` only if it writes `bom` (B205). A disclosure log that was lost with its disk begins with a gap (B207). Going back to 534a749 no longer shortens the retention by a store's downtime (B208).
- A node that is told to stop gives up an index that it is building (B209). A backup waits up to 5 s for the one before it (B186).
- Under load, a query is refused in its first second unless its origin's pace shows that it will finish, so far fewer get 429 late in a burst (B109). A burst that would just fit is now partly refused.
- One token's volley at a worker no longer gets other members' queries refused (B215), and a flood under many tokens gets fewer refused (B210).
- A replica whose data folder goes back still has the latest tokens for a primary that replaces the last one (B214). **Disk:** `tokens/PEER.json.signed` is also in the node's own folder.
- A left-over folder does not fill an emptied copy, even if the placement no longer lists its node or it has a new key (B219). **Disk:** the authority's `removed/PEER.unlisted` is new.
- A left-over folder stays one though its peer is removed and comes back (B237). **Disk:** the authority's `removed/PEER.newcomer` is new.
- A node with a new key and no data counts as a new machine, so the peer waits for the old key or for `owner place --former-is-off` (B235).
- A member's colliding token hashes hold up no other peer's revocation (B222).
- A removed peer that comes back on an empty or restored store remembers that it has had writes (B225). To begin again on its emptied nodes, say `rules install --afresh`.
- A primary that moves hands its tokens over though the replica's list is damaged or gone (B232). One that moves back to a folder which 534a749 left there catches up (B233).
- `import` needs `--force` for a VEX that empties a bill (B226), for a change inside a sub-assembly that it drops (B227), and if a stored bill keeps an excluded component (B228). It leaves out components with `isExternal`, and never puts a non-member's bill in place of the peer's own (B229).
- The console's Compare shows a record's parameters (B230). `verify` exits with 3 for an incomplete record of a query with `limit` (B231).
- `import` removes a dropped non-member's bill also if a member has a part of that number (B234). It refuses a product with no maker whose `publisher` is not you, until `--supplier` says that it is (B185).
- `import` saves no non-member's bill that no line buys (B240), goes by `outside` for the stored lines of a supplier that has joined (B241), and removes dropped bills that form a loop (B242).
