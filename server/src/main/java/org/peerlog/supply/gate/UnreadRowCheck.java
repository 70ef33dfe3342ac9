package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.SHIPMENT;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.gate.KnownParts.Reach;
import org.peerlog.supply.gate.TraceSubjects.Subject;

/**
 * A row that matches nothing looks like good news.
 *
 * <p>Invariant: after any write, a recall or a screen can come to the part of each notice, input
 * and declaration, or it is a notice for a deeper tier. {@link RespeltParts} sees to it that they
 * do not come to it under another spelling instead. A row that was let through is not refused
 * again.
 */
record UnreadRowCheck(TraceTable table) implements GateCheck {
  @Override
  public Check name() {
    return table.check;
  }

  @Override
  public List<String> tables() {
    return List.of(table.relation, BOM, OUTSIDE);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (write.staged.changes(table.relation)
        || (table != TraceTable.SHIPMENT && write.before.hasRows(table.relation))) {
      new Run(write, table, notes).checkAll();
    }
  }

  private static final class Run {
    private final Proposal write;
    private final TraceTable table;
    private final LoadNotes notes;
    private final KnownParts before;
    private final KnownParts after;
    private final RespeltParts respelt;

    Run(Proposal write, TraceTable table, LoadNotes notes) {
      this.write = write;
      this.table = table;
      this.notes = notes;
      before = KnownParts.before(write, table);
      after = KnownParts.after(write, table);
      respelt = new RespeltParts(write, table, notes);
    }

    void checkAll() {
      new TraceSubjects(write, table).forEach(this::check);
      respelt.refuseTwins();
    }

    private void check(Subject subject) {
      Value part = subject.part();
      boolean isOwn = subject.maker().equals(write.request.self());
      if (table == TraceTable.DECLARATION && after.isAsked(subject.maker())) {
        if (subject.isNew() || !before.isAsked(subject.maker())) {
          refuse(subject, "that is a member, and only it can declare for its parts; drop the row");
        }
      } else if (part.equals(TraceTable.ANY)) {
        checkAny(subject, isOwn);
      } else {
        Reach reach = after.reach(part, subject.maker());
        if (table == TraceTable.SHIPMENT) {
          checkShipped(subject, reach);
        } else if (reach.isReached()) {
          respelt.addKnown(subject, reach);
          if (reach == Reach.FORMER
              && !subject.isNew()
              && reach.isBelow(before.reach(part, subject.maker()))) {
            checkRenumbered(subject);
            if (isOwn) {
              checkReplaced(subject);
            }
          }
        } else if (table == TraceTable.NOTICE && !isOwn) {
          checkDeeperTier(subject);
        } else if (!isResold(after, subject, reach) && (subject.isNew() || wasRead(subject))) {
          refuseUnreached(subject, reach);
        }
      }
    }

    private void checkAny(Subject subject, boolean isOwn) {
      if (table != TraceTable.DECLARATION) {
        if (subject.isNew()) {
          refuse(subject, "you neither make nor buy that; give each part a row of its own");
        }
      } else if (!isOwn
          && !write.after.has(OUTSIDE, subject.maker())
          && (subject.isNew() || write.before.has(OUTSIDE, subject.maker()))) {
        refuse(
            subject,
            "you neither make nor buy anything of that maker's; write its name as `outside` does,"
                + " or drop the row");
      }
    }

    /** A recall starts from any shipment, and finds an unknown part. So only a slip is refused. */
    private void checkShipped(Subject subject, Reach reach) {
      if (reach == Reach.BOUGHT || write.before.has(SHIPMENT, subject.part())) {
        respelt.addKnown(subject, Reach.CURRENT);
      } else if (reach == Reach.SHIPPED) {
        respelt.addUnknown(
            subject, "you neither make nor buy that, so recalls will find its contents unknown");
      } else {
        respelt.addKnown(subject, reach);
      }
    }

    private void checkDeeperTier(Subject subject) {
      if (subject.isNew() && after.wasInABill(subject.part(), subject.maker())) {
        respelt.addKnown(subject, Reach.FORMER);
      } else if (subject.isNew()) {
        respelt.addUnknown(
            subject,
            "you neither make nor buy that, so it counts only if your own recalls meet it further"
                + " up");
      } else if (before.reach(subject.part(), subject.maker()).isReached()) {
        respelt.addKnown(subject, Reach.NONE);
        checkRenumbered(subject);
      }
    }

    /** Nothing is kept of an earlier table of parts, so a new number looks like another part. */
    private void checkRenumbered(Subject subject) {
      if (respelt.usesTableOfParts() && !write.staged.relations().contains(table.relation)) {
        refuse(
            subject,
            "the table of parts may now give that part another number; give the notices with the"
                + " bills");
      }
    }

    /** An own part that leaves every list, as a new one enters its bill, may be that one. */
    private void checkReplaced(Subject subject) {
      StagedRow use =
          write.before.find(BOM, 1, subject.part(), each -> gainsANewPart(each.row()[0]));
      if (use != null) {
        notes.problem(
            originOf(write, table, subject),
            "%s would never be read for later lots: a new part takes its place in %s; if that is the same part, give the row its number too. If not, keep the old one in part.csv"
                .formatted(describe(write, table, subject), write.quote(use.row()[0])));
      }
    }

    /** One of the peer's own, with no notice. Added rows come first, so it reads few others. */
    private boolean gainsANewPart(Value assembly) {
      Predicate<Value[]> isNew =
          line ->
              !after.isAsked(line[2])
                  && !before.reach(line[1], write.request.self()).isReached()
                  && !write.after.has(table.relation, table.part, line[1], _ -> true);
      return write.after.find(
                  BOM, 0, assembly, each -> each.origin() == null || isNew.test(each.row()))
              instanceof StagedRow found
          && found.origin() != null;
    }

    /**
     * Whoever has been shipped a member's part asks the peer about it. A new input would still be
     * missed by the peer's own bills.
     */
    private boolean isResold(KnownParts known, Subject subject, Reach reach) {
      return reach == Reach.BOUGHT
          && !(table == TraceTable.LOT_INPUT && subject.isNew())
          && known.peer().has(SHIPMENT, subject.part());
    }

    private boolean wasRead(Subject subject) {
      Reach reach = before.reach(subject.part(), subject.maker());
      return reach.isReached() || isResold(before, subject, reach);
    }

    private void refuseUnreached(Subject subject, Reach reach) {
      if (reach == Reach.BOUGHT && after.memberOf(subject.part()) instanceof Value member) {
        String advice =
            switch (table) {
              case NOTICE -> "write that member as the maker";
              case LOT_INPUT ->
                  "where you use the part, write that member's lot as input_lot, in place of a"
                      + " batch of your own";
              default -> "only that member can declare for it";
            };
        refuse(
            subject,
            "you neither make nor buy that, but have the part from the member %s, which is asked about it; %s"
                .formatted(write.quote(member), advice));
      } else if (subject.isNew()) {
        respelt.addUnreached(subject);
      } else {
        boolean isOwn = subject.maker().equals(write.request.self());
        refuse(
            subject,
            "you would neither make nor buy that; if the part has a new number or maker, give the row that too. If it has gone, %sdrop the row"
                .formatted(isOwn ? "keep it in part.csv, or " : ""));
      }
    }

    private void refuse(Subject subject, String why) {
      notes.problem(
          originOf(write, table, subject),
          describe(write, table, subject) + " would never be read: " + why);
    }
  }

  static String describe(Proposal write, TraceTable table, Subject subject) {
    return "%s \"%s\"%s"
        .formatted(
            table.rowAbout,
            write.quote(subject.part(), subject.origin()),
            table.maker < 0 ? "" : " of " + write.quote(subject.maker(), subject.origin()));
  }

  static @Nullable Origin originOf(Proposal write, TraceTable table, Subject subject) {
    return subject.isNew() ? subject.origin() : write.request.firstSectionOf(table.relation);
  }
}
