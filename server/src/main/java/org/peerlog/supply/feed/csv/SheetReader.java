package org.peerlog.supply.feed.csv;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.FileEnd;
import org.peerlog.supply.feed.Identifiers;
import org.peerlog.supply.feed.SectionOptions;
import org.peerlog.supply.feed.UnitNames;
import org.peerlog.supply.feed.csv.CrossReference.Source;

/** Makes one sheet's rows whole: each with its assembly, its defaults and its supplier's names. */
final class SheetReader {
  private static final int ALIAS_BYTES = 256;

  private final Sheet sheet;
  private final RowReader reader;
  private final RowValues values;
  private final UnitSections sink;
  private final CrossReference tables;
  private final @Nullable IndentedBills bills;
  private final DivisorRows divisors;
  private final SummedLines summed;
  private final int assembly;
  private final int part;
  private final int supplier;

  /** In a table of inputs, where {@link #part} is the supplier's. */
  private final int madePart;

  private final int quantity;
  private final CumulativeQuantities totals = new CumulativeQuantities();

  /** Whether audits reach parts by the numbers in its rows. */
  private final boolean placesParts;

  /** The depths at which the last row was a part from another member. */
  private final BitSet boughtAt = new BitSet();

  /** By depth, the last part as the file writes it. */
  private final Map<Integer, Value> writtenAt = new HashMap<>();

  /**
   * For the lines of parts that have several of the buyer's numbers, the one that the file gave.
   */
  private final Map<List<Value>, Value> aliasOfLine = new HashMap<>();

  private record ComingPart(Value number, Date day) {}

  /** By depth, the last row's part, if its line is for a later day. */
  private final Map<Integer, ComingPart> comingAt = new HashMap<>();

  /** By depth, the assemblies whose bills the next line could continue. */
  private final NavigableMap<Integer, Value> unfinished = new TreeMap<>();

  /** By depth, the last row, and those that it is inside. */
  private final NavigableMap<Integer, Value[]> lastRows = new TreeMap<>();

  private final Set<String> renumbered = new TreeSet<>();

  /** See {@link SectionOptions#LEFT_OUT}. */
  private final Set<String> leftOutCertificates = new TreeSet<>();

  /** See {@link SectionOptions#LEFT_OUT_DECLARATIONS}. */
  private final Set<String> leftOutDeclarations = new TreeSet<>();

  /** Null unless it is a file of bills. */
  private final @Nullable RowMarks marks;

  private Value @Nullable [] firstRow;
  private boolean hasProductLine;
  private BigDecimal productsBase = BigDecimal.ONE;

  SheetReader(
      Sheet sheet,
      RowReader reader,
      Feed.Output output,
      Map<String, String> options,
      CrossReference tables,
      @Nullable IndentedBills bills,
      DivisorRows divisors,
      SummedLines summed)
      throws IOException {
    this.divisors = divisors;
    this.summed = summed;
    this.tables = tables;
    this.sheet = sheet;
    this.reader = reader;
    this.values = reader.values();
    this.bills = bills;
    List<String> names = sheet.columns().stream().map(Column::name).toList();
    boolean isKnown = bills != null || StandardRules.RELATIONS.contains(sheet.relation());
    this.assembly = isKnown ? names.indexOf("assembly") : -1;
    boolean hasInputs = sheet.hasContract() && names.contains("input");
    this.part =
        isKnown ? names.indexOf(hasInputs ? "input" : names.contains("part") ? "part" : "id") : -1;
    this.madePart = isKnown && hasInputs ? names.indexOf("part") : -1;
    this.supplier = isKnown ? firstOf(names, "supplier", "maker", "holder") : -1;
    this.quantity = names.indexOf("quantity");
    this.placesParts =
        (assembly >= 0 && supplier >= 0) || List.of("part", "product").contains(sheet.relation());
    this.marks =
        sheet.relation().equals("bom") ? new RowMarks(bills != null || reader.mayLeaveOut()) : null;
    this.sink = new UnitSections(output, sheet, options, divisors);
  }

  /**
   * @param hasManifest whether one will vouch for the number of the file's rows
   */
  void readAll(Notes mistakes, ComingLines coming, boolean hasManifest) throws IOException {
    if (bills != null) {
      bills.startFile(sheet.input().name(), sink);
    }
    while (reader.next()) {
      if (marks != null) {
        marks.noteRead(values.hashAsWritten(assembly, part, supplier));
      }
      try {
        if (bills == null) {
          readFlat(coming);
        } else {
          readIndented(bills, coming);
        }
      } catch (BadFieldException e) {
        mistakes.add(sheet.input().name(), reader.line(), String.valueOf(e.getMessage()));
      }
    }
    if (bills != null) {
      bills.endFile();
    }
    sink.flush();
    if (!renumbered.isEmpty() || (tables.hasTableOfParts() && placesParts)) {
      sink.sendNames(SectionOptions.RENUMBERED, renumbered);
    }
    if (!reader.titles().phrases().isEmpty()) {
      sink.sendNames(SectionOptions.TITLES, reader.titles().phrases());
    }
    if (!leftOutCertificates.isEmpty()) {
      sink.sendNames(SectionOptions.LEFT_OUT, leftOutCertificates);
    }
    if (!leftOutDeclarations.isEmpty()) {
      sink.sendNames(SectionOptions.LEFT_OUT_DECLARATIONS, leftOutDeclarations);
    }
    if (sheet.hasContract() && (reader.lacksLineEnd() || sheet.relation().equals("bom"))) {
      boolean isVouchedFor = hasManifest || sheet.layout().closingLine().isExpected();
      sink.send(
          FileEnd.of(
              firstRow,
              lastRows.values().stream(),
              marks == null ? List.of() : marks.fromLastLine(),
              reader.lacksLineEnd(),
              isVouchedFor));
    }
    if (reader.lacksLineEnd() && sheet.relation().equals("bom")) {
      for (Value number : unfinished.values()) {
        sink.endInside(number);
      }
    }
  }

  private void readFlat(ComingLines coming) throws IOException {
    if (reader.isLeftOut()) {
      values.passPer();
      noteIfComing(() -> tables.number(values.valueOf(assembly)), reader.comingStart(), coming);
      if (reader.mayBeRevoked()) {
        noteLeftOutCertificate();
      } else if (reader.mayHideADeclaration()) {
        noteLeftOutDeclaration();
      }
      return;
    }
    @Nullable Value[] row = values.all();
    if (assembly >= 0) {
      Value number = assemblyNumber(orFallback(row, assembly));
      row[assembly] = number;
      unfinished.put(1, number);
    }
    for (Value[] whole : finishEach(row)) {
      checkSum(whole, 0);
      sink.accept(reader.line(), whole, unit());
      notePlace(1, whole);
    }
  }

  private void notePlace(int depth, Value[] row) {
    firstRow = firstRow == null ? row : firstRow;
    if (marks != null) {
      marks.noteTaken();
    }
    lastRows.put(depth, row);
    while (lastRows.lastKey() > depth) {
      lastRows.pollLastEntry();
    }
  }

  private void noteLeftOutCertificate() {
    int standard = sheet.columns().stream().map(Column::name).toList().indexOf("standard");
    Value name = supplier < 0 ? CrossReference.BLANK : tables.supplier(values.valueOf(supplier));
    Value first = name;
    if (part >= 0) {
      Value number = values.valueOf(part);
      first = supplier < 0 ? tables.ownNumber(number) : tables.numberAt(name, number);
    }
    String entry =
        String.join(
            "\n",
            Identifiers.visible(first.toString()),
            Identifiers.visible((standard < 0 ? name : values.valueOf(standard)).toString()),
            reader.lastDay() instanceof Date last ? last.toString() : "",
            reader.isCalledWithdrawn() ? SectionOptions.SURELY_WITHDRAWN : "");
    Fuel.spend(0, leftOutCertificates.add(entry) ? ALIAS_BYTES + 2L * entry.length() : 0);
  }

  private void noteLeftOutDeclaration() {
    int topic = sheet.columns().stream().map(Column::name).toList().indexOf("topic");
    Value maker = tables.supplier(values.valueOf(supplier));
    String entry =
        Stream.of(numberAt(maker, values.valueOf(part)), maker, values.valueOf(topic))
            .map(each -> Identifiers.visible(each.toString()).replaceAll("[\t\n]", " "))
            .collect(joining("\n"));
    Fuel.spend(0, leftOutDeclarations.add(entry) ? ALIAS_BYTES + 2L * entry.length() : 0);
  }

  /**
   * @param bill the line of its assembly, where an indented file may give that bill several times
   */
  private void checkSum(Value[] row, int bill) {
    if (sheet.layout().repeated().equals(SectionOptions.SUM) && assembly >= 0 && part >= 0) {
      Map<String, String> fields = reader.distinctions();
      if (!fields.isEmpty()) {
        Value place = Value.of(bill == 0 ? "" : sheet.input().name() + bill);
        Value from = supplier < 0 ? CrossReference.BLANK : row[supplier];
        summed.check(IndentedBills.hash(place, row[assembly], row[part], from), fields);
      }
    }
  }

  /** Returns the line's one row for {@code coming_line}, or null if it has none, or several. */
  @CanIgnoreReturnValue
  private Value @Nullable [] noteIfComing(
      Supplier<Value> parent, @Nullable Date day, ComingLines coming) {
    if (!coming.areStored() || supplier < 0 || day == null) {
      return null;
    }
    Value number = values.valueOf(part);
    Value vendor = values.valueOf(supplier);
    boolean namesNone = vendor.equals(values.fallback(supplier));
    List<Source> alternatives = tables.alternatives(namesNone ? null : vendor, number);
    for (Source each : alternatives) {
      coming.accept(reader.line(), new Value[] {parent.get(), each.number(), each.supplier(), day});
    }
    if (!alternatives.isEmpty()) {
      return null;
    }
    if (namesNone) {
      Value unlisted = reader.isMade() ? CrossReference.SELF : vendor;
      vendor = tables.supplierOf(number) instanceof Value listed ? listed : unlisted;
    }
    Value name = tables.supplier(vendor);
    Value[] row = {parent.get(), tables.numberAt(name, number), name, day};
    coming.accept(reader.line(), row);
    return row;
  }

  /** The bills may have a coming line already, so the lines inside its part are noted too. */
  private void noteIfComingAt(int depth, Value parent, @Nullable Date day, ComingLines coming) {
    if (day != null
        && noteIfComing(() -> parent, day, coming) instanceof Value[] row
        && !tables.isAnotherMember(row[2])) {
      comingAt.put(depth, new ComingPart(row[1], day));
    }
  }

  private Value assemblyNumber(Value written) {
    Value number = tables.number(written);
    if (!number.equals(written)) {
      noteRenumbered(written, number);
    }
    if (!tables.isOwnMake(written)) {
      storedUnder(written, number);
    }
    return number;
  }

  private void storedUnder(Value written, Value number) {
    if (tables.hasParts()) {
      tables.storedUnder(written, number);
      tables.otherNumbers(written, number).forEach(other -> noteRenumbered(number, other));
    }
  }

  private void noteRenumbered(Value buyers, Value makers) {
    String pair = buyers + "\t" + makers;
    Fuel.spend(0, renumbered.add(pair) ? ALIAS_BYTES + 2L * pair.length() : 0);
  }

  private void readIndented(IndentedBills bills, ComingLines coming) throws IOException {
    int depth;
    try {
      depth = IndentedBills.depth(reader.level(), sheet.layout());
    } catch (BadFieldException e) {
      if (reader.isLeftOut()) {
        return; // Such as a footer.
      }
      throw e;
    }
    if (depth == 1 && !hasProductLine && !values.valueOf(assembly).equals(CrossReference.BLANK)) {
      writtenAt.put(0, values.valueOf(assembly));
      bills.enterProduct(assemblyNumber(values.valueOf(assembly)), reader.line());
    }
    hasProductLine |= depth == 0;
    boolean isInsideLeftOut = bills.enter(depth, reader.line());
    if (sheet.layout().columns().containsKey(Layout.OUTLINE)) {
      bills.checkOutline(depth, reader.level());
    }
    checkOwnAssembly(depth);
    comingAt.remove(depth);
    if (isInsideLeftOut) {
      if (comingAt.get(depth - 1) instanceof ComingPart(Value parent, Date day)) {
        noteIfComingAt(depth, parent, reader.firstDayFrom(day), coming);
      }
      reader.leftOut().add(reader.line(), "inside a part whose contents are left out");
      return;
    }
    if (reader.isLeftOut()) {
      if (depth
          == 0) { // A product's own row is in no bill, so it stands for all the lines below it.
        noteIfComing(() -> tables.number(values.valueOf(part)), reader.comingStart(), coming);
      } else {
        noteIfComingAt(depth, requireNonNull(bills.parent()), reader.comingStart(), coming);
      }
      return;
    }
    if (depth == 0) {
      bills.keep(assemblyNumber(values.valueOf(part)));
      productsBase = values.baseQuantity();
      return;
    }
    values.takePerFrom(depth == 1 ? productsBase : BigDecimal.ONE);
    if (boughtAt.get(depth - 1)) {
      throw new BadFieldException(
          ("this line is inside \"%s\", which you buy from a member, so audits never read it; move"
                  + " what you add to one of your assemblies, and leave out the rest with"
                  + " skip_inside_members_parts = true in the mapping file")
              .formatted(bills.parent()));
    }
    @Nullable Value[] given = values.all();
    given[assembly] = bills.parent();
    if (sheet.layout().isCumulative()) {
      given[quantity] = totals.forOne(depth, orFallback(given, quantity));
    }
    List<Value[]> rows = finishEach(given);
    for (Value[] each : rows) {
      checkSum(each, bills.parentLine());
      bills.add(reader.line(), each, unit());
    }
    Value[] row = rows.getFirst();
    notePlace(depth, row);
    unfinished.tailMap(depth).clear();
    unfinished.put(depth, row[assembly]);
    boolean isMembers = supplier >= 0 && tables.isAnotherMember(row[supplier]);
    boughtAt.set(depth, isMembers);
    if (!isMembers || !sheet.layout().skipsInsideMembersParts()) {
      bills.keep(row[part]);
    }
  }

  /** A line may name its product or its assembly, but no other than its level gives it. */
  private void checkOwnAssembly(int depth) {
    if (!values.has(assembly)) {
      return;
    }
    writtenAt.put(depth, values.valueOf(part));
    Value named = values.valueOf(assembly);
    if (depth > 0
        && !named.equals(values.fallback(assembly))
        && !named.equals(writtenAt.get(depth - 1))
        && !named.equals(writtenAt.get(0))) {
      throw new BadFieldException(
          ("%s is \"%s\", but the line's level puts it in \"%s\"; if each line names its assembly,"
                  + " take the levels out of the mapping file's columns")
              .formatted(values.nameOf(assembly), named, writtenAt.get(depth - 1)));
    }
  }

  /** Lines that only the table of parts makes equal are not repeated, so none of them may go. */
  private void checkAlias(Value[] row, Value written) {
    Value earlier = aliasOfLine.putIfAbsent(List.of(row), written);
    if (earlier == null) {
      Fuel.spend(0, ALIAS_BYTES + SizeLimits.textBytes(row, row.length));
    } else if (!earlier.equals(written)) {
      throw new BadFieldException(
          ("the table of parts calls both %s and %s \"%s\", so repeated = one would drop a line"
                  + " that is not repeated; say repeated = sum, or use one of the numbers")
              .formatted(earlier, written, row[part]));
    }
  }

  /** A line of a bill gives a row for each part that may fill it. */
  private List<Value[]> finishEach(@Nullable Value[] given) {
    List<Source> alternatives =
        assembly >= 0 && part >= 0 && supplier >= 0
            ? tables.alternatives(given[supplier], orFallback(given, part))
            : List.of();
    return alternatives.isEmpty()
        ? List.<Value[]>of(finish(given, null))
        : alternatives.stream().map(source -> finish(given, source)).toList();
  }

  /**
   * Fills in what is blank, and puts the suppliers' names and numbers for the buyer's.
   *
   * @param source one of the line's alternatives, if it has several
   */
  private Value[] finish(@Nullable Value[] given, @Nullable Source source) {
    if (source != null) {
      given[supplier] = source.supplier();
    } else if (part >= 0 && supplier >= 0 && given[supplier] == null) {
      Value listed = tables.supplierOf(orFallback(given, part));
      given[supplier] = listed == null && reader.isMade() ? CrossReference.SELF : listed;
    }
    var row = new Value[given.length];
    for (int i = 0; i < row.length; i++) {
      row[i] = orFallback(given, i);
    }
    reader.endWithItsLine(row);
    if (supplier >= 0 && source == null) {
      row[supplier] = tables.supplier(row[supplier]);
    }
    if (madePart >= 0) {
      row[madePart] = tables.ownNumber(row[madePart]);
    }
    if (part >= 0) {
      Value written = row[part];
      if (source != null) {
        row[part] = source.number();
      } else {
        row[part] = supplier >= 0 ? numberAt(row[supplier], written) : tables.ownNumber(written);
      }
      if (placesParts
          && !written.equals(row[part])
          && (supplier < 0 || !tables.isAnotherMember(row[supplier]))) {
        noteRenumbered(written, row[part]);
      }
      if (sheet.relation().equals("revoked")) {
        storedUnder(written, row[part]);
      } else if (sheet.layout().repeated().equals("one") && tables.hasAliases(row[part])) {
        checkAlias(row, written);
      }
    }
    if (SizeLimits.textBytes(row, row.length) > SizeLimits.ROW_TEXT_BYTES) {
      throw new BadFieldException(SizeLimits.LONG_ROW + "; shorten the row");
    }
    if (divisors.areStored()
        && assembly >= 0
        && part >= 0
        && values.divisorIfRounded() instanceof Value divisor) {
      divisors.accept(reader.line(), new Value[] {row[assembly], row[part], divisor});
    }
    return row;
  }

  private Value numberAt(Value name, Value written) {
    return sheet.mayNameBuyerAsMaker()
        ? tables.numberAtMakerOrBuyer(name, written)
        : tables.numberAt(name, written);
  }

  private String unit() {
    return values.unit() instanceof String unit ? UnitNames.canonical(unit) : "";
  }

  private Value orFallback(@Nullable Value[] row, int column) {
    return row[column] instanceof Value value ? value : values.fallback(column);
  }

  private static int firstOf(List<String> names, String... wanted) {
    return names.stream()
        .filter(Set.of(wanted)::contains)
        .findFirst()
        .map(names::indexOf)
        .orElse(-1);
  }
}
