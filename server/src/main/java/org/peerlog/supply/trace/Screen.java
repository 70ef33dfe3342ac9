package org.peerlog.supply.trace;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.TraceRules;
import org.peerlog.supply.trace.LotGraph.Label;
import org.peerlog.supply.trace.LotGraph.Node;

/**
 * The form {@code screen}: a row for each finding, with its products. The makers are asked for
 * their values, and the lists never leave the asked peer.
 */
public final class Screen extends Trace {
  private static final List<String> COLUMNS =
      List.of("Part", "Maker", "Value", "List", "Status", "Products", "Result", "Note", "Settled");
  private static final Text RESTRICTED = Value.of("restricted");
  private static final Text UNDECLARED = Value.of("undeclared");

  private record Declaration(Value maker, Value key, Value value, Value until) {}

  private final Value topic;
  private final Date today;
  private final Function<List<Value>, List<Text>> lister;
  private final Int2ObjectMap<List<Declaration>> declarations = new Int2ObjectOpenHashMap<>();

  /** By a value's key. */
  private final Map<Value, Set<Value>> lists = new HashMap<>();

  private final Map<Value, Value> spellings = new HashMap<>();
  private final Map<Value, Long> counts = new HashMap<>();

  /** Each is a part, its maker and a value's key. */
  private final RowSet counted;

  /**
   * @param lister puts some products, which are in order, into as few texts as hold them
   */
  public Screen(
      Value topic,
      Text origin,
      Date today,
      Predicate<Value> isMember,
      Function<List<Value>, List<Text>> lister,
      MemoryAccount memory) {
    super(4, origin, isMember, memory);
    this.topic = TraceRules.keyOf(topic);
    this.today = today;
    this.lister = lister;
    counted = new RowSet(memory);
  }

  /**
   * @param part null for all the asked peer's products
   */
  public static String query(Value topic, @Nullable Value part) {
    String starts =
        part == null
            ? "form_start(P, \"*\", \"\", 0) :- catalogue(P, product).\n"
            : "form_start(%s, \"*\", \"\", 0).\n".formatted(constant(part));
    String walk =
        """
        form_row(0, P, M, "", "", "", "", "", "", "", "") :- form_part(P, M).
        form_row(1, P, M, "*", Kind, V1, V2, V3, V4, V5, V6) :-
            form_part(P, M), form__declared@M(P, Kind, V1, V2, V3, V4, V5, V6, %1$s).
        form_row(4, K, List, "", "", "", "", "", "", "", "") :- restricts(%1$s, K, List).
        form_part(P, M) :- form_start(A, _, _, _), Self = self, form__parts@Self(A, P, M).
        form_part(P, self) :- form_start(P, _, _, _).
        """
            .formatted(constant(TraceRules.keyOf(topic)));
    return walk + START_RULES + starts + GOAL;
  }

  @Override
  public List<String> columns() {
    return COLUMNS;
  }

  @Override
  public SortedMap<String, Long> values() {
    SortedMap<String, Long> values = new TreeMap<>();
    counts.forEach(
        (key, count) -> values.merge(String.valueOf(spellings.get(key)), count, Long::sum));
    return values;
  }

  @Override
  void addStatement(int node, Value[] row) {
    declarations
        .computeIfAbsent(node, _ -> new ArrayList<>(1))
        .add(new Declaration(row[0], row[1], row[2], row[3]));
  }

  @Override
  void addOwn(Value[] restriction) {
    lists.computeIfAbsent(restriction[0], _ -> new HashSet<>()).add(restriction[1]);
  }

  @Override
  boolean mayFind(int node) {
    return true;
  }

  @Override
  void judge(int edge, Node node, Label label, boolean isRead) {
    Value maker = label.supplier();
    boolean holds = false;
    for (Declaration each : declarationsAt(edge, maker)) {
      holds |= each.until instanceof Date last && last.compareTo(today) >= 0;
      spellings.merge(each.key, each.value, Trace::least);
      if (RowSet.isNew(counted.add(0, Row.of(node.part(), maker, each.key)))) {
        counts.merge(each.key, 1L, Long::sum);
      }
      for (Value list : lists.getOrDefault(each.key, Set.of())) {
        var key = new Finding.Key(node.part(), maker, RESTRICTED, List.of(each.key, list));
        addCertain(edge, key, each.value, BLANK);
      }
    }
    if (!holds && isRead) {
      var key = new Finding.Key(node.part(), maker, UNDECLARED, List.of(BLANK, BLANK));
      addCertain(edge, key, BLANK, BLANK);
    }
  }

  private List<Declaration> declarationsAt(int edge, Value maker) {
    return declarations.getOrDefault(graph.targetOf(edge), List.of()).stream()
        .filter(each -> each.maker.equals(maker))
        .toList();
  }

  @Override
  Finding addUnknown(int edge, Node node, Label label, Text why) {
    var key = new Finding.Key(node.part(), label.supplier(), UNKNOWN, List.of(BLANK, BLANK));
    return findingAt(edge, key, BLANK, why);
  }

  @Override
  Iterator<Line> linesOf(Finding finding, IntList itsStarts) {
    List<Text> parts =
        lister.apply(
            itsStarts.intStream().mapToObj(start -> starts.get(start).part).sorted().toList());
    List<Line> lines = new ArrayList<>(parts.size());
    for (Text products : parts) {
      var note = new StringJoiner("; ");
      if (!finding.words[1].equals(BLANK)) {
        note.add(finding.words[1].toString());
      }
      if (parts.size() > 1) {
        note.add("list %d of %d of its products".formatted(lines.size() + 1, parts.size()));
      }
      Finding.Key key = finding.key;
      Value[] row = {
        key.part(),
        key.maker(),
        finding.words[0],
        key.rest().get(1),
        key.status(),
        products,
        FINDING,
        Value.of(note.toString()),
        settled(finding)
      };
      lines.add(new Line(row, itsStarts.getInt(0)));
    }
    return lines.iterator();
  }

  @Override
  @Nullable String lack() {
    if (starts.isEmpty()) {
      return "it has no product";
    }
    return lists.isEmpty() ? "it restricts no value of this topic" : null;
  }

  @Override
  void addGrounds(Finding finding, int edge, StringJoiner body) {
    Node node = graph.node(graph.targetOf(edge));
    Value maker = finding.key.maker();
    if (finding.key.status().equals(UNDECLARED)) {
      body.add("not " + atom("form__declares", node, topic, maker) + ")");
      return;
    }
    Value key = finding.key.rest().getFirst();
    Declaration shown =
        declarationsAt(edge, maker).stream()
            .filter(each -> each.key.equals(key))
            .max(Comparator.comparing(Declaration::until).thenComparing(Declaration::value))
            .orElseThrow();
    body.add(atom("form__declaration", node, topic, maker, key, shown.value, shown.until) + ")");
    body.add(
        "restricts(%s, %s, %s)"
            .formatted(constant(topic), constant(key), constant(finding.key.rest().get(1))));
  }
}
