/**
 * What every route needs: a request, its body, its reply or refusal, and the bounds on what a
 * client may take. Start at {@link org.peerlog.server.http.exchange.Exchange}.
 *
 * <p>What a client gets if it:
 *
 * <ul>
 *   <li>Sends too large a body: 413.
 *   <li>Sends a request that needs more memory than one request may have: 413, or the reason {@code
 *       limit} once it is a running query.
 *   <li>Holds the most when memory is full: 429, also when that is at another node. If its answer
 *       has begun, it starts again, or ends with {@code limit}.
 *   <li>Sends large queries or programs: its turn: they are read and planned a few milliseconds at
 *       a time, and end at their deadline.
 *   <li>Sends its request slowly, or stalls in an upload: disconnected; nothing is saved.
 *   <li>Stops reading its answer: the query cancelled, an incomplete verdict, and then
 *       disconnected.
 *   <li>Has the most connections when there is no room: its oldest idle one closed. Clients that
 *       have shown no token are counted by address, and are sure of only a quarter of all.
 *   <li>Opens HTTPS connections faster than 300 a second for each HTTP thread: a wait, in which
 *       addresses take turns. The rate is 30 where BoringSSL does not load.
 *   <li>Uploads over 10,000 rows while many others do: a wait for its turn: there is one for each
 *       128 MiB of heap, and at least two. An upload that has waited a second for its client gives
 *       up its turn.
 *   <li>Has its token revoked, or lets it expire: its requests ended within a second: 401, or the
 *       reason {@code denied}. A write that is already being saved is finished.
 * </ul>
 *
 * <p>A token is checked before any of a body is kept. Behind a proxy, all clients that have not yet
 * shown a token have one address.
 */
package org.peerlog.server.http.exchange;
