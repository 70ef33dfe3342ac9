package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.NOTICE;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.MemberNames;
import org.peerlog.supply.gate.KnownParts.Reach;
import org.peerlog.supply.gate.TraceSubjects.Subject;

/**
 * Refuses a notice that would pass for one of a deeper tier only because its maker is misnamed: the
 * name is like a member's or like one of the part's suppliers, or the peer has the part, and knows
 * no such maker.
 */
final class NoticeMakerCheck implements GateCheck {
  @Override
  public Check name() {
    return Check.REVOCATIONS;
  }

  @Override
  public List<String> tables() {
    return List.of(NOTICE, BOM, OUTSIDE);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (!write.after.hasRows(NOTICE)) {
      return;
    }
    var members = new MemberNames(write.request.directory());
    var before = KnownParts.before(write, TraceTable.NOTICE);
    var after = KnownParts.after(write, TraceTable.NOTICE);
    new TraceSubjects(write, TraceTable.NOTICE)
        .forEach(
            subject -> {
              if (makerMeant(after, members, subject) instanceof Value meant
                  && (subject.isNew() || makerMeant(before, members, subject) == null)) {
                notes.problem(
                    UnreadRowCheck.originOf(write, TraceTable.NOTICE, subject),
                    "%s would not count, since your bills have no such maker of it; if the maker is %s, write that%s"
                        .formatted(
                            UnreadRowCheck.describe(write, TraceTable.NOTICE, subject),
                            meant.equals(members.like(subject.maker()))
                                ? meant
                                : write.quote(meant),
                            isKnown(after, subject.maker())
                                ? ""
                                : ". If it is another non-member, list it in outside.csv"));
              }
            });
  }

  private static @Nullable Value makerMeant(
      KnownParts known, MemberNames members, Subject subject) {
    Value maker = subject.maker();
    Value self = known.request().self();
    Reach reach = maker.equals(self) ? Reach.CURRENT : known.reach(subject.part(), maker);
    if (reach == Reach.CURRENT) {
      return null;
    }
    Set<Value> suppliers = known.suppliersOf(subject.part());
    suppliers.addAll(known.lost().suppliersOf(subject.part()));
    for (Value supplier : suppliers) {
      if (LookAlikes.areNear(maker.toString(), supplier.toString())
          && !(known.request().isMember(maker) && known.request().isMember(supplier))
          && reach.isBelow(known.reach(subject.part(), supplier))
          && !hasTheSameNotices(known.peer(), subject, supplier)) {
        return supplier;
      }
    }
    if (reach == Reach.FORMER && !isKnown(known, maker)) { // It may have been renamed.
      return known.suppliersOf(subject.part()).stream().findFirst().orElse(null);
    }
    if (reach.isReached() || isKnown(known, maker)) {
      return null;
    }
    if (members.like(maker) instanceof Value member) {
      return member;
    }
    return suppliers.stream()
        .findFirst()
        .orElse(known.reach(subject.part(), self).isReached() ? self : null);
  }

  private static boolean hasTheSameNotices(PeerState peer, Subject subject, Value other) {
    return peer.find(
            NOTICE,
            List.of(1, 2),
            new Value[] {subject.part(), subject.maker()},
            one ->
                peer.find(
                        NOTICE,
                        List.of(1, 2, 0, 3),
                        new Value[] {subject.part(), other, one.row()[0], one.row()[3]},
                        _ -> true)
                    == null)
        == null;
  }

  private static boolean isKnown(KnownParts known, Value maker) {
    return known.request().isMember(maker) || known.peer().has(OUTSIDE, maker);
  }
}
