package org.peerlog.supply.trace;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.TextNode;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.TraceRules;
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

  /** One that the asked peer only buys is its non-members' part. */
  static final String MAKERS_RULE =
      """
      form_row(3, P, S, "", "", "", "", "", "", "", "") :- form_start(P), Self = self, form__start_maker@Self(P, S).
      """;

  /** A body has a limit on its literals, so a longer way is given in rules. */
  private static final int STEPS_IN_A_BODY = 200;

  /**
   * It adds nothing to the records. But the engine pulls a walk from the query's private starts
   * only if the first two rules are that row's and the record's.
   */
  private static final int REACHED = 0;

  private static final int RECORD = 1;
  private static final int START = 2;
  private static final int SUPPLIER = 3;
  private static final int DOUBT = 5;
  static final int OBJECT_BYTES = 256;

  final LotGraph graph;
  final Text origin;
  final Starts starts;
  final FindingTable findings;
  final Predicate<Value> isMember;
  final MemoryAccount memory;
  private final Records records;
  private final Map<Value, List<Value>> nonMembers = new HashMap<>();

  /** Why the one start that was asked for may not be what its asker meant. */
  private @Nullable Text doubt;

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
    starts = new Starts(memory);
    findings = new FindingTable(memory);
    records = new Records(graph, width, (row, node) -> addStatement(node, row), memory);
  }

  public abstract List<String> columns();

  /** By declared value, how many parts have it. Null if the form has none. Ask after the rows. */
  public @Nullable SortedMap<String, Long> values() {
    return null;
  }

  /** The row is a view, which is valid only during the call. */
  abstract void addStatement(int node, Row statement);

  /** Takes a row of the asked peer's own notices or restrictions, without its first column. */
  abstract void addOwn(Row row);

  /** Whether {@link #judge} can find anything at a node whose contents are known. */
  abstract boolean mayFind(int node);

  /**
   * @param isRead false if its maker's notices or declarations are not all known
   */
  abstract void judge(int edge, Node node, Label label, boolean isRead);

  abstract Finding.Key keyOfUnknown(Node node, Label label);

  abstract Value[] wordsOfUnknown(Label label, Text why);

  abstract Iterator<Line> linesOf(Finding finding, IntList itsStarts);

  /** Why the form has nothing to judge, or nothing to judge by; null if it has both. */
  abstract @Nullable String lack();

  /** The literals that show the {@link #lack}. */
  abstract String absences();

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
    switch (tag) {
      case START -> starts.add(row.columns(1, 1).reader().getValue(), row.columns(2, 4));
      case SUPPLIER -> {
        memory.reserve(OBJECT_BYTES + 2L * row.length());
        Value[] values = row.columns(1, 2).values();
        nonMembers.computeIfAbsent(values[0], _ -> new ArrayList<>()).add(values[1]);
      }
      case DOUBT -> doubt = (Text) row.columns(1, 1).reader().getValue();
      default -> addOwn(row.columns(1, 5));
    }
  }

  /**
   * The rules for one kind of start. Each has the body itself, since a table of a million starts
   * would be filled anew for each.
   *
   * @param body binds {@code P}, {@code L} and {@code Customer}
   */
  static String startRules(String body, boolean isShipped) {
    return """
    form_row(2, P, K, L, Customer, %2$d, "", "", "", "", "") :- %1$s, K = upper(trim(L)).
    form_start(P) :- %1$s.
    form_key(P, K) :- %1$s, K = concat(" ", upper(trim(L))).
    """
        .formatted(body, isShipped ? 1 : 0);
  }

  /** A rule by which the one start is a finding if the atom holds. */
  static String doubtRule(String words, String atom) {
    return "form_row(%d, \"%s\"%s) :- Self = self, %s.\n"
        .formatted(DOUBT, words, ", \"\"".repeat(9), atom);
  }

  static String foreignPartRule(Value part) {
    return doubtRule(
        "it is not one of your parts; without a part, you get all of yours that contain a finding",
        "form__is_foreign@Self(%s)".formatted(constant(part)));
  }

  /** Call it or {@link #grounds} once, when all rows have come. */
  public final Iterator<Value[]> rows(boolean isComplete) {
    if (lack() instanceof String what) {
      return Collections.singleton(lacking(what, isComplete)).iterator();
    }
    conclude();
    var reach = new Reach(graph, findings, memory);
    return new Iterator<>() {
      private int next;
      private Iterator<Line> lines = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        for (; !lines.hasNext() && next < findings.size(); next++) {
          lines = linesOf(findings.get(next), reach);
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

  private Iterator<Line> linesOf(Finding finding, Reach reach) {
    IntList above = reach.startsAbove(finding.number());
    if (finding.sparesItsStart()) {
      above.removeIf(start -> starts.partOf(start).equals(finding.key().part()));
    }
    return above.isEmpty() ? Collections.emptyIterator() : linesOf(finding, above);
  }

  /**
   * A query that is true of a way from the row's start to its finding, and whose columns are the
   * row's first two. Null if no settled finding has such a row.
   *
   * @param part that of the row
   */
  public final @Nullable String grounds(
      Value part, Predicate<Value[]> isWanted, boolean isComplete) {
    if (lack() instanceof String what) {
      Value[] row = lacking(what, isComplete);
      return isComplete && isWanted.test(row) ? bodyFor(row).add(absences()).toString() : null;
    }
    conclude();
    var reach = new Reach(graph, findings, memory);
    for (int i = 0; i < findings.size(); i++) {
      Fuel.spend(1, 0);
      Finding finding = findings.get(i);
      if (!finding.isSettled() || !finding.key().part().equals(part)) {
        continue;
      }
      for (Iterator<Line> lines = linesOf(finding, reach); lines.hasNext(); ) {
        Line line = lines.next();
        if (isWanted.test(line.values)) {
          return grounds(line, finding, reach.way(line.start, i));
        }
      }
    }
    return null;
  }

  private StringJoiner bodyFor(Value[] row) {
    var body = new StringJoiner(", ", "?- ", ".");
    for (int column = 0; column < 2; column++) {
      body.add(columns().get(column) + " = " + constant(row[column]));
    }
    return body;
  }

  private String grounds(Line line, Finding finding, IntList way) {
    List<String> steps = new ArrayList<>();
    for (int edge : way.subList(1, way.size()).toIntArray()) {
      Node above = graph.node(graph.sourceOf(edge));
      Node below = graph.node(graph.targetOf(edge));
      Value supplier = graph.label(edge).supplier();
      steps.add(atom("form__holds", above, above.lot(), below.part(), supplier, below.lot()) + ")");
    }
    StringJoiner body = bodyFor(line.values);
    var rules = new StringBuilder();
    if (steps.size() <= STEPS_IN_A_BODY) {
      steps.forEach(body::add);
    } else {
      for (int from = 0; from < steps.size(); from += STEPS_IN_A_BODY) {
        List<String> some = steps.subList(from, Math.min(steps.size(), from + STEPS_IN_A_BODY));
        rules.append("form_way(%d) :- %s.\n".formatted(from, String.join(", ", some)));
        body.add("form_way(%d)".formatted(from));
      }
    }
    int last = way.getInt(way.size() - 1);
    if (finding.key().status().equals(UNKNOWN)) {
      body.add(atom("form__basis", graph.node(graph.targetOf(last))) + ", _)");
    } else {
      addGrounds(finding, last, body);
    }
    return rules + body.toString();
  }

  private void conclude() {
    for (int number = 0; number < starts.size(); number++) {
      Starts.Start start = starts.get(number);
      for (Value lot : start.calls()) {
        int node = graph.number(Row.of(start.part(), origin, lot));
        for (Value supplier : nonMembers.getOrDefault(start.part(), List.of(origin))) {
          graph.link(~number, node, Row.of(supplier, start.lot()), false);
        }
      }
    }
    records.conclude();
    for (int node = 0; node < graph.size(); node++) {
      Gap gap = records.gapOf(node);
      if (graph.isGroup(node)) {
        judgeGroup(node, gap);
        continue;
      }
      boolean mayFind = gap != null || doubt != null || mayFind(node);
      for (int edge = graph.firstInto(node); edge != Chains.END; edge = graph.nextInto(edge)) {
        Fuel.spend(1, 0);
        boolean hasJoined = graph.isBought(edge) && isMember.test(graph.label(edge).supplier());
        if (mayFind || hasJoined) {
          judge(edge, node, hasJoined && (gap == null || gap == Gap.LOOP) ? Gap.JOINED : gap);
        }
      }
    }
  }

  private void judge(int edge, int number, @Nullable Gap gap) {
    Node node = graph.node(number);
    Label label = graph.label(edge);
    judge(edge, node, label, gap != Gap.UNREAD && gap != Gap.NOT_UPGRADED);
    if (doubt != null && graph.sourceOf(edge) < 0) {
      findings.addCertain(edge, keyOfUnknown(node, label), wordsOfUnknown(label, doubt));
    } else if (gap != null && !(gap == Gap.NO_BILL && records.isRetired(number) && hasLeft(edge))) {
      addUnknown(edge, node, label, gap);
    }
  }

  private boolean hasLeft(int edge) {
    int source = graph.sourceOf(edge);
    return source >= 0 && graph.node(source).part().toString().startsWith(TraceRules.CHANGE);
  }

  /** A group is no part, so it shows only if its lines did not come. Its loop is its lot's too. */
  private void judgeGroup(int number, @Nullable Gap gap) {
    if (gap != null && gap != Gap.LOOP) {
      Node group = graph.node(number);
      Value part = requireNonNull(TraceRules.partOfGroup(group.part()));
      var node = new Node(part, Records.ANY_LOT, group.member());
      for (int edge = graph.firstInto(number); edge != Chains.END; edge = graph.nextInto(edge)) {
        addUnknown(edge, node, new Label(graph.label(edge).supplier(), node.lot()), Gap.UNREAD);
      }
    }
  }

  private void addUnknown(int edge, Node node, Label label, Gap gap) {
    findings.add(
        edge,
        keyOfUnknown(node, label),
        /* isSettled= */ gap != Gap.UNREAD,
        /* sparesItsStart= */ gap == Gap.LOOP && node.member().equals(origin),
        wordsOfUnknown(label, Value.of(gap.words)));
  }

  static Value settled(Finding finding) {
    return Value.of(finding.isSettled() ? "yes" : "no");
  }

  /** What a lot, a topic or a value is compared by. A maker's rules may give other kinds. */
  static Value folded(Value value) {
    return value instanceof Text text ? Folding.keyOf(text) : value;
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
