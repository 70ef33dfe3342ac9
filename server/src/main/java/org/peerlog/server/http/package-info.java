/**
 * The HTTP API and the console's files, on Vert.x. It turns requests into questions and writes, and
 * holds no state that outlives a request. Start at {@link org.peerlog.server.http.Routes}, which
 * leads through the {@code Gate} to a route in {@code query} or {@code owner}.
 *
 * <p>What bounds the memory of clients and strangers (see {@code org.peerlog.datalog.memory}):
 *
 * <ul>
 *   <li>Open connections, and those that wait for a TLS handshake ({@code Connections}, {@code
 *       HandshakeQueue}): connections. Beyond that: whoever has the most loses one.
 *   <li>Addresses that connect ({@code AcceptQueues}): those of one second, and 64 that flood.
 *   <li>A request's headers ({@code RequestDecoder}): 100, of 16 KiB together, and one request for
 *       each connection. Beyond that: refused.
 *   <li>Bytes sent ahead of a reply, or during a token's check: 32 KiB and 256 KiB. Beyond that:
 *       the connection is dropped.
 *   <li>Scrapes, and checks of JWTs and owners' proofs, that wait ({@code FairSemaphore}): one for
 *       each connection, and it leaves with that.
 *   <li>The console's files ({@code StaticFiles}): those in the jars; a name that is not there
 *       keeps nothing.
 *   <li>A body, and what parsing makes of it ({@code Bodies}, {@code Computation}): account, and
 *       {@code http.body}. Beyond that: 413 or 429.
 *   <li>An upload ({@code BodyStream}, {@code Staging}): account: 32 parts of 64 KiB, 24 MiB of
 *       unsorted rows, 8 MiB for each merge, and 32 MiB for its write. Besides, 32 bytes for each
 *       32 KiB of its temporary file. Beyond that: the socket is not read, and rows go to that
 *       file.
 *   <li>An answer that has not been read ({@code AnswerStream}): account, and then {@code
 *       request.spill}. Beyond that: {@code limit}.
 *   <li>A proof, a page of disclosures, a description of relations, any reply of over 8 KiB:
 *       account. Beyond that: 413 or 429.
 *   <li>A list of tokens while its reply is made: 40,000 tokens, and one list for each HTTP thread.
 *   <li>A backup ({@code BackupRoute}): one for each copy, and a chunk of 256 KiB. Beyond that:
 *       503.
 *   <li>Who has used how much time ({@code Usage}): 256 tokens or addresses for each member. Beyond
 *       that: the others count as one.
 * </ul>
 */
package org.peerlog.server.http;
