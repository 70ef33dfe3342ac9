package org.peerlog.supply.form;

import java.util.Locale;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** What a form makes of one of its rows. */
@SuppressWarnings("ImmutableEnumChecker") // A text never changes.
public enum Result {
  PASS,
  /** A finding that is waived, or a non-member's part for which its buyer vouches. */
  ACCEPTED,
  FINDING;

  static final String COLUMN = "Result";

  private final Text text = Value.of(name().toLowerCase(Locale.ROOT));

  /**
   * What a cell of that column counts as. A product's {@code fail} or {@code unknown} is a finding.
   */
  public static String countOf(Object cell) {
    return cell.equals("fail") || cell.equals("unknown") ? "finding" : cell.toString();
  }

  static Result of(Value text) {
    return text.equals(PASS.text) ? PASS : text.equals(ACCEPTED.text) ? ACCEPTED : FINDING;
  }

  Text text() {
    return text;
  }
}
