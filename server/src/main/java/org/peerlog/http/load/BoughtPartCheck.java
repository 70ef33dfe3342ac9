package org.peerlog.http.load;

import static org.peerlog.http.load.StandardTables.BOM;
import static org.peerlog.http.load.StandardTables.PART;
import static org.peerlog.http.load.StandardTables.PRODUCT;

import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.Origin;
import org.peerlog.store.load.RowCursor;
import org.peerlog.store.load.RowSorter;
import org.peerlog.value.Value;

/**
 * Refuses lines inside a part that is bought from a member. Audits ask that member what is in the
 * part, so they would pass without those lines. Nothing need be new: stored lines are judged
 * whenever a load gives the bill or the purchase again, since the supplier may have joined since.
 *
 * <p>Two members may use one number. The bill is taken for the peer's own part of that number if
 * another of its bills uses that part, if it is in {@code product}, or if it is listed and contains
 * the member's part. A row in {@code part} or a certificate is no such sign, since buyers keep
 * those for what they buy too.
 */
final class BoughtPartCheck implements LoadCheck {
  private static final int FILTER_BITS = 1 << 25;

  /** A load that concerns more numbers than this reads all the bills instead. */
  private static final int MOST_LOOKUPS = 2_000;

  /** What a sorted tuple says of its number: (number, role, supplier or column). */
  private static final Value HAS_LINE = Value.of("has a line");

  private static final Value GIVEN = Value.of("in a line of this load");
  private static final Value BOUGHT = Value.of("bought");
  private static final Value RESOLD = Value.of("resold");
  private static final Value USED = Value.of("used, and ours");

  @Override
  public Check name() {
    return Check.ASSEMBLIES;
  }

  @Override
  public void check(LoadRequest request, Comparison staged, LoadNotes notes) {
    var tables = new StandardTables(staged.before());
    if (!request.skips(name()) && tables.areStandard()) {
      new Run(request, staged, tables, notes).checkAll();
    }
  }

  /** What the bills say of one number. */
  private static final class Uses {
    final Value number;
    final byte[] key;
    boolean hasBill;
    boolean isUsed;
    boolean isResold;
    @Nullable Value member;
    @Nullable Origin newLine;
    @Nullable Origin newPurchase;
    @Nullable Origin givenLine;

    Uses(Value number, byte[] key) {
      this.number = number;
      this.key = key;
    }
  }

  private record Run(
      LoadRequest request, Comparison staged, StandardTables tables, LoadNotes notes) {
    void checkAll() {
      BitSet suspects = suspects();
      if (suspects.isEmpty()) {
        return;
      }
      var parts = new KeyGroups(staged.after(PART));
      var products = new KeyGroups(tables.productsAfter(staged));
      RowCursor sorted = rolesOf(suspects);
      for (boolean hasRow = sorted.next(); hasRow; ) {
        var uses = new Uses(sorted.row()[0], sorted.sortKey(1));
        for (; hasRow && sorted.row()[0].equals(uses.number); hasRow = sorted.next()) {
          note(uses, sorted);
        }
        Origin cause = uses.newLine != null ? uses.newLine : uses.newPurchase;
        boolean isOurs = uses.isUsed || !products.take(uses.key).isEmpty();
        if (!uses.hasBill || uses.member == null || isOurs) {
          continue;
        }
        if (!uses.isResold || parts.take(uses.key).isEmpty()) {
          notes.problem(cause != null ? cause : uses.givenLine, neverRead(uses, request.self()));
        }
      }
    }

    /** A Bloom filter of the numbers that this load may leave both bought and with a bill. */
    private BitSet suspects() {
      Set<Value> concerned = concernedNumbers();
      boolean readsAll = concerned.size() > MOST_LOOKUPS;
      var bought = new BitSet();
      var billed = new BitSet();
      for (RowCursor lines = readsAll ? staged.after(BOM) : staged.given(BOM); lines.next(); ) {
        Value[] line = lines.row();
        billed.set(bitOf(line[0]));
        if (isFromAMember(line)) {
          bought.set(bitOf(line[1]));
        }
      }
      for (Value number : readsAll ? Set.<Value>of() : concerned) {
        int bit = bitOf(number);
        billed.set(bit, billed.get(bit) || tables.has(BOM, number));
        if (billed.get(bit) && tables.mayHaveLineFor(number, this::isFromAMember)) {
          bought.set(bit);
        }
      }
      bought.and(billed);
      return bought;
    }

    /**
     * The numbers whose bill or purchase the load gives, or of which it removes a sign that they
     * are the peer's own. It stops once they are too many to look up.
     */
    private Set<Value> concernedNumbers() {
      Set<Value> numbers = new HashSet<>();
      for (RowCursor lines = staged.given(BOM); numbers.size() <= MOST_LOOKUPS && lines.next(); ) {
        Value[] line = lines.row();
        numbers.add(line[0]);
        if (isFromAMember(line)) {
          numbers.add(line[1]);
        }
      }
      for (String relation : List.of(BOM, PART, PRODUCT)) {
        if (staged.relations().contains(relation)) {
          RowCursor rows = staged.removed(relation);
          while (numbers.size() <= MOST_LOOKUPS && rows.next()) {
            numbers.add(rows.row()[relation.equals(BOM) ? 1 : 0]);
          }
        }
      }
      return numbers;
    }

    /** A tuple has an origin only if it is GIVEN, or its line is new in more than its quantity. */
    private RowCursor rolesOf(BitSet suspects) {
      RowSorter roles = staged.newSorter();
      for (RowCursor lines = staged.after(BOM); lines.next(); ) {
        Value[] line = lines.row();
        boolean isInSuspect = suspects.get(bitOf(line[0]));
        boolean isOfSuspect = suspects.get(bitOf(line[1]));
        if (!isInSuspect && !isOfSuspect) {
          continue;
        }
        Origin origin = lines.origin();
        if (origin != null && tables.has(BOM, line[0], line[1], line[2])) {
          origin = null;
        }
        if (isInSuspect) {
          roles.add(new Value[] {line[0], HAS_LINE, line[2]}, origin);
        }
        boolean isOfItself = line[0].equals(line[1]);
        if (isOfSuspect && isFromAMember(line)) {
          roles.add(new Value[] {line[1], isOfItself ? RESOLD : BOUGHT, line[2]}, origin);
        } else if (isOfSuspect && !isOfItself) {
          roles.add(new Value[] {line[1], USED, line[2]}, null);
        }
      }
      for (RowCursor lines = staged.given(BOM); lines.next(); ) {
        Value[] line = lines.row();
        for (int column = 0; column < 2; column++) {
          if (suspects.get(bitOf(line[column]))) {
            roles.add(new Value[] {line[column], GIVEN, Value.of(column)}, lines.origin());
          }
        }
      }
      return roles.sorted();
    }

    private static void note(Uses uses, RowCursor tuple) {
      Value role = tuple.row()[1];
      uses.isUsed |= role.equals(USED);
      uses.isResold |= role.equals(RESOLD);
      if (role.equals(HAS_LINE)) {
        uses.hasBill = true;
        uses.newLine = uses.newLine == null ? tuple.origin() : uses.newLine;
      } else if (role.equals(BOUGHT)) {
        uses.member = tuple.row()[2];
        uses.newPurchase = uses.newPurchase == null ? tuple.origin() : uses.newPurchase;
      } else if (role.equals(GIVEN) && uses.givenLine == null) {
        uses.givenLine = tuple.origin(); // Lines of the bill are sorted before purchases.
      }
    }

    private boolean isFromAMember(Value[] line) {
      return !line[2].equals(request.self()) && request.members().contains(line[2]);
    }
  }

  private static String neverRead(Uses uses, Value self) {
    return ("assembly \"%1$s\" is bought from %2$s, so audits ask that member what is in it, and"
            + " never read its lines here. If %2$s puts them in, delete them. If you add them, name"
            + " %3$s as the supplier where you use it, list it in part.csv, and give it the line"
            + " %1$s,%1$s,%2$s,1. If you make and sell another part of that number, list it in"
            + " product.csv, with all your other products")
        .formatted(uses.number, uses.member, self);
  }

  /** Its place in a Bloom filter. */
  static int bitOf(Value number) {
    return number.hashCode() & (FILTER_BITS - 1);
  }
}
