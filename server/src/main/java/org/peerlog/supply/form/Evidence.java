package org.peerlog.supply.form;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Reason.Fault;

/**
 * One row of a maker's {@code evidence} for a part. The maker's rules may put any value in any
 * column.
 *
 * @param basis {@code bill}, {@code raw}, {@code bill and raw}, or anything else for neither
 * @param count how many certificates the maker has for the part, each in a row of its own
 * @param until the certificate's last day, which a revocation may have brought forward
 * @param meaning that of its status
 */
record Evidence(
    Value status,
    Value basis,
    Value count,
    Value standard,
    Value from,
    Value until,
    MakerStatus meaning) {
  static final int COLUMNS = 6;
  static final Text CERTIFIED = Value.of("certified");
  static final Text BLANK = Value.of("");

  /** So that the same rows give the same judgement, in whatever order they came. */
  static final Comparator<Evidence> STEADY_ORDER =
      Comparator.comparing(Evidence::values, Arrays::compare);

  static final Evidence NONE = of(new Value[] {BLANK, BLANK, BLANK, BLANK, BLANK, BLANK});

  /**
   * In place of a first day: the row has no certificate, and its last column is a revocation's day.
   */
  private static final Text REVOKED = Value.of("revoked");

  /** Likewise, for the day from which the part's bill has a line that is not stored. */
  private static final Text BILL_CHANGES = Value.of("bill changes");

  /** Likewise, for a part that its maker does not list, whatever its status says. */
  private static final Text NOT_LISTED = Value.of("not listed");

  /** The basis of a row about a bill's change, once the day has come. */
  private static final Text OUTDATED = Value.of("outdated");

  static final Row ENCODED_OUTDATED = Row.of(OUTDATED);

  private static final Text BILL = Value.of("bill");
  private static final Text RAW = Value.of("raw");

  /** A part that has a bill and is listed as raw too, as remelted scrap may be. */
  private static final Text BILL_AND_RAW = Value.of("bill and raw");

  private static final Row ENCODED_RAW = Row.of(RAW);
  private static final Row ENCODED_BILL_AND_RAW = Row.of(BILL_AND_RAW);

  static Evidence of(Value[] row) {
    return new Evidence(row[0], row[1], row[2], row[3], row[4], row[5], MakerStatus.of(row[0]));
  }

  Value[] values() {
    return new Value[] {status, basis, count, standard, from, until};
  }

  Evidence between(Date first, Date last) {
    return new Evidence(status, basis, count, standard, first, last, meaning);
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
    if (!(meaning instanceof MakerStatus.Objection(Fault fault, String subject))) {
      return true;
    }
    return switch (fault.reason()) {
      case EXPIRED -> subject.equals(until.toString());
      case REVOKED ->
          until instanceof Date last
              && Date.parse(subject) instanceof Date revoked
              && revoked.epochDay() == last.epochDay() + 1L;
      case NOT_YET_VALID -> subject.equals(from.toString());
      case STANDARD_NOT_ACCEPTED -> subject.equals(standard.toString());
      default -> true;
    };
  }

  /** What the maker itself finds wrong, if anything. */
  @Nullable Fault objection() {
    return meaning instanceof MakerStatus.Objection objection ? objection.fault() : null;
  }

  boolean saysBoughtOutside() {
    return objection() instanceof Fault fault && fault.reason() == Reason.NON_MEMBER;
  }

  boolean vouches() {
    return meaning instanceof MakerStatus.Vouches;
  }

  /** The supplier in {@code outside} that its status names, if any. */
  @Nullable Value supplier() {
    return switch (meaning) {
      case MakerStatus.Vouches(String name) -> Value.of(name);
      case MakerStatus.Objection(var _, String name) when saysBoughtOutside() -> Value.of(name);
      default -> null;
    };
  }

  boolean vouchesFor(Value supplier) {
    return meaning instanceof MakerStatus.Vouches(String name) && name.equals(supplier.toString());
  }

  /** Whether the buyer of a non-member's part finds no other fault with it. */
  static boolean onlySayBought(List<Evidence> all) {
    return all.stream().allMatch(each -> each.saysBoughtOutside() || each.vouches());
  }

  /** The day of a revocation that these rows tell of, if it counts by that day. */
  static @Nullable Date revocationBy(Date day, List<Evidence> all) {
    return firstDayOf(REVOKED, all) instanceof Date first && first.compareTo(day) <= 0
        ? first
        : null;
  }

  /** The first day for which the part's stored bill is not the whole, if there is one. */
  static @Nullable Date billChange(List<Evidence> all) {
    return firstDayOf(BILL_CHANGES, all);
  }

  private static @Nullable Date firstDayOf(Text event, List<Evidence> all) {
    Date first = null;
    for (Evidence each : all) {
      if (each.from.equals(event)
          && each.until instanceof Date day
          && (first == null || day.compareTo(first) < 0)) {
        first = day;
      }
    }
    return first;
  }

  /** The days on which what this row says begins or ceases to be so. */
  Stream<Date> turningDays() {
    if (from instanceof Date first && until instanceof Date last) {
      return Stream.concat(
          Stream.of(first), Stream.ofNullable(Date.ofEpochDay(last.epochDay() + 1L)));
    }
    return until instanceof Date day ? Stream.of(day) : Stream.empty();
  }

  boolean isRevocation() {
    return from.equals(REVOKED);
  }

  boolean isUnlisted() {
    return from.equals(NOT_LISTED);
  }

  boolean isOutdated() {
    return basis.equals(OUTDATED) && from.equals(BILL_CHANGES);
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
}
