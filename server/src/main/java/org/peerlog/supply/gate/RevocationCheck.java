package org.peerlog.supply.gate;

import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.CERTIFICATE;
import static org.peerlog.supply.gate.StandardTables.REVOKED;
import static org.peerlog.supply.gate.StandardTables.SITE_CERTIFICATE;

import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Check;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.Origin;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.supply.gate.Coverage.Certificate;
import org.peerlog.supply.gate.Coverage.Revocation;

/**
 * Refuses a write after which a revocation misses the certificate that it is for, or ends one that
 * may have been issued since. {@link EscapedRevocations} has the misses that come of spelling.
 *
 * <p>A revocation whose certificate has left the register is no mistake. Nor is one that comes
 * before the certificate that it may be for; it is judged when that comes, by whatever write.
 */
final class RevocationCheck implements GateCheck {
  /** Programs write this day, or an earlier one, where they have none. */
  private static final Value LAST_PLACEHOLDER = Date.of(LocalDate.EPOCH);

  static final int MOST_YEARS_AHEAD = 5;

  @Override
  public Check name() {
    return Check.REVOCATIONS;
  }

  @Override
  public List<String> tables() {
    return List.of(REVOKED, Coverage.CERTIFICATE_OF);
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    if (!write.touched.isEmpty()
        && (write.after.hasRules(REVOKED) || write.after.hasRows(REVOKED))) {
      new Run(write, notes).checkAll();
      new RenumberedParts(write).refuseMissedRevocations(notes);
    }
  }

  /** Whether it has any, or may: in the standard tables, in its own, or at a certifier. */
  static boolean hasCertificates(PeerState peer) {
    AuditInputs inputs = AuditInputs.of(peer.rules());
    return inputs.asksOthers()
        || inputs.all().stream()
            .map(AuditInputs.Input::relation)
            .filter(
                name ->
                    name.equals(CERTIFICATE)
                        || name.equals(SITE_CERTIFICATE)
                        || !StandardRules.RELATIONS.contains(name))
            .anyMatch(name -> peer.hasRows(name));
  }

  private static final class Run {
    private final Proposal write;
    private final TouchedParts touched;
    private final LoadNotes notes;
    private final boolean hasCertificates;
    private final boolean areFirstCertificates;
    private final boolean ignoresCertifier;
    private final boolean ignoredCertifier;

    /** The newly revoked parts that are in no bill, so that another spelling may be. */
    private final LookAlikes unused;

    Run(Proposal write, LoadNotes notes) {
      this.write = write;
      this.touched = write.touched;
      this.notes = notes;
      hasCertificates = hasCertificates(write.after);
      areFirstCertificates = hasCertificates && !hasCertificates(write.before);
      ignoresCertifier = AuditInputs.of(write.after.rules()).takesOthersCertificatesUnrevoked();
      ignoredCertifier = AuditInputs.of(write.before.rules()).takesOthersCertificatesUnrevoked();
      unused = LookAlikes.bySkeleton(write.staged);
    }

    void checkAll() {
      var unknown = new UnknownNames(write, LookAlikes.bySlips(write.staged));
      RowSorter pairs = write.staged.newSorter();
      RowCursor near =
          areFirstCertificates ? touched.besideRevoked(true).sorted() : touched.besideRevoked();
      for (var each = new KeyGroups(near, 2); each.hasNext(); ) {
        Value[] pair = each.takeFirst().row();
        pairs.add(pair, null);
        if (pair[0].equals(pair[1])) {
          checkPart(pair[0], unknown);
        }
      }
      unknown.report(touched::searchKnown, _ -> true, notes, _ -> false, this::endsNothing);
      if (!unused.isEmpty()) {
        unused.offer(touched::searchKnown);
        for (RowCursor more = unused.pairs(TouchedParts::mayBeOne).sorted(); more.next(); ) {
          pairs.add(more.row(), null);
        }
      }
      var escapes = new EscapedRevocations(write, notes);
      for (var each = new KeyGroups(pairs.sorted(), 2); each.hasNext(); ) {
        Value[] pair = each.takeFirst().row();
        escapes.check(pair[0], pair[1]);
      }
    }

    private void checkPart(Value part, UnknownNames unknown) {
      var was = new Coverage(write.before, part);
      var now = new Coverage(write.after, part);
      for (Revocation revocation : now.revocations) {
        StagedRow stored =
            write.after.find(
                REVOKED, 0, part, each -> Revocation.of(each.row()).equals(revocation));
        Origin origin = stored == null ? null : stored.origin();
        boolean isNew = !was.revocations.contains(revocation);
        checkIssued(revocation, isNew || areFirstCertificates, was, now);
        boolean isJudged = stored != null && hasCertificates && (isNew || areFirstCertificates);
        if (ignoresCertifier && now.asksOthers() && (isNew || !ignoredCertifier)) {
          notes.problem(
              origin,
              describe(revocation, origin)
                  + " does not end a certifier's certificate, since a rule gives those straight to"
                  + " certificate_of; make it a rule for certificate");
        } else if (isNew && origin != null && isImplausible(revocation.day())) {
          notes.problem(
              origin, describe(revocation, origin) + " has a day that can't be meant; correct it");
        } else if (isJudged && isOnlyAMembers(now) && !(was.isInUse() && bites(was, revocation))) {
          notes.problem(
              origin,
              describe(revocation, origin)
                  + " ends nothing, since that part is bought from a member, and audits ask that"
                  + " member about it; only its maker can revoke it");
        } else if (isJudged && !now.isKnown() && !was.isKnown()) {
          unknown.add(part, origin);
          continue;
        } else if ((isJudged || (stored != null && beginsToMiss(revocation, was, now)))
            && !bites(now, revocation)
            && !bites(was, revocation)) {
          checkIdle(revocation, origin, was, now);
        }
        if (isNew && !now.isInUse()) {
          unused.add(part, null);
        }
      }
    }

    /** Whether the first certificate comes that it may be for, under a misspelt standard. */
    private boolean beginsToMiss(Revocation revocation, Coverage was, Coverage now) {
      return !now.held.equals(was.held)
          && !write.after.has(Coverage.ACCEPTED, revocation.standard())
          && now.granted().stream().anyMatch(each -> each.holdsOn(revocation.day()))
          && was.granted().stream()
              .noneMatch(
                  each -> each.holdsOn(revocation.day()) || each.mayBeTo(revocation.standard()));
    }

    /**
     * Whether it ends a certificate to its standard, or all that hold on its day. A certifier's are
     * unseen, and are taken to be to the accepted standards.
     */
    private boolean bites(Coverage coverage, Revocation revocation) {
      Set<Certificate> ended = coverage.endedBy(revocation);
      return (coverage.asksOthers() && write.after.has(Coverage.ACCEPTED, revocation.standard()))
          || ended.stream().anyMatch(each -> each.mayBeTo(revocation.standard()))
          || (!ended.isEmpty()
              && !coverage.asksOthers()
              && Coverage.without(coverage.granted(), ended).stream()
                  .noneMatch(each -> each.holdsOn(revocation.day())));
    }

    private boolean isImplausible(Value day) {
      LocalDate today = LocalDate.ofEpochDay(write.today.epochDay());
      return day instanceof Date
          && (day.compareTo(LAST_PLACEHOLDER) <= 0
              || day.compareTo(Date.of(today.plusYears(MOST_YEARS_AHEAD))) > 0);
    }

    private boolean isOnlyAMembers(Coverage now) {
      return !now.isInUse()
          && write.after.has(BOM, 1, now.part, line -> write.request.isAnotherMember(line[2]));
    }

    /** With no certificate that lasts, the part is a finding anyway. */
    private void checkIdle(
        Revocation revocation, @Nullable Origin origin, Coverage was, Coverage now) {
      String start = describe(revocation, origin) + " ends nothing";
      Object standard = write.quote(revocation.standard(), origin);
      List<Certificate> lasting =
          now.held.stream().filter(each -> each.lastsTo(write.today)).toList();
      boolean isFirst = was.granted().isEmpty();
      if (now.asksOthers()
          && StandardNameCheck.acceptedLike(write.after, revocation.standard()) != null) {
        notes.problem(
            origin,
            "%s: its standard is \"%s\", which you do not accept; write the standard as the certifier does"
                .formatted(start, standard));
      } else if (!lasting.isEmpty()
          && now.granted().stream().noneMatch(each -> each.mayBeTo(revocation.standard()))) {
        String message =
            "%s: its standard is \"%s\", but that part is certified to %s; write the standard as the certificate does"
                .formatted(start, standard, write.quote(lasting.getFirst().standard()));
        if (isFirst) {
          notes.unmatched(origin, message);
        } else {
          notes.problem(origin, message);
        }
      } else if (!lasting.isEmpty()) {
        String message =
            "%s, since no certificate of that part to \"%s\" holds on that day; check the day and the standard"
                .formatted(start, standard);
        if (isFirst && revocation.day().compareTo(write.today) <= 0) {
          notes.warning(origin, message); // A part may come with its history.
        } else {
          notes.problem(origin, message);
        }
      }
    }

    private String describe(Revocation revocation, @Nullable Origin origin) {
      return "the revocation of %s on %s"
          .formatted(write.quote(revocation.part(), origin), write.quote(revocation.day(), origin));
    }

    private String endsNothing(StagedRow part, @Nullable Value meant) {
      return "the revocation of part \"%s\" ends nothing, since no such part is listed or certified; %s"
          .formatted(
              write.quote(part.row()[0], part.origin()),
              meant == null
                  ? "write the number as the certificate does, with any leading zeros"
                  : "if it is \"%s\", write that".formatted(write.quote(meant)));
    }

    /** A certificate with no day of issue counts as issued before every revocation. */
    private void checkIssued(Revocation revocation, boolean isNew, Coverage was, Coverage now) {
      if (!(write.originOf(now.part, CERTIFICATE) instanceof Origin origin)) {
        return;
      }
      Set<Certificate> stored = was.registered();
      Set<Certificate> all = now.registered();
      boolean endsAnother =
          Stream.concat(stored.stream(), all.stream())
                  .distinct()
                  .filter(each -> each.isNamedBy(revocation))
                  .count()
              > 1;
      for (Certificate added : Coverage.without(all, stored)) {
        if (!added.from().equals(Coverage.UNDATED) || !now.endedBy(revocation).contains(added)) {
          continue;
        }
        String start =
            "issued is not given, so %s ends this certificate"
                .formatted(describe(revocation, null));
        if (!isNew || endsAnother) {
          notes.unmatched(origin, start + " too; give the day on which it was issued");
        } else {
          notes.warning(
              origin, start + "; if it is a later one, give the day on which it was issued");
        }
      }
    }
  }
}
