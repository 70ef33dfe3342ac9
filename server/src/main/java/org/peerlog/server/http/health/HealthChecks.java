package org.peerlog.server.http.health;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.transport.LinkState;
import org.peerlog.peer.access.Role;
import org.peerlog.peer.access.Token;
import org.peerlog.peer.replication.Status;

/** The thresholds and the advice. The alert rules in packaging/monitoring have the same ones. */
final class HealthChecks {
  /** A renewal needs the administrator. */
  private static final Duration CERTIFICATE_NOTICE = Duration.ofDays(30);

  /** For what a member renews by itself. ACME clients renew 30 days ahead. */
  private static final Duration SHORT_NOTICE = Duration.ofDays(14);

  private static final long AMPLE_FREE_BYTES = 10L << 30;
  private static final int MOST_TOKENS_NAMED = 20;

  private HealthChecks() {}

  /**
   * @param hasTokens whether the copy knows which of its peer's tokens are current
   */
  static Optional<Problem> ofCopy(String node, Status status, boolean hasTokens) {
    String copy = "the copy on " + node;
    String why = status.reason().isEmpty() ? "" : ": " + status.reason();
    return switch (status.state()) {
      case CONFLICT ->
          problem(
              "conflict",
              copy + " is in conflict, and answers nothing" + why,
              "Keep both copies' folders, and follow \"When a copy fails\" in docs/runbook.md.");
      case STOPPED ->
          problem(
              "stopped",
              copy + " has stopped" + why,
              "Mend the disk, and restart the node. See \"When a copy fails\" in docs/runbook.md.");
      case WAITING_FOR_PARTNER ->
          problem(
              "waiting_for_partner",
              copy + " is waiting, and answers no queries" + why,
              "Do what that reason asks, if it names a disk or a command. Otherwise start the"
                  + " peer's other nodes, or mend the links to them.");
      case CATCHING_UP ->
          problem("catching_up", copy + " is catching up" + why, "Wait, and ask again.");
      case SERVING -> {
        if (!status.paired() && status.isSkippable()) {
          yield problem(
              "replica_behind",
              copy + " is out of step with the primary" + why,
              "Start the primary, or mend the link between the two.");
        }
        if (!status.paired()) {
          yield problem(
              "no_writes",
              copy + " answers queries, but the peer takes no writes" + why,
              "Bring the other copy back soon, since the peer is one disk from losing data.");
        }
        yield hasTokens
            ? Optional.empty()
            : problem(
                "catching_up",
                copy + " is waiting for the peer's tokens",
                "Wait. If it lasts, the refusal of a query there says for which node it waits.");
      }
    };
  }

  static Optional<Problem> ofLostWrites(Status status) {
    return status.lostWrites().isEmpty()
        ? Optional.empty()
        : problem(
            "lost_writes",
            status.lostWrites(),
            "Do what that asks. If writes are given up, send them again.");
  }

  /** With three copies, a peer takes writes while one replica is out. */
  static List<Problem> ofReplicas(Status status, Directory directory) {
    var problems = new ArrayList<Problem>();
    for (Status.OtherCopy other : status.others()) {
      if (status.paired()
          && !other.paired()
          && directory.node(other.node()) instanceof NodeAddress node) {
        problems.add(
            new Problem(
                "replica_behind",
                "the replica on %s is out of step, and lacks %,d versions: %s"
                    .formatted(node.name(), other.versionsBehind(), other.reason()),
                "Bring it back. Writes go on, but stop if one more copy fails."));
      }
    }
    return problems;
  }

  private static Optional<Problem> ofMembership(String node, MachineState.Membership membership) {
    return switch (membership) {
      case CURRENT -> Optional.empty();
      case OLD_CERTIFICATE ->
          problem(
              "old_certificate",
              "the certificate of " + node + " is by a former key of the authority's",
              "Install its new one from the administrator, with `peerlog member install`. No member"
                  + " links to it once that key is retired.");
      case REFUSES_DIRECTORY ->
          problem(
              "directory_refused",
              node + " has refused a later directory, so members that have it can't link to it",
              "Its log says why. If an owner really has a new key, delete that peer's line from the"
                  + " node's owners.txt. Otherwise ask the administrator.");
      case REMOVED ->
          problem(
              "removed",
              node + " is not in the directory, so no member links to it",
              "Ask the administrator.");
    };
  }

  /**
   * A failed link does not say which end is at fault, so the others are weighed.
   *
   * @param links to the nodes that hold only other members' peers
   */
  static Optional<Problem> ofLinks(String node, List<LinkState> links) {
    int up = Collections.frequency(links, LinkState.UP);
    int refused = Collections.frequency(links, LinkState.REFUSED);
    boolean isAlone = up == 0 && !links.isEmpty() && !links.contains(LinkState.UNTRIED);
    return isAlone || refused > up
        ? problem(
            "cut_off",
            "%s has links to %d of the other members' %d nodes, and %d are refused"
                .formatted(node, up, links.size(), refused),
            "See its log, and \"When a link does not come up\" in docs/runbook.md. After a long"
                + " absence, install the administrator's latest certificate and directory.")
        : Optional.empty();
  }

  static List<Problem> ofMachine(String node, MachineState machine, Instant now) {
    var problems = new ArrayList<Problem>();
    ofMembership(node, machine.membership()).ifPresent(problems::add);
    if (machine.freeBytes() < Math.min(machine.diskBytes() / 10, AMPLE_FREE_BYTES)) {
      problems.add(
          new Problem(
              "disk_nearly_full",
              "the disk of %s is nearly full: %,d of %,d MiB are free"
                  .formatted(node, machine.freeBytes() >> 20, machine.diskBytes() >> 20),
              "Free some space, or enlarge the disk. A copy stops when it is full."));
    } else if (machine.freeBytes() < machine.neededBytes()) {
      problems.add(
          new Problem(
              "disk_nearly_full",
              "the disk of %s has no room to rewrite its largest store: %,d MiB are free, of %,d needed"
                  .formatted(
                      node,
                      machine.freeBytes() >> 20,
                      Math.ceilDiv(machine.neededBytes(), 1 << 20)),
              "Free some space, or enlarge the disk. Until then expired and forgotten versions stay"
                  + " on the disk, though no query can read them."));
    }
    if (machine.certificateExpiry().isBefore(now.plus(CERTIFICATE_NOTICE))) {
      problems.add(
          new Problem(
              "certificate_expiring",
              "the certificate of " + node + expiry(machine.certificateExpiry(), now),
              "Run `peerlog member request` on its folder, and send the request to the"
                  + " administrator. No member talks to a node whose certificate has expired."));
    }
    if (machine.consoleExpiry() instanceof Instant end && end.isBefore(now.plus(SHORT_NOTICE))) {
      problems.add(
          new Problem(
              "console_certificate_expiring",
              "the console's certificate on " + node + expiry(end, now),
              "Renew the file that console.certificate names. The node reads it by itself."));
    }
    return problems;
  }

  /**
   * Those whose end is near, before or after it. A token has been replaced if one of the same name
   * and role outlasts it.
   */
  static List<Problem> ofTokens(List<Token> tokens, Instant now) {
    record Holder(String name, Role role) {}
    var lastExpiry = new HashMap<Holder, Long>();
    long lately = now.minus(SHORT_NOTICE).toEpochMilli();
    List<Token> recent = tokens.stream().filter(token -> token.isLive(lately)).toList();
    recent.forEach(
        t -> lastExpiry.merge(new Holder(t.name(), t.role()), t.expiresAtMillis(), Math::max));
    long soon = now.plus(SHORT_NOTICE).toEpochMilli();
    return recent.stream()
        .filter(token -> lastExpiry.getOrDefault(new Holder(token.name(), token.role()), 0L) < soon)
        .limit(MOST_TOKENS_NAMED)
        .map(
            token ->
                new Problem(
                    "token_expiring",
                    "the %s token of %s".formatted(token.role().code(), token.name())
                        + expiry(Instant.ofEpochMilli(token.expiresAtMillis()), now),
                    "Make another of that name and role with `peerlog token create`, or end it with"
                        + " `peerlog token revoke %s`.".formatted(token.id())))
        .toList();
  }

  /** The primary does not take a replica's word for a revocation. */
  static List<Problem> ofRevocations(List<Token> revokedOnlyAtReplica) {
    return revokedOnlyAtReplica.stream()
        .limit(MOST_TOKENS_NAMED)
        .map(
            token ->
                new Problem(
                    "revocation_unfinished",
                    "the %s token of %s is revoked at a replica, but the primary may still take it"
                        .formatted(token.role().code(), token.name()),
                    "Run `peerlog token revoke %s` again.".formatted(token.id())))
        .toList();
  }

  private static String expiry(Instant end, Instant now) {
    return (end.isAfter(now) ? " expires at " : " expired at ")
        + end.truncatedTo(ChronoUnit.SECONDS);
  }

  private static Optional<Problem> problem(String code, String message, String action) {
    return Optional.of(new Problem(code, message, action));
  }
}
