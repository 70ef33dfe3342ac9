package org.peerlog.feed.csv;

import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The fields by which exports say whether a row is in force. */
final class StateWords {
  static final Predicate<String> YES = words("yes|y|x|true|1|ja|wahr|oui|vrai|s[ií]|[✓✔]");
  static final Predicate<String> NO = words("no|n|false|0|nein|falsch|non|faux");
  static final Predicate<String> NOTHING = words("|-|n/a");
  static final Predicate<String> IN_FORCE =
      words(
          "valid|active|current|certified|released|approved|issued|ok|in"
              + " ?force|g.ltig|aktiv|valide|vigente");

  /** The first words say so even in a remark. The others may also describe a part. */
  static final Predicate<String> ENDED =
      words(
          ".*\\b(withdrawn|revoked|rescinded|widerrufen|entzogen|zur.ckgezogen|r.voqu.e?|revoca[dt][oa])\\b.*|((temporarily|currently|provisionally|cert(ificate)?|approval)"
              + " )?(suspended|expired|lapsed|void(ed)?|terminated|cancell?ed|deleted|obsolete|inactive|invalid|superseded|replaced|rejected|draft|pending|on"
              + " hold|not (valid|active|approved|certified)"
              + "|ung.ltig|inaktiv|abgelaufen|ausgesetzt|gesperrt|retir(.|ad[oa])|suspend(u|id[oa])|annul.)("
              + " (on|by|since|until|from|as of|after|following|due|because|pending|awaiting)"
              + " .*|(\\s*[(:;]| \\p{Pd} ).*|\\P{L}*)");

  private StateWords() {}

  static Predicate<String> words(String pattern) {
    return Pattern.compile("(?isU)" + pattern).asMatchPredicate();
  }
}
