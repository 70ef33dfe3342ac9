package org.peerlog.supply.feed.csv;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.Value;

/**
 * For a dry run, other members' parts that bills buy or waivers name, and the queries that ask
 * whether their makers list them. The client asks those, so that it learns no more than its token
 * may.
 */
public final class BoughtParts {
  private static final int PARTS_PER_QUERY = 1_000;
  private static final Value BOUGHT = Value.of(0);
  private static final Value WAIVED = Value.of(1);
  private static final String UNLISTED =
      """
      feed__advice(0, ", so audits will have a finding; use its number for the part").
      feed__advice(1, "; check the waiver's spelling, unless that is the finding to waive").
      ?- feed__bought(_P, _S, Source, Line, _Kind), status@_S(_P, "not listed by its maker"),
         _Fault = concat(concat(_S, " does not list "), _P),
         feed__advice(_Kind, _Advice), Message = concat(_Fault, _Advice)
         order by Source, Line.
      """;

  /** For the map's entry, and for the text here, in a query and in a reply. */
  private static final int BYTES_PER_CHARACTER = 10;

  private final Value self;
  private final Set<Value> members;
  private final int mostParts;

  /** By part and supplier, a fact that says where the first line with them is. */
  private final Map<List<Value>, String> facts = new LinkedHashMap<>();

  private boolean hasMore;

  public BoughtParts(Value self, Set<Value> members, int mostParts) {
    this.self = self;
    this.members = members;
    this.mostParts = mostParts;
  }

  /** The same output, of whose bills this takes note. */
  public Feed.Output watching(Program rules, Feed.Output output) {
    return (relation, file, options) -> {
      var rows = output.start(relation, file, options);
      if (relation.equals("waiver") && startsWith(rules, relation, "part", "maker")) {
        return (line, row) -> {
          note(file, line, row[0], row[1], WAIVED);
          rows.accept(line, row);
        };
      }
      if (!relation.equals("bom") || !startsWith(rules, relation, "assembly", "part", "supplier")) {
        return rows;
      }
      return (line, row) -> {
        add(file, line, row[1], row[2]);
        rows.accept(line, row);
      };
    };
  }

  public void add(String file, int line, Value part, Value supplier) {
    note(file, line, part, supplier, BOUGHT);
  }

  private void note(String file, int line, Value part, Value supplier, Value kind) {
    List<Value> key = List.of(part, supplier, kind);
    if (supplier.equals(self) || !members.contains(supplier) || facts.containsKey(key)) {
      return;
    }
    hasMore = facts.size() == mostParts;
    if (!hasMore) {
      String fact =
          "feed__bought(%s, %s, %s, %s, %s). "
              .formatted(quoted(part), quoted(supplier), quoted(file), line, kind);
      Fuel.spend(1, (long) BYTES_PER_CHARACTER * fact.length());
      facts.put(key, fact);
    }
  }

  /** Whether some parts were left out, for being too many. */
  public boolean hasMore() {
    return hasMore;
  }

  /** Each row of their answers is a warning: a file, a line and a message. */
  public List<String> queries() {
    return facts.values().stream()
        .gather(Gatherers.windowFixed(PARTS_PER_QUERY))
        .map(some -> String.join("", some) + UNLISTED)
        .toList();
  }

  private static TextNode quoted(Object text) {
    return TextNode.valueOf(text.toString());
  }

  private static boolean startsWith(Program rules, String relation, String... columns) {
    return FactRows.declaration(rules, relation) instanceof Declaration declared
        && declared.columns().stream()
            .map(Column::name)
            .limit(columns.length)
            .toList()
            .equals(List.of(columns));
  }
}
