package org.peerlog.supply.trace;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.TextNode;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.trace.LotGraph.Label;
import org.peerlog.supply.trace.LotGraph.Node;
import org.peerlog.supply.trace.Records.Gap;

/**
 * What recalls and screening share. It takes the rows of the form's query, whose first column says
 * which a row is, and gives the form's own.
 *
 * <p>Invariant: every lot that a start contains has a whole record that accounts for its contents,
 * or gives that start a finding. So silence never passes, and nor does having no start.
 */
public abstract sealed class Trace permits Recalls, Screen {
  static final Text BLANK = Value.of("");
  static final Text UNKNOWN = Value.of("unknown");
  static final Text FINDING = Value.of("finding");
  static final String GOAL = "?- form_row(Tag, Part, Maker, Lot, Kind, C1, C2, C3, C4, C5, C6).";

  /** They give the starts. One that the asked peer only buys is its non-member's part. */
  static final String START_RULES =
      """
      form_row(3, P, S, "", "", "", "", "", "", "", "") :- form_start(P, _, _, _), bought_only(P, S).
      form_row(2, P, self, K, L, Customer, IsShipped, "", "", "", "") :-
          form_start(P, L, Customer, IsShipped), K = upper(trim(L)).
      """;

  /**
   * It adds nothing to the records. But the engine pulls a walk from the query's private starts
   * only if the first two rules are that row's and the record's.
   */
  private static final int REACHED = 0;

  private static final int RECORD = 1;
  private static final int START = 2;
  private static final int SUPPLIER = 3;
  private static final Value SHIPPED = Value.of(1);
  private static final int OBJECT_BYTES = 256;
  private static final int EDGE_BYTES = 8;

  final LotGraph graph;
  final Text origin;
  final List<Start> starts = new ArrayList<>();
  private final Records records;
  private final Predicate<Value> isMember;
  private final MemoryAccount memory;
  private final Map<Integer, Start> startsByNode = new HashMap<>();
  private final Map<Value, List<Value>> nonMembers = new HashMap<>();
  private final Map<Finding.Key, Finding> byKey = new LinkedHashMap<>();

  /** One of the asked peer's lots, from which the walk begins. */
  static final class Start {
    final int node;
    final Value part;

    /** To the lot, as its shipment spells it. */
    final SortedMap<Value, Value> customers = new TreeMap<>();

    Value lot;

    Start(int node, Value part, Value lot) {
      this.node = node;
      this.part = part;
      this.lot = lot;
    }
  }

  /** One of the form's rows, and a start that it is about. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Line(Value[] values, int start) {}

  /**
   * @param width of a notice or a declaration in a record
   */
  Trace(int width, Text origin, Predicate<Value> isMember, MemoryAccount memory) {
    this.origin = origin;
    this.isMember = isMember;
    this.memory = memory;
    graph = new LotGraph(memory);
    records = new Records(graph, width, (row, node) -> addStatement(node, kept(row)), memory);
  }

  public abstract List<String> columns();

  /** By declared value, how many parts have it. Null if the form has none. Ask after the rows. */
  public @Nullable SortedMap<String, Long> values() {
    return null;
  }

  abstract void addStatement(int node, Value[] statement);

  /** Takes a row of the asked peer's own notices or restrictions, without its first column. */
  abstract void addOwn(Value[] row);

  /** Whether {@link #judge} can find anything at a node whose contents are known. */
  abstract boolean mayFind(int node);

  /**
   * @param isRead false if its maker's notices or declarations are not all known
   */
  abstract void judge(int edge, Node node, Label label, boolean isRead);

  abstract Finding addUnknown(int edge, Node node, Label label, Text why);

  abstract Iterator<Line> linesOf(Finding finding, IntList itsStarts);

  /** Why the form has nothing to judge, or nothing to judge by; null if it has both. */
  abstract @Nullable String lack();

  /** Adds the atoms that show the finding, where that edge leads to it. */
  abstract void addGrounds(Finding finding, int edge, StringJoiner body);

  public final void add(Row row) {
    int tag = row.leadingSmallNumber();
    if (tag == REACHED) {
      return;
    }
    if (tag == RECORD) {
      records.add(graph.number(row.columns(1, 3)), row.columns(4, 7));
      return;
    }
    Value[] values = kept(row.columns(1, 6));
    switch (tag) {
      case START -> addStart(graph.number(row.columns(1, 3)), values);
      case SUPPLIER -> nonMembers.computeIfAbsent(values[0], _ -> new ArrayList<>()).add(values[1]);
      default -> addOwn(values);
    }
  }

  private Value[] kept(Row row) {
    memory.reserve(OBJECT_BYTES + 2L * row.length());
    return row.values();
  }

  private void addStart(int node, Value[] row) {
    Start start = startsByNode.get(node);
    if (start == null) {
      start = new Start(node, row[0], row[3]);
      startsByNode.put(node, start);
      starts.add(start);
    }
    start.lot = least(start.lot, row[3]);
    if (row[5].equals(SHIPPED)) {
      start.customers.merge(row[4], row[3], Trace::least);
    }
  }

  /** Call it or {@link #grounds} once, when all rows have come. */
  public final Iterator<Value[]> rows(boolean isComplete) {
    if (lack() instanceof String what) {
      return Collections.singleton(lacking(what, isComplete)).iterator();
    }
    List<Finding> findings = conclude();
    var reach = new Reach(graph, findings, memory);
    return new Iterator<>() {
      private int next;
      private Iterator<Line> lines = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        for (; !lines.hasNext() && next < findings.size(); next++) {
          lines = linesOf(findings, next, reach);
        }
        return lines.hasNext();
      }

      @Override
      public Value[] next() {
        var _ = hasNext();
        return lines.next().values;
      }
    };
  }

  private Value[] lacking(String what, boolean isComplete) {
    Map<String, Value> cells =
        Map.of(
            "Maker", origin,
            "Status", UNKNOWN,
            "Result", FINDING,
            "Note", Value.of(isComplete ? what : Gap.UNREAD.words),
            "Settled", Value.of(isComplete ? "yes" : "no"));
    return columns().stream().map(name -> cells.getOrDefault(name, BLANK)).toArray(Value[]::new);
  }

  private Iterator<Line> linesOf(List<Finding> findings, int number, Reach reach) {
    Finding finding = findings.get(number);
    IntList above = reach.startsAbove(number);
    if (finding.sparesItsStart) {
      above.removeIf(start -> starts.get(start).part.equals(finding.key.part()));
    }
    return above.isEmpty() ? Collections.emptyIterator() : linesOf(finding, above);
  }

  /**
   * A query that is true of a way from the row's start to its finding, and whose columns are the
   * row's first two. Null if no settled finding has such a row.
   *
   * @param part that of the row
   */
  public final @Nullable String grounds(Value part, Predicate<Value[]> isWanted) {
    List<Finding> findings =
        conclude().stream().filter(each -> each.isSettled && each.key.part().equals(part)).toList();
    var reach = new Reach(graph, findings, memory);
    for (int i = 0; i < findings.size(); i++) {
      for (Iterator<Line> lines = linesOf(findings, i, reach); lines.hasNext(); ) {
        Line line = lines.next();
        if (isWanted.test(line.values)) {
          return grounds(line, findings.get(i), reach.way(line.start, findings.get(i)));
        }
      }
    }
    return null;
  }

  private String grounds(Line line, Finding finding, IntList way) {
    var body = new StringJoiner(", ", "?- ", ".");
    for (int column = 0; column < 2; column++) {
      body.add(columns().get(column) + " = " + constant(line.values[column]));
    }
    for (int edge : way.subList(1, way.size()).toIntArray()) {
      Node above = graph.node(graph.sourceOf(edge));
      Node below = graph.node(graph.targetOf(edge));
      Value supplier = graph.label(edge).supplier();
      body.add(atom("form__holds", above, above.lot(), below.part(), supplier, below.lot()) + ")");
    }
    int last = way.getInt(way.size() - 1);
    if (finding.key.status().equals(UNKNOWN)) {
      body.add(atom("form__basis", graph.node(graph.targetOf(last))) + ", _)");
    } else {
      addGrounds(finding, last, body);
    }
    return body.toString();
  }

  private List<Finding> conclude() {
    for (int number = 0; number < starts.size(); number++) {
      Start start = starts.get(number);
      for (Value supplier : nonMembers.getOrDefault(start.part, List.of(origin))) {
        graph.link(~number, start.node, Row.of(supplier, start.lot), false);
      }
    }
    records.conclude();
    for (int node = 0; node < graph.size(); node++) {
      Gap gap = records.gapOf(node);
      boolean mayFind = gap != null || mayFind(node);
      for (int edge = graph.firstInto(node); edge != Chains.END; edge = graph.nextInto(edge)) {
        Fuel.spend(1, 0);
        boolean hasJoined = graph.isBought(edge) && isMember.test(graph.label(edge).supplier());
        if (mayFind || hasJoined) {
          judge(edge, node, hasJoined && (gap == null || gap == Gap.LOOP) ? Gap.JOINED : gap);
        }
      }
    }
    return List.copyOf(byKey.values());
  }

  private void judge(int edge, int number, @Nullable Gap gap) {
    Node node = graph.node(number);
    Label label = graph.label(edge);
    judge(edge, node, label, gap != Gap.UNREAD && gap != Gap.NOT_UPGRADED);
    if (gap != null) {
      Finding finding = addUnknown(edge, node, label, Value.of(gap.words));
      finding.isSettled |= gap != Gap.UNREAD;
      finding.sparesItsStart &= gap == Gap.LOOP && node.member().equals(origin);
    }
  }

  /** Adds an edge to a finding that no missing peer could take away. */
  final void addCertain(int edge, Finding.Key key, Value... words) {
    Finding finding = findingAt(edge, key, words);
    finding.isSettled = true;
    finding.sparesItsStart = false;
  }

  final Finding findingAt(int edge, Finding.Key key, Value... words) {
    Finding finding = byKey.get(key);
    if (finding == null) {
      memory.reserve(2L * (OBJECT_BYTES + SizeLimits.textBytes(words, words.length)));
      finding = new Finding(key, words);
      byKey.put(key, finding);
    }
    memory.reserve(EDGE_BYTES);
    finding.add(edge, words);
    return finding;
  }

  static Value settled(Finding finding) {
    return Value.of(finding.isSettled ? "yes" : "no");
  }

  static Value least(Value one, Value other) {
    return one.compareTo(other) <= 0 ? one : other;
  }

  /** A call to the node's member about its part, without the closing bracket. */
  static String atom(String relation, Node node, Value... more) {
    return Stream.concat(Stream.of(node.part()), Stream.of(more))
        .map(Trace::constant)
        .collect(joining(", ", relation + "@" + constant(node.member()) + "(", ""));
  }

  static String constant(Value value) {
    return value instanceof Text ? TextNode.valueOf(value.toString()).toString() : value.toString();
  }
}
