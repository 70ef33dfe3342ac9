package org.peerlog.cli.monitor;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableList;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.Answer;
import org.peerlog.datalog.value.Folding;
import org.peerlog.supply.form.Findings;
import org.peerlog.supply.form.Reason;
import org.peerlog.supply.rules.TraceRules;

/**
 * One finding of a portfolio, a recall or a screen, with all its uses.
 *
 * @param form {@link #AUDIT}, {@link #RECALLS}, or what {@link #screenOf} gives
 * @param about whatever else tells a part's findings apart: in an audit the non-member, in a recall
 *     the notice and its issuer, and in a screen the value's key and the list
 * @param reasons their codes. A row that is no pass has none only if an earlier release saved it.
 * @param expires a day, or empty
 * @param gap why a recall or a screen calls the part unknown. Empty for any other finding, and if
 *     an earlier release saved it.
 * @param products its uses, which for a notice are {@link LotUses}
 */
record FindingRow(
    String form,
    String part,
    String maker,
    String about,
    String status,
    List<String> reasons,
    String expires,
    String result,
    String note,
    String gap,
    List<String> products) {
  static final String AUDIT = "";
  static final String RECALLS = "recalls";
  static final String SCREEN = "screen ";
  static final String UNKNOWN = "unknown";

  /** The same from run to run, whatever becomes of the finding's status and words. */
  record Key(String form, String part, String maker, String about) {}

  FindingRow {
    reasons = List.copyOf(reasons);
    products = List.copyOf(products);
  }

  private static final int MOST_NOTES = 20;

  private static final List<String> COLUMNS =
      List.of(
          "Part",
          "Maker",
          Findings.SUPPLIER,
          "Status",
          Findings.REASONS,
          "Expires",
          "Result",
          "Note",
          "Products",
          Findings.SETTLED);

  /** A name with a comma or a quote in it is written as in JSON. */
  private static final Pattern PRODUCT =
      Pattern.compile("\\G(\"(?:[^\"\\\\]|\\\\.)*+\"|[^,]*)(?:, |\\z)");

  /** The rows that stand whatever a missing member would add. In a complete answer, all do. */
  static List<FindingRow> settledIn(Answer answer) {
    int[] places = COLUMNS.stream().mapToInt(answer.columns()::indexOf).toArray();
    if (!answer.columns().isEmpty() && !answer.columns().containsAll(COLUMNS)) {
      throw new Failure(
          Exit.FAILED,
          "this node's forms lack the columns of the standard ones; upgrade it, or see its"
              + " saved-queries.json");
    }
    // All the parts of a shared assembly have the same long list.
    Map<String, List<String>> lists = new HashMap<>();
    Map<String, List<String>> reasons = new HashMap<>(Map.of("", List.of()));
    Map<String, String> names = new HashMap<>();
    return answer.rows().stream()
        .map(row -> IntStream.of(places).mapToObj(row::get).map(String::valueOf).toList())
        .filter(cells -> cells.getLast().equals("yes"))
        .map(
            cells ->
                new FindingRow(
                    AUDIT,
                    cells.get(0),
                    cells.get(1),
                    cells.get(2),
                    cells.get(3),
                    reasons.computeIfAbsent(cells.get(4), codes -> List.of(codes.split(" "))),
                    cells.get(5),
                    cells.get(6),
                    cells.get(7),
                    "",
                    lists.computeIfAbsent(cells.get(8), listed -> products(listed, names))))
        .toList();
  }

  static String screenOf(String topic) {
    return SCREEN + Folding.keyOf(topic);
  }

  /** The key of a screen's topic. */
  String topic() {
    return form.substring(SCREEN.length());
  }

  /**
   * @param names those that other lists have, to be shared with them
   */
  static List<String> products(String listed, Map<String, String> names) {
    return PRODUCT
        .matcher(listed)
        .results()
        .map(found -> found.group(1))
        .filter(name -> !name.isEmpty())
        .map(FindingRow::unquoted)
        .map(name -> names.computeIfAbsent(name, _ -> name))
        .collect(toUnmodifiableList());
  }

  private static String unquoted(String name) {
    try {
      return name.startsWith("\"") ? MonitorJson.MAPPER.readValue(name, String.class) : name;
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * One row for several with the same key, in whatever order they came. If the finding is open in
   * some products, it has only those, and its note says why the others accept it.
   */
  static FindingRow merged(List<FindingRow> rows) {
    if (rows.size() == 1) {
      return rows.getFirst();
    }
    List<FindingRow> sorted =
        rows.stream()
            .sorted(
                comparing((FindingRow row) -> !row.isFinding())
                    .thenComparing(row -> row.isAudits() ? "" : row.status) // Sure before possible.
                    .thenComparing(row -> row.note)
                    .thenComparing(row -> row.gap))
            .toList();
    FindingRow first = sorted.getFirst();
    List<String> notes =
        sorted.stream()
            .map(row -> Findings.noteOfWhole(row.note))
            .filter(note -> !note.isEmpty())
            .distinct()
            .toList();
    return new FindingRow(
        first.form,
        first.part,
        first.maker,
        first.about,
        first.status,
        first.reasons,
        first.expires,
        first.result,
        notes.stream().limit(MOST_NOTES).collect(joining("; "))
            + (notes.size() > MOST_NOTES ? "; and " + (notes.size() - MOST_NOTES) + " more" : ""),
        first.gap,
        first.eachOnce(
            sorted.stream()
                .filter(row -> row.isFinding() == first.isFinding())
                .flatMap(row -> row.products.stream())));
  }

  private List<String> eachOnce(Stream<String> uses) {
    List<String> distinct = uses.distinct().sorted().toList();
    return isNotice() ? LotUses.surest(distinct) : distinct;
  }

  /** Products' own waivers give a part several rows, and so does a long list of products. */
  static List<FindingRow> onePerKey(List<FindingRow> rows) {
    Map<Key, List<FindingRow>> byKey = new LinkedHashMap<>();
    rows.forEach(row -> byKey.computeIfAbsent(row.key(), _ -> new ArrayList<>(1)).add(row));
    return byKey.values().stream().map(FindingRow::merged).toList();
  }

  Key key() {
    return new Key(form, part, maker, about);
  }

  boolean isAudits() {
    return form.equals(AUDIT);
  }

  /** Whether it is a recall's or a screen's row for a part that may contain more than it saw. */
  boolean isUnknown() {
    return !isAudits() && status.equals(UNKNOWN);
  }

  /** Such a row says nothing of the part's own findings, nor of whether it has a bill. */
  boolean isUnread() {
    return gap.equals(TraceRules.MUST_UPGRADE);
  }

  /** A recall's unknown parts are the audit's findings, or are told by maker. */
  boolean isTold() {
    return !(form.equals(RECALLS) && isUnknown());
  }

  /** The part, and its maker as a bill names it. */
  List<String> source() {
    return List.of(part, isAudits() && !about.isEmpty() ? about : maker);
  }

  /** The products that one of its uses may be in. */
  List<String> productsOf(String use) {
    return isNotice() ? LotUses.productsOf(use) : List.of(use);
  }

  boolean isNotice() {
    return form.equals(RECALLS) && !isUnknown();
  }

  /** Its uses that the other row lacks. */
  List<String> notIn(FindingRow other) {
    if (products.equals(other.products)) {
      return List.of();
    }
    Set<String> others = new HashSet<>(other.products);
    return products.stream().filter(product -> !others.contains(product)).toList();
  }

  boolean isFinding() {
    return result.equals("finding");
  }

  boolean has(Reason reason) {
    return reasons.contains(reason.code());
  }

  /** Why the part may contain more than the audit has seen. */
  List<Reason> doubts() {
    return doubtsIn(reasons);
  }

  static List<Reason> doubtsIn(List<String> codes) {
    return Stream.of(Reason.values())
        .filter(each -> each.hidesContents() && codes.contains(each.code()))
        .toList();
  }

  /** Such a part needs no bill, so it hides something only if it has had one. */
  boolean isBoughtWithoutBill() {
    return has(Reason.NON_MEMBER) && doubts().equals(List.of(Reason.UNKNOWN_CONTENTS));
  }

  FindingRow with(List<String> reasons) {
    return new FindingRow(
        form, part, maker, about, status, reasons, expires, result, note, gap, products);
  }

  FindingRow withStatus(String status) {
    return new FindingRow(
        form, part, maker, about, status, reasons, expires, result, note, gap, products);
  }

  FindingRow alsoIn(List<String> more) {
    if (more.isEmpty() || more.equals(products)) {
      return this;
    }
    List<String> both = eachOnce(Stream.concat(products.stream(), more.stream()));
    return new FindingRow(
        form, part, maker, about, status, reasons, expires, result, note, gap, both);
  }
}
