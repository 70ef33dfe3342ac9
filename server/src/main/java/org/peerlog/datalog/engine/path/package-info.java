/**
 * Paths, which let a query cross a long chain of tail calls in a few round trips. See
 * journal/path-tickets.md.
 *
 * <p>A subgoal on such a chain is a {@link org.peerlog.datalog.engine.path.Link}, and its
 * <i>path</i> lists the links that lay beyond it when it was last mapped. A node keeps its links in
 * {@link org.peerlog.datalog.engine.path.Hints}. A query uses them in three steps, all behind
 * {@code SitePaths}:
 *
 * <ol>
 *   <li><b>Hint.</b> A call reaches a link, whose {@code LinkHost} sends the path and the link's
 *       {@code Ticket} to the call's return address.
 *   <li><b>Check.</b> The {@code PathFollower} there asks all the links at once, by way of the
 *       origin's {@code PathRelay}. Each reply is locked under its link's ticket, and holds the
 *       tickets of the links that it calls in this query's snapshot.
 *   <li><b>Start.</b> The follower opens one reply after another, and calls all those links at
 *       once.
 * </ol>
 *
 * <p>A walk does the same at its origin, in {@code WalkPaths}. Its hints and checks ride in visits
 * and their replies, and an opened reply shows the link's subgoal, so it needs no starts.
 *
 * <p>So a query only makes sooner some calls that it would have made anyway, whatever a path says.
 *
 * <p>The {@code Learner} finds the paths. Its {@code Prober} looks for loops, at its {@code Pace}.
 * A probe or a call that comes after many hops has the {@code Mapper} follow the tail calls below
 * it. Each {@code Candidate} on the way then works out its path.
 *
 * <p>What bounds the memory of paths (see {@code org.peerlog.datalog.memory}):
 *
 * <ul>
 *   <li>{@code SitePaths}, {@code LinkHost}: the site's account; 32 requests for mappings.
 *   <li>{@code LinkChecks}: 65,536 checks and as many links; the site's or the query's account.
 *   <li>{@code PathRelay}: 4 MiB of letters; the query's account.
 *   <li>{@code Hints}: the node's memory for paths.
 *   <li>{@code Mapper.waiting}: 8 MiB; further frames are dropped.
 *   <li>{@code Mapper.candidates}, {@code settlesAt}, {@code withNews}: one for each 4 kB of the
 *       memory for paths, or 1,024 if that is more.
 *   <li>A {@code Candidate}, {@code TailCalls}: 16 callers, 64 callees and a path of 256.
 *   <li>{@code CallReader.unlogged}: one for each peer here, caller and relation, for 10 s.
 *   <li>{@code RecentVisits}, {@code MappingOutbox}: 65,536 slots; 64 KiB for each node.
 *   <li>{@code ProbeQueue}: one probe for each kB of the memory for paths, from 1,024 to 131,072.
 *   <li>{@code ProbeRounds}: one page of keys, and 4,096 written ones, for each peer here.
 * </ul>
 */
package org.peerlog.datalog.engine.path;
