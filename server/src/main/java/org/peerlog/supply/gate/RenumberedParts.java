package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.REVOKED;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.SectionOptions;

/**
 * The buyer's numbers that an upload's table of parts turns into their makers'. Audits follow the
 * maker's number, so they miss a bill or a revocation that keeps the buyer's.
 */
final class RenumberedParts {
  private final Proposal write;
  private final KeyGroups pairs;

  RenumberedParts(Proposal write) {
    this.write = write;
    pairs = pairsOf(write);
  }

  /** By the buyer's number. */
  static KeyGroups pairsOf(Proposal write) {
    RowSorter all = write.staged.newSorter();
    forEachPair(write, (buyers, makers) -> all.add(new Value[] {buyers, makers}, null));
    return new KeyGroups(all.sorted());
  }

  static void forEachPair(Proposal write, BiConsumer<Value, Value> action) {
    for (Section section : write.request.sections()) {
      String[] names =
          section.options().getOrDefault(SectionOptions.RENUMBERED, "").split("\t", -1);
      for (int i = 1; i < names.length; i += 2) {
        action.accept(Value.of(names[i - 1]), Value.of(names[i]));
      }
    }
  }

  /**
   * A line of another assembly that buys the part under its maker's number.
   *
   * @param key the sort key of the buyer's number. They must come in rising order
   */
  @Nullable StagedRow purchaseOf(byte[] key) {
    for (StagedRow pair : pairs.take(key)) {
      if (write.after.find(
              BOM,
              1,
              pair.row()[1],
              line ->
                  !line.row()[2].equals(write.request.self())
                      && !line.row()[0].equals(pair.row()[0]))
          instanceof StagedRow line) {
        return line;
      }
    }
    return null;
  }

  /** Whichever comes second: the revocation, or the renumbering of a non-member's part. */
  void refuseMissedRevocations(LoadNotes notes) {
    for (var revoked = new KeyGroups(write.after.all(REVOKED));
        pairs.hasNext() && revoked.hasNext(); ) {
      StagedRow line = purchaseOf(revoked.key());
      Value part = revoked.takeFirst().row()[0];
      if (line != null && !write.after.isInUse(part) && isNewMiss(part, line.row()[1])) {
        var ofRevocation = write.originOf(part, REVOKED);
        notes.problem(
            ofRevocation == null ? line.origin() : ofRevocation,
            ("the revocation of %s ends nothing, since your bills have that part as \"%s\". Only a"
                 + " member can revoke its own part. For a non-member's, name the supplier in the"
                 + " table of parts, and sync the revocations with the bills")
                .formatted(
                    write.quote(part, ofRevocation), write.quote(line.row()[1], line.origin())));
      }
    }
  }

  private boolean isNewMiss(Value part, Value number) {
    boolean isNewlyRevoked = write.originOf(part, REVOKED) != null;
    if (!write.after.usesOwn(number)) {
      return isNewlyRevoked && !write.before.isInUse(part);
    }
    boolean isNewlyRenumbered = write.before.isInUse(part) || !write.before.usesOwn(number);
    return (isNewlyRevoked || isNewlyRenumbered) && !write.after.has(REVOKED, number);
  }
}
