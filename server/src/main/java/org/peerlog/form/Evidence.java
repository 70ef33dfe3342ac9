package org.peerlog.form;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.Date;
import org.peerlog.value.Row;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * One row of a maker's {@code evidence} for a part. The maker's rules may put any value in any
 * column.
 *
 * @param basis {@code bill}, {@code raw}, {@code bill and raw}, or anything else for neither
 * @param count how many certificates the maker has for the part, each in a row of its own
 * @param until the certificate's last day, which a revocation may have brought forward
 */
record Evidence(Value status, Value basis, Value count, Value standard, Value from, Value until) {
  static final int COLUMNS = 6;
  static final Text CERTIFIED = Value.of("certified");
  static final Text BLANK = Value.of("");

  /** So that the same rows give the same judgement, in whatever order they came. */
  static final Comparator<Evidence> STEADY_ORDER =
      Comparator.comparing(Evidence::values, Arrays::compare);

  static final Evidence NONE = new Evidence(BLANK, BLANK, BLANK, BLANK, BLANK, BLANK);

  /** How a maker's status begins if it buys the part from a non-member, whose name follows. */
  static final String BOUGHT_OUTSIDE = "bought from non-member ";

  /** How the status of a row begins that shows a non-member's site certificate. */
  private static final String VOUCHES = "vouches for non-member ";

  private static final Text BILL = Value.of("bill");
  private static final Text RAW = Value.of("raw");

  /** A part that has a bill and is listed as raw too, as remelted scrap may be. */
  private static final Text BILL_AND_RAW = Value.of("bill and raw");

  private static final Row ENCODED_RAW = Row.of(RAW);
  private static final Row ENCODED_BILL_AND_RAW = Row.of(BILL_AND_RAW);

  private static final Set<String> PLAIN_FINDINGS =
      Set.of("no certificate", "not listed by its maker");
  private static final Set<String> BEFORE_A_DATE =
      Set.of("expired on ", "revoked on ", "not valid before ");
  private static final int DATE_LENGTH = 10;
  private static final Pattern FINDING_WITH_A_NAME =
      Pattern.compile("(bought from non-member|standard not accepted:) .*");

  static Evidence of(Value[] row) {
    return new Evidence(row[0], row[1], row[2], row[3], row[4], row[5]);
  }

  Value[] values() {
    return new Value[] {status, basis, count, standard, from, until};
  }

  Evidence between(Date first, Date last) {
    return new Evidence(status, basis, count, standard, first, last);
  }

  /**
   * A maker's own finding counts most, with the certificate that it speaks of, and then the
   * certificate that is nearest to a pass.
   */
  static Comparator<Evidence> precedence(Date today, Predicate<Evidence> isAccepted) {
    return Comparator.comparingInt(Evidence::weightOfStatus)
        .thenComparing(isAccepted::test)
        .thenComparing(each -> each.startsBy(today.epochDay()))
        .thenComparing(Evidence::until)
        .thenComparing(STEADY_ORDER);
  }

  private int weightOfStatus() {
    return status.equals(CERTIFIED)
        ? -1
        : (vouches() ? 0 : 4) + (saysBoughtOutside() ? 0 : 2) + (fitsStatus() ? 1 : 0);
  }

  /** Whether the rows are as many as each says, and have one basis. */
  static boolean agree(List<Evidence> all) {
    Value count = Value.of(all.size());
    for (Evidence each : all) {
      if (!each.count.equals(count) || !each.basis.equals(all.getFirst().basis)) {
        return false;
      }
    }
    return true;
  }

  /** The last day to which these certificates hold from today without a gap. Null if none holds. */
  static @Nullable Date coveredUntil(
      Date today, List<Evidence> byStart, Predicate<Evidence> counts) {
    Date last = null;
    for (Evidence next : byStart) {
      long uncovered = last == null ? today.epochDay() : last.epochDay() + 1L;
      if (next.startsBy(uncovered)
          && next.until() instanceof Date until
          && until.epochDay() >= uncovered
          && counts.test(next)) {
        last = until;
      }
    }
    return last;
  }

  static boolean meansBill(Value basis) {
    return basis.equals(BILL) || basis.equals(BILL_AND_RAW);
  }

  static boolean meansRaw(Value basis) {
    return basis.equals(RAW) || basis.equals(BILL_AND_RAW);
  }

  static boolean meansRaw(Row basis) {
    return basis.equals(ENCODED_RAW) || basis.equals(ENCODED_BILL_AND_RAW);
  }

  /** What a form's {@code Basis} column shows. */
  Text shownBasis() {
    return meansBill(basis) ? BILL : meansRaw(basis) ? RAW : BLANK;
  }

  /** False if the status speaks of one certificate, and this row has another. */
  boolean fitsStatus() {
    if (status.equals(CERTIFIED)) {
      return true;
    }
    String words = status.toString();
    if (words.startsWith("expired on ")) {
      return words.equals("expired on " + until);
    }
    if (words.startsWith("revoked on ")) {
      return until instanceof Date last
          && Date.parse(words.substring("revoked on ".length())) instanceof Date revoked
          && revoked.epochDay() == last.epochDay() + 1L;
    }
    if (words.startsWith("not valid before ")) {
      return words.equals("not valid before " + from);
    }
    return !words.startsWith("standard not accepted: ")
        || words.equals("standard not accepted: " + standard);
  }

  boolean saysBoughtOutside() {
    return status.toString().startsWith(BOUGHT_OUTSIDE);
  }

  boolean vouches() {
    return status.toString().startsWith(VOUCHES);
  }

  boolean vouchesFor(Value supplier) {
    return status.toString().equals(VOUCHES + supplier);
  }

  boolean hasCertificate() {
    return from instanceof Date && until instanceof Date;
  }

  boolean startsBy(long epochDay) {
    return hasCertificate() && ((Date) from).epochDay() <= epochDay;
  }

  boolean holdsOn(Date day) {
    return startsBy(day.epochDay()) && ((Date) until).epochDay() >= day.epochDay();
  }

  /** Other words than the standard ones are marked, or {@code Certified} would read as a pass. */
  String makersFinding() {
    String words = Outcome.shortened(status);
    boolean isStandard =
        PLAIN_FINDINGS.contains(words)
            || isDatedFinding(words)
            || FINDING_WITH_A_NAME.matcher(words).matches();
    return isStandard ? words : "its maker says: " + words;
  }

  private static boolean isDatedFinding(String words) {
    int date = words.length() - DATE_LENGTH;
    if (date < 0 || !BEFORE_A_DATE.contains(words.substring(0, date))) {
      return false;
    }
    for (int i = date; i < words.length(); i++) {
      char sign = words.charAt(i);
      if (sign != '-' && (sign < '0' || sign > '9')) {
        return false;
      }
    }
    return true;
  }
}
