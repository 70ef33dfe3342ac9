package org.peerlog.supply.trace;

import static org.peerlog.supply.trace.Records.ANY_LOT;

import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.TraceRules;
import org.peerlog.supply.trace.LotGraph.Label;
import org.peerlog.supply.trace.LotGraph.Node;

/**
 * The form {@code recalls}: a row for each start, customer and finding.
 *
 * <p>Invariant: a notice counts on an edge only if its issuer is at one end of it, or is the asked
 * peer. So no member can recall a lot that reaches the product by way of others alone.
 */
public final class Recalls extends Trace {
  private static final List<String> COLUMNS =
      List.of(
          "Product Lot Customer Part Maker PartLot Notice Issuer Kind Status Result Note Settled"
              .split(" ", -1));
  private static final Text AFFECTED = Value.of("affected");
  private static final Text POSSIBLY_AFFECTED = Value.of("possibly affected");

  private static final String WALK =
      """
      form_row(0, P, M, L, "", "", "", "", "", "", "") :- form_lot(P, L, M).
      form_row(1, P, M, L, Kind, V1, V2, V3, V4, V5, V6) :-
          form_lot(P, L, M), form__lot@M(P, Kind, V1, V2, V3, V4, V5, V6, L).
      form_row(4, Id, P, M, K, Kind, "", "", "", "", "") :- own_notice(Id, P, M, K, Kind).
      form_lot(P, L, M) :- form_key(A, K), Self = self, form__lots@Self(A, K, P, L, M).
      form_key(P, K) :- form_start(P, L, _, _), K = concat(" ", upper(trim(L))).
      """;
  private static final String ALL_STARTS =
      """
      form_start(P, L, Customer, 1) :- shipped(P, L, Customer).
      form_start(P, L, "", 0) :- catalogue(P, product), own_lot(P, L).
      form_start(P, "*", "", 0) :- catalogue(P, product), not shipped(P, _, _).
      """;

  private record Subject(Value issuer, Value part, Value maker) {}

  private record Notice(Value id, Value kind) {}

  /** Each one's notices, by their lots' keys. */
  private final Map<Subject, Map<Value, Set<Notice>>> notices = new HashMap<>();

  private final RowSet noticedParts;

  public Recalls(Text origin, Predicate<Value> isMember, MemoryAccount memory) {
    super(5, origin, isMember, memory);
    noticedParts = new RowSet(memory);
  }

  /** From each lot that the asked peer has shipped or made. */
  public static String query() {
    return WALK + START_RULES + ALL_STARTS + GOAL;
  }

  public static String query(Value part, Value lot) {
    String start =
        """
        form_start(%1$s, %2$s, "", 0).
        form_start(%1$s, L, Customer, 1) :- shipped(%1$s, L, Customer), upper(trim(L)) = %3$s.
        """
            .formatted(constant(part), constant(lot), constant(TraceRules.keyOf(lot)));
    return WALK + START_RULES + start + GOAL;
  }

  @Override
  public List<String> columns() {
    return COLUMNS;
  }

  @Override
  void addStatement(int node, Value[] notice) {
    addNotice(graph.node(node).member(), notice);
  }

  @Override
  void addOwn(Value[] notice) {
    addNotice(origin, notice);
  }

  private void addNotice(Value issuer, Value[] row) {
    var _ = noticedParts.add(0, Row.of(row[1]));
    notices
        .computeIfAbsent(new Subject(issuer, row[1], row[2]), _ -> new HashMap<>())
        .computeIfAbsent(row[3], _ -> new HashSet<>())
        .add(new Notice(row[0], row[4]));
  }

  @Override
  boolean mayFind(int node) {
    return noticedParts.find(0, graph.partOf(node)) >= 0;
  }

  @Override
  void judge(int edge, Node node, Label label, boolean isRead) {
    forEachMatch(
        edge,
        node,
        label,
        (subject, lot, notice, key) -> addCertain(edge, key, label.lot(), notice.kind, BLANK));
  }

  private interface Match {
    void accept(Subject subject, Value lot, Notice notice, Finding.Key key);
  }

  private void forEachMatch(int edge, Node node, Label label, Match action) {
    int source = graph.sourceOf(edge);
    Value buyer = source < 0 ? origin : graph.node(source).member();
    for (Value issuer : new HashSet<>(List.of(node.member(), buyer, origin))) {
      for (Value maker : new HashSet<>(List.of(label.supplier(), node.member()))) {
        var subject = new Subject(issuer, node.part(), maker);
        Map<Value, Set<Notice>> byLot = notices.getOrDefault(subject, Map.of());
        boolean isAny = node.lot().equals(ANY_LOT);
        for (Value lot : isAny ? byLot.keySet() : Set.of(node.lot(), ANY_LOT)) {
          Value status = isAny && !lot.equals(ANY_LOT) ? POSSIBLY_AFFECTED : AFFECTED;
          for (Notice notice : byLot.getOrDefault(lot, Set.of())) {
            Fuel.spend(1, 0);
            List<Value> rest = List.of(node.lot(), notice.id, issuer);
            action.accept(
                subject, lot, notice, new Finding.Key(node.part(), label.supplier(), status, rest));
          }
        }
      }
    }
  }

  @Override
  Finding addUnknown(int edge, Node node, Label label, Text why) {
    var key =
        new Finding.Key(node.part(), label.supplier(), UNKNOWN, List.of(node.lot(), BLANK, BLANK));
    return findingAt(edge, key, label.lot(), BLANK, why);
  }

  @Override
  Iterator<Line> linesOf(Finding finding, IntList itsStarts) {
    IntIterator rest = itsStarts.iterator();
    return new Iterator<>() {
      private int start;
      private Iterator<Map.Entry<Value, Value>> customers = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        return customers.hasNext() || rest.hasNext();
      }

      @Override
      public Line next() {
        if (!customers.hasNext()) {
          start = rest.nextInt();
          Start its = starts.get(start);
          Map<Value, Value> all = its.customers.isEmpty() ? Map.of(BLANK, its.lot) : its.customers;
          customers = all.entrySet().iterator();
        }
        Map.Entry<Value, Value> customer = customers.next();
        Finding.Key key = finding.key;
        Value[] row = {
          starts.get(start).part,
          customer.getValue(),
          customer.getKey(),
          key.part(),
          key.maker(),
          finding.words[0],
          key.rest().get(1),
          key.rest().get(2),
          finding.words[1],
          key.status(),
          FINDING,
          finding.words[2],
          settled(finding)
        };
        return new Line(row, start);
      }
    };
  }

  @Override
  @Nullable String lack() {
    return starts.isEmpty() ? "it has no product, and no shipment" : null;
  }

  @Override
  void addGrounds(Finding finding, int edge, StringJoiner body) {
    Node node = graph.node(graph.targetOf(edge));
    List<String> atoms = new ArrayList<>();
    forEachMatch(
        edge,
        node,
        graph.label(edge),
        (subject, lot, notice, key) -> {
          if (key.equals(finding.key)) {
            atoms.add(noticeAtom(edge, node, subject, lot, notice));
          }
        });
    body.add(Collections.min(atoms));
  }

  private String noticeAtom(int edge, Node node, Subject subject, Value lot, Notice notice) {
    String given =
        "%s, %s, %s, %s, %s)"
            .formatted(
                constant(notice.id),
                constant(subject.part),
                constant(subject.maker),
                constant(lot),
                constant(notice.kind));
    if (subject.issuer.equals(origin)) {
      return "own_notice(" + given;
    }
    Node at = subject.issuer.equals(node.member()) ? node : graph.node(graph.sourceOf(edge));
    return atom("form__notice", at, at.lot()) + ", " + given;
  }
}
