package org.peerlog.supply.gate;

import static java.util.Objects.requireNonNull;
import static org.peerlog.supply.gate.StandardTables.BOM;
import static org.peerlog.supply.gate.StandardTables.PRODUCT;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.LocalQueries;
import org.peerlog.datalog.engine.evaluation.LocalQueries.Answers;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.StagedRow;
import org.peerlog.peer.store.load.StagedSnapshot;

/** A peer's facts before or after a write, and what its own rules make of them. */
final class PeerState {
  /** The checks hold about so many answers at once. */
  private static final int ANSWERS_HELD = 4;

  private final LoadRequest request;
  private final StagedSnapshot facts;
  private final LocalQueries queries;
  private final RowMemory memory = new RowMemory();
  private final Map<KnownParts.Place, DerivedColumn> derived = new HashMap<>();

  /** The rules fail, or cost too much. A check that meets this can't tell if the write is safe. */
  static final class UnansweredException extends RuntimeException {
    UnansweredException(String message) {
      super(message, null, false, false);
    }
  }

  PeerState(LoadRequest request, StagedSnapshot facts, LocalQueries queries) {
    this.request = request;
    this.facts = facts;
    this.queries = queries;
  }

  Program rules() {
    return facts.program();
  }

  Snapshot facts() {
    return facts;
  }

  /** A relation's stored rows. */
  RowCursor all(String relation) {
    return facts.all(relation);
  }

  boolean hasRows(String relation) {
    return facts.hasRows(relation);
  }

  /** The values in a column of the stored rows. */
  LookAlikes.Names names(String relation, int column) {
    return (mayBegin, action) -> facts.search(relation, column, mayBegin, action);
  }

  /** Those in the last of some columns, of the stored rows that have a key in the others. */
  LookAlikes.Names names(String relation, List<Integer> columns, Value... key) {
    return (mayBegin, action) -> facts.search(relation, columns, key, mayBegin, action);
  }

  /**
   * The values in the second of two columns, of the stored or derived rows with one in the first.
   */
  Set<Value> valuesBeside(String relation, int column, Value value, int wanted) {
    Set<Value> values = new LinkedHashSet<>();
    if (StandardTables.fits(rules(), relation)) {
      var _ =
          facts.find(
              relation,
              List.of(column, wanted),
              new Value[] {value},
              /* isDistinct= */ true,
              each -> {
                values.add(each.row()[wanted]);
                memory.hold(values.size() * RowMemory.bytesOf(each.row()));
                return false;
              });
      if (hasRules(relation)) {
        derivedRows(relation, column, value).forEach(row -> values.add(row[wanted]));
      }
    }
    return values;
  }

  /** Among the stored rows with a key in some columns. Those that the write adds come first. */
  @Nullable StagedRow find(
      String relation, List<Integer> columns, Value[] key, Predicate<StagedRow> test) {
    return facts.find(relation, columns, key, /* isDistinct= */ false, test);
  }

  /** Among the stored rows. Those that the write adds come first. */
  @Nullable StagedRow find(String relation, int column, Value value, Predicate<StagedRow> test) {
    return facts.find(relation, column, value, test);
  }

  void forEach(String relation, int column, Value value, Consumer<StagedRow> action) {
    var _ =
        find(
            relation,
            column,
            value,
            row -> {
              action.accept(row);
              return false;
            });
  }

  /**
   * Gives every row of a relation, whether it is stored or derived. A row may come many times.
   *
   * @param firsts gives the first values to ask about, if the relation's modes need one
   */
  void forEach(String relation, Consumer<Consumer<Value>> firsts, Consumer<Value[]> action) {
    if (hasRules(relation)
        && LocalQueries.canList(facts, requireNonNull(rules().relation(relation)))) {
      ask(facts, relation, 0, null).rows().forEach(action);
      return;
    }
    for (RowCursor rows = all(relation); rows.next(); ) {
      action.accept(rows.row());
    }
    if (hasRules(relation)) {
      firsts.accept(first -> ask(facts, relation, 0, first).rows().forEach(action));
    }
  }

  /** Whether a stored or derived row has that value in a column, and passes a test. */
  boolean has(String relation, int column, Value value, Predicate<Value[]> test) {
    return StandardTables.fits(rules(), relation)
        && (find(relation, column, value, stored -> test.test(stored.row())) != null
            || (hasRules(relation)
                && derivedRows(relation, column, value).stream().anyMatch(test)));
  }

  private List<Value[]> derivedRows(String relation, int column, Value value) {
    return derived
        .computeIfAbsent(
            new KnownParts.Place(relation, column),
            _ ->
                new DerivedColumn(
                    queries, facts, requireNonNull(rules().relation(relation)), column))
        .rowsWith(value, () -> ask(facts, relation, column, value).rows());
  }

  boolean has(String relation, Value first) {
    return has(relation, 0, first, _ -> true);
  }

  boolean hasRules(String relation) {
    return rules().relation(relation) instanceof Relation known && !known.rules().isEmpty();
  }

  /** Whether it has a bill, is a product, or goes into another. */
  boolean isInUse(Value part) {
    return has(BOM, part) || has(PRODUCT, part) || usesOwn(part);
  }

  /** Whether audits of another assembly ask this peer about that part. */
  boolean usesOwn(Value part) {
    return has(BOM, 1, part, line -> !line[0].equals(part) && !request.isAnotherMember(line[2]));
  }

  /**
   * A relation that the rules lack has no rows.
   *
   * @param supposed these facts, or a variant of them
   * @param given null for the whole relation
   */
  Answers ask(Snapshot supposed, String relation, int column, @Nullable Value given) {
    return ask(supposed, relation, column, given, (_, _) -> false);
  }

  /**
   * @param holds the tests at other peers that are taken to hold: see {@link LocalQueries}
   */
  Answers ask(
      Snapshot supposed,
      String relation,
      int column,
      @Nullable Value given,
      BiPredicate<String, Row> holds) {
    if (!(rules().callable(relation) instanceof Relation known)
        || !StandardTables.fits(rules(), relation)) {
      return new Answers(List.of(), false);
    }
    if (!(queries.ask(supposed, known, column, given, holds) instanceof Answers answers)) {
      throw new UnansweredException(
          "this can't be checked, since the rules for %s fail or cost too much%s; mend them"
              .formatted(relation, given == null ? "" : " for " + request.quote(given, null)));
    }
    memory.hold(ANSWERS_HELD * answers.rows().stream().mapToLong(RowMemory::bytesOf).sum());
    return answers;
  }
}
