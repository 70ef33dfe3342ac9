package org.peerlog.form;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.peerlog.value.Date;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * One row of a maker's {@code evidence} for a part. The maker's rules may put any value in any
 * column.
 *
 * @param basis {@code bill}, {@code raw}, or anything else for neither
 * @param count how many certificates the maker has for the part, each in a row of its own
 * @param until the certificate's last day, which a revocation may have brought forward
 */
record Evidence(Value status, Value basis, Value count, Value standard, Value from, Value until) {
  static final Text CERTIFIED = Value.of("certified");
  static final Text BLANK = Value.of("");

  /** So that the same rows give the same judgement, in whatever order they came. */
  static final Comparator<Evidence> STEADY_ORDER =
      Comparator.comparing(Evidence::values, Arrays::compare);

  static final Evidence NONE = new Evidence(BLANK, BLANK, BLANK, BLANK, BLANK, BLANK);

  private static final List<Value> BASES = List.of(Value.of("bill"), Value.of("raw"));
  private static final Pattern STANDARD_FINDING =
      Pattern.compile(
          "no certificate|not listed by its maker|(expired on|revoked on|not valid before)"
              + " [-0-9]{10}|(bought from non-member|standard not accepted:) .*");

  static Evidence of(Value[] row) {
    return new Evidence(row[0], row[1], row[2], row[3], row[4], row[5]);
  }

  Value[] values() {
    return new Value[] {status, basis, count, standard, from, until};
  }

  boolean hasBasis() {
    return BASES.contains(basis);
  }

  boolean hasCertificate() {
    return from instanceof Date && until instanceof Date;
  }

  boolean startsBy(long epochDay) {
    return hasCertificate() && ((Date) from).epochDay() <= epochDay;
  }

  /** Other words than the standard ones are marked, or {@code Certified} would read as a pass. */
  String makersFinding() {
    String whole = status.toString();
    String words = whole.substring(0, Math.min(whole.length(), 200));
    return STANDARD_FINDING.matcher(words).matches() ? words : "its maker says: " + words;
  }
}
