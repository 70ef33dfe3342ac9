package org.peerlog.supply.gate;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.REVOKED;
import static org.peerlog.supply.gate.StandardTables.SITE_CERTIFICATE;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.feed.NearPrefixes;
import org.peerlog.supply.feed.Spelling;

/** The parts whose certificates or revocations a write may change. A part may come many times. */
final class TouchedParts {
  private final Proposal write;
  private @Nullable RowSorter besideRevoked;
  private Set<String> readForIt = Set.of();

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
  void searchKnown(Predicate<String> mayBegin, Consumer<Value> action) {
    boolean mayVouch = write.after.hasRows(SITE_CERTIFICATE) && write.after.hasRows(OUTSIDE);
    Set<String> leftOut = mayVouch ? Set.of(REVOKED) : Set.of(REVOKED, BOM);
    for (AuditInputs.Input input : inputs()) {
      if (input.column() != AuditInputs.ANY_PART && !leftOut.contains(input.relation())) {
        write.after.names(input.relation(), input.column()).search(mayBegin, action);
      }
    }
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
      readForIt = write.staged.readsOf(() -> besideRevoked = besideRevoked(isEveryPart()));
    }
    write.staged.noteReads(readForIt);
    return requireNonNull(besideRevoked).sorted();
  }

  RowSorter besideRevoked(boolean isEveryPart) {
    var revoked = LookAlikes.bySkeleton(write.staged);
    if (isEveryPart) {
      Consumer<Consumer<Value>> known = action -> searchKnown(_ -> true, action);
      searchRevoked(_ -> true, known, part -> revoked.add(part, null));
      revoked.offer((mayBegin, action) -> searchRevoked(mayBegin, known, action));
      revoked.offer(this::searchKnown);
    } else if (write.after.hasRules(REVOKED) || hasStoredRevocations()) {
      var named = new NearPrefixes();
      forEachNamed(part -> named.addSpellings(part.toString()));
      searchRevoked(named::mayBegin, this::forEachNamed, part -> revoked.add(part, null));
      revoked.offer((_, action) -> forEachNamed(action));
    }
    return revoked.pairs(TouchedParts::mayBeOne);
  }

  private boolean hasStoredRevocations() {
    return write.staged.changes(REVOKED) || write.before.hasRows(REVOKED);
  }

  private void searchRevoked(
      Predicate<String> mayBegin, Consumer<Consumer<Value>> parts, Consumer<Value> action) {
    boolean mayDiffer = write.changesRules() || write.before.hasRules(REVOKED);
    for (PeerState peer : mayDiffer ? List.of(write.after, write.before) : List.of(write.after)) {
      if (peer.hasRules(REVOKED)) {
        peer.forEach(REVOKED, parts, row -> action.accept(row[0]));
      } else {
        peer.names(REVOKED, 0).search(mayBegin, action);
      }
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
