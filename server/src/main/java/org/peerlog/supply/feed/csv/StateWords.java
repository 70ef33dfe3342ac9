package org.peerlog.supply.feed.csv;

import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The fields by which exports say whether a row is in force. */
final class StateWords {
  static final Predicate<String> YES = words("yes|y|x|true|1|ja|wahr|oui|vrai|s[ií]|[✓✔]");
  static final Predicate<String> NO = words("no|n|false|0|nein|falsch|non|faux");
  static final Predicate<String> NOTHING = words("|-|n/a");

  private static final String GOOD =
      "valid|active|current|certified|released|approved|issued|ok|in"
          + " ?force|g.ltig|aktiv|valide|vigente";

  /** These say that a row has ended, wherever they stand. */
  private static final String REVOKED =
      "withdrawn|revoked|rescinded|widerrufen|entzogen|zur.ckgezogen|r.voqu.e?|revoca[dt][oa]";

  /** These may also describe a part. */
  private static final String STOPPED =
      "suspended|expired|lapsed|voided|terminated|cancell?ed|(?<!(double|single|open|audit).)ended|failed|do"
          + " not use|inactive|invalid|rejected|blocked|(?<!wire-)locked|on hold|(not|non|no"
          + " longer|nicht) ("
          + GOOD
          + ")|ung.ltig|inaktiv|abgelaufen|ausgesetzt|gesperrt|suspend(u|id[oa])|annul.";

  /** These may also be said of a renewal, or of an earlier certificate. */
  private static final String SET_ASIDE =
      "void|deleted|obsolete|superseded|replaced|draft|pending|retir(.|ad[oa])";

  static final Predicate<String> IN_FORCE = words(GOOD);
  static final Predicate<String> MENTIONS_FORCE = mentioning(GOOD);
  static final Predicate<String> MENTIONS_AN_END = mentioning(REVOKED + "|" + STOPPED);

  /** Whatever the column is about. */
  static final Predicate<String> ENDED =
      mentioning(REVOKED)
          .or(
              words(
                  "((temporarily|currently|provisionally|cert(ificate)?|approval) )?("
                      + STOPPED
                      + "|"
                      + SET_ASIDE
                      + ")( (on|by|since|until|from|as"
                      + " of|after|following|due|because|pending|awaiting) .*|(\\s*[(:;]| \\p{Pd}"
                      + " ).*|\\P{L}*)"));

  private StateWords() {}

  static Predicate<String> mentioning(String pattern) {
    return Pattern.compile("(?isU)\\b(" + pattern + ")\\b").asPredicate();
  }

  static Predicate<String> words(String pattern) {
    return Pattern.compile("(?isU)" + pattern).asMatchPredicate();
  }
}
