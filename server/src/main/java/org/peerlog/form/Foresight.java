package org.peerlog.form;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElse;
import static org.peerlog.form.Evidence.BLANK;
import static org.peerlog.form.Evidence.CERTIFIED;

import java.util.List;
import java.util.function.Predicate;
import org.peerlog.value.Date;
import org.peerlog.value.Value;

/** Works out the last day on which a part passes, for a form that looks so many days ahead. */
record Foresight(
    Standards standards,
    Outlook outlook,
    Value origin,
    Date today,
    long days,
    boolean followsBills) {
  private static final String UNFORESEEN = "its evidence for the coming days may not all have come";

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
    if (!isComplete && !(outlook.isKnownUndated(maker) && outlook.isKnownUndated(origin))) {
      return Outcome.finding(UNFORESEEN, passed.basis(), BLANK);
    }
    boolean isMakerDated = outlook.isDated(maker);
    if (!isMakerDated && !outlook.isDated(origin)) {
      return passed;
    }
    Date last = today;
    while (last.epochDay() - today.epochDay() <= days
        && Date.ofEpochDay(last.epochDay() + 1L) instanceof Date day) {
      List<Evidence> then = isMakerDated ? outlook.evidence(part, day) : all;
      if (!passesOn(day, then) || !(isMakerDated || makerAcceptsOn(day, part, all))) {
        break;
      }
      if (isMakerDated && followsBills && billDiffersOn(day, part, passed.basis(), then)) {
        String why = "its bill changes on " + day + ", and only today's has been audited";
        return Outcome.finding(why, passed.basis(), last);
      }
      last = day;
    }
    return Outcome.pass(passed.basis(), last);
  }

  private boolean passesOn(Date day, List<Evidence> then) {
    Predicate<Evidence> counts =
        outlook.isDated(origin)
            ? each -> outlook.originAccepts(each.standard(), day)
            : standards::isAccepted;
    return then.size() <= EvidenceRows.MOST_ROWS
        && Evidence.agree(then)
        && then.stream()
            .allMatch(each -> each.status().equals(CERTIFIED) && !each.shownBasis().equals(BLANK))
        && then.stream().anyMatch(each -> each.holdsOn(day) && counts.test(each));
  }

  private boolean makerAcceptsOn(Date day, int part, List<Evidence> all) {
    return all.stream().anyMatch(each -> each.holdsOn(day) && standards.makerAccepts(part, each));
  }

  private boolean billDiffersOn(Date day, int part, Evidence now, List<Evidence> then) {
    return then.stream().anyMatch(each -> !each.basis().equals(now.basis()))
        || !outlook.hasSameBill(part, today, day);
  }
}
