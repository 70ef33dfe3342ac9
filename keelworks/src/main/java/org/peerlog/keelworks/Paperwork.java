package org.peerlog.keelworks;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import org.peerlog.keelworks.graph.Dice;

/**
 * The certificates and waivers on file for each part, before any write. About 4% of parts end up
 * uncertified: without a certificate, with an expired one, or to a standard their maker rejects.
 */
public final class Paperwork {
  /** Stands for the expiry date of a document that does not exist. */
  public static final int ABSENT = 0;

  /** The standard that every member accepts. */
  public static final String USUAL_STANDARD = "AS9100";

  static final String SPECIAL_STANDARD = "NADCAP";
  static final String GENERAL_STANDARD = "ISO9001";

  private final Dice dice;

  Paperwork(Dice dice) {
    this.dice = dice;
  }

  /** The standard of the part's certificate, or null if it has none. */
  public @Nullable String standard(long part) {
    int lot = dice.below(1000, part, 0);
    if (lot < 10) {
      return null;
    }
    return lot < 30 ? GENERAL_STANDARD : lot < 50 ? SPECIAL_STANDARD : USUAL_STANDARD;
  }

  /** When the part's certificate, or its approval at a certifier, expires. */
  public int expires(long part) {
    return date(dice.below(1000, part, 1) < 18 ? 2026 : 2027 + dice.below(4, part, 2), part);
  }

  /** The date that a write gives it: expired if it was valid, and valid if it had expired. */
  public int amendedExpiry(long part) {
    return date(expires(part) < Practice.TODAY ? 2031 : 2025, part);
  }

  /** When the part's waiver expires, at a maker that grants them, or {@link #ABSENT}. */
  public int waiverExpires(long part) {
    boolean wanted = standard(part) == null || expires(part) < Practice.TODAY;
    return wanted && dice.below(2, part, 3) == 0
        ? date(2026 + dice.below(3, part, 4), part)
        : ABSENT;
  }

  /** A date such as 20270101, as the standard rules want it written: 2027-01-01. */
  public static String iso(int date) {
    return LocalDate.of(date / 10_000, date / 100 % 100, date % 100).toString();
  }

  private int date(int year, long part) {
    int day = dice.below(12 * 28, part, 5);
    return year * 10_000 + (1 + day / 28) * 100 + 1 + day % 28;
  }
}
