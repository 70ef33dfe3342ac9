package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;
import static org.peerlog.supply.gate.StandardTables.REVOKED;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.feed.SectionOptions;

/**
 * Refuses files whose table of parts may move a revoked part to another number, unless the upload
 * gives its revocation too. The stored one was numbered by an earlier table, of which nothing is
 * kept, so a part that is renumbered can't be told from one that is replaced.
 *
 * <p>A <i>place</i> of a number is an assembly that holds it, its having a bill, or its row in a
 * list.
 */
final class LeftBehindRevocationCheck implements GateCheck {
  private static final int ASSEMBLY_AND_PART = 2;

  @Override
  public Check name() {
    return Check.REVOCATIONS;
  }

  @Override
  public List<String> tables() {
    return List.of(BOM, PART, PRODUCT, REVOKED);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (write.request.sections().stream()
            .noneMatch(section -> section.options().containsKey(SectionOptions.RENUMBERED))
        || !write.after.hasRows(REVOKED)) {
      return;
    }
    RowSorter gaining = withPlacesIn(write, write.staged::added, write.before);
    var losing = new KeyGroups(withPlacesIn(write, write.staged::removed, write.after).sorted());
    Value anyGaining = firstUnrevoked(write, gaining.sorted());
    var given = new KeyGroups(write.staged.given(REVOKED));
    KeyGroups pairs = RenumberedParts.pairsOf(write);
    for (var revoked = new KeyGroups(write.after.all(REVOKED));
        anyGaining != null && revoked.hasNext(); ) {
      byte[] key = revoked.key();
      Value part = revoked.takeFirst().row()[0];
      Value successor =
          pairs.take(key).stream()
              .map(pair -> pair.row()[1])
              .filter(number -> gaining.sorted().finds(new Value[] {number}))
              .filter(number -> !write.after.has(REVOKED, number))
              .findFirst()
              .orElse(losing.has(key) ? anyGaining : null);
      if (successor != null && !given.has(key)) {
        notes.problem(
            write.request.firstSectionOf(BOM),
            ("the revocation of %s ends nothing if the table of parts now gives that part another"
                    + " number, such as \"%s\"; sync the revocations with the bills and parts")
                .formatted(write.quote(part), write.quote(successor)));
      }
    }
  }

  /** The numbers to which some rows give a place that they lack in another state. */
  private static RowSorter withPlacesIn(
      Proposal write, Function<String, RowCursor> rowsOf, PeerState other) {
    RowSorter numbers = write.staged.newSorter();
    var bills = new KeyGroups(other.all(BOM));
    var uses = new KeyGroups(other.all(BOM), ASSEMBLY_AND_PART);
    for (String list : List.of(PART, PRODUCT)) {
      for (RowCursor rows = rowsOf.apply(list); rows.next(); ) {
        numbers.add(new Value[] {rows.row()[0]}, null);
      }
    }
    for (RowCursor lines = rowsOf.apply(BOM); lines.next(); ) {
      Value[] line = lines.row();
      if (!write.request.isAnotherMember(line[2]) && !uses.has(lines.sortKey(ASSEMBLY_AND_PART))) {
        numbers.add(new Value[] {line[1]}, null);
      }
      if (!bills.has(lines.sortKey(1))) {
        numbers.add(new Value[] {line[0]}, null);
      }
    }
    return numbers;
  }

  private static @Nullable Value firstUnrevoked(Proposal write, RowCursor numbers) {
    while (numbers.next()) {
      if (!write.after.has(REVOKED, numbers.row()[0])) {
        return numbers.row()[0];
      }
    }
    return null;
  }
}
