package org.peerlog.supply.form;

import java.util.List;
import java.util.function.Predicate;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Reason.Fault;

/** What the status in a maker's evidence means. This is the only place that reads its words. */
sealed interface MakerStatus {
  String BOUGHT_OUTSIDE = "bought from non-member ";
  String NOT_LISTED = "not listed by its maker";
  String VOUCHES = "vouches for non-member ";

  record Certified() implements MakerStatus {}

  /** The row is about that non-member's site certificate, and is no status of the part. */
  record Vouches(String supplier) implements MakerStatus {}

  /**
   * @param subject the day, standard or supplier that the words name, if any
   */
  record Objection(Fault fault, String subject) implements MakerStatus {}

  static MakerStatus of(Value status) {
    if (status.equals(Evidence.CERTIFIED)) {
      return new Certified();
    }
    String words = status.toString();
    if (words.startsWith(VOUCHES)) {
      return new Vouches(words.substring(VOUCHES.length()));
    }
    for (Words each : Words.ALL) {
      if (words.startsWith(each.start)) {
        String subject = words.substring(each.start.length());
        if (each.mayFollow.test(subject)) {
          return new Objection(each.reason.saying(Outcome.shortened(status)), subject);
        }
      }
    }
    // A supplier's name may have a line feed.
    Reason reason = words.startsWith(BOUGHT_OUTSIDE) ? Reason.NON_MEMBER : Reason.MAKER_OBJECTS;
    return new Objection(ownWords(reason, status), "");
  }

  /** How one of the standard rules' statuses begins, and what day or name may follow. */
  record Words(String start, Predicate<String> mayFollow, Reason reason) {
    private static final List<Words> ALL =
        List.of(
            new Words("expired on ", Words::isDay, Reason.EXPIRED),
            new Words("revoked on ", Words::isDay, Reason.REVOKED),
            new Words("not valid before ", Words::isDay, Reason.NOT_YET_VALID),
            new Words(BOUGHT_OUTSIDE, Words::isOneLine, Reason.NON_MEMBER),
            new Words("standard not accepted: ", Words::isOneLine, Reason.STANDARD_NOT_ACCEPTED),
            new Words("no certificate", String::isEmpty, Reason.NO_CERTIFICATE),
            new Words(NOT_LISTED, String::isEmpty, Reason.NOT_LISTED));

    private static boolean isDay(String text) {
      return text.length() == 10 && count(text, "-0123456789") == 10;
    }

    private static boolean isOneLine(String text) {
      return count(text, "\n\r\u0085\u2028\u2029") == 0;
    }

    private static int count(String text, String characters) {
      int found = 0;
      for (int i = 0; i < text.length(); i++) {
        found += characters.indexOf(text.charAt(i)) >= 0 ? 1 : 0;
      }
      return found;
    }
  }

  /** Other words than the standard ones are marked, or {@code Certified} would read as a pass. */
  static Fault ownWords(Reason reason, Value status) {
    return reason.saying("its maker says: " + Outcome.shortened(status));
  }
}
