package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.REVOKED;
import static org.peerlog.supply.gate.StandardTables.SITE_CERTIFICATE;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.feed.Spelling;

/** The parts whose certificates or revocations a write may change. A part may come many times. */
final class TouchedParts {
  private final Proposal write;
  private @Nullable RowSorter besideRevoked;

  TouchedParts(Proposal write) {
    this.write = write;
  }

  private List<AuditInputs.Input> inputs() {
    return AuditInputs.of(write.after.rules()).all();
  }

  boolean isEmpty() {
    return !write.changesRules()
        && inputs().stream().noneMatch(input -> write.staged.changes(input.relation()));
  }

  /** As when a site certificate changes. */
  boolean isEveryPart() {
    return write.changesRules()
        || inputs().stream()
            .anyMatch(
                input ->
                    input.column() == AuditInputs.ANY_PART
                        && write.staged.changes(input.relation()));
  }

  /** Those that an added or removed row names. */
  private void forEachNamed(Consumer<Value> action) {
    forEachAdded(action);
    forEachIn(write.staged::removed, action);
  }

  void forEachAdded(Consumer<Value> action) {
    forEachIn(write.staged::added, action);
  }

  /** Whether more than revocations may change. */
  boolean mayChangeCertificates() {
    return write.changesRules()
        || inputs().stream()
            .map(AuditInputs.Input::relation)
            .anyMatch(name -> !name.equals(REVOKED) && write.staged.changes(name));
  }

  /** All that could have a certificate after the write. */
  void forEachKnown(Consumer<Value> action) {
    boolean mayVouch = write.after.all(SITE_CERTIFICATE).next() && write.after.all(OUTSIDE).next();
    Set<String> leftOut = mayVouch ? Set.of(REVOKED) : Set.of(REVOKED, BOM);
    forEachIn(name -> leftOut.contains(name) ? RowCursor.empty() : write.after.all(name), action);
  }

  private void forEachIn(Function<String, RowCursor> rowsOf, Consumer<Value> action) {
    for (AuditInputs.Input input : inputs()) {
      if (input.column() != AuditInputs.ANY_PART) {
        for (RowCursor rows = rowsOf.apply(input.relation()); rows.next(); ) {
          action.accept(rows.row()[input.column()]);
        }
      }
    }
  }

  /**
   * The rows (revoked part, touched part) in which the two are one name, or look alike. The
   * revocation is there before the write, or after it.
   */
  RowCursor besideRevoked() {
    if (besideRevoked == null) {
      besideRevoked = besideRevoked(isEveryPart());
    }
    return besideRevoked.sorted();
  }

  RowSorter besideRevoked(boolean isEveryPart) {
    var revoked = LookAlikes.bySkeleton(write.staged);
    Consumer<Consumer<Value>> parts = isEveryPart ? this::forEachKnown : this::forEachNamed;
    forEachRevoked(parts, part -> revoked.add(part, null));
    if (!revoked.isEmpty()) {
      if (isEveryPart) {
        forEachRevoked(parts, revoked::offer);
      }
      parts.accept(revoked::offer);
    }
    return revoked.pairs(TouchedParts::mayBeOne);
  }

  private void forEachRevoked(Consumer<Consumer<Value>> parts, Consumer<Value> action) {
    write.after.forEach(REVOKED, parts, row -> action.accept(row[0]));
    if (write.changesRules() || write.before.hasRules(REVOKED)) {
      write.before.forEach(REVOKED, parts, row -> action.accept(row[0]));
    }
    for (RowCursor gone = write.staged.removed(REVOKED); gone.next(); ) {
      action.accept(gone.row()[0]);
    }
  }

  /** Of two names with one skeleton. */
  static boolean mayBeOne(String one, String other) {
    return one.equals(other) || !Spelling.differInZerosBothWays(one, other);
  }
}
