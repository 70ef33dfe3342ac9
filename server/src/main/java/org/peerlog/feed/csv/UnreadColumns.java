package org.peerlog.feed.csv;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Watches the columns that are not read, but whose names say that they may withdraw a row or scale
 * its quantity. Where one seems to, the file can be read in two ways, and the mapping must choose.
 */
final class UnreadColumns {
  private static final Set<String> CERTIFICATES =
      Set.of("certificate", "site_certificate", "waiver");

  private static final Pattern STATE =
      Pattern.compile(".*(status|state)|(is)?(active|valid|current)");
  private static final Pattern END =
      Pattern.compile(
          "(is|date)?(revo[kc]|withdraw|suspen|cancel|delet|obsolete|inactive|superseded).*");
  private static final Pattern BASE = Pattern.compile("per|base(quantity|qty)|basismenge");

  private static final Predicate<String> IN_FORCE =
      words(
          "valid|active|current|certified|released|approved|issued|ok|g.ltig|aktiv|yes|y|x|true|1");
  private static final Predicate<String> ENDED =
      words(
          "deleted|obsolete|inactive|invalid|cancell?ed|superseded|replaced|withdrawn|no|n|false");
  private static final Predicate<String> NO = words("no|n|nein|false|0|-|n/a");
  private static final Predicate<String> ONE = words("1([.,]0{1,2}|[.,]0{4,})?");

  private final CsvFile csv;
  private final Sheet sheet;
  private final List<Watch> watches = new ArrayList<>();

  /**
   * @param use the setting that would take the column into account, with %s for its name
   */
  private record Watch(int place, Predicate<String> isHarmless, String use) {}

  UnreadColumns(CsvFile csv, Sheet sheet) {
    this.csv = csv;
    this.sheet = sheet;
  }

  void add(int place) {
    boolean isBill = sheet.relation().equals("bom");
    if (!isBill && !CERTIFICATES.contains(sheet.relation())) {
      return;
    }
    String name = CsvFile.canonical(csv.header().get(place)).replace("_", "");
    if (END.matcher(name).matches()) {
      watches.add(new Watch(place, NO, "only { \"%s\" = \"\" }"));
    } else if (STATE.matcher(name).matches()) {
      // A bill's line that should have gone adds a part to the audit; a certificate passes one.
      watches.add(new Watch(place, isBill ? ENDED.negate() : IN_FORCE, "only { \"%s\" = [...] }"));
    } else if (isBill && BASE.matcher(name).matches()) {
      watches.add(new Watch(place, ONE, "columns.per = \"%s\""));
    }
  }

  /** Refuses the current row if one of the columns may change its meaning. */
  void check() {
    for (Watch watch : watches) {
      String field = csv.text(watch.place);
      if (!field.isEmpty()
          && !sheet.layout().blanks().contains(field)
          && !watch.isHarmless.test(field)) {
        String column = csv.header().get(watch.place);
        throw new BadFieldException(
            ("%s is \"%s\", which may change what this line means; in the mapping file, say either"
                    + " %s or ignore = [\"%s\"]")
                .formatted(column, field, watch.use.formatted(column), column));
      }
    }
  }

  private static Predicate<String> words(String pattern) {
    return Pattern.compile(pattern, Pattern.CASE_INSENSITIVE).asMatchPredicate();
  }
}
