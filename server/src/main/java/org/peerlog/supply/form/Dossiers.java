package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.AddedSources;

/**
 * Takes the rows of an {@link EvidenceQuery} apart as they arrive, and keeps what they say by the
 * parts' numbers. A maker's rules may put any value in any column of its dossiers.
 *
 * <p>Invariant: a part's evidence is whole only if exactly one summary of it has come, with a sound
 * pack or with as many loose rows as it announces. So are its lines. A maker that changes its rules
 * during a query may give a part both a full and a sparse dossier, which count as one if they
 * agree.
 */
final class Dossiers extends PartRows {
  // The kinds of a dossier's rows that hold something; see rules.DossierRules.
  static final int SUMMARY = 0;
  private static final int LOOSE_EVIDENCE = 1;
  static final int LOOSE_LINE = 2;
  private static final int HAS_BILL = 3;
  private static final int NO_BILL = 4;
  private static final int LINE_APART = -1;

  /** In place of a pack: the origin asks for these rows itself. */
  static final Row WITHHELD = Row.of(Value.of(-1));

  private static final Row NOT_FOLLOWED = Row.of(AddedSources.Kind.NOT_FOLLOWED.mark());
  private static final Row LINES_WITHHELD = Row.of(AddedSources.Kind.LINES_WITHHELD.mark());

  /** After a source that came from {@code source} itself. */
  private static final Row ALL_SOURCES = Row.of(Value.of("all"));

  final EvidenceRows evidence;
  final Bills bills;
  final Holders holders;
  final Standards standards;
  final Outlook outlook;
  final Waivers waivers;

  private final MemoryAccount memory;
  private final boolean looksAhead;
  private final boolean followsBills;
  private final BitSet sparse = new BitSet();
  private final BitSet withoutBill = new BitSet();
  private final BitSet ofBothKinds = new BitSet();
  private @Nullable EvidenceRows repeatedEvidence;
  private final Row view = new Row();
  private final Row column = new Row();
  private final RowSet roots;
  private final RowGroups linesApart;
  private final RowGroups ownSuppliers;
  private final Tally ownSupplierCounts;
  private final BitSet withLinesApart = new BitSet();
  private final BitSet rootParts = new BitSet();
  private final RowSet packsOfStandards;
  private final ByteWriter makerAndPack = new ByteWriter(0);
  private final PackReader packs = new PackReader();
  private final ObjIntConsumer<Row> addLine;

  Dossiers(EvidenceQuery query, MemoryAccount memory) {
    super(new Parts(memory));
    this.memory = memory;
    looksAhead = query.withinDays() != null;
    followsBills = query.followsBills();
    evidence = new EvidenceRows(memory);
    bills = new Bills(parts, memory);
    holders = new Holders(memory);
    standards = new Standards(parts, memory);
    outlook = new Outlook(memory);
    waivers = new Waivers(memory);
    roots = new RowSet(memory);
    linesApart = new RowGroups(memory);
    ownSuppliers = new RowGroups(memory);
    ownSupplierCounts = new Tally(memory);
    packsOfStandards = new RowSet(memory);
    addLine = followsBills ? (row, part) -> bills.add(part, row) : (_, _) -> {};
  }

  /** The last lines count only after {@link Bills#numberLines}. */
  void add(Row row) {
    int kind = row.leadingSmallNumber();
    if (kind == EvidenceQuery.DOSSIER) {
      add(partIn(row), view.wrap(row).dropFirst(1 + KEY_COLUMNS), NO_CALLS);
    } else {
      addOther(kind, row);
    }
  }

  @Override
  public void add(int part, Row dossier, IntArrayList calls) {
    parts.reach(part);
    switch (dossier.leadingSmallNumber()) {
      case SUMMARY -> {
        column.wrap(dossier).keepFirst(1);
        column.nextIn(dossier, 1);
        if (!(evidence.tally().hasCount(part) && repeatsEvidence(part, dossier))) {
          expect(
              evidence.tally(), part, PackReader.isPack(column) && evidence.addPack(part, column));
        }
        if (column.nextIn(dossier, 1).equals(WITHHELD)) {
          sparse.set(part);
        }
        expect(bills.tally(), part, PackReader.isPack(column) && addLines(part, calls));
        if (looksAhead) {
          addStandards(parts.encodedMakerOf(part), column.nextIn(dossier, 1));
        }
      }
      case LOOSE_EVIDENCE -> {
        evidence.add(part, dossier.columns(1, Evidence.COLUMNS));
        evidence.tally().countRow(part);
      }
      case LOOSE_LINE -> addLooseLine(part, dossier.columns(1, Bills.COLUMNS));
      case HAS_BILL -> addKindOfSources(part, dossier);
      case NO_BILL -> withoutBill.set(part);
      case LINE_APART -> {
        linesApart.add(part, dossier.columns(1, Bills.COLUMNS));
        withLinesApart.set(part);
      }
      default -> {} // The query has acted on it.
    }
  }

  /** Once all rows have come: the lines that came apart count where no dossier has followed. */
  void useLinesApart() {
    withLinesApart.stream()
        .filter(part -> !evidence.tally().hasCount(part))
        .forEach(part -> linesApart.of(part).forEach(line -> addLine.accept(line, part)));
    withLinesApart.clear();
  }

  /** Returns false if the column's pack is malformed. */
  private boolean addLines(int part, IntArrayList calls) {
    return (followsBills && bills.addCalled(part, packs.textOf(column), calls))
        || packs.read(part, column, Bills.COLUMNS, addLine) >= 0;
  }

  /** Whether a part's second summary is of the other kind, and has the same evidence. */
  private boolean repeatsEvidence(int part, Row summary) {
    if (ofBothKinds.get(part) || sparse.get(part) == summary.hasAt(2, WITHHELD)) {
      return false;
    }
    ofBothKinds.set(part);
    if (!PackReader.isPack(column)) {
      return evidence.tally().expects(part, column.reader().getValue());
    }
    if (repeatedEvidence == null) {
      repeatedEvidence = new EvidenceRows(memory);
    }
    return repeatedEvidence.addPack(part, column)
        && repeatedEvidence.of(part).equals(evidence.of(part));
  }

  /** If so, the lines that the origin has asked for itself are repeats. */
  private boolean hasFullDossier(int part) {
    return evidence.tally().hasCount(part) && (!sparse.get(part) || ofBothKinds.get(part));
  }

  /** Unless the column was a sound pack, it counts loose rows. A malformed pack is no count. */
  private void expect(Tally tally, int part, boolean wasSoundPack) {
    if (wasSoundPack) {
      tally.expectNone(part);
    } else if (!column.equals(WITHHELD)) {
      tally.expect(part, column.reader().getValue());
    }
  }

  /** Each of an undated maker's parts brings the same pack. */
  private void addStandards(Row maker, Row cell) {
    makerAndPack.clear();
    if (PackReader.isPack(cell)
        && RowSet.isNew(packsOfStandards.add(0, makerAndPack.putRaw(maker).putRaw(cell).asRow()))) {
      int count = packs.read(0, cell, 1, (standard, _) -> standards.addMakers(maker, standard));
      standards.expectMakers(maker, Value.of(count));
      outlook.addUndated(maker);
    }
  }

  private void addLooseLine(int part, Row line) {
    addLine.accept(line, part);
    bills.tally().countRow(part);
  }

  private void addOther(int kind, Row row) {
    if ((kind == EvidenceQuery.LINE || kind == EvidenceQuery.LINE_COUNT)
        && hasFullDossier(partIn(row))) {
      return;
    }
    switch (kind) {
      case EvidenceQuery.ACCEPTED -> standards.addOrigins(valueIn(row, 6), valueIn(row, 5));
      case EvidenceQuery.LINE -> {
        addLooseLine(partIn(row), row.columns(3, Bills.COLUMNS));
        if (looksAhead) {
          outlook.add(EvidenceQuery.LATER_LINE, row, () -> partIn(row));
        }
      }
      case EvidenceQuery.LINE_COUNT -> bills.tally().expect(partIn(row), valueIn(row, 3));
      case EvidenceQuery.MAKERS_STANDARD ->
          standards.addMakers(row.columns(2, 1), row.columns(3, 1));
      case EvidenceQuery.MAKERS_STANDARD_COUNT ->
          standards.expectMakers(row.columns(2, 1), valueIn(row, 3));
      case EvidenceQuery.IS_DATED,
          EvidenceQuery.LATER_EVIDENCE,
          EvidenceQuery.LATER_LINE,
          EvidenceQuery.LATER_SOURCE,
          EvidenceQuery.LATER_WAIVER,
          EvidenceQuery.LATER_ACCEPTED ->
          outlook.add(kind, row, () -> partIn(row));
      case EvidenceQuery.WAIVER -> waivers.addFromQuery(row.columns(1, Waivers.COLUMNS));
      case EvidenceQuery.WAIVER_COUNT -> waivers.setCount(row.columns(3, 2));
      case EvidenceQuery.ROOT -> {
        int part = partIn(row);
        rootParts.set(part);
        roots.add(part, row.columns(3, 1));
      }
      case EvidenceQuery.ADDED_SOURCE -> addSource(parts.number(row.columns(1, 2)), row);
      case EvidenceQuery.OWN_SUPPLIER -> {
        int part = partIn(row);
        ownSuppliers.add(part, row.columns(3, 1));
        ownSupplierCounts.countRow(part);
      }
      case EvidenceQuery.OWN_SUPPLIER_COUNT ->
          ownSupplierCounts.expect(partIn(row), valueIn(row, 3));
      default -> partIn(row);
    }
  }

  private void addKindOfSources(int holder, Row dossier) {
    if (dossier.hasAt(1, NOT_FOLLOWED) || dossier.hasAt(1, LINES_WITHHELD)) {
      holders.markNotFollowing(holder);
    }
    if (dossier.hasAt(1, LINES_WITHHELD)) {
      holders.markWithholdingLines(holder);
    }
  }

  private void addSource(int holder, Row row) {
    if (row.hasAt(5, ALL_SOURCES)) {
      holders.markNotFollowing(holder);
    }
    holders.add(holder, parts.number(row.columns(3, 2)));
  }

  private int partIn(Row row) {
    return parts.reach(row.columns(1, 2));
  }

  private static Value valueIn(Row row, int column) {
    return row.columns(column, 1).reader().getValue();
  }

  /** Those in {@code outside} of a part of the origin's; null unless the query has fetched all. */
  @Nullable List<Value> ownSuppliersOf(int part) {
    return ownSupplierCounts.isWhole(part)
        ? ownSuppliers.of(part).stream().map(row -> valueIn(row, 0)).toList()
        : null;
  }

  /** Whether its maker has given a dossier that has only the evidence. */
  boolean isSparse(int part) {
    return sparse.get(part);
  }

  boolean isSaidToHaveNoBill(int part) {
    return sparse.get(part) && withoutBill.get(part);
  }

  boolean isRoot(int part) {
    return rootParts.get(part);
  }

  /** Whether the part is one of the query's many roots, and of that kind. */
  boolean isRoot(int part, Value kind) {
    return isRoot(part) && roots.find(part, Row.of(kind)) >= 0;
  }
}
