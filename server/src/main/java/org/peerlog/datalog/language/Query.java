package org.peerlog.datalog.language;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Ordering;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.check.Safety;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * A query, checked against the program of the peer where it is asked.
 *
 * @param relations those that the query's own rules define
 * @param columns the variables of the body that make up the answer
 * @param ordering null unless it has {@code order by} or {@code limit}. The engine ignores it, and
 *     finds every row.
 * @param instance null unless it has a {@link Term.Subject}
 */
public record Query(
    List<Relation> relations,
    List<Literal> body,
    List<Term.Variable> columns,
    @Nullable Ordering ordering,
    @Nullable Instance instance) {
  /** Stands for the subject in the text of a shape. */
  public static final String SUBJECT = "$_subject";

  /** Queries that differ only in one text, their subject, share a shape and its plans. */
  public record Instance(Query shape, Text subject) {}

  public Query(
      List<Relation> relations,
      List<Literal> body,
      List<Term.Variable> columns,
      @Nullable Ordering ordering) {
    this(relations, body, columns, ordering, null);
  }

  public Query(List<Relation> relations, List<Literal> body, List<Term.Variable> columns) {
    this(relations, body, columns, null);
  }

  /**
   * Reads a query of the peer's owner.
   *
   * @throws InvalidException at the first thing that is wrong with the text
   */
  public static Query parse(String text, Program program) {
    return parse(text, program, true);
  }

  /**
   * @param owner whether the asker may see private relations. If not, no error suggests one or
   *     tells its arity: an atom that names one passes whatever its arity, for the engine to deny.
   * @throws InvalidException at the first thing that is wrong with the text
   */
  public static Query parse(String text, Program program, boolean owner) {
    return parse(text, program, owner, Map.of());
  }

  /**
   * @param parameters the value of each {@code $name} in the text. It stands there as a constant
   *     would, and is never read as text of the language.
   */
  public static Query parse(
      String text, Program program, boolean owner, Map<String, Value> parameters) {
    return new QueryReader(program, owner, constants(parameters)).read(text);
  }

  /** The columns that the text has under any rules. */
  public static List<String> columnsOf(String text, Map<String, Value> parameters) {
    var reader = new QueryReader(Program.parse(""), /* owner= */ false, constants(parameters));
    return reader.readGoal(text).columns().stream().map(Term.Variable::name).toList();
  }

  /** Reads a text that may have {@link #SUBJECT}. It can be run {@link #about} any text. */
  public static Query parseShape(
      String text, Program program, boolean owner, Map<String, Value> parameters) {
    Map<String, Term> terms = constants(parameters);
    terms.put(SUBJECT.substring(1), new Term.Subject());
    return new QueryReader(program, owner, terms).read(text);
  }

  private static Map<String, Term> constants(Map<String, Value> parameters) {
    Map<String, Term> terms = new HashMap<>();
    parameters.forEach((name, value) -> terms.put(name, new Term.Constant(value)));
    return terms;
  }

  public Query about(Text subject) {
    return new Query(relations, body, columns, ordering, new Instance(this, subject));
  }

  /** The query under which its plans are kept. */
  public Query shape() {
    return instance == null ? this : instance.shape;
  }

  /** Whether its bodies can be ordered so that every local atom fits these modes. */
  public boolean fits(Function<Literal.Atom, Modes> modes) {
    try {
      for (Relation relation : relations) {
        relation.rules().forEach(rule -> Safety.check(rule, Modes.ANY, modes));
      }
      Safety.checkGoal(body, modes);
      return true;
    } catch (InvalidException _) {
      return false;
    }
  }

  /**
   * The query without columns that is true exactly if the row is in this one's answer, its limit
   * aside.
   */
  public Query filledIn(List<Value> row) {
    List<Literal> filled = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      Term.Variable column = columns.get(i);
      filled.add(
          new Literal.Comparison(
              Literal.Comparison.Operator.EQUAL,
              column,
              new Term.Constant(row.get(i)),
              column.span()));
    }
    filled.addAll(body);
    return new Query(relations, filled, List.of());
  }

  /**
   * As {@link #filledIn}, but it makes only the calls that this query makes, and then picks the
   * row. That costs as much as the whole answer. Each value is tested inside an aggregate, since a
   * plain {@code =} would be applied first, and pass the value to the calls.
   */
  public Query filteredTo(List<Value> row) {
    List<Literal> filtered = new ArrayList<>(body);
    for (int i = 0; i < columns.size(); i++) {
      Term.Variable column = columns.get(i);
      var one = new Term.Constant(Value.of(1));
      var isWanted =
          new Literal.Comparison(
              Literal.Comparison.Operator.EQUAL,
              column,
              new Term.Constant(row.get(i)),
              column.span());
      filtered.add(
          new Literal.Aggregate(
              one,
              Literal.Aggregate.Fold.COUNT,
              List.of(one),
              List.of(isWanted),
              List.of(column),
              column.span()));
    }
    return new Query(relations, filtered, List.of());
  }
}
