package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.COMING_LINE;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;

/**
 * Refuses lines inside a part that is bought from a member. Audits ask that member what is in the
 * part, so they would pass without those lines. Nothing need be new: stored lines are judged
 * whenever a write gives the bill or the purchase again, since the supplier may have joined since.
 *
 * <p>Two members may use one number. The bill is taken for the peer's own part of that number if
 * another of its bills uses that part, if it is in {@code product}, or if it is listed and contains
 * the member's part. A row in {@code part} or a certificate is no such sign, since buyers keep
 * those for what they buy too.
 */
final class BoughtPartCheck implements GateCheck {
  @Override
  public Check name() {
    return Check.ASSEMBLIES;
  }

  @Override
  public List<String> tables() {
    return List.of(BOM, PART, PRODUCT);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    var numbers = new KeyGroups(concernedNumbers(write));
    if (!numbers.hasNext()) {
      return;
    }
    var bills = new KeyGroups(write.after.all(BOM));
    var products = new KeyGroups(write.after.all(PRODUCT));
    var coming = new KeyGroups(write.addedComingLines());
    var renumbered = new RenumberedParts(write);
    while (numbers.hasNext()) {
      byte[] key = numbers.key();
      StagedRow number = numbers.takeFirst();
      boolean isBillGiven = ((Int) number.row()[1]).value() % 2 == 0;
      if ((isBillGiven || bills.has(key) || coming.has(key)) && !products.has(key)) {
        Value assembly = number.row()[0];
        StagedRow named =
            write.after.find(BOM, 1, assembly, line -> !line.row()[0].equals(assembly));
        if ((named == null ? renumbered.purchaseOf(key) : named) instanceof StagedRow use) {
          checkBill(write, assembly, number.origin(), use, notes);
        }
      }
    }
  }

  /**
   * The numbers whose bill or purchase the write gives, or of which it removes a sign that they are
   * the peer's own. A number's first row has the origin that a refusal should name. Its second
   * column is a rank, which is even if the write gives the bill.
   */
  private static RowCursor concernedNumbers(Proposal write) {
    RowSorter numbers = write.staged.newSorter();
    int rank = 0;
    for (RowCursor lines :
        List.of(write.staged.added(BOM), write.staged.given(BOM), write.addedComingLines())) {
      Value ofBill = Value.of(rank++);
      Value ofPurchase = Value.of(rank++);
      for (Value assembly = null; lines.next(); ) {
        Value[] line = lines.row();
        if (!line[0].equals(assembly)) {
          assembly = line[0];
          numbers.add(new Value[] {assembly, ofBill}, lines.origin());
        }
        if (write.request.isAnotherMember(line[2])) {
          numbers.add(new Value[] {line[1], ofPurchase}, lines.origin());
        }
      }
    }
    for (String relation : List.of(BOM, PART, PRODUCT)) {
      for (RowCursor rows = write.staged.removed(relation); rows.next(); ) {
        numbers.add(
            new Value[] {rows.row()[relation.equals(BOM) ? 1 : 0], Value.of(rank + 1)}, null);
      }
    }
    return numbers.sorted();
  }

  private static void checkBill(
      Proposal write, Value number, @Nullable Origin origin, StagedRow use, LoadNotes notes) {
    PeerState after = write.after;
    Predicate<Value[]> isBought = line -> write.request.isAnotherMember(line[2]);
    if (!isBought.test(use.row())
        || (!after.has(BOM, number) && after.has(COMING_LINE, 1, number, isBought.negate()))
        || after.usesOwn(number)
        || after.has(PRODUCT, number)
        || (after.has(PART, number)
            && after.has(BOM, 1, number, isBought.and(line -> line[0].equals(number))))) {
      return;
    }
    notes.problem(
        origin,
        ("assembly \"%1$s\" is bought from %2$s, so audits ask that member what is in it, and never"
                + " read its lines here. If %2$s puts them in, delete them. If you add them, name"
                + " %3$s as the supplier where you use it, list it in part.csv, and give it the"
                + " line %1$s,%1$s,%2$s,1. If you make and sell another part of that number, list"
                + " it in product.csv, with all your other products")
            .formatted(
                write.quote(number, origin),
                write.quote(use.row()[2], use.origin()),
                write.request.self()));
  }
}
