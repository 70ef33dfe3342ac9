package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.RAW;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.feed.Identifiers;
import org.peerlog.supply.feed.MemberNames;
import org.peerlog.supply.feed.Spelling;
import org.peerlog.supply.rules.TraceRules;

/**
 * One of the checks of the tables for recalls and screening. Under earlier rules, a relation with
 * such a name is the member's own, and is left alone.
 */
record TraceChecks(@Nullable Check name, BiConsumer<Proposal, LoadNotes> action)
    implements GateCheck {
  static final GateCheck ROWS = new TraceChecks(null, TraceChecks::checkRows);
  static final GateCheck NAMES = new TraceChecks(Check.NAMES, TraceChecks::checkNames);
  static final GateCheck NOTICES = new TraceChecks(Check.REVOCATIONS, TraceChecks::checkNotices);

  private static final String LOT_INPUT = "lot_input";
  private static final String SPELLINGS = "lot_spelling";
  private static final String NOTICE = "notice";
  private static final Value ANY = Value.of("*");

  /** The columns that are compared without regard to case or outer spaces. */
  private static final Map<String, List<Integer>> CASELESS =
      Map.of(
          LOT_INPUT,
          List.of(1, 4),
          "shipment",
          List.of(1),
          NOTICE,
          List.of(3),
          "declaration",
          List.of(2, 3),
          "restricted",
          List.of(0, 1));

  @Override
  public List<String> tables() {
    return List.of();
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    boolean isTouched =
        write.changesRules()
            || write.staged.relations().stream()
                .anyMatch(table -> CASELESS.containsKey(table) || table.equals(SPELLINGS));
    if (isTouched && TraceRules.areIn(write.after.rules())) {
      action.accept(write, notes);
    }
  }

  /**
   * Refuses a blank, and a dropped row unless withdrawals are allowed. It also keeps {@code
   * lot_spelling}, by which a lot is found without regard to case, so no client may skip it.
   */
  private static void checkRows(Proposal write, LoadNotes notes) {
    CASELESS.forEach((table, columns) -> checkBlanks(write, table, columns, notes));
    if (!write.request.options().allowsWithdrawals()) {
      for (String table : List.of(NOTICE, LOT_INPUT, "shipment", "restricted", SPELLINGS)) {
        if (write.staged.changes(table) && write.staged.removed(table).next()) {
          notes.needs("allow_withdrawals");
          notes.problem(
              write.request.firstSectionOf(table),
              "this would drop or change rows of %s, which could hide a finding".formatted(table));
        }
      }
    }
    boolean isFirst = !TraceRules.areIn(write.before.rules());
    Value[] last = {};
    for (RowCursor rows = isFirst ? write.after.all(LOT_INPUT) : write.staged.added(LOT_INPUT);
        rows.next(); ) {
      Value[] row = rows.row();
      if (last.length == 0 || !last[0].equals(row[0]) || !last[1].equals(row[1])) {
        last = new Value[] {row[0], row[1]};
        if (TraceRules.keyOf(row[1]).equals(ANY)) {
          notes.problem(
              rows, "lot is *, but inputs belong to one lot; leave out what is not traced");
        }
        keepSpelling(write, row[0], row[1]);
      }
      keepSpelling(write, row[2], row[4]);
    }
  }

  private static void checkBlanks(
      Proposal write, String table, List<Integer> columns, LoadNotes notes) {
    List<String> names = StandardTables.columnNames(write.after.rules(), table);
    for (RowCursor rows = write.staged.added(table); rows.next(); ) {
      for (int column : columns) {
        if (column < names.size() && isBlank(rows.row()[column])) {
          notes.problem(
              rows,
              "%s is blank, so it would match nothing; fill it in".formatted(names.get(column)));
        }
      }
    }
  }

  private static void keepSpelling(Proposal write, Value part, Value lot) {
    Value key = TraceRules.keyOf(lot);
    if (!key.equals(lot)) {
      write.history.add(SPELLINGS, part, key, lot);
    }
  }

  /** A lot that a spreadsheet has damaged, and a declaration that is about nothing. */
  private static void checkNames(Proposal write, LoadNotes notes) {
    for (String table : List.of(LOT_INPUT, "shipment", NOTICE)) {
      for (RowCursor rows = write.staged.added(table); rows.next(); ) {
        for (int column : CASELESS.getOrDefault(table, List.of())) {
          if (column < rows.row().length
              && rows.row()[column] instanceof Text lot
              && Identifiers.problem(lot) != null
              && !isBlank(lot)
              && Identifiers.problem(lot.toString().strip()) instanceof String problem) {
            notes.problem(rows, "the lot " + problem);
          }
        }
      }
    }
    for (var each = new KeyGroups(write.staged.added("declaration"), 2); each.hasNext(); ) {
      StagedRow first = each.takeFirst();
      Value part = first.row()[0];
      Value maker = first.row()[1];
      if (write.request.isAnotherMember(maker) && !write.after.has(OUTSIDE, maker)) {
        notes.problem(
            first.origin(),
            "%s is a member, and only it can declare for its parts".formatted(maker));
      } else if (!(part.equals(ANY) ? isOurs(write, maker) : has(write, part, maker))) {
        notes.problem(
            first.origin(),
            "the declaration for \"%s\" of %s covers nothing, since you neither make nor buy that"
                .formatted(part, maker));
      }
    }
  }

  /**
   * A notice that matches nothing. One about another maker's part may be for a deeper tier, which
   * this peer's tables do not show, so it is refused only if it looks misspelt.
   */
  private static void checkNotices(Proposal write, LoadNotes notes) {
    for (RowCursor rows = write.staged.added(NOTICE); rows.next(); ) {
      Value part = rows.row()[1];
      Value maker = rows.row()[2];
      if (has(write, part, maker)) {
        continue;
      }
      String start =
          "the notice %s names \"%s\" of %s, which you neither make nor buy"
              .formatted(rows.row()[0], part, maker);
      Value member = new MemberNames(write.request.directory()).like(maker);
      if (maker.equals(write.request.self()) || part.equals(ANY)) {
        notes.problem(rows, start + "; write the number as your bills do");
      } else if (member != null && !member.equals(maker) && !write.after.has(OUTSIDE, maker)) {
        notes.problem(rows, "%s; if the maker is %s, write that".formatted(start, member));
      } else if (write.after.find(BOM, 2, maker, line -> isAlike(line.row()[1], part))
          instanceof StagedRow line) {
        notes.problem(
            rows, "%s; if it is \"%s\", write that".formatted(start, write.quote(line.row()[1])));
      } else {
        notes.warning(rows, start + ", so it counts only if your own recalls meet it further up");
      }
    }
  }

  /** Whether the peer makes that part, or buys it. It may name a non-member's as its own. */
  private static boolean has(Proposal write, Value part, Value maker) {
    PeerState peer = write.after;
    boolean isOwn = maker.equals(write.request.self());
    Predicate<Value> isMeant =
        supplier -> supplier.equals(maker) || (isOwn && !write.request.isAnotherMember(supplier));
    return (isOwn
            && (peer.isInUse(part)
                || Stream.of(PART, RAW, LOT_INPUT, "shipment")
                    .anyMatch(table -> peer.has(table, part))))
        || peer.has(BOM, 1, part, line -> isMeant.test(line[2]))
        || peer.has(LOT_INPUT, 2, part, input -> isMeant.test(input[3]));
  }

  private static boolean isOurs(Proposal write, Value maker) {
    return maker.equals(write.request.self()) || write.after.has(OUTSIDE, maker);
  }

  private static boolean isAlike(Value one, Value other) {
    return Spelling.skeleton(one.toString()).equals(Spelling.skeleton(other.toString()))
        && TouchedParts.mayBeOne(one.toString(), other.toString());
  }

  private static boolean isBlank(Value value) {
    return Identifiers.visible(value.toString()).isEmpty();
  }
}
