package org.peerlog.cli.monitor;

import static org.peerlog.cli.monitor.FindingRow.RECALLS;
import static org.peerlog.cli.monitor.FindingRow.UNKNOWN;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.peerlog.client.Answer;
import org.peerlog.datalog.value.Folding;
import org.peerlog.supply.form.Findings;

/** Reads the settled rows of {@code recalls} and {@code screen}, as one for each finding. */
final class TraceRows {
  private static final List<String> RECALL = List.of("recall");
  private static final List<String> SCREEN = List.of("screen");

  private TraceRows() {}

  static List<FindingRow> ofRecalls(Answer answer) {
    Map<String, String> texts = new HashMap<>();
    UnaryOperator<String> shared = text -> texts.computeIfAbsent(text, _ -> text);
    return read(
        answer,
        cell -> {
          String product = cell.apply("Product");
          if (cell.apply("Status").equals(UNKNOWN)) {
            return row(RECALLS, cell, "", "", product.isEmpty() ? List.of() : List.of(product));
          }
          String notice = shared.apply(noticeKey(cell.apply("Notice"), cell.apply("Issuer")));
          String use =
              LotUses.of(product, cell.apply("Lot"), cell.apply("Customer"), cell.apply("PartLot"));
          String note = shared.apply(notice + " (" + cell.apply("Kind") + ")");
          return row(
              RECALLS, cell, notice, note, List.of(LotUses.withStatus(use, cell.apply("Status"))));
        });
  }

  static List<FindingRow> ofScreen(String topic, Answer answer) {
    String form = FindingRow.screenOf(topic);
    Map<String, List<String>> lists = new HashMap<>();
    Map<String, String> texts = new HashMap<>();
    UnaryOperator<String> shared = text -> texts.computeIfAbsent(text, _ -> text);
    return read(
        answer,
        cell -> {
          String value = cell.apply("Value");
          String list = cell.apply("List");
          String about = value.isEmpty() ? cell.apply("Status") : valueKey(value, list);
          String note =
              value.isEmpty()
                  ? "for " + topic
                  : "its " + topic + " is " + value + ", on the list " + list;
          List<String> products =
              lists.computeIfAbsent(
                  cell.apply("Products"), listed -> FindingRow.products(listed, texts));
          return row(form, cell, shared.apply(about), shared.apply(note), products);
        });
  }

  static String noticeKey(String id, String issuer) {
    return "notice " + id + " of " + issuer;
  }

  /** A value's key is in capitals, so it can't be taken for a status, or run into the rest. */
  static String valueKey(String value, String list) {
    return Folding.keyOf(value) + " on " + list;
  }

  static List<String> reasonsOf(String form) {
    return form.equals(RECALLS) ? RECALL : SCREEN;
  }

  private static FindingRow row(
      String form, UnaryOperator<String> cell, String about, String note, List<String> uses) {
    String status = cell.apply("Status");
    return new FindingRow(
        form,
        cell.apply("Part"),
        cell.apply("Maker"),
        about,
        status,
        reasonsOf(form),
        "",
        "finding",
        note,
        status.equals(UNKNOWN) ? Findings.noteOfWhole(cell.apply("Note")) : "",
        uses);
  }

  private static List<FindingRow> read(
      Answer answer, Function<UnaryOperator<String>, FindingRow> reader) {
    return FindingRow.onePerKey(
        answer.rows().stream()
            .filter(row -> Findings.isSettled(answer.columns(), row))
            .map(row -> reader.apply(name -> row.get(answer.columns().indexOf(name)).toString()))
            .toList());
  }
}
