package org.peerlog.datalog.language.parser;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Aggregate;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Literal.Comparison;
import org.peerlog.datalog.language.ast.Ordering;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.ast.Term.Variable;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.LanguageLimits;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.language.grammar.DatalogLexer;
import org.peerlog.datalog.language.grammar.DatalogParser.AggregateContext;
import org.peerlog.datalog.language.grammar.DatalogParser.AtomContext;
import org.peerlog.datalog.language.grammar.DatalogParser.BodyContext;
import org.peerlog.datalog.language.grammar.DatalogParser.CallContext;
import org.peerlog.datalog.language.grammar.DatalogParser.ClauseContext;
import org.peerlog.datalog.language.grammar.DatalogParser.ComparisonContext;
import org.peerlog.datalog.language.grammar.DatalogParser.FactorContext;
import org.peerlog.datalog.language.grammar.DatalogParser.GoalContext;
import org.peerlog.datalog.language.grammar.DatalogParser.LiteralContext;
import org.peerlog.datalog.language.grammar.DatalogParser.ProductContext;
import org.peerlog.datalog.language.grammar.DatalogParser.SumContext;
import org.peerlog.datalog.language.grammar.DatalogParser.TermContext;
import org.peerlog.datalog.language.grammar.DatalogParser.TestContext;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;

/**
 * Turns the parse tree of one rule, or of a query's goal, into literals in which the same name
 * means the same variable.
 */
public final class ClauseReader {
  private static final Comparator<Variable> AS_WRITTEN =
      Comparator.comparing(
          Variable::span, Comparator.comparingInt(Span::line).thenComparingInt(Span::column));

  /** What follows {@code ?-}. */
  public record Goal(List<Literal> body, List<Variable> columns, @Nullable Ordering ordering) {}

  /** The inside of one aggregate's braces. */
  private record Braces(int number, Map<String, Variable> groups) {}

  /** The first occurrence of each variable that occurs outside all braces. */
  private final Map<String, Variable> outer = new HashMap<>();

  private final @Nullable Map<String, Term> parameters;
  private @Nullable Braces braces;
  private int fresh;
  private int literals;
  private int operators;

  private ClauseReader(@Nullable Map<String, Term> parameters) {
    this.parameters = parameters;
  }

  /**
   * @param parameters those of the query that the rule is in; null for a peer's rule
   */
  public static Rule rule(ClauseContext clause, @Nullable Map<String, Term> parameters) {
    var reader = new ClauseReader(parameters);
    var head =
        new Atom(
            Tokens.name(clause.head().name()),
            null,
            reader.terms(clause.head().arguments().term()),
            Tokens.span(clause));
    List<Literal> body = clause.body() == null ? List.of() : reader.body(clause.body());
    return new Rule(head, body);
  }

  public static Goal goal(GoalContext goal, Map<String, Term> parameters) {
    var reader = new ClauseReader(parameters);
    List<Literal> body = reader.body(goal.body());
    List<Variable> columns =
        reader.outer.values().stream()
            .filter(variable -> !variable.name().startsWith("_"))
            .sorted(AS_WRITTEN)
            .toList();
    return new Goal(body, columns, OrderingReader.read(goal, columns, parameters));
  }

  /** The default of a column. It is stored with facts, so it can't be `today` or `self`. */
  public static Value byDefault(TermContext written, Type type) {
    if (new ClauseReader(null).term(written) instanceof Term.Constant(var value)
        && type.admits(value)) {
      return value;
    }
    throw new InvalidException(
        "bad_default",
        Tokens.span(written),
        "%s can't be the default of a column of type %s"
            .formatted(Tokens.quoted(written.getText()), type),
        "write out " + type.description() + (type == Type.TEXT ? ", in quotes" : ", unquoted"));
  }

  /** Reads the braces last, since what is outside them decides which variables are theirs. */
  private List<Literal> body(BodyContext context) {
    List<LiteralContext> items = context.literal();
    literals += items.size();
    if (literals > LanguageLimits.LITERALS) {
      throw LanguageLimits.exceeded(
          Tokens.span(context),
          LanguageLimits.LITERALS,
          "literals in this body",
          "move some of them into a rule of their own");
    }
    var body = new Literal[items.size()];
    Map<Integer, Term> results = new LinkedHashMap<>();
    for (int i = 0; i < body.length; i++) {
      AggregateContext aggregate = items.get(i).aggregate();
      if (aggregate == null) {
        body[i] = literal(items.get(i));
      } else if (braces == null) {
        results.put(i, term(aggregate.term(0)));
      } else {
        throw new InvalidException(
            "nested_aggregate",
            Tokens.span(aggregate),
            "aggregates don't nest",
            "move the inner one into a rule of its own");
      }
    }
    results.forEach((i, result) -> body[i] = aggregate(result, items.get(i).aggregate()));
    return List.copyOf(Arrays.asList(body));
  }

  private Literal literal(LiteralContext context) {
    if (context.test() != null) {
      return test(context.test(), context.NOT() != null);
    }
    if (context.atom() == null) {
      return comparison(context.comparison());
    }
    Atom atom = atom(context.atom());
    return context.NOT() == null ? atom : new Literal.Negation(atom);
  }

  private Atom atom(AtomContext context) {
    Term peer = context.peer() == null ? null : operand(context.peer());
    return new Atom(
        Tokens.name(context.name()),
        peer instanceof Term.Self ? null : peer,
        terms(context.arguments().term()),
        Tokens.span(context));
  }

  private Aggregate aggregate(Term result, AggregateContext context) {
    String word = Tokens.name(context.name());
    Aggregate.Fold fold =
        switch (word) {
          case "count" -> Aggregate.Fold.COUNT;
          case "sum" -> Aggregate.Fold.SUM;
          case "min" -> Aggregate.Fold.MIN;
          case "max" -> Aggregate.Fold.MAX;
          default ->
              throw new InvalidException(
                  "unknown_aggregate",
                  Tokens.span(context.name()),
                  "there is no aggregate " + Tokens.quoted(word),
                  "use `count`, `sum`, `min` or `max`");
        };
    var inside = new Braces(++fresh, new LinkedHashMap<>());
    braces = inside;
    List<TermContext> written = context.term();
    List<Term> terms = terms(written.subList(1, written.size()));
    List<Literal> body = body(context.body());
    braces = null;
    return new Aggregate(
        result, fold, terms, body, List.copyOf(inside.groups().values()), Tokens.span(context));
  }

  private Comparison comparison(ComparisonContext context) {
    Comparison.Operator operator =
        switch (context.operator.getType()) {
          case DatalogLexer.EQUAL -> Comparison.Operator.EQUAL;
          case DatalogLexer.NOT_EQUAL -> Comparison.Operator.NOT_EQUAL;
          case DatalogLexer.LESS -> Comparison.Operator.LESS;
          case DatalogLexer.AT_MOST -> Comparison.Operator.AT_MOST;
          case DatalogLexer.GREATER -> Comparison.Operator.GREATER;
          default -> Comparison.Operator.AT_LEAST;
        };
    operators = 0;
    return new Comparison(operator, sum(context.sum(0)), sum(context.sum(1)), Tokens.span(context));
  }

  private Comparison test(TestContext context, boolean negated) {
    var operator = requireNonNull(Comparison.Operator.ofTest(context.TEST().getText(), negated));
    operators = 0;
    return new Comparison(operator, sum(context.sum(0)), sum(context.sum(1)), Tokens.span(context));
  }

  private Expression sum(SumContext context) {
    List<ProductContext> products = context.product();
    Expression sum = product(products.getFirst());
    for (int i = 1; i < products.size(); i++) {
      sum = arithmetic(context.operators.get(i - 1), sum, product(products.get(i)));
    }
    return sum;
  }

  private Expression product(ProductContext context) {
    List<FactorContext> factors = context.factor();
    Expression product = factor(factors.getFirst());
    for (int i = 1; i < factors.size(); i++) {
      product = arithmetic(context.operators.get(i - 1), product, factor(factors.get(i)));
    }
    return product;
  }

  private void countOperator(Token sign) {
    if (++operators > LanguageLimits.OPERATORS) {
      throw LanguageLimits.exceeded(
          Tokens.span(sign),
          LanguageLimits.OPERATORS,
          "operators in this comparison",
          "name a part of it, as in `Y = X + 1`");
    }
  }

  private Expression arithmetic(Token sign, Expression left, Expression right) {
    countOperator(sign);
    Expression.Operator operator =
        switch (sign.getType()) {
          case DatalogLexer.PLUS -> Expression.Operator.ADD;
          case DatalogLexer.MINUS -> Expression.Operator.SUBTRACT;
          case DatalogLexer.TIMES -> Expression.Operator.MULTIPLY;
          default -> Expression.Operator.DIVIDE;
        };
    return new Expression.Arithmetic(operator, left, right);
  }

  private Expression factor(FactorContext context) {
    if (context.call() != null) {
      return call(context.call());
    }
    FactorContext negated = context.factor();
    if (negated == null) {
      return context.sum() == null ? operand(context.operand()) : sum(context.sum());
    }
    // The least integer has no positive twin, so a sign is part of the number that it precedes.
    int next = negated.getStart().getType();
    return next == DatalogLexer.INTEGER || next == DatalogLexer.DECIMAL
        ? negative(context)
        : new Expression.Minus(factor(negated));
  }

  private Expression call(CallContext context) {
    String name = context.FUNCTION().getText();
    var function = Expression.Function.valueOf(name.toUpperCase(Locale.ROOT));
    countOperator(context.getStart());
    if (context.sum().size() != function.arity()) {
      throw new InvalidException(
          "wrong_arity",
          Tokens.span(context),
          "`%s` takes %s".formatted(name, function.arity() == 1 ? "one argument" : "two arguments"),
          "write it as in `Y = %s(%s)`".formatted(name, function.arity() == 1 ? "X" : "A, B"));
    }
    return new Expression.Call(
        function, context.sum().stream().map(this::sum).toList(), Tokens.span(context));
  }

  private List<Term> terms(List<TermContext> contexts) {
    if (contexts.size() > LanguageLimits.COLUMNS) {
      throw LanguageLimits.exceeded(
          Tokens.span(contexts.get(LanguageLimits.COLUMNS)),
          LanguageLimits.COLUMNS,
          "columns",
          "use fewer");
    }
    List<Term> terms = new ArrayList<>(contexts.size());
    contexts.forEach(context -> terms.add(term(context)));
    return List.copyOf(terms);
  }

  private Term term(TermContext context) {
    return context.operand() == null ? negative(context) : operand(context.operand());
  }

  private static Term negative(ParserRuleContext context) {
    return new Term.Constant(
        Tokens.number("-" + context.getStop().getText(), Tokens.span(context)));
  }

  private Term operand(ParserRuleContext context) {
    Token token = context.getStart();
    return switch (token.getType()) {
      case DatalogLexer.VARIABLE -> variable(Tokens.name(context), Tokens.span(token));
      case DatalogLexer.SELF -> new Term.Self();
      case DatalogLexer.PARAMETER -> Tokens.parameter(token, parameters);
      case DatalogLexer.TODAY -> new Term.Today();
      case DatalogLexer.DATE -> new Term.Constant(Tokens.date(token));
      case DatalogLexer.INTEGER, DatalogLexer.DECIMAL ->
          new Term.Constant(Tokens.number(token.getText(), Tokens.span(token)));
      default -> new Term.Constant(Tokens.text(token));
    };
  }

  private Variable variable(String name, Span span) {
    if (name.equals("_")) {
      fresh++;
      return new Variable("_#" + fresh, span);
    }
    var variable = new Variable(name, span);
    if (braces != null) {
      if (!outer.containsKey(name)) {
        return new Variable(name + "#" + braces.number(), span);
      }
      braces.groups().putIfAbsent(name, variable);
    }
    outer.merge(name, variable, (a, b) -> AS_WRITTEN.compare(a, b) <= 0 ? a : b);
    return variable;
  }
}
