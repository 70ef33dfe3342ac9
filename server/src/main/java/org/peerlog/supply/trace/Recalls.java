package org.peerlog.supply.trace;

import static java.util.stream.Collectors.joining;
import static org.peerlog.supply.trace.Records.ANY_LOT;

import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.TraceRules;
import org.peerlog.supply.trace.LotGraph.Label;
import org.peerlog.supply.trace.LotGraph.Node;
import org.peerlog.supply.trace.Notices.Notice;

/**
 * The form {@code recalls}: a row for each start, customer and finding.
 *
 * <p>Invariant: a notice counts on an edge only if its issuer is at one end of it, or is the asked
 * peer. So no member can recall a lot that reaches the product by way of others alone. It may name
 * the supplier, or the member that answers for the part. Where those are one, it may also name any
 * non-member from which that member buys the part.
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
      """;

  private static final Row NAMES_A_SOURCE = Row.of(Value.of(TraceRules.GROUP));

  private final Notices notices;

  /** Each is a part and its member, and may go on with a non-member that it is bought from. */
  private final RowSet sources;

  private final IntLists sourcesOf;

  public Recalls(Text origin, Predicate<Value> isMember, MemoryAccount memory) {
    super(5, origin, isMember, memory);
    notices = new Notices(memory);
    sources = new RowSet(memory);
    sourcesOf = new IntLists(memory);
  }

  /** From each lot that the asked peer has shipped or made. */
  public static String query() {
    return WALK
        + MAKERS_RULE
        + startRules("shipped(P, L, Customer)", /* isShipped= */ true)
        + startRules(
            "catalogue(P, product), own_lot(P, L), Customer = \"\"", /* isShipped= */ false)
        + startRules(
            "catalogue(P, product), not shipped(P, _, _), L = \"*\", Customer = \"\"",
            /* isShipped= */ false)
        + GOAL;
  }

  public static String query(Value part, Value lot) {
    String named = constant(part) + ", " + constant(folded(lot));
    String start =
        startRules(
                "P = %s, L = %s, Customer = \"\"".formatted(constant(part), constant(lot)),
                /* isShipped= */ false)
            + startRules(
                "P = %s, Self = self, form__shipped@Self(%s, L, Customer)"
                    .formatted(constant(part), named),
                /* isShipped= */ true);
    String unrecorded =
        doubtRule(
            "you record lots of this part, but not this one; check its number",
            "form__is_unrecorded@Self(%s)".formatted(named));
    return WALK + MAKERS_RULE + start + unrecorded + foreignPartRule(part) + GOAL;
  }

  @Override
  public List<String> columns() {
    return COLUMNS;
  }

  @Override
  void addStatement(int number, Row row) {
    Node node = graph.node(number);
    if (!row.hasAt(1, NAMES_A_SOURCE)) {
      notices.add(node.member(), row, number);
      return;
    }
    Row part = Row.of(node.part(), node.member());
    int added = sources.add(1, part.concat(row.columns(2, 1)));
    if (RowSet.isNew(added)) {
      sourcesOf.add(RowSet.numberOf(sources.add(0, part)), added);
    }
  }

  @Override
  void addOwn(Row notice) {
    notices.add(origin, notice, Notices.OWN);
  }

  @Override
  boolean mayFind(int node) {
    return notices.mayBeFor(graph.partOf(node));
  }

  @Override
  void judge(int edge, Node node, Label label, boolean isRead) {
    forEachMatch(
        edge,
        node,
        label,
        (notice, key) -> findings.addCertain(edge, key, label.lot(), notice.kind(), BLANK));
  }

  private void forEachMatch(
      int edge, Node node, Label label, BiConsumer<Notice, Finding.Key> action) {
    int source = graph.sourceOf(edge);
    Value buyer = source < 0 ? origin : graph.node(source).member();
    Set<Value> makers = new HashSet<>(List.of(label.supplier(), node.member()));
    if (makers.size() == 1) {
      sourcesOf.forEach(
          sources.find(0, Row.of(node.part(), node.member())),
          each -> makers.add(sources.row(each).values(3)[2]));
    }
    Value lot = folded(node.lot());
    Consumer<Notice> match =
        notice -> {
          boolean isSure = !lot.equals(ANY_LOT) || folded(notice.lot()).equals(ANY_LOT);
          List<Value> rest = List.of(lot, notice.id(), notice.issuer());
          Value status = isSure ? AFFECTED : POSSIBLY_AFFECTED;
          action.accept(notice, new Finding.Key(node.part(), label.supplier(), status, rest));
        };
    for (Value issuer : new HashSet<>(List.of(node.member(), buyer, origin))) {
      makers.forEach(maker -> notices.forEach(issuer, node.part(), maker, lot, match));
    }
  }

  @Override
  Finding.Key keyOfUnknown(Node node, Label label) {
    List<Value> rest = List.of(folded(node.lot()), BLANK, BLANK);
    return new Finding.Key(node.part(), label.supplier(), UNKNOWN, rest);
  }

  @Override
  Value[] wordsOfUnknown(Label label, Text why) {
    return new Value[] {label.lot(), BLANK, why};
  }

  @Override
  Iterator<Line> linesOf(Finding finding, IntList itsStarts) {
    IntIterator rest = itsStarts.iterator();
    return new Iterator<>() {
      private int start;
      private Value product = BLANK;
      private Iterator<Map.Entry<Value, Value>> customers = Collections.emptyIterator();

      @Override
      public boolean hasNext() {
        return customers.hasNext() || rest.hasNext();
      }

      @Override
      public Line next() {
        if (!customers.hasNext()) {
          start = rest.nextInt();
          Starts.Start its = starts.get(start);
          product = its.part();
          Map<Value, Value> all =
              its.customers().isEmpty() ? Map.of(BLANK, its.lot()) : its.customers();
          customers = all.entrySet().iterator();
        }
        Map.Entry<Value, Value> customer = customers.next();
        Finding.Key key = finding.key();
        Value[] row = {
          product,
          customer.getValue(),
          customer.getKey(),
          key.part(),
          key.maker(),
          finding.words().get(0),
          key.rest().get(1),
          key.rest().get(2),
          finding.words().get(1),
          key.status(),
          FINDING,
          finding.words().get(2),
          settled(finding)
        };
        return new Line(row, start);
      }
    };
  }

  @Override
  @Nullable String lack() {
    return starts.size() == 0 ? "it has no product, and no shipment" : null;
  }

  @Override
  String absences() {
    return "not catalogue(_, product), not shipped(_, _, _)";
  }

  @Override
  void addGrounds(Finding finding, int edge, StringJoiner body) {
    Node node = graph.node(graph.targetOf(edge));
    List<String> atoms = new ArrayList<>();
    forEachMatch(
        edge,
        node,
        graph.label(edge),
        (notice, key) -> {
          if (key.equals(finding.key())) {
            atoms.add(noticeAtom(notice));
          }
        });
    body.add(Collections.max(atoms));
  }

  /** An {@code own_notice} sorts last, and so is the one that a proof shows. */
  private String noticeAtom(Notice notice) {
    String given =
        Stream.of(notice.id(), notice.part(), notice.maker(), notice.lot(), notice.kind())
            .map(Trace::constant)
            .collect(joining(", ", "", ")"));
    if (notice.node() == Notices.OWN) {
      return "own_notice(" + given;
    }
    Node at = graph.node(notice.node());
    return atom("form__notice", at, at.lot()) + ", " + given;
  }
}
