package org.peerlog.feed.csv;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.language.ast.Declaration.Column;
import org.peerlog.value.SizeLimits;
import org.peerlog.value.Value;

/** Makes one sheet's rows whole: each with its assembly, its defaults and its supplier's names. */
final class SheetReader {
  private final Sheet sheet;
  private final RowReader reader;
  private final UnitSections sink;
  private final CrossReference tables;
  private final @Nullable IndentedBills bills;
  private final PartUnits units;
  private final int assembly;
  private final int part;
  private final int supplier;

  /** The depths at which the last row was a part from another member. */
  private final BitSet boughtAt = new BitSet();

  SheetReader(
      Sheet sheet,
      RowReader reader,
      Feed.Output output,
      Map<String, String> options,
      CrossReference tables,
      @Nullable IndentedBills bills,
      PartUnits units)
      throws IOException {
    this.units = units;
    this.tables = tables;
    this.sheet = sheet;
    this.reader = reader;
    this.bills = bills;
    List<String> names = sheet.columns().stream().map(Column::name).toList();
    boolean isKnown = bills != null || StandardRules.RELATIONS.contains(sheet.relation());
    this.assembly = isKnown ? names.indexOf("assembly") : -1;
    this.part = isKnown ? firstOf(names, "part", "id") : -1;
    this.supplier = isKnown ? firstOf(names, "supplier", "maker", "holder") : -1;
    this.sink = new UnitSections(output, sheet, options, this::unitOf);
  }

  /** Returns how many lines were left out. */
  long readAll(Notes mistakes) throws IOException {
    long leftOut = 0;
    if (bills != null) {
      bills.startFile(sheet.input().name(), sink);
    }
    while (reader.next()) {
      try {
        if (!(bills == null ? readFlat() : readIndented(bills))) {
          leftOut++;
        }
      } catch (BadFieldException e) {
        mistakes.add(sheet.input().name(), reader.line(), String.valueOf(e.getMessage()));
      }
    }
    if (bills != null) {
      bills.endFile();
    }
    sink.flush();
    return leftOut;
  }

  private boolean readFlat() throws IOException {
    if (reader.isLeftOut()) {
      return false;
    }
    @Nullable Value[] row = reader.values();
    if (assembly >= 0) {
      row[assembly] = tables.number(orFallback(row, assembly));
    }
    sink.accept(reader.line(), finish(row));
    return true;
  }

  private boolean readIndented(IndentedBills bills) throws IOException {
    int depth;
    try {
      depth = IndentedBills.depth(reader.level(), sheet.layout());
    } catch (BadFieldException e) {
      if (reader.isLeftOut()) {
        return false; // Such as a footer.
      }
      throw e;
    }
    if (depth == 1 && !reader.valueOf(assembly).equals(CrossReference.BLANK)) {
      bills.enterProduct(tables.number(reader.valueOf(assembly)), reader.line());
    }
    boolean isInsideLeftOut = bills.enter(depth, reader.line());
    if (sheet.layout().columns().containsKey(Layout.OUTLINE)) {
      bills.checkOutline(depth, reader.level());
    }
    if (isInsideLeftOut || reader.isLeftOut()) {
      return false;
    }
    if (depth == 0) {
      bills.keep(tables.number(reader.valueOf(part)));
      return true;
    }
    if (boughtAt.get(depth - 1)) {
      throw new BadFieldException(
          ("this line is inside \"%s\", which you buy from a member, so audits never read it; move"
                  + " what you add to one of your assemblies, and leave out the rest with"
                  + " skip_inside_members_parts = true in the mapping file")
              .formatted(bills.parent()));
    }
    @Nullable Value[] given = reader.values();
    given[assembly] = bills.parent();
    Value[] row = finish(given);
    bills.add(reader.line(), row);
    boolean isMembers = supplier >= 0 && tables.isAnotherMember(row[supplier]);
    boughtAt.set(depth, isMembers);
    if (!isMembers || !sheet.layout().skipsInsideMembersParts()) {
      bills.keep(row[part]);
    }
    return true;
  }

  /** Fills in what is blank, and puts the suppliers' names and numbers for the buyer's. */
  private Value[] finish(@Nullable Value[] given) {
    if (part >= 0 && supplier >= 0 && given[supplier] == null) {
      given[supplier] = tables.supplierOf(orFallback(given, part));
    }
    var row = new Value[given.length];
    for (int i = 0; i < row.length; i++) {
      row[i] = orFallback(given, i);
    }
    if (supplier >= 0) {
      row[supplier] = tables.supplier(row[supplier]);
    }
    if (part >= 0) {
      row[part] =
          supplier >= 0 ? tables.numberAt(row[supplier], row[part]) : tables.ownNumber(row[part]);
    }
    if (SizeLimits.textBytes(row, row.length) > SizeLimits.ROW_TEXT_BYTES) {
      throw new BadFieldException(SizeLimits.LONG_ROW + "; shorten the row");
    }
    if (reader.unit() instanceof String unit) {
      units.check(row[part], makerOf(row), unit, sheet.input().name(), reader.line());
    }
    return row;
  }

  /** An indented bill passes a line on only after the reader has left it. */
  private String unitOf(Value[] line) {
    return reader.hasUnits() ? units.unitOf(line[part], makerOf(line)) : "";
  }

  /** Totals count a non-member's part as its buyer's. */
  private Value makerOf(Value[] line) {
    boolean isMembers = supplier >= 0 && tables.isAnotherMember(line[supplier]);
    return isMembers ? line[supplier] : CrossReference.BLANK;
  }

  private Value orFallback(@Nullable Value[] row, int column) {
    return row[column] instanceof Value value ? value : reader.fallback(column);
  }

  private static int firstOf(List<String> names, String... wanted) {
    return names.stream()
        .filter(Set.of(wanted)::contains)
        .findFirst()
        .map(names::indexOf)
        .orElse(-1);
  }
}
