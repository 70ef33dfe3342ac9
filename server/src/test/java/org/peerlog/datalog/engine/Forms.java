package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Pack;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.form.Findings;
import org.peerlog.supply.form.Form;
import org.peerlog.supply.form.Summary;

/** Asks the forms that a node ships with, at peer a of some {@link Peers}. */
final class Forms {
  static final String RULES = StandardRules.text();

  static final JsonNode SAVED = savedQueries();

  final Peers peers;
  private final Directory members;
  final Program originsRules;
  boolean canStartOver = true;

  /**
   * @param data the end of each row, which is for programs: its reasons, whether it is settled, and
   *     its supplier
   */
  record Result(List<List<String>> rows, List<List<String>> data, List<String> missing) {
    Result(List<List<String>> rows, List<String> missing) {
      this(rows, List.of(), missing);
    }

    List<String> dataOf(String part) {
      return IntStream.range(0, rows.size())
          .filter(i -> rows.get(i).getFirst().equals(part))
          .mapToObj(i -> String.join("|", data.get(i)))
          .toList();
    }

    /** The words of the part's one row, after its name and maker. */
    List<String> of(String part) {
      List<List<String>> found = rows.stream().filter(row -> row.getFirst().equals(part)).toList();
      if (found.size() != 1) {
        throw new AssertionError(part + " should have one row in " + this);
      }
      return found.getFirst().subList(2, found.getFirst().size() - data.getFirst().size());
    }

    /** These cells of each row, joined by bars. */
    List<String> columns(int... chosen) {
      return rows.stream()
          .map(row -> String.join("|", IntStream.of(chosen).mapToObj(row::get).toList()))
          .toList();
    }
  }

  Forms(String... rules) {
    this(1L << 30, rules);
  }

  /** With so much memory on each node. */
  Forms(long memoryBytes, String... rules) {
    peers = new Peers(memoryBytes, rules);
    originsRules = Program.parse(rules[0]);
    members =
        new Directory(
            1,
            IntStream.range(0, 2).mapToObj(i -> new NodeAddress(i, "n" + i, "", 0, "")).toList(),
            IntStream.range(0, rules.length)
                .mapToObj(i -> new Peer(i, Value.of(Character.toString('a' + i)), 0, 1))
                .toList());
  }

  /**
   * @param parameters each name, and then its value
   */
  Result ask(String name, String... parameters) {
    return ask(SAVED, name, parameters);
  }

  /** Asks `quantities` as an operator might have rewritten it, with this last line. */
  Result askTotals(String lastLine, String part) {
    JsonNode saved = SAVED.deepCopy();
    var form = (ObjectNode) saved.findParent("totals");
    form.withObjectProperty("totals").remove("walk");
    form.put("query", form.get("query").asText().replaceFirst("\\?-.*", lastLine));
    return ask(saved, "quantities", "part", part);
  }

  List<String> memberNames() {
    return members.peers().stream().map(peer -> peer.name().toString()).toList();
  }

  Form form(String name, String... parameters) {
    return form(SAVED, name, parameters);
  }

  private Form form(JsonNode saved, String name, String... parameters) {
    Map<String, Value> values = new HashMap<>();
    for (int i = 0; i < parameters.length; i += 2) {
      values.put(parameters[i], Value.of(parameters[i + 1]));
    }
    return Form.of(saved, name, values, members).with(peers.originFacts(), null);
  }

  /** A summary that has taken all the rows of its query. */
  record Filled(Summary summary, Peers.Answer answer) {}

  Filled fill(Form form) {
    Peers.Answer answer = peers.start(form.queryFor(originsRules), false, false);
    var memory = new MemoryBudget(1 << 28).open(new Asker(0, "auditor"));
    List<Summary> summaries = new ArrayList<>();
    Runnable begin =
        () -> {
          summaries.add(requireNonNull(form.summary(Value.of("a"), Dates.TODAY, memory)));
          answer.keyedRows = summaries.getLast().keyedRows();
          answer.needsEveryOwnRow = answer.keyedRows == null;
        };
    begin.run();
    answer.onDiscard = canStartOver ? begin : null;
    peers.finish(answer);
    Summary summary = summaries.getLast();
    answer.cells.forEach(row -> summary.add(Row.of(row.toArray(Value[]::new))));
    return new Filled(summary, answer);
  }

  private Result ask(JsonNode saved, String name, String... parameters) {
    Filled filled = fill(form(saved, name, parameters));
    Summary summary = filled.summary;
    Peers.Answer answer = filled.answer;
    List<List<String>> rows =
        summary
            .rows(answer.verdict().missing())
            .map(row -> Stream.of(row).map(Value::toString).toList())
            .toList();
    int width =
        (int)
            summary.columns().stream()
                .takeWhile(each -> !Findings.FOR_PROGRAMS.contains(each))
                .count();
    return new Result(
        rows, rows.stream().map(row -> row.subList(width, row.size())).toList(), answer.missing());
  }

  private static JsonNode savedQueries() {
    try (var in = Form.class.getResourceAsStream("/standard/saved-queries.json")) {
      return new ObjectMapper().readTree(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The columns after the part, in the dossier of a raw part that passes. */
  static List<Value> goodDossier(String standard) {
    Value[] evidence = {
      Value.of("certified"),
      Value.of("raw"),
      Value.of(1),
      Value.of(standard),
      Dates.of("2020-01-01"),
      Dates.of("2030-01-01")
    };
    Value standards = Pack.of(1, _ -> new Value[] {Value.of(standard)});
    Value blank = Value.of("");
    return List.of(Value.of(0), Pack.of(1, _ -> evidence), blank, standards, blank, blank, blank);
  }

  /** The whole program of a member that makes one assembly, of one part. */
  static String assembly(String name, String part, String supplier) {
    return RULES + made(name) + "bom(%s, %s, %s, 1).\n".formatted(name, part, supplier);
  }

  static String raw(String part) {
    return made(part) + "raw(" + part + ").\n";
  }

  static String made(String part) {
    return "part(%1$s). certificate(%1$s, \"AS9100\", 2030-01-01, 2020-01-01).\n".formatted(part);
  }
}
