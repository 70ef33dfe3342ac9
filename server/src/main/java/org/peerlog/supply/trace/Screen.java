package org.peerlog.supply.trace;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.StringJoiner;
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
import org.peerlog.supply.trace.Restrictions.Restriction;

/**
 * The form {@code screen}: a row for each finding, with its products. The makers are asked for
 * their values, and the lists never leave the asked peer.
 */
public final class Screen extends Trace {
  private static final List<String> COLUMNS =
      List.of("Part", "Maker", "Value", "List", "Status", "Products", "Result", "Note", "Settled");
  private static final Text RESTRICTED = Value.of("restricted");
  private static final Text UNDECLARED = Value.of("undeclared");

  /** Most parts share the few declarations for {@code *}, which are then decoded once. */
  private static final int DECODED = 256;

  /**
   * @param given the value as it travels
   * @param key its number among the {@link #values}
   */
  private record Declaration(
      int number,
      Value maker,
      Value given,
      Value value,
      Value until,
      Value folded,
      int key,
      List<Restriction> listed) {}

  private final Value topic;
  private final Date today;
  private final Function<List<Value>, List<Text>> lister;
  private final RowSet declarations;
  private final IntLists declarationsOf;
  private final @Nullable Declaration[] decoded = new Declaration[DECODED];

  private final Restrictions lists;
  private final DeclaredValues values;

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
    declarations = new RowSet(memory);
    declarationsOf = new IntLists(memory);
    lists = new Restrictions(memory);
    values = new DeclaredValues(memory);
  }

  /**
   * @param part null for all the asked peer's products
   */
  public static String query(Value topic, @Nullable Value part) {
    String starts =
        startRules(
                (part == null ? "catalogue(P, product)" : "P = " + constant(part))
                    + ", L = \"*\", Customer = \"\"",
                /* isShipped= */ false)
            + (part == null ? "" : foreignPartRule(part));
    String walk =
        """
        form_row(0, P, M, "", "", "", "", "", "", "", "") :- form_part(P, M).
        form_row(1, P, M, "*", Kind, V1, V2, V3, V4, V5, V6) :-
            form_part(P, M), form__declared@M(P, Kind, V1, V2, V3, V4, V5, V6, %1$s).
        form_row(4, T, K, List, "", "", "", "", "", "", "") :- restricts(T, K, List).
        form_part(P, M) :- form_start(A), Self = self, form__parts@Self(A, P, M).
        form_part(P, self) :- form_start(P).
        """
            .formatted(constant(TraceRules.keyOf(topic)));
    return walk + MAKERS_RULE + starts + GOAL;
  }

  @Override
  public List<String> columns() {
    return COLUMNS;
  }

  @Override
  public SortedMap<String, Long> values() {
    return values.counts();
  }

  @Override
  void addStatement(int node, Row row) {
    declarationsOf.add(node, RowSet.numberOf(declarations.add(0, row)));
  }

  @Override
  void addOwn(Row row) {
    Value[] cells = row.values();
    if (folded(cells[0]).equals(folded(topic))) {
      memory.reserve(OBJECT_BYTES + 3L * row.length());
      lists.add(new Restriction(cells[0], cells[1], cells[2], folded(cells[1])));
    }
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
      if (maker.equals(node.member())) {
        values.countNode(each.key, graph.targetOf(edge));
      } else {
        values.countBought(each.key, node.part(), maker);
      }
      values.noteSpelling(each.key, each.value);
      for (Restriction listed : each.listed) {
        List<Value> rest = List.of(each.folded, listed.list());
        Text note =
            listed.key().equals(each.folded)
                ? BLANK
                : Value.of(
                    "the list has \"%.200s\", and one of the two may be several values"
                        .formatted(listed.value()));
        findings.addCertain(
            edge, new Finding.Key(node.part(), maker, RESTRICTED, rest), each.value, note);
      }
    }
    if (!holds && isRead) {
      var key = new Finding.Key(node.part(), maker, UNDECLARED, List.of(BLANK, BLANK));
      findings.addCertain(edge, key, BLANK, BLANK);
    }
  }

  /** A maker gives each declaration under every name by which it counts. */
  private List<Declaration> declarationsAt(int edge, Value maker) {
    List<Declaration> found = new ArrayList<>(1);
    declarationsOf.forEach(
        graph.targetOf(edge),
        number -> {
          Declaration each = declaration(number);
          if (each.maker.equals(maker)) {
            found.add(each);
          }
        });
    return found;
  }

  private Declaration declaration(int number) {
    if (decoded[number % DECODED] instanceof Declaration known && known.number == number) {
      return known;
    }
    Value[] row = declarations.row(number).values(4);
    Value key = folded(row[2]);
    var made =
        new Declaration(
            number, row[0], row[1], row[2], row[3], key, values.numberOf(key), lists.matching(key));
    decoded[number % DECODED] = made;
    return made;
  }

  @Override
  Finding.Key keyOfUnknown(Node node, Label label) {
    return new Finding.Key(node.part(), label.supplier(), UNKNOWN, List.of(BLANK, BLANK));
  }

  @Override
  Value[] wordsOfUnknown(Label label, Text why) {
    return new Value[] {BLANK, why};
  }

  @Override
  Iterator<Line> linesOf(Finding finding, IntList itsStarts) {
    List<Text> parts =
        lister.apply(itsStarts.intStream().mapToObj(starts::partOf).sorted().toList());
    List<Line> lines = new ArrayList<>(parts.size());
    for (Text products : parts) {
      var note = new StringJoiner("; ");
      if (!finding.words().get(1).equals(BLANK)) {
        note.add(finding.words().get(1).toString());
      }
      if (parts.size() > 1) {
        note.add("list %d of %d of its products".formatted(lines.size() + 1, parts.size()));
      }
      Finding.Key key = finding.key();
      Value[] row = {
        key.part(),
        key.maker(),
        finding.words().get(0),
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
    if (starts.size() == 0) {
      return "it has no product";
    }
    return lists.isEmpty() ? "it restricts no value of this topic" : null;
  }

  @Override
  String absences() {
    return starts.size() == 0
        ? "not catalogue(_, product)"
        : "not restricts(%s, _, _)".formatted(constant(topic));
  }

  @Override
  void addGrounds(Finding finding, int edge, StringJoiner body) {
    Node node = graph.node(graph.targetOf(edge));
    Value maker = finding.key().maker();
    if (finding.key().status().equals(UNDECLARED)) {
      body.add("not " + atom("form__declares", node, topic, maker) + ")");
      return;
    }
    List<Value> rest = finding.key().rest();
    Declaration shown =
        declarationsAt(edge, maker).stream()
            .filter(each -> each.folded.equals(rest.get(0)))
            .max(Comparator.comparing(Declaration::until).thenComparing(Declaration::value))
            .orElseThrow();
    body.add(
        atom("form__declaration", node, topic, maker, shown.given, shown.value, shown.until) + ")");
    body.add(
        shown.listed.stream()
            .filter(each -> each.list().equals(rest.get(1)))
            .map(
                each ->
                    "restricts(%s, %s, %s)"
                        .formatted(
                            constant(each.topic()), constant(each.value()), constant(each.list())))
            .findFirst()
            .orElseThrow());
  }
}
