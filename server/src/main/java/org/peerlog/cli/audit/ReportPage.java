package org.peerlog.cli.audit;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.Values;
import org.peerlog.peer.record.RecordSignature;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.TrustException;

/**
 * A record as one page of HTML, with no script and no outside resource. The page holds the record.
 *
 * <p>Invariant: the page follows from the record alone, so it is checked by making it again.
 * Reports are kept for years: a change to any of its text needs a new {@link #LAYOUT}, beside the
 * earlier ones. The first counts rows, and takes those that expire for passes. The second counts
 * the findings of an incomplete answer that are in doubt.
 */
final class ReportPage {
  private static final int LAYOUT = 3;
  private static final String RECORD_START = "<script type=\"application/json\" id=\"record\">\n";
  private static final String RECORD_END = "</script>";
  private static final int PRODUCT_LIST_CHARACTERS = 400;

  /** With these, one part number could pass for another. */
  private static final Pattern INVISIBLE =
      Pattern.compile(
          "[\\p{Cc}\\u00a0\\u00ad\\u034f\\u061c\\u180e\\u2000-\\u200f\\u2028-\\u202f\\u205f-\\u206f\\u3164\\ufeff]|^"
              + " | \\z");

  /** A browser shows two spaces as one. The first layout does not mark that. */
  private static final Pattern INVISIBLE_OR_DOUBLED =
      Pattern.compile(INVISIBLE.pattern() + "|(?<= ) ");

  private static final String STYLE =
      """
      body { font: 10pt/1.4 system-ui, sans-serif; color: #111; max-width: 75em; margin: 2em auto; padding: 0 1em }
      h1 { font-size: 1.7em; margin: 0; overflow-wrap: anywhere }
      h2 { font-size: 1.15em; margin: 1.6em 0 .4em; break-after: avoid }
      .result { font-size: 1.2em; font-weight: bold; padding: .5em .8em; border: 2px solid }
      .passed { color: #14622e } .findings { color: #a3161b } .incomplete, .warning { color: #7a4b00; font-weight: bold }
      dl { display: grid; grid-template-columns: max-content 1fr; gap: .15em 1.5em }
      dt { color: #555 } dd { margin: 0; overflow-wrap: anywhere }
      table { border-collapse: collapse; width: 100%; font-size: .92em }
      th, td { text-align: left; vertical-align: top; padding: .25em .7em .25em 0; border-bottom: 1px solid #ccc }
      th { border-color: #111 } tr { break-inside: avoid }
      td { overflow: hidden; overflow-wrap: anywhere; unicode-bidi: isolate } td.short { white-space: nowrap }
      @page { size: landscape; margin: 14mm; @bottom-right { content: counter(page) " of " counter(pages) } }
      @media print { body { margin: 0; padding: 0; max-width: none } }
      """;

  private final AuditRecord record;
  private final int layout;
  private final StringBuilder html = new StringBuilder();

  private ReportPage(AuditRecord record, int layout) {
    this.layout = layout;
    this.record = record;
  }

  static String of(AuditRecord record) {
    return of(record, LAYOUT);
  }

  private static String markOf(int layout) {
    return "<meta name=\"peerlog-report\" content=\"" + layout + "\">";
  }

  private static String of(AuditRecord record, int layout) {
    try {
      return new ReportPage(record, layout).write();
    } catch (TrustException e) {
      throw new Failure(Exit.DIFFERENT, "the record can't be used: " + e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Refuses a page that shows anything other than what its record says. */
  static AuditRecord recordIn(String name, String text) {
    String page = text.replace("\r\n", "\n");
    int start = page.indexOf(RECORD_START);
    int end = page.lastIndexOf(RECORD_END);
    int layout = page.contains(markOf(1)) ? 1 : page.contains(markOf(2)) ? 2 : LAYOUT;
    if (start < 0 || end < start || !page.contains(markOf(layout))) {
      throw Failure.badInput(
          name + " is not an audit record, nor a report that this release can read");
    }
    AuditRecord record = RecordJson.parse(name, page.substring(start + RECORD_START.length(), end));
    if (!of(record, layout).strip().equals(page.strip())) {
      throw new Failure(
          Exit.DIFFERENT,
          name
              + " does not show what its record says: the page has been changed, or saved again by"
              + " a browser");
    }
    return record;
  }

  private String write() throws IOException {
    html.append(
            "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n"
                + markOf(layout)
                + "\n")
        .append("<meta http-equiv=\"Content-Security-Policy\"")
        .append(" content=\"default-src 'none'; style-src 'unsafe-inline'\">\n");
    element("title", title());
    html.append("<style>\n" + STYLE + "</style>\n");
    element("h1", title());
    summary();
    if (!record.missing().isEmpty()) {
      table(
          "Members that could not answer",
          record.missing().size(),
          List.of("Member", "Reason", "Detail"),
          record.missing().stream()
              .map(m -> List.<Object>of(m.peer(), m.reason(), m.detail()))
              .toList());
    }
    if (Conclusion.isJudged(record)) {
      judged("Findings", "finding");
      if (layout > 1 && RecordCounts.looksAhead(record)) {
        judged("Expiring, though certified today", "pass");
        judged("Expiring, though accepted today", "accepted");
      } else {
        judged("Accepted by a waiver, or on a buyer's word", "accepted");
        judged("Passed", "pass");
      }
    } else {
      table("Rows", record.rows().size(), record.columns(), record.rows());
    }
    declaredValues();
    provenance();
    // In JSON a < can only be inside a text, where its escape means the same.
    String json = RecordJson.print(record).replace("<", "\\u003c");
    return html.append(RECORD_START + json + RECORD_END + "\n</html>\n").toString();
  }

  private String title() {
    return switch (String.valueOf(record.form())) {
      case "products" -> "Result of each product of " + record.peer();
      case "upstream" ->
          "Audit of %s at %s".formatted(record.parameters().get("part"), record.peer());
      case "portfolio" -> "Audit of all products of " + record.peer();
      case "recalls" -> "Recalls at " + record.peer();
      case "screen" ->
          "Screening for %s at %s".formatted(record.parameters().get("topic"), record.peer());
      default -> "An answer from " + record.peer();
    };
  }

  private void summary() {
    Conclusion conclusion =
        switch (layout) {
          case 1 -> Conclusion.of(record, new RecordCounts(count("finding"), count("accepted"), 0));
          case 2 -> Conclusion.of(record, RecordCounts.of(record));
          default -> Conclusion.of(record);
        };
    String kind = conclusion.kind().name().toLowerCase(Locale.ROOT);
    element("p class=\"result " + kind + "\"", conclusion.sentence());
    (record.warningOfDate() + record.warningOfVersions())
        .strip()
        .lines()
        .forEach(warning -> element("p class=\"warning\"", warning));
    html.append("<dl>\n");
    fact("Question", record.question());
    fact("Asked at", record.askedAt());
    fact("Judged for the day", record.today().toString());
    if (layout > 1 && Conclusion.cover(record) instanceof String cover) {
      fact("Covers", cover);
    }
    html.append("</dl>\n");
  }

  /** One that is on no list may be a synonym of one that is. */
  private void declaredValues() {
    List<List<Object>> rows = new ArrayList<>();
    if (record.signature() != null) {
      record.checkSignature().values().forEach((value, parts) -> rows.add(List.of(value, parts)));
    }
    if (!rows.isEmpty()) {
      table("Declared values", rows.size(), List.of("Value", "Parts"), rows);
    }
  }

  private void provenance() {
    element("h2", "Where this answer came from");
    html.append("<dl>\n");
    fact(
        "Members and versions",
        new TreeMap<>(record.versions())
            .entrySet().stream()
                .map(each -> each.getKey() + " " + each.getValue())
                .collect(joining(", ")));
    fact("Record", record.digest());
    if (record.signature() == null) {
      fact("Signature", "NONE. Only the members can confirm this answer: peerlog verify FILE.html");
    } else {
      RecordSignature signature = record.checkSignature();
      fact("Asked by", signature.asker());
      fact("Signed by", "node %s of %s".formatted(signature.node(), record.peer()));
      fact("Signer's key", Keys.fingerprint(signature.certificate().getPublicKey()));
      fact("To check this page", "peerlog verify --offline --ca ca.pem FILE.html");
    }
    html.append("</dl>\n");
    element(
        "p",
        "A printout proves nothing: check the file, with a ca.pem from the consortium's"
            + " administrator. That shows that this member's node gave this answer. It does not"
            + " show that what the members told it was true.");
  }

  private void judged(String heading, String result) {
    List<List<Object>> rows = Conclusion.rowsWith(record, result);
    if (!rows.isEmpty()) {
      table(heading, count(result), record.columns(), rows);
    }
  }

  private long count(String result) {
    return layout == 1
        ? Conclusion.rowsWith(record, result).size()
        : RecordCounts.count(record, result);
  }

  private void table(String heading, long count, List<String> columns, List<List<Object>> rows) {
    element("h2", heading + " (" + count + ")");
    html.append("<table>\n<thead><tr>\n");
    columns.forEach(column -> element("th", column));
    html.append("</tr></thead>\n");
    int products =
        "portfolio".equals(record.form()) || "screen".equals(record.form())
            ? columns.indexOf("Products")
            : -1;
    for (List<Object> row : rows) {
      html.append("<tr>");
      for (int i = 0; i < row.size(); i++) {
        String cell = Values.format(row.get(i));
        html.append(cell.length() <= 24 ? "<td class=\"short\">" : "<td>")
            .append(escaped(i == products ? firstProducts(cell) : cell))
            .append("</td>");
      }
      html.append("</tr>\n");
    }
    html.append("</table>\n");
  }

  /** One fastener may be in thousands of products, whose names would fill pages. */
  private static String firstProducts(String all) {
    int cut = all.indexOf(", ", PRODUCT_LIST_CHARACTERS);
    return cut < 0 ? all : all.substring(0, cut) + ", and more, which the record lists";
  }

  private void fact(String name, String lines) {
    element("dt", name);
    html.append(
        lines
            .lines()
            .map(String::strip)
            .map(this::escaped)
            .collect(joining("<br>", "<dd>", "</dd>\n")));
  }

  private void element(String opening, String text) {
    html.append("<%s>%s</%s>\n".formatted(opening, escaped(text), opening.split(" ", 2)[0]));
  }

  private String escaped(String text) {
    return (layout == 1 ? INVISIBLE : INVISIBLE_OR_DOUBLED)
        .matcher(text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;"))
        .replaceAll(found -> "‹U+%04X›".formatted(found.group().codePointAt(0)));
  }
}
