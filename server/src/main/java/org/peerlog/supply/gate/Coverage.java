package org.peerlog.supply.gate;

import static java.util.stream.Collectors.toCollection;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.REVOKED;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.LocalQueries.Answers;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.Spelling;

/**
 * A part's certificates and revocations, as a peer's own rules give them. What a revocation ends is
 * found by asking the rules with it and without it, so nothing here restates them.
 */
final class Coverage {
  static final String CERTIFICATE_OF = "certificate_of";
  static final String VOUCHED_FOR = "vouched_for";
  static final String ACCEPTED = "accepted";

  /** In place of a non-member's name. */
  static final Value OURS = Value.of("");

  /** The first day of a certificate that gives none. */
  static final Value UNDATED = Date.of(LocalDate.of(1, 1, 1));

  record Certificate(Value holder, Value standard, Value from, Value until) {
    static Certificate ofRegister(Value[] row) {
      return new Certificate(
          OURS, row[1], row.length > 3 && row[3] instanceof Date ? row[3] : UNDATED, row[2]);
    }

    boolean lastsTo(Value day) {
      return until.compareTo(day) >= 0;
    }

    boolean holdsOn(Value day) {
      return from.compareTo(day) <= 0 && lastsTo(day);
    }

    /** Whether the revocation is to its standard, in any spelling, and falls in its time. */
    boolean isNamedBy(Revocation revocation) {
      return holdsOn(revocation.day) && mayBeTo(revocation.standard);
    }

    boolean mayBeTo(Value other) {
      return Spelling.mayBeOneStandard(standard.toString(), other.toString());
    }
  }

  record Revocation(Value part, Value standard, Value day) {
    static Revocation of(Value[] row) {
      return new Revocation(row[0], row[1], row[2]);
    }
  }

  final Value part;
  final Set<Revocation> revocations;

  /** As audits see them: a revoked one ends early, or is missing. */
  final Set<Certificate> held;

  private final PeerState peer;
  private @Nullable Set<Certificate> granted;
  private boolean asksOthers;

  Coverage(PeerState peer, Value part) {
    this.peer = peer;
    this.part = part;
    revocations = revocationsOf(peer, part);
    held = heldIn(peer.facts());
  }

  /** Stored or derived. The set is the caller's own. */
  static Set<Revocation> revocationsOf(PeerState peer, Value part) {
    return peer.ask(peer.facts(), REVOKED, 0, part).rows().stream()
        .map(Revocation::of)
        .collect(toCollection(LinkedHashSet::new));
  }

  /** Whether another peer may give further certificates. */
  boolean asksOthers() {
    return asksOthers;
  }

  /** As they would be with no stored revocation. */
  Set<Certificate> granted() {
    if (granted == null) {
      granted = heldIn(withOnly(List.of()));
    }
    return granted;
  }

  /** The part's rows of {@code certificate}, stored or derived, under some facts. */
  static Set<Certificate> registered(PeerState peer, Snapshot facts, Value part) {
    return peer.ask(facts, StandardTables.CERTIFICATE, 0, part).rows().stream()
        .map(Certificate::ofRegister)
        .collect(toCollection(LinkedHashSet::new));
  }

  Set<Certificate> registered() {
    return registered(peer, peer.facts(), part);
  }

  /** Those of {@link #granted} that this one would end by itself. */
  Set<Certificate> endedBy(Revocation revocation) {
    return without(granted(), heldIn(withOnly(List.of(revocation))));
  }

  /** Those of {@link #held} that these further revocations would end. */
  Set<Certificate> wouldEnd(List<Revocation> more) {
    return without(held, heldIn(new SupposedFacts(peer.facts(), REVOKED, _ -> true, rowsOf(more))));
  }

  /** Whether an audit that asks this peer about the part could find it certified, now or later. */
  boolean isKnown() {
    return !granted().isEmpty() || peer.has(PART, part) || peer.usesOwn(part);
  }

  boolean isInUse() {
    return peer.isInUse(part);
  }

  static <T> Set<T> without(Set<T> all, Set<T> some) {
    Set<T> rest = new LinkedHashSet<>(all);
    rest.removeAll(some);
    return rest;
  }

  private Snapshot withOnly(List<Revocation> some) {
    return new SupposedFacts(peer.facts(), REVOKED, row -> !row[0].equals(part), rowsOf(some));
  }

  /** A column that a member has added is as in the part's first revocation, or else blank. */
  private List<Value[]> rowsOf(List<Revocation> some) {
    int width = peer.rules().relation(REVOKED) instanceof Relation known ? known.arity() : 0;
    StagedRow like = width > 3 ? peer.find(REVOKED, 0, part, _ -> true) : null;
    List<Value[]> rows = new ArrayList<>();
    for (Revocation each : some) {
      Value[] start = {each.part, each.standard, each.day};
      var row = new Value[width];
      Arrays.setAll(row, i -> i < start.length ? start[i] : like == null ? OURS : like.row()[i]);
      rows.add(row);
    }
    return rows;
  }

  private Set<Certificate> heldIn(Snapshot facts) {
    Set<Certificate> all = new LinkedHashSet<>();
    Answers own = peer.ask(facts, CERTIFICATE_OF, 0, part);
    own.rows().forEach(row -> all.add(new Certificate(OURS, row[1], row[2], row[3])));
    Answers bought = peer.ask(facts, VOUCHED_FOR, 0, part);
    bought.rows().forEach(row -> all.add(new Certificate(row[1], row[2], row[3], row[4])));
    asksOthers |= own.asksOthers() || bought.asksOthers();
    return all;
  }
}
