# HTTP's own rules

## The problem

A comparison with RFC 9110 found headers that change what a write means, and that no route read. A `PUT` with `Content-Range` erased rows, and one with a false `If-Match` was saved (B2120 to B2123).

## The decision

`RequestHeaders` judges them once, for every route of the table, after the token and before the body. `HttpSemanticsTest` walks that table, so a new route is covered. `ReplyHeaders` sits in the connection's pipeline, so the refusals that never reach Vert.x are dated too.

| question | chosen | rejected, and why |
|---|---|---|
| `If-Match` | 412, unless it is `*` | The version as an ETag. It would be a second way to say `if_version`, and a version is the peer's, and not one relation's |
| `If-Unmodified-Since` | 412 | To ignore it, as 13.1.4 asks where a resource has no date. Its sender wants a condition, and would get a write with none |
| `charset` | CSV and rules are decoded by it | 415 for all but UTF-8. Common Java clients label every string `ISO-8859-1` by default, and work today while it is ASCII. JSON has no such parameter (RFC 8259) |
| gzip | 415 | To unpack it. A body's size would then bound neither its memory nor its time |
| `Accept` | The heaviest of an answer's three types and `*/*`, by Vert.x's parser | 406 when none fits. Programs that send a library's default header get an answer today |
| caching | `no-store`, unless the route says otherwise | Only on forms. Status and health go stale in the same way |
| `HEAD /backup` | The headers alone | To run the route, which would read the whole store and send nothing |
