package org.peerlog.datalog.language.parser;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Ordering;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Spelling;
import org.peerlog.datalog.language.grammar.DatalogLexer;
import org.peerlog.datalog.language.grammar.DatalogParser.GoalContext;
import org.peerlog.datalog.language.grammar.DatalogParser.SortKeyContext;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Value;

/** Reads the {@code order by} and {@code limit} at the end of a query. */
final class OrderingReader {
  private OrderingReader() {}

  /** Null if the query has neither. */
  static @Nullable Ordering read(
      GoalContext goal, List<Term.Variable> columns, Map<String, Term> parameters) {
    if (goal.ORDER() == null && goal.limit == null) {
      return null;
    }
    List<String> names = columns.stream().map(Term.Variable::name).toList();
    // Sorting by a column for a second time changes nothing.
    Map<String, Ordering.Key> keys = new LinkedHashMap<>();
    for (SortKeyContext key : goal.sortKey()) {
      keys.computeIfAbsent(Tokens.name(key), name -> key(name, key, names));
    }
    return new Ordering(
        List.copyOf(keys.values()),
        goal.limit == null ? Ordering.NO_LIMIT : limit(goal.limit, parameters));
  }

  private static Ordering.Key key(String name, SortKeyContext context, List<String> columns) {
    int column = columns.indexOf(name);
    if (column < 0) {
      throw new InvalidException(
          "unknown_column",
          Tokens.span(context),
          "the answer has no column `%s` to order by".formatted(name),
          Spelling.suggest(
              name, columns.stream(), "use a variable of the body that does not start with `_`"));
    }
    return new Ordering.Key(column, context.DESC() != null);
  }

  private static long limit(Token token, Map<String, Term> parameters) {
    Value limit =
        token.getType() == DatalogLexer.PARAMETER
            ? valueOf(Tokens.parameter(token, parameters))
            : Tokens.number(token.getText(), Tokens.span(token));
    if (limit instanceof Int rows && rows.value() >= 0) {
      return rows.value();
    }
    throw new InvalidException(
        "bad_number",
        Tokens.span(token),
        "a limit is a number of rows",
        "give a whole number from 0 up");
  }

  private static Value valueOf(Term parameter) {
    return parameter instanceof Term.Constant(Value value) ? value : Value.of("");
  }
}
