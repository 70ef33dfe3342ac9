package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.PART;
import static org.peerlog.supply.gate.StandardTables.RAW;
import static org.peerlog.supply.gate.StandardTables.REVOKED;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.gate.Coverage.Certificate;
import org.peerlog.supply.gate.Coverage.Revocation;

/**
 * Invariant: unless withdrawals are allowed, no series of writes frees a part of a revocation that
 * still counts, under any of its numbers, except by a really new certificate. Only a peer that has
 * no parts may have its history removed, by naming those rows, as it must to take other rules.
 *
 * <p>A revocation <i>counts</i> until a later certificate lifts it, and after that while it ends
 * one that would hold. It may leave with its part, and is then kept in the {@link
 * RevocationHistory}. A certificate is <i>really new</i> if it ends on another day than the revoked
 * one, or comes beside that one's row.
 */
final class WithdrawalCheck implements GateCheck {
  /** No row of these may go unless withdrawals are allowed. */
  private static final List<String> ONLY_GROWING =
      List.of(
          RevocationHistory.REVOCATIONS, RevocationHistory.CERTIFICATES, RevocationHistory.NUMBERS);

  @Override
  public List<String> tables() {
    return List.of(REVOKED, Coverage.CERTIFICATE_OF);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    var run = new Run(write, new RevocationHistory(write), notes);
    for (String table : ONLY_GROWING) {
      if (write.staged.removed(table).next() && !isBeingCleared(write)) {
        run.refuse(write.request.firstSectionOf(table), "this would remove rows of " + table);
      }
    }
    run.history.keepNumbers();
    if ((write.touched.isEmpty() && !write.staged.changes(RAW))
        || !StandardTables.fits(write.before.rules(), REVOKED)) {
      return;
    }
    try {
      run.checkRevokedParts();
      run.checkReturningParts();
      run.checkRenumberedParts();
      if (!run.history.exists()) {
        new MissingHistory(run).check();
      }
    } catch (PeerState.UnansweredException e) {
      run.refuse(null, String.valueOf(e.getMessage()));
    }
  }

  /** By naming each row. Empty files may be an export that failed, so they do not count. */
  private static boolean isBeingCleared(Proposal write) {
    return write.request.options().way() == WayIn.FACTS
        && Stream.of(PART, BOM).noneMatch(write.after::hasRules)
        && Stream.of(PART, RAW, BOM, CERTIFICATE, REVOKED)
            .allMatch(
                table ->
                    StandardTables.fits(write.after.rules(), table) && !write.after.hasRows(table));
  }

  record Run(Proposal write, RevocationHistory history, LoadNotes notes) {
    void checkRevokedParts() {
      var successors = new Successors(write);
      for (var pairs = new KeyGroups(write.touched.besideRevoked(), 2); pairs.hasNext(); ) {
        Value[] pair = pairs.takeFirst().row();
        Set<Revocation> stored = Coverage.revocationsOf(write.before, pair[0]);
        Set<Revocation> left = Coverage.revocationsOf(write.after, pair[0]);
        boolean isOnePart = pair[0].equals(pair[1]);
        for (Revocation gone : Coverage.without(stored, left)) {
          if (isOnePart && !isAllowed() && !isLifted(gone, gone.part())) {
            history.keep(gone);
          }
          if (isOnePart ? counts(gone) : escapes(gone, pair[1])) {
            refuse(
                write.request.firstSectionOf(REVOKED),
                "this would remove %s, which still counts; keep it until the part has a new certificate"
                    .formatted(describe(gone)));
          }
        }
        if (isOnePart && write.touched.mayChangeCertificates()) {
          Stream.concat(stored.stream(), left.stream())
              .distinct()
              .forEach(each -> checkSuccessors(each, !left.contains(each), successors));
          stored.stream().filter(left::contains).forEach(this::checkStillHeeded);
          left.addAll(stored);
          checkRegister(pair[0], left);
        }
      }
    }

    private void checkSuccessors(Revocation revocation, boolean leaves, Successors successors) {
      for (Value number : successors.of(revocation, leaves)) {
        if (Coverage.revocationsOf(write.after, number).isEmpty()
            && !isLifted(revocation, number)
            && !isLifted(revocation, revocation.part())) {
          refuse(
              originOf(number),
              ("this would lift %s, if the new number \"%s\" is that part's, as its certificate or"
                      + " its place in a bill suggests; if so, revoke it under that number too")
                  .formatted(describe(revocation), write.quote(number, originOf(number))));
        }
      }
    }

    /** A part may come back in another spelling. */
    void checkReturningParts() {
      if (!history.hasAbsentParts()) {
        return;
      }
      RowSorter numbers = write.staged.newSorter();
      write.touched.forEachAdded(number -> numbers.add(new Value[] {number}, null));
      for (String basis : List.of(RAW, BOM)) {
        for (RowCursor rows = write.staged.added(basis); rows.next(); ) {
          numbers.add(new Value[] {rows.row()[0]}, null);
        }
      }
      var added = LookAlikes.bySkeleton(write.staged);
      for (var each = new KeyGroups(numbers.sorted()); each.hasNext(); ) {
        Value number = each.takeFirst().row()[0];
        checkReturn(number, number);
        history.partsNumbered(number).forEach(part -> checkFormerNumber(number, part));
        added.add(number, null);
      }
      if (!added.isEmpty()) {
        added.offer(history.absentParts());
        var pairs =
            added.pairs((one, other) -> !one.equals(other) && TouchedParts.mayBeOne(one, other));
        for (var each = new KeyGroups(pairs.sorted(), 2); each.hasNext(); ) {
          Value[] pair = each.takeFirst().row();
          checkReturn(pair[1], pair[0]);
        }
      }
    }

    /** A revocation that has left under the buyer's number must come under the maker's. */
    void checkRenumberedParts() {
      KeyGroups pairs = RenumberedParts.pairsOf(write);
      if (!pairs.hasNext()) {
        return;
      }
      for (var departed = new KeyGroups(history.departed()); departed.hasNext(); ) {
        List<StagedRow> numbers = pairs.take(departed.key());
        for (StagedRow row : departed.take(departed.key())) {
          Revocation gone = Revocation.of(row.row());
          if (!isLifted(gone, gone.part())
              && numbers.stream().anyMatch(pair -> escapes(gone, pair.row()[1]))) {
            refuse(
                write.request.firstSectionOf(BOM),
                "this would renumber a part without %s; give that too".formatted(describe(gone)));
          }
        }
      }
    }

    private void checkReturn(Value part, Value number) {
      for (Revocation former : history.revocationsOf(part)) {
        checkRegister(part, Set.of(former));
        if (escapes(former, number)) {
          refuse(
              originOf(number),
              "this would bring back a part without %s; give that too".formatted(describe(former)));
        }
        if (isPresent(write.after, part)) {
          history.forget(former);
        }
      }
    }

    private void checkFormerNumber(Value number, Value part) {
      Set<Revocation> all = Coverage.revocationsOf(write.before, part);
      all.addAll(history.revocationsOf(part));
      for (Revocation revocation : all) {
        if (escapes(revocation, number) && !isLifted(revocation, part)) {
          history.forgetNumber(number, part);
          refuse(
              originOf(number),
              ("this would lift %s, since a table of parts gave that number to \"%s\"; keep the"
                      + " table in the mapping, or revoke the part under this number too")
                  .formatted(describe(revocation), write.quote(number, originOf(number))));
        }
      }
    }

    /** Whether a revocation that the write removes still counts. */
    private boolean counts(Revocation gone) {
      if (isLifted(gone, gone.part())) {
        return new Coverage(write.after, gone.part())
            .wouldEnd(List.of(gone)).stream().anyMatch(this::lasts);
      }
      return isPresent(write.after, gone.part()) || write.after.has(RAW, gone.part());
    }

    /** Whether the revoked part arrives under a number that has no such revocation. */
    private boolean escapes(Revocation revocation, Value number) {
      Value part = revocation.part();
      boolean arrives =
          (write.after.isInUse(number) && !write.before.isInUse(number))
              || (number.equals(part) && write.after.has(RAW, part) && !write.before.has(RAW, part))
              || (isPresent(write.after, number)
                  && !isPresent(write.before, number)
                  && !write.after.isInUse(part))
              || write.after.find(
                      BOM,
                      1,
                      number,
                      line ->
                          line.origin() != null
                              && !write.request.isAnotherMember(line.row()[2])
                              && had(line.row()[0], part)
                              && !had(line.row()[0], number))
                  != null;
      return arrives
          && !Coverage.revocationsOf(write.after, number)
              .contains(new Revocation(number, revocation.standard(), revocation.day()))
          && !isLifted(revocation, number);
    }

    private boolean had(Value assembly, Value part) {
      return write.before.has(BOM, 1, part, line -> line[0].equals(assembly));
    }

    /** Whether an audit could ask this peer about the part, or find a certificate of it. */
    private boolean isPresent(PeerState peer, Value part) {
      return peer.has(PART, part)
          || peer.isInUse(part)
          || new Coverage(peer, part).held.stream().anyMatch(this::lasts);
    }

    boolean isLifted(Revocation revocation, Value part) {
      return Coverage.registered(write.after, write.after.facts(), part).stream()
          .anyMatch(each -> lifts(each, revocation));
    }

    boolean lifts(Certificate certificate, Revocation revocation) {
      return certificate.from().compareTo(revocation.day()) > 0
          && certificate.from().compareTo(write.today) <= 0
          && certificate.lastsTo(certificate.from())
          && write.after.has(Coverage.ACCEPTED, certificate.standard());
    }

    /** A member's own rules may cease to heed a revocation. */
    private void checkStillHeeded(Revocation kept) {
      var was = new Coverage(write.before, kept.part());
      Set<Certificate> gained =
          Coverage.without(new Coverage(write.after, kept.part()).held, was.held);
      if (gained.stream().anyMatch(each -> lasts(each) && was.endedBy(kept).contains(each))
          && !isLifted(kept, kept.part())) {
        refuse(
            null,
            "this would lift %s, so that a certificate would hold again".formatted(describe(kept)));
      }
    }

    /** An export may give the day of a row's last change, or of its printing, as that of issue. */
    private void checkRegister(Value part, Set<Revocation> revocations) {
      Set<Certificate> was = Coverage.registered(write.before, write.before.facts(), part);
      Set<Certificate> now = Coverage.registered(write.after, write.after.facts(), part);
      Set<Certificate> known = new LinkedHashSet<>(was);
      known.addAll(history.certificatesOf(part));
      for (Revocation revocation : revocations) {
        for (Certificate old : known) {
          // Even an expired one would lift the revocation, unless another has.
          boolean matters =
              lasts(old)
                  || now.stream().noneMatch(each -> !isLike(each, old) && lifts(each, revocation));
          if (!old.isNamedBy(revocation) || !matters || old.from().equals(Coverage.UNDATED)) {
            continue;
          }
          if (was.contains(old) && !now.contains(old) && !isAllowed()) {
            history.keep(part, old);
          }
          if (now.stream()
              .filter(added -> added.from().compareTo(revocation.day()) > 0 && isLike(added, old))
              .filter(added -> !hasRow(was, added))
              .anyMatch(added -> !comesBeside(old, added, part, now))) {
            refuse(
                write.originOf(part, CERTIFICATE),
                ("this would lift %s, by moving its certificate's day of issue past that; if a new"
                        + " certificate was issued, give the old one's row too")
                    .formatted(describe(revocation)));
          }
        }
      }
    }

    private static boolean isLike(Certificate one, Certificate other) {
      return one.until().equals(other.until()) && one.mayBeTo(other.standard());
    }

    /** A write that only adds keeps the stored rows that it lacks, so those are no sign. */
    private boolean comesBeside(
        Certificate old, Certificate added, Value part, Set<Certificate> all) {
      for (String relation : write.staged.relations()) {
        Snapshot ifSynced =
            new SupposedFacts(
                write.after.facts(),
                relation,
                row -> write.staged.given(relation).finds(row),
                List.of());
        Set<Certificate> given = Coverage.registered(write.after, ifSynced, part);
        if (given.contains(added) && !hasRow(given, old)) {
          return false;
        }
      }
      return hasRow(all, old);
    }

    private static boolean hasRow(Set<Certificate> some, Certificate old) {
      return some.stream().anyMatch(each -> isLike(each, old) && each.from().equals(old.from()));
    }

    private boolean lasts(Certificate certificate) {
      return certificate.lastsTo(write.today);
    }

    private @Nullable Origin originOf(Value part) {
      return write.originOf(part, PART, CERTIFICATE) instanceof Origin origin
          ? origin
          : write.request.firstSectionOf(BOM);
    }

    String describe(Revocation revocation) {
      return "the revocation of %s to %s on %s"
          .formatted(
              write.quote(revocation.part()),
              write.quote(revocation.standard()),
              write.quote(revocation.day()));
    }

    private boolean isAllowed() {
      return write.request.options().allowsWithdrawals();
    }

    void refuse(@Nullable Origin origin, String message) {
      if (!isAllowed()) {
        notes.needs(
            switch (write.request.options().way()) {
              case SECTIONS, CSV, FACTS -> "allow_withdrawals";
              case RULES -> "discard_own_rules";
              case IMPORT -> "skip_check=" + Check.REVOCATIONS;
            });
        notes.problem(origin, message);
      }
    }
  }
}
