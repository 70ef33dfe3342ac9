/**
 * Verified paths, which let a query cross a long chain of tail calls in a few round trips. See
 * journal/verified-paths.md.
 *
 * <p>A subgoal on such a chain is a {@link org.peerlog.engine.path.Link}, and its <i>path</i> lists
 * the links that lay beyond it when it was last mapped. A node keeps its links in {@link
 * org.peerlog.engine.path.Hints}. A query uses them in three steps:
 *
 * <ol>
 *   <li><b>Hint.</b> A call reaches a link, whose site sends the path to the call's return address,
 *       and so to the origin. {@code SitePaths} is a site's side of all three steps.
 *   <li><b>Check.</b> The origin's {@code PathChecks} asks all the links on the path at once which
 *       links they call in this query's snapshot.
 *   <li><b>Start.</b> The site of the return address calls, all at once, those that the replies
 *       show to be reachable.
 * </ol>
 *
 * <p>So a query only makes sooner some calls that it would have made anyway, whatever a path says.
 *
 * <p>The {@code Walker} learns the paths in idle time. A {@code Sweep} tells it where to begin
 * walks, and once a walk or a query has gone deep, each {@code Candidate} on the chain works out
 * its path. A chain that may be only partly known is mapped again: see {@code Link.backoff}.
 */
package org.peerlog.engine.path;
