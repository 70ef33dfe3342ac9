package org.peerlog.supply.form;

import java.util.List;
import java.util.function.IntSupplier;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * What members say about each day of a form's period. Under the standard rules a part's
 * certificates tell when it will fail. A member is <i>dated</i> if its own rules may say otherwise,
 * as with a recall from next week, and only then is it asked about each day.
 *
 * <p>Invariant: these rows are not counted, so they are relied on only in a complete answer.
 */
final class Outlook {
  /** Stands for a part's number where the rows are the origin's standards or waivers. */
  private static final int NO_PART = -1;

  private final RowSet dated;
  private final RowSet undated;

  /** Numbers each kind of row, part and day. */
  private final RowSet groups;

  private final RowGroups rows;

  Outlook(MemoryAccount memory) {
    dated = new RowSet(memory);
    undated = new RowSet(memory);
    groups = new RowSet(memory);
    rows = new RowGroups(memory);
  }

  /** Takes a row of one of the kinds that {@link EvidenceQuery} has for the coming days. */
  void add(int kind, Row row, IntSupplier part) {
    if (kind == EvidenceQuery.IS_DATED) {
      boolean isDated = !row.columns(3, 1).reader().getValue().equals(Value.of(0));
      (isDated ? dated : undated).add(0, row.columns(2, 1));
      return;
    }
    boolean isOrigins = kind == EvidenceQuery.LATER_ACCEPTED || kind == EvidenceQuery.LATER_WAIVER;
    int of = isOrigins ? NO_PART : part.getAsInt();
    int group = RowSet.numberOf(groups.add(tag(kind, of), row.columns(9, 1)));
    rows.add(
        group,
        switch (kind) {
          case EvidenceQuery.LATER_ACCEPTED -> row.columns(3, 1);
          case EvidenceQuery.LATER_WAIVER -> row.columns(1, 4);
          case EvidenceQuery.LATER_LINE -> row.columns(3, 3);
          case EvidenceQuery.LATER_SOURCE -> row.columns(3, 2);
          default -> row.columns(3, 6);
        });
  }

  void addUndated(Row member) {
    undated.add(0, member);
  }

  boolean isAnyDated() {
    return dated.size() > 0;
  }

  boolean isDated(Value member) {
    return isAnyDated() && dated.find(0, Row.of(member)) >= 0;
  }

  /**
   * Whether the member has said that it is not dated. In an incomplete answer it may say nothing.
   */
  boolean isKnownUndated(Value member) {
    return !isDated(member) && undated.find(0, Row.of(member)) >= 0;
  }

  List<Evidence> evidence(int part, Date day) {
    return rowsOf(EvidenceQuery.LATER_EVIDENCE, part, day).stream()
        .map(row -> Evidence.of(row.values(6)))
        .toList();
  }

  /** Today's lines come with no day. Sources are not asked for where the lines tell enough. */
  boolean hasSameBill(int part, Date today, Date day) {
    return areSame(EvidenceQuery.LATER_LINE, part, Evidence.BLANK, day)
        && areSame(EvidenceQuery.LATER_SOURCE, part, today, day);
  }

  private boolean areSame(int kind, int part, Value one, Date other) {
    int group = groups.find(tag(kind, part), Row.of(one));
    List<Row> others = rowsOf(kind, part, other);
    return others.size() == rowsOf(kind, part, one).size()
        && others.stream().allMatch(row -> rows.contains(group, row));
  }

  boolean originAccepts(Value standard, Date day) {
    return originHas(EvidenceQuery.LATER_ACCEPTED, Row.of(standard), day);
  }

  /** False on every day, today too, if the origin's waivers do not depend on the day. */
  boolean originWaives(Waivers.Waiver waiver, Date day) {
    Row scope = Row.of(waiver.part(), waiver.maker(), waiver.product(), waiver.reasons());
    return originHas(EvidenceQuery.LATER_WAIVER, scope, day);
  }

  private boolean originHas(int kind, Row row, Date day) {
    int group = groups.find(tag(kind, NO_PART), Row.of(day));
    return group >= 0 && rows.contains(group, row);
  }

  private List<Row> rowsOf(int kind, int part, Value day) {
    int group = groups.find(tag(kind, part), Row.of(day));
    return group < 0 ? List.of() : rows.of(group);
  }

  private static long tag(int kind, int part) {
    return (long) kind << Integer.SIZE | Integer.toUnsignedLong(part);
  }
}
