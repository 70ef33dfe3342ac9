package org.peerlog.supply.form;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.peerlog.supply.form.Evidence.BLANK;
import static org.peerlog.supply.form.Evidence.CERTIFIED;

import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Reason.Fault;

/**
 * Works out the last day on which a part passes or is accepted, for a form that looks so many days
 * ahead.
 */
record Foresight(
    Standards standards,
    Outlook outlook,
    Value origin,
    Date today,
    long days,
    boolean followsBills) {
  private static final Fault UNFORESEEN =
      Reason.UNFORESEEN.saying("its evidence for the coming days may not all have come");
  private static final int STEPS_PER_DAY = 10;

  /**
   * By certificates alone. A pass needs one that the origin accepts, and one that the maker does.
   */
  Date lastDay(int part, Evidence current, List<Evidence> all) {
    all.sort(comparing(Evidence::from));
    var last = (Date) current.until();
    if (last.epochDay() < today.epochDay()) {
      return last;
    }
    Date forOrigin = Evidence.coveredUntil(today, all, standards::isAccepted);
    Date forMaker = Evidence.coveredUntil(today, all, each -> standards.makerAccepts(part, each));
    if (forOrigin == null) {
      return requireNonNullElse(forMaker, last);
    }
    return forMaker != null && forMaker.compareTo(forOrigin) < 0 ? forMaker : forOrigin;
  }

  /**
   * Whether, in a complete answer, a part with one certificate passes for as long as that holds.
   */
  boolean restsOnCertificates(int part, Parts parts) {
    return standards.areMakersKnown(part)
        && !(outlook.isAnyDated()
            && (outlook.isDated(origin) || outlook.isDated(parts.makerOf(part))));
  }

  /** Judges a part that passes today on each coming day, if its certificates alone can't tell. */
  Outcome lookAhead(int part, Value maker, Outcome passed, List<Evidence> all, boolean isComplete) {
    if (!canForesee(maker, isComplete)) {
      return unforeseen(passed);
    }
    boolean isMakerDated = outlook.isDated(maker);
    if (!isMakerDated && !outlook.isDated(origin)) {
      return watchBill(part, maker, passed, all, isComplete);
    }
    Date last =
        lastDayWhile(
            day ->
                isMakerDated
                    ? passesOn(day, outlook.evidence(part, day))
                    : passesOn(day, all) && makerAcceptsOn(day, part, all));
    return watchBill(part, maker, Outcome.pass(passed.basis(), last), all, isComplete);
  }

  /**
   * The outcome of a part that passes or is accepted, unless its bill changes meanwhile. Nothing
   * closes that finding, since it is about parts that the audit has not seen.
   */
  Outcome watchBill(int part, Value maker, Outcome good, List<Evidence> all, boolean isComplete) {
    if (!canForesee(maker, isComplete)) {
      return unforeseen(good);
    }
    Date stated = Evidence.billChange(all);
    Date last;
    if (followsBills && outlook.isDated(maker)) {
      last =
          lastDayWhile(day -> !billDiffersOn(day, part, good.basis(), outlook.evidence(part, day)));
    } else if (stated != null && stated.compareTo(today) > 0) {
      last = requireNonNull(Date.ofEpochDay(stated.epochDay() - 1L));
    } else {
      return good;
    }
    if (!(dayAfter(last) instanceof Date day) || last.compareTo(good.lastDay()) > 0) {
      return good;
    }
    String why = "its bill changes on " + day + ", and only today's has been audited";
    return Outcome.finding(Reason.BILL_CHANGES.saying(why), good.basis(), last)
        .from(good.supplier());
  }

  /**
   * @param byCertificates the last day of the supplier's site certificates, by today's standards
   */
  Date lastDayVouchedFor(
      int part, Value maker, Value supplier, List<Evidence> all, Date byCertificates) {
    boolean isMakerDated = outlook.isDated(maker);
    if (!isMakerDated && !outlook.isDated(origin)) {
      return byCertificates;
    }
    return lastDayWhile(
        day -> {
          List<Evidence> then = isMakerDated ? outlook.evidence(part, day) : all;
          return then.size() <= EvidenceRows.MOST_ROWS
              && Evidence.onlySayBought(then)
              && then.stream().anyMatch(each -> each.vouchesFor(supplier) && countsOn(day, each));
        });
  }

  /** A waiver also ends before the first day on which the part may have a reason that it lacks. */
  Date lastDayOf(
      Waivers.Waiver waiver,
      int part,
      Value maker,
      @Nullable Value supplier,
      List<Evidence> all,
      Outcome found) {
    Date last =
        outlook.originWaives(waiver, today)
            ? lastDayWhile(day -> outlook.originWaives(waiver, day))
            : waiver.until();
    boolean isMakerDated = outlook.isDated(maker);
    Stream<Date> turningDays =
        isMakerDated || outlook.isDated(origin)
            ? Stream.iterate(dayAfter(today), Objects::nonNull, this::dayAfter)
            : all.stream().flatMap(Evidence::turningDays).filter(this::isComing).sorted();
    return turningDays
        .takeWhile(day -> day.compareTo(last) <= 0)
        .filter(
            day -> {
              List<Evidence> then = isMakerDated ? outlook.evidence(part, day) : all;
              Set<Reason> reasons = reasonsOn(day, part, supplier, then, isMakerDated);
              if (!found.has(Reason.NON_MEMBER)
                  && hiddenFaultOn(day, then) instanceof Fault fault) {
                reasons.add(fault.reason());
              }
              return !waiver.accepts(reasons);
            })
        .findFirst()
        .map(day -> requireNonNull(Date.ofEpochDay(day.epochDay() - 1L)))
        .orElse(last);
  }

  /** At least the reasons that a part will have on that day, and does not have today. */
  private Set<Reason> reasonsOn(
      Date day, int part, @Nullable Value supplier, List<Evidence> then, boolean isMakerDated) {
    Fuel.spend(STEPS_PER_DAY + (long) then.size(), 0);
    Set<Reason> found =
        then.isEmpty() ? EnumSet.of(Reason.NO_EVIDENCE) : EnumSet.noneOf(Reason.class);
    for (Evidence each : then) {
      if (each.isUnlisted()) {
        found.add(Reason.NOT_LISTED);
      }
      if (isMakerDated && !each.saysBoughtOutside() && each.objection() instanceof Fault fault) {
        found.add(fault.reason());
      }
    }
    Date revoked = Evidence.revocationBy(day, then);
    boolean makerCertifies =
        isMakerDated
            ? then.stream().anyMatch(each -> each.status().equals(CERTIFIED))
            : makerAcceptsOn(day, part, then);
    if (supplier != null) {
      if (then.stream().noneMatch(each -> each.vouchesFor(supplier) && countsOn(day, each))) {
        found.add(Reason.NOT_VOUCHED_FOR);
      }
    } else if (makerCertifies
        ? then.stream().noneMatch(each -> countsOn(day, each))
        : !isMakerDated
            && (revoked == null
                || isLiftedBy(
                    day, revoked, part, then))) { // Otherwise the maker's status is known.
      then.forEach(each -> addReasonsOfCertificate(day, each, found));
    }
    if (revoked != null) {
      found.add(Reason.REVOKED);
    }
    return found;
  }

  /** Null unless the maker objects to something else than the part's certificates. */
  private @Nullable Fault hiddenFaultOn(Date day, List<Evidence> then) {
    List<Reason> objections =
        then.stream().map(Evidence::objection).filter(Objects::nonNull).map(Fault::reason).toList();
    return objections.isEmpty() || objections.stream().anyMatch(CertificateFaults::includes)
        ? null
        : CertificateFaults.on(day, then, each -> isAcceptedOn(day, each));
  }

  private boolean isLiftedBy(Date day, Date revoked, int part, List<Evidence> all) {
    return all.stream()
        .filter(each -> each.startsBy(day.epochDay()) && !each.startsBy(revoked.epochDay()))
        .anyMatch(each -> makerAcceptsOn((Date) each.from(), part, List.of(each)));
  }

  /** For a day on which none of the part's certificates counts. */
  private void addReasonsOfCertificate(Date day, Evidence row, Set<Reason> found) {
    if (row.holdsOn(day)) {
      if (!row.holdsOn(today) || (standards.isAccepted(row) && !countsOn(day, row))) {
        found.add(Reason.STANDARD_NOT_ACCEPTED);
      }
    } else if (row.startsBy(day.epochDay()) && row.until().compareTo(today) >= 0) {
      found.add(Reason.EXPIRED);
    } else if (row.hasCertificate() && !row.startsBy(day.epochDay())) {
      found.add(Reason.NOT_YET_VALID);
    }
  }

  private boolean isComing(Date day) {
    return day.compareTo(today) > 0;
  }

  private boolean canForesee(Value maker, boolean isComplete) {
    return isComplete || (outlook.isKnownUndated(maker) && outlook.isKnownUndated(origin));
  }

  private static Outcome unforeseen(Outcome today) {
    return Outcome.finding(UNFORESEEN, today.basis(), BLANK)
        .from(today.supplier())
        .settledOnlyIf(false);
  }

  /** Today at the earliest, and the day after the period at the latest. */
  private Date lastDayWhile(Predicate<Date> holds) {
    Date last = today;
    while (dayAfter(last) instanceof Date day && holds.test(day)) {
      Fuel.spend(STEPS_PER_DAY, 0);
      last = day;
    }
    return last;
  }

  /** Null if that day was not asked about. */
  private @Nullable Date dayAfter(Date day) {
    return day.epochDay() - today.epochDay() <= days ? Date.ofEpochDay(day.epochDay() + 1L) : null;
  }

  private boolean passesOn(Date day, List<Evidence> then) {
    return then.size() <= EvidenceRows.MOST_ROWS
        && Evidence.agree(then)
        && then.stream()
            .allMatch(each -> each.status().equals(CERTIFIED) && !each.shownBasis().equals(BLANK))
        && then.stream().anyMatch(each -> countsOn(day, each));
  }

  private boolean countsOn(Date day, Evidence certificate) {
    return certificate.holdsOn(day) && isAcceptedOn(day, certificate);
  }

  private boolean isAcceptedOn(Date day, Evidence certificate) {
    return outlook.isDated(origin)
        ? outlook.originAccepts(certificate.standard(), day)
        : standards.isAccepted(certificate);
  }

  private boolean makerAcceptsOn(Date day, int part, List<Evidence> all) {
    return all.stream().anyMatch(each -> each.holdsOn(day) && standards.makerAccepts(part, each));
  }

  private boolean billDiffersOn(Date day, int part, Evidence now, List<Evidence> then) {
    return then.stream().anyMatch(each -> !each.basis().equals(now.basis()))
        || !outlook.hasSameBill(part, today, day);
  }
}
