package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.engine.collection.RowBatch;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Adds up how many of each part one product needs, from the lines of all the bills that it reaches.
 * A line begins with an assembly, its maker, a part, its maker, the quantity and the supplier.
 *
 * <p>The product is the first part. A part counts as reached once its dossier has come.
 *
 * <p>A part's total is the sum, over the lines that list it, of the line's quantity times the total
 * of the line's assembly. So a part is finished only after all its assemblies, and a sub-assembly
 * that two branches share counts for both. A part on a loop, or inside one that is, is never
 * finished: it has no total, and its row says so.
 *
 * <p>A part whose lines differ in their units has no total, and nor has any part inside it. Those
 * inside have none either if the part's bill is for another unit than its lines have, or if it
 * comes both from its maker and from a non-member.
 *
 * <p>Every part must be raw, or be bought only from non-members and have no bill, or have a bill
 * that leads to such a part. Any other could contain anything, and so then no part has a total. So
 * could one from a member that its buyer lists in {@code outside}, whatever the buyer says of it.
 */
final class QuantityTotals extends PartRows implements Summary {
  /** For a total of any length, a few ints, and a place in the sort. */
  private static final int PART_BYTES = 192;

  private static final int QUANTITY_BYTES = 128;
  private static final int LINE_COLUMNS = 4;
  private static final int LOOSE_UNIT = 1;
  private static final int NONE = -1;

  /** Totals are rounded to 18 places only when shown. Kept whole, they would grow at each level. */
  private static final MathContext WORKING_DIGITS = new MathContext(120, RoundingMode.HALF_EVEN);

  /** A number of this many digits before its point, or zeros after it, is out of range or is 0. */
  private static final int MOST_DIGITS = 20;

  private final Predicate<Value> isMember;
  private final MemoryAccount memory;
  private final boolean needsDossiers;
  private final PackReader packs = new PackReader();

  private final BitSet inside = new BitSet();
  private final BitSet raw = new BitSet();

  private final BitSet outdated = new BitSet();
  private final BitSet fromMembers = new BitSet();
  private final BitSet fromNonMembers = new BitSet();
  private final BitSet fromUnaskedMembers = new BitSet();

  // Lines are numbered as they come.
  private final Chains linesIn;
  private final Chains linesFor;
  private final Ints assemblies;
  private final Ints components;
  private final Ints quantityNumbers;
  private int lines;

  /** The last lines' parts, which are still to be numbered. */
  private final RowBatch group = new RowBatch();

  // By line. One buyer's word that it has a part from a non-member says nothing of another's line.
  private final BitSet linesFromNonMembers = new BitSet();
  private final BitSet linesWithNobodyToAsk = new BitSet();
  private final BitSet linesFromUnaskedMembers = new BitSet();

  private final Row cell = new Row();
  private final Row column = new Row();
  private final ObjIntConsumer<Row> addBasis = this::addBasis;
  private final ObjIntConsumer<Row> addLine = this::addLine;

  private final LineUnits units;

  /** By part: two lines, for it or for a part above it, whose units differ. */
  private final Int2ObjectMap<String> unitConflicts = new Int2ObjectOpenHashMap<>();

  /** By part: the conflict that leaves all inside it without a total. */
  private final Int2ObjectMap<String> conflictsInside = new Int2ObjectOpenHashMap<>();

  private final RowSet distinctQuantities;
  private final List<Value> quantities = new ArrayList<>();
  private final Ints unfinishedLines;

  /**
   * For an unfinished part, once it is known: the number of a part on a loop above it, plus one.
   */
  private final Ints loops;

  /** A maker that changes its rules during the query may give these parts' lines again, loose. */
  private final BitSet withFullDossier = new BitSet();

  /**
   * @param needsDossiers whether the bills come from a walk, which may not reach every line's part
   */
  QuantityTotals(
      Value product,
      Value maker,
      boolean needsDossiers,
      Predicate<Value> isMember,
      MemoryAccount memory) {
    super(new Parts(memory));
    this.isMember = isMember;
    this.memory = memory;
    this.needsDossiers = needsDossiers;
    units = new LineUnits(parts, memory);
    linesIn = new Chains(memory);
    linesFor = new Chains(memory);
    assemblies = new Ints(memory);
    components = new Ints(memory);
    quantityNumbers = new Ints(memory);
    distinctQuantities = new RowSet(memory);
    unfinishedLines = new Ints(memory);
    loops = new Ints(memory);
    fromMembers.set(parts.number(Row.of(product, maker)));
  }

  @Override
  public List<String> columns() {
    return List.of("Part", "Maker", "Quantity");
  }

  @Override
  public boolean isOrdered() {
    return true;
  }

  @Override
  public void add(Row row) {
    int kind = row.leadingSmallNumber();
    if (kind == EvidenceQuery.PART) {
      return;
    }
    int part = parts.number(row.columns(1, 2));
    if ((kind == TotalsQuery.LINE || kind == TotalsQuery.UNIT) && withFullDossier.get(part)) {
      return;
    }
    switch (kind) {
      case TotalsQuery.BASIS -> addBasis(row.columns(3, 1), part);
      case TotalsQuery.LINE -> addLine(row.columns(3, LINE_COLUMNS), part);
      case TotalsQuery.UNIT -> units.add(row.columns(3, LineUnits.COLUMNS), part);
      default -> add(part, new Row().wrap(row).dropFirst(3), NO_CALLS);
    }
  }

  @Override
  public @Nullable KeyedRows keyedRows() {
    return needsDossiers ? this : null;
  }

  @Override
  public void add(int part, Row dossier, IntArrayList calls) {
    int kind = dossier.leadingSmallNumber();
    if (kind == Dossiers.LOOSE_LINE) {
      addLine(dossier.columns(1, LINE_COLUMNS), part);
    } else if (kind == LOOSE_UNIT) {
      units.add(dossier.columns(1, LineUnits.COLUMNS), part);
    } else if (kind == Dossiers.SUMMARY) {
      column.wrap(dossier).keepFirst(1).nextIn(dossier, 1);
      if (!dossier.hasAt(2, Dossiers.WITHHELD)) {
        withFullDossier.set(part);
        var _ = read(part, column, 1, addBasis);
      }
      if (read(part, column.nextIn(dossier, 1), LINE_COLUMNS, addLine)
          && read(part, column.nextIn(dossier, 1), LineUnits.COLUMNS, units::add)) {
        parts.reach(part);
      }
    }
  }

  /** Returns false for a malformed pack. Rows that are in no pack come by themselves. */
  private boolean read(int part, Row cell, int width, ObjIntConsumer<Row> add) {
    return !PackReader.isPack(cell) || packs.read(part, cell, width, add) >= 0;
  }

  private void addBasis(Row basis, int part) {
    if (Evidence.meansRaw(basis)) {
      raw.set(part);
    } else if (basis.equals(Evidence.ENCODED_OUTDATED)) {
      outdated.set(part);
    }
  }

  private void addLine(Row line, int assembly) {
    int maker = line.after(line.from());
    int quantity = line.after(maker);
    int supplier = line.after(quantity);
    int number = lines + group.size();
    int added = distinctQuantities.add(0, cell.wrap(line.bytes(), quantity, supplier));
    if (RowSet.isNew(added)) {
      quantities.add(cell.reader().getValue());
      memory.reserve((long) QUANTITY_BYTES + cell.length());
    }
    assemblies.set(number, assembly);
    quantityNumbers.set(number, RowSet.numberOf(added));
    linesIn.add(assembly);
    if (!line.hasAt(3, cell.wrap(line.bytes(), maker, quantity))) {
      Value[] cells = line.values(LINE_COLUMNS);
      units.setSupplier(number, cells[3]);
      linesFromNonMembers.set(number, !isMember.test(cells[3]));
      linesWithNobodyToAsk.set(
          number, cells[1].equals(Value.of(TotalsQuery.NON_MEMBER + cells[3])));
      linesFromUnaskedMembers.set(
          number,
          !linesFromNonMembers.get(number)
              && (linesWithNobodyToAsk.get(number) || cells[1].equals(parts.makerOf(assembly))));
    }
    if (group.add(line.bytes(), line.from(), quantity)) {
      numberLines();
    }
  }

  private void numberLines() {
    int count = group.addTo(parts.all);
    for (int i = 0; i < count; i++, lines++) {
      int part = group.number(i);
      components.set(lines, part);
      linesFor.add(part);
      (linesFromNonMembers.get(lines) ? fromNonMembers : fromMembers).set(part);
      if (linesWithNobodyToAsk.get(lines)) {
        parts.reach(part);
      }
    }
  }

  /** The sum of some of the lines would be a wrong number, so an incomplete answer gives none. */
  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    if (!missing.isEmpty()) {
      return Stream.empty();
    }
    numberLines();
    memory.reserve((long) PART_BYTES * parts.size());
    findInside();
    @Nullable BigDecimal[] totals = addUp();
    int unknown = withUnknownContents();
    int[] shown =
        all().filter(part -> part > 0 || unfinishedLines.get(0) > 0 || unknown == 0).toArray();
    NameOrder.sort(parts, shown);
    return IntStream.of(shown)
        .mapToObj(
            part ->
                new Value[] {
                  parts.nameOf(part), parts.makerOf(part), quantity(part, totals[part], unknown)
                });
  }

  private IntStream all() {
    return inside.stream();
  }

  /** A walk may also reach parts to which no line leads. */
  private void findInside() {
    inside.set(0);
    for (var waiting = IntArrayList.of(0); !waiting.isEmpty(); ) {
      for (int line = linesIn.newest(waiting.popInt());
          line != Chains.END;
          line = linesIn.older(line)) {
        int part = components.get(line);
        unfinishedLines.set(part, unfinishedLines.get(part) + 1);
        if (linesFromUnaskedMembers.get(line)) {
          fromUnaskedMembers.set(part);
        }
        if (!inside.get(part)) {
          inside.set(part);
          waiting.add(part);
        }
      }
    }
  }

  /** A total is null if a quantity above it is negative, or is no number. */
  private @Nullable BigDecimal[] addUp() {
    @Nullable BigDecimal[] totals = new BigDecimal[parts.size()];
    Arrays.fill(totals, BigDecimal.ZERO);
    totals[0] = BigDecimal.ONE;
    var finished = IntArrayList.toList(all().filter(part -> unfinishedLines.get(part) == 0));
    for (int next = 0; next < finished.size(); next++) {
      int assembly = finished.getInt(next);
      if (!units.isEmpty() || !conflictsInside.isEmpty()) {
        compareUnits(assembly);
      }
      if (fromNonMembers.get(assembly) && hasBill(assembly) && isMadeAndBought(assembly)) {
        conflictsInside.put(
            assembly,
            "%.200s is both made and bought by %.200s, and its bill may be for only one of the two"
                .formatted(parts.nameOf(assembly), parts.makerOf(assembly)));
      }
      for (int line = linesIn.newest(assembly); line != Chains.END; line = linesIn.older(line)) {
        int part = components.get(line);
        totals[part] = sum(totals[part], totals[assembly], factorOf(line));
        unfinishedLines.set(part, unfinishedLines.get(part) - 1);
        if (unfinishedLines.get(part) == 0) {
          finished.add(part);
        }
      }
    }
    return totals;
  }

  private boolean isMadeAndBought(int part) {
    return IntStream.iterate(linesFor.newest(part), line -> line != Chains.END, linesFor::older)
            .filter(line -> inside.get(assemblies.get(line)))
            .mapToObj(linesFromNonMembers::get)
            .distinct()
            .count()
        > 1;
  }

  /** The part's assemblies must have been compared. A line of none adds nothing in any unit. */
  private void compareUnits(int part) {
    int[] counted =
        IntStream.iterate(linesFor.newest(part), line -> line != Chains.END, linesFor::older)
            .filter(line -> inside.get(assemblies.get(line)))
            .filter(line -> !quantities.get(quantityNumbers.get(line)).equals(Value.of(0)))
            .toArray();
    var given = units.of(part, IntStream.of(counted), assemblies::get);
    Optional<String> conflict =
        Optional.ofNullable(units.conflict(part, given))
            .or(
                () ->
                    IntStream.of(counted)
                        .mapToObj(line -> conflictsInside.get(assemblies.get(line)))
                        .filter(Objects::nonNull)
                        .min(Comparator.naturalOrder()));
    conflict.ifPresent(why -> unitConflicts.put(part, why));
    if (hasBill(part)) {
      conflict
          .or(() -> Optional.ofNullable(units.conflictWithBill(part, given)))
          .ifPresent(why -> conflictsInside.put(part, why));
    }
  }

  /** A part that leads to nothing raw or bought, or NONE: for choice, one with no bill. */
  private int withUnknownContents() {
    var traced = new BitSet();
    var waiting =
        IntArrayList.toList(
            all().filter(part -> raw.get(part) || !(fromMembers.get(part) || hasOtherParts(part))));
    while (!waiting.isEmpty()) {
      int part = waiting.popInt();
      if (!traced.get(part) && unseenBill(part) == null) {
        traced.set(part);
        assembliesOf(part, waiting::add);
      }
    }
    return all()
        .filter(part -> !traced.get(part))
        .boxed()
        .min(
            Comparator.comparing((Integer part) -> hasBill(part) && unseenBill(part) == null)
                .thenComparing(part -> unfinishedLines.get(part) == 0)
                .thenComparing(parts::compare))
        .orElse(NONE);
  }

  /** Why the part's real bill was not seen, or null. */
  private @Nullable String unseenBill(int part) {
    if (fromUnaskedMembers.get(part)) {
      return "is bought from a member that its buyer lists in outside";
    }
    if (outdated.get(part)) {
      return "has a bill that has changed since it was loaded";
    }
    return needsDossiers && !parts.isReached(part) ? "was not reached" : null;
  }

  private boolean hasBill(int part) {
    return linesIn.newest(part) != Chains.END;
  }

  /** A reseller's line for the part itself is no bill. */
  private boolean hasOtherParts(int part) {
    for (int line = linesIn.newest(part); line != Chains.END; line = linesIn.older(line)) {
      if (components.get(line) != part) {
        return true;
      }
    }
    return false;
  }

  private void assembliesOf(int part, IntConsumer each) {
    for (int line = linesFor.newest(part); line != Chains.END; line = linesFor.older(line)) {
      each.accept(assemblies.get(line));
    }
  }

  /** Null for a negative quantity too, or one supplier could cancel what another's bill needs. */
  private @Nullable BigDecimal factorOf(int line) {
    if (!(quantities.get(quantityNumbers.get(line)) instanceof Numeric quantity)) {
      return null;
    }
    BigDecimal stored = quantity.toBigDecimal();
    return stored.signum() < 0
        ? null
        : units.unrounded(stored, assemblies.get(line), components.get(line), WORKING_DIGITS);
  }

  private static @Nullable BigDecimal sum(
      @Nullable BigDecimal soFar, @Nullable BigDecimal times, @Nullable BigDecimal factor) {
    if (soFar == null || times == null || factor == null) {
      return null;
    }
    BigDecimal more = times.multiply(factor, WORKING_DIGITS);
    return more.signum() == 0
        ? soFar
        : soFar.signum() == 0 ? more : soFar.add(more, WORKING_DIGITS);
  }

  /**
   * Null if it is out of range. A long chain's total may have an exponent too large to write out.
   */
  private static @Nullable Numeric rounded(BigDecimal total) {
    int digits = total.precision() - total.scale();
    if (Math.abs(digits) >= MOST_DIGITS) {
      return digits < 0 ? Value.of(0) : null;
    }
    if (total.scale() == 0 && digits < MOST_DIGITS - 1) {
      return Value.of(total.longValue());
    }
    return Numeric.exactly(total.setScale(Numeric.MAX_PLACES, RoundingMode.HALF_EVEN));
  }

  private Value quantity(int part, @Nullable BigDecimal exact, int unknown) {
    if (unfinishedLines.get(part) > 0) {
      return Value.of(
          "no total: " + Outcome.shortened(parts.nameOf(loopAbove(part))) + " contains itself");
    }
    if (unitConflicts.get(part) instanceof String conflict) {
      return Value.of("no total: " + conflict);
    }
    Numeric total = exact == null ? null : rounded(exact);
    if (total == null) {
      return Value.of("no total: a quantity is negative or too large");
    }
    if (unknown == NONE) {
      return total;
    }
    String why = hasBill(unknown) ? "leads to nothing raw" : "has no bill and is not raw";
    return Value.of(
        "no total: at least %s, but %.200s from %.200s %s"
            .formatted(
                total,
                parts.nameOf(unknown),
                parts.makerOf(unknown),
                Objects.requireNonNullElse(unseenBill(unknown), why)));
  }

  /** An unfinished part always has an unfinished assembly, so going up must come round. */
  private int loopAbove(int start) {
    IntSet path = new IntOpenHashSet(2);
    int at = start;
    while (loops.get(at) == 0 && path.add(at)) {
      at = firstUnfinishedAssemblyOf(at);
    }
    int loop = loops.get(at) == 0 ? at : loops.get(at) - 1;
    path.forEach((int part) -> loops.set(part, loop + 1));
    return loop;
  }

  private int firstUnfinishedAssemblyOf(int part) {
    int first = NONE;
    for (int line = linesFor.newest(part); line != Chains.END; line = linesFor.older(line)) {
      int up = assemblies.get(line);
      if (unfinishedLines.get(up) > 0 && (first == NONE || parts.compare(up, first) < 0)) {
        first = up;
      }
    }
    return first;
  }
}
