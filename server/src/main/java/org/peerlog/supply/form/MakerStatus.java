package org.peerlog.supply.form;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Reason.Fault;

/** What the status in a maker's evidence means. This is the only place that reads its words. */
sealed interface MakerStatus {
  String BOUGHT_OUTSIDE = "bought from non-member ";
  String VOUCHES = "vouches for non-member ";

  /** The standard rules' words, and the day or the name that follows them. */
  Pattern STANDARD_WORDS =
      Pattern.compile(
          "((?:expired on|revoked on|not valid before) (?=[-0-9]{10}\\z)"
              + "|(?:bought from non-member|standard not accepted:) "
              + "|(?:no certificate|not listed by its maker)\\z)(.*)");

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
    Matcher standard = STANDARD_WORDS.matcher(words);
    if (!standard.matches()) {
      // A supplier's name may have a line feed.
      Reason reason = words.startsWith(BOUGHT_OUTSIDE) ? Reason.NON_MEMBER : Reason.MAKER_OBJECTS;
      return new Objection(ownWords(reason, status), "");
    }
    Reason reason =
        switch (standard.group(1)) {
          case "expired on " -> Reason.EXPIRED;
          case "revoked on " -> Reason.REVOKED;
          case "not valid before " -> Reason.NOT_YET_VALID;
          case BOUGHT_OUTSIDE -> Reason.NON_MEMBER;
          case "standard not accepted: " -> Reason.STANDARD_NOT_ACCEPTED;
          case "no certificate" -> Reason.NO_CERTIFICATE;
          default -> Reason.NOT_LISTED;
        };
    return new Objection(reason.saying(Outcome.shortened(status)), standard.group(2));
  }

  /** Other words than the standard ones are marked, or {@code Certified} would read as a pass. */
  static Fault ownWords(Reason reason, Value status) {
    return reason.saying("its maker says: " + Outcome.shortened(status));
  }
}
