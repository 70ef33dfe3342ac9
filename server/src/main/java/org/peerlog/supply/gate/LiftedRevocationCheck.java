package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.REVOKED;
import static org.peerlog.supply.gate.StandardTables.SITE_CERTIFICATE;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.peerlog.client.Check;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.supply.feed.Spelling;

/**
 * Refuses a write that lifts a revocation, unless removals are allowed. A list of revocations is
 * too short for the {@link RemovalGuard}, and an export of only this month's looks whole.
 *
 * <p>A revocation ends later site certificates too. So it may go freely only with its part, or with
 * the part's own certificate or once that has expired.
 */
final class LiftedRevocationCheck implements GateCheck {
  private static final int SITE_EXPIRES = 5;
  private static final Value FOR_EVER = Date.of(LocalDate.of(9999, 12, 31));

  @Override
  public List<String> tables() {
    return List.of(REVOKED, Coverage.CERTIFICATE_OF);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    var touched = new TouchedParts(write);
    if (write.request.allowsRemovals()
        || touched.isEmpty()
        || !StandardTables.fits(write.before.rules(), REVOKED)) {
      return;
    }
    try {
      RowSorter pairs = touched.besideRevoked(write.before, touched.isEveryPart());
      for (var parts = new KeyGroups(pairs.sorted()); parts.hasNext(); ) {
        checkPart(write, parts.takeFirst().row()[0], notes);
      }
      for (var each = new KeyGroups(pairs.sorted(), 2); each.hasNext(); ) {
        Value[] pair = each.takeFirst().row();
        checkSpelling(write, pair[0], pair[1], notes);
      }
      if (!mayChangeCertificates(write)) {
        return;
      }
      RowSorter pairsAfter = touched.besideRevoked(write.after, touched.isEveryPart());
      for (var parts = new KeyGroups(pairsAfter.sorted()); parts.hasNext(); ) {
        checkDaysOfIssue(write, parts.takeFirst().row()[0], notes);
      }
    } catch (PeerState.UnansweredException e) {
      notes.needs(consent(write));
      throw e;
    }
  }

  private static boolean mayChangeCertificates(Proposal write) {
    return write.changesRules()
        || AuditInputs.of(write.after.rules()).all().stream()
            .anyMatch(
                input ->
                    !input.relation().equals(REVOKED) && write.staged.changes(input.relation()));
  }

  private static String consent(Proposal write) {
    return switch (write.request.options().way()) {
      case SECTIONS, CSV, FACTS -> "allow_removals";
      case RULES -> "discard_own_rules";
      case IMPORT -> "skip_check=" + Check.REVOCATIONS;
    };
  }

  private static void checkPart(Proposal write, Value part, LoadNotes notes) {
    var was = new Coverage(write.before, part);
    var now = new Coverage(write.after, part);
    for (Coverage.Revocation revocation : was.revocations) {
      boolean isKept = now.revocations.contains(revocation);
      if (isKept
          ? isIgnored(write, revocation, was, now)
          : stillCounts(write, revocation, was, now)) {
        refuse(write, isKept ? "lift" : "remove", revocation, notes);
      }
    }
  }

  /** The revocation may come with the very write that moves the day. */
  private static void checkDaysOfIssue(Proposal write, Value part, LoadNotes notes) {
    var was = new Coverage(write.before, part);
    var now = new Coverage(write.after, part);
    for (Coverage.Revocation revocation : now.revocations) {
      if (isOnlyRedated(write, revocation, was, now)) {
        notes.needs(consent(write));
        notes.problem(
            write.originOf(part, CERTIFICATE),
            ("this would lift the revocation of %s on %s, by moving its certificate's day of issue"
                    + " past that; if a new certificate was issued, give the old one's row too")
                .formatted(write.quote(part), write.quote(revocation.day())));
      }
    }
  }

  /** An export may give the day of a row's last change, or of its printing, as that of issue. */
  private static boolean isOnlyRedated(
      Proposal write, Coverage.Revocation revocation, Coverage was, Coverage now) {
    for (Coverage.Certificate added : Coverage.without(now.held, was.held)) {
      for (Coverage.Certificate gone : was.endedBy(revocation)) {
        if (added.lastsTo(write.today)
            && added.from().compareTo(revocation.day()) > 0
            && !gone.from().equals(Coverage.UNDATED)
            && gone.from().compareTo(revocation.day()) <= 0
            && (added.standard().equals(gone.standard())
                || now.grantedTo(revocation.standard()).contains(added))
            && added.until().equals(gone.until())
            && (!now.granted().contains(gone)
                || lacksItsRow(write, now.part, gone)
                || isLeftOut(write, was, now, gone, added))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Where the old row is one of {@code certificate}, no rule need be asked. */
  private static boolean lacksItsRow(Proposal write, Value part, Coverage.Certificate old) {
    Predicate<Value[]> isItsRow =
        row -> List.of(row).containsAll(List.of(old.standard(), old.from(), old.until()));
    return write.originOf(part, CERTIFICATE) != null
        && write.before.find(CERTIFICATE, 0, part, stored -> isItsRow.test(stored.row())) != null
        && write.before.find(
                CERTIFICATE,
                0,
                part,
                stored ->
                    isItsRow.test(stored.row())
                        && write.staged.given(CERTIFICATE).finds(stored.row()))
            == null;
  }

  /**
   * A write that only adds keeps the stored rows that it lacks, so they are no sign of a reissue.
   * The relation that gives the new certificate is judged as if it were synced. Nor is a site's
   * certificate with the same days a sign, so the rules are asked without those too.
   */
  private static boolean isLeftOut(
      Proposal write,
      Coverage was,
      Coverage now,
      Coverage.Certificate old,
      Coverage.Certificate added) {
    List<String> relations =
        write.staged.relations().stream()
            .filter(AuditInputs.of(write.after.rules())::includes)
            .filter(write.staged::changes)
            .toList();
    for (boolean hasSites : List.of(true, false)) {
      if (!was.grantedWithOnly(CERTIFICATE, _ -> true, hasSites).contains(old)) {
        continue;
      }
      for (String relation : relations) {
        Set<Coverage.Certificate> ifSynced =
            now.grantedWithOnly(relation, row -> write.staged.given(relation).finds(row), hasSites);
        if (ifSynced.contains(added)
            && !ifSynced.contains(old)
            && !now.grantedWithOnly(relation, _ -> false, hasSites).contains(added)) {
          return true;
        }
      }
    }
    return false;
  }

  /** A part or a certificate that comes back in another spelling has not gone. */
  private static void checkSpelling(Proposal write, Value part, Value spelling, LoadNotes notes) {
    var was = new Coverage(write.before, part);
    var now = new Coverage(write.after, part);
    for (Coverage.Revocation gone : Coverage.without(was.revocations, now.revocations)) {
      Set<Coverage.Certificate> old = new Coverage(write.before, spelling).granted();
      var spelt = new Coverage(write.after, spelling);
      List<Coverage.Revocation> respelt =
          spelt.held.stream()
              .filter(held -> held.mayBeTo(gone.standard()))
              .map(Coverage.Certificate::standard)
              .filter(standard -> old.stream().noneMatch(each -> each.standard().equals(standard)))
              .map(standard -> new Coverage.Revocation(spelling, standard, gone.day()))
              .toList();
      if (spelt.wouldEnd(write.after.facts(), respelt).stream()
              .anyMatch(held -> held.lastsTo(write.today))
          && !stillCounts(write, gone, was, now)) {
        refuse(write, "remove", gone, notes);
      }
    }
  }

  private static void refuse(
      Proposal write, String verb, Coverage.Revocation revocation, LoadNotes notes) {
    notes.needs(consent(write));
    notes.problem(
        write.request.firstSectionOf(REVOKED),
        ("this would %s the revocation of %s to %s on %s, so that a certificate could hold"
                + " again; keep a revocation while any certificate could cover its part")
            .formatted(
                verb,
                write.quote(revocation.part()),
                write.quote(revocation.standard()),
                write.quote(revocation.day())));
  }

  private static boolean isIgnored(
      Proposal write, Coverage.Revocation revocation, Coverage was, Coverage now) {
    boolean isCertifiedAnew =
        Coverage.without(now.granted(), was.granted()).stream()
            .anyMatch(added -> added.from().compareTo(revocation.day()) > 0);
    return !isCertifiedAnew
        && Coverage.without(now.held, was.held).stream()
            .anyMatch(held -> held.lastsTo(write.today) && was.endedBy(revocation).contains(held));
  }

  private static boolean stillCounts(
      Proposal write, Coverage.Revocation gone, Coverage was, Coverage now) {
    boolean wouldEndOne =
        Stream.of(write.after.facts(), withSitesRenewed(write, gone.part()))
            .flatMap(facts -> now.wouldEnd(facts, List.of(gone)).stream())
            .anyMatch(held -> held.lastsTo(write.today));
    boolean isReplaced =
        now.revocations.stream()
            .filter(
                kept ->
                    kept.day().compareTo(gone.day()) <= 0 || kept.day().compareTo(write.today) <= 0)
            .anyMatch(
                kept ->
                    now.asksOthers()
                        ? endsAsMany(kept, gone)
                        : Spelling.mayBeOneStandard(
                            kept.standard().toString(), gone.standard().toString()));
    boolean isOfAnUnseenCertificate =
        now.asksOthers() || was.granted().stream().noneMatch(each -> each.mayBeTo(gone.standard()));
    return wouldEndOne || (!isReplaced && isOfAnUnseenCertificate && now.isKnown());
  }

  /** Whatever a certifier has issued: a revocation ends only what was issued by its day. */
  private static boolean endsAsMany(Coverage.Revocation kept, Coverage.Revocation gone) {
    return kept.standard().equals(gone.standard()) && kept.day().compareTo(gone.day()) >= 0;
  }

  /** As if no site certificate of the part's makers had lapsed, or were removed by this write. */
  private static Snapshot withSitesRenewed(Proposal write, Value part) {
    Set<Value> holders = new HashSet<>(Set.of(write.request.self()));
    write.after.ask(write.after.facts(), BOM, 1, part).rows().forEach(line -> holders.add(line[2]));
    List<Value[]> renewed = new ArrayList<>();
    for (PeerState state :
        write.changesRules() ? List.of(write.after) : List.of(write.before, write.after)) {
      for (Value holder : holders) {
        for (Value[] site : state.ask(state.facts(), SITE_CERTIFICATE, 0, holder).rows()) {
          site[SITE_EXPIRES] = FOR_EVER;
          renewed.add(site);
        }
      }
    }
    Snapshot listed = stillListing(write, write.after.facts(), StandardTables.PART, Set.of(part));
    listed = stillListing(write, listed, StandardTables.OUTSIDE, holders);
    return new SupposedFacts(
        write.after.isInUse(part) ? listed : write.after.facts(),
        SITE_CERTIFICATE,
        _ -> true,
        renewed);
  }

  /** A list that lacks a name tonight may have it again tomorrow. */
  private static Snapshot stillListing(
      Proposal write, Snapshot facts, String list, Set<Value> names) {
    List<Value[]> rows =
        names.stream()
            .flatMap(name -> write.before.ask(write.before.facts(), list, 0, name).rows().stream())
            .toList();
    return write.changesRules() ? facts : new SupposedFacts(facts, list, _ -> true, rows);
  }
}
