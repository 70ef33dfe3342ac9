package org.peerlog.datalog.engine.path;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.LongSupplier;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/** Reads and makes hints and letters, as a member that knows the protocol could. */
public final class PathForgeries {
  private PathForgeries() {}

  public static Hints hints(PathSettings settings, long seed, LongSupplier wallMillis) {
    return new Hints(settings, new ByteWriter(8).putLong(seed).toArray(), wallMillis);
  }

  /** With a ticket that opens nothing. */
  public static Row hint(int period, List<SubgoalId> path) {
    var out = new Ticket(0, 0, 0).writeTo(new ByteWriter(64).putVarint(period));
    return SubgoalId.writeAll(path, out).asRow();
  }

  public static byte[] checks(long site, int period, List<SubgoalId> links) {
    return new PathLetter.Checks(site, period, links).encode();
  }

  /** None if the letter has replies. */
  public static List<SubgoalId> checkedBy(byte[] letter) {
    return PathLetter.decode(letter) instanceof PathLetter.Checks checks
        ? checks.links()
        : List.of();
  }

  /** The proof that a holder of the link's key can make. */
  public static long proof(Link link, long attempt, int node, long site, int period) {
    return ticket(link, new Tickets.Scope(attempt, node, site & ~ReturnAddress.MAX_INBOX, period))
        .proof();
  }

  /**
   * Replies to those checks, made with the true keys of the known links. Each says that its link
   * calls all the others.
   */
  public static byte[] replies(
      byte[] letter, long attempt, int asker, List<Link> known, List<Link> called) {
    var checks = (PathLetter.Checks) requireNonNull(PathLetter.decode(letter));
    var scope =
        new Tickets.Scope(
            attempt, asker, checks.site() & ~ReturnAddress.MAX_INBOX, checks.period());
    List<Tickets.Successor> successors =
        called.stream()
            .limit(TailCalls.MOST)
            .map(link -> new Tickets.Successor(link.name(), ticket(link, scope)))
            .toList();
    List<PathLetter.Reply> replies =
        known.stream()
            .filter(link -> checks.links().contains(link.name()))
            .map(
                link ->
                    new PathLetter.Reply(
                        link.name(),
                        new Tickets().lock(ticket(link, scope), 0, successors, successors.size())))
            .toList();
    return new PathLetter.Replies(0, checks.period(), replies).encode();
  }

  /** The same for one check of a visit, whose link is said to have that binding. */
  public static VisitReply.Checked reply(
      Visit.Check check, long attempt, Link link, Row binding, List<Link> called) {
    var scope = Tickets.Scope.ofVisits(attempt, check.period());
    List<Tickets.Successor> successors =
        called.stream()
            .limit(TailCalls.MOST)
            .map(next -> new Tickets.Successor(next.name(), ticket(next, scope)))
            .toList();
    var open = new Tickets.OpenLink(successors, binding, null);
    byte[] locked = new Tickets().lock(ticket(link, scope), 0, open, successors.size());
    return new VisitReply.Checked(check, requireNonNull(locked));
  }

  private static Ticket ticket(Link link, Tickets.Scope scope) {
    return new Tickets().issue(link.key(), scope).ofCall();
  }
}
