package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.OUTSIDE;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.REVOKED;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.supply.gate.Coverage.Certificate;
import org.peerlog.supply.gate.Coverage.Revocation;

/**
 * Holds the invariant of the {@link WithdrawalCheck} under rules that have no {@link
 * RevocationHistory}, by refusing each write that only a history could show to be harmless. It lets
 * a revocation arrive together with its certificate's leaving, since a refusal would keep it out.
 */
record MissingHistory(WithdrawalCheck.Run run) {
  void check() {
    Proposal write = run.write();
    for (var pairs = new KeyGroups(write.touched.besideRevoked(), 2); pairs.hasNext(); ) {
      Value[] pair = pairs.takeFirst().row();
      if (pair[0].equals(pair[1])) {
        checkPart(pair[0]);
      }
    }
    if (write.staged.changes(BOM) && write.before.hasRows(REVOKED)) {
      checkBoughtNumbers();
    }
  }

  private void checkPart(Value part) {
    Proposal write = run.write();
    Set<Revocation> stored = Coverage.revocationsOf(write.before, part);
    Set<Revocation> left = Coverage.revocationsOf(write.after, part);
    Set<Certificate> was = Coverage.registered(write.before, write.before.facts(), part);
    Set<Certificate> now = Coverage.registered(write.after, write.after.facts(), part);
    for (Revocation gone : Coverage.without(stored, left)) {
      if (!run.isLifted(gone, part)) {
        refuse(
            write.request.firstSectionOf(REVOKED), "remove %s, and its part may come back", gone);
      }
    }
    for (Revocation each : left) {
      List<Certificate> named = was.stream().filter(old -> old.isNamedBy(each)).toList();
      boolean isLeftUnnamed = now.stream().noneMatch(kept -> kept.isNamedBy(each));
      if (!now.containsAll(named) && !isLeftUnnamed && !run.isLifted(each, part)) {
        refuse(
            write.request.firstSectionOf(CERTIFICATE),
            "remove one of the certificates of %s, which may come back with another day",
            each);
      }
      if (stored.contains(each)
          && named.isEmpty()
          && was.stream().noneMatch(old -> run.lifts(old, each))
          && Coverage.without(now, was).stream()
              .anyMatch(added -> added.from().compareTo(each.day()) > 0)) {
        refuse(
            write.originOf(part, CERTIFICATE),
            "lift %s, by what may be the revoked certificate with another day",
            each);
      }
    }
  }

  /** An earlier upload's table of parts may have turned such a number into a revoked one. */
  private void checkBoughtNumbers() {
    Proposal write = run.write();
    for (RowCursor lines = write.staged.added(BOM); lines.next(); ) {
      Value[] line = lines.row();
      if (write.after.has(OUTSIDE, line[2])
          && !write.before.isInUse(line[1])
          && Coverage.revocationsOf(write.after, line[1]).isEmpty()) {
        if (ofAnUnknownPart() instanceof Revocation idle) {
          refuse(lines.origin(), "buy a new number, which may be the part in %s", idle);
        }
        return;
      }
    }
  }

  private @Nullable Revocation ofAnUnknownPart() {
    Proposal write = run.write();
    for (RowCursor rows = write.after.all(REVOKED); rows.next(); ) {
      Revocation each = Revocation.of(rows.row());
      if (!write.after.isInUse(each.part())
          && !write.after.has(PART, each.part())
          && !run.isLifted(each, each.part())) {
        return each;
      }
    }
    return null;
  }

  private void refuse(@Nullable Origin origin, String deed, Revocation revocation) {
    run.refuse(
        origin,
        "this would %s. Your rules keep no history of revocations; `peerlog rules upgrade` starts one"
            .formatted(deed.replace("%s", run.describe(revocation))));
  }
}
