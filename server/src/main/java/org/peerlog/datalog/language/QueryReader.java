package org.peerlog.datalog.language;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Atom;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.check.Kinds;
import org.peerlog.datalog.language.check.RowSizes;
import org.peerlog.datalog.language.check.Safety;
import org.peerlog.datalog.language.check.Stratification;
import org.peerlog.datalog.language.check.Use;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.LanguageLimits;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.language.grammar.DatalogParser.StatementContext;
import org.peerlog.datalog.language.parser.ClauseReader;
import org.peerlog.datalog.language.parser.ClauseReader.Goal;
import org.peerlog.datalog.language.parser.StatementParser;
import org.peerlog.datalog.language.parser.Strictness;
import org.peerlog.datalog.language.parser.Tokens;

/** Reads one query. Its errors describe only the relations that the asker may see. */
final class QueryReader {
  private final Program program;
  private final boolean owner;
  private final Map<String, Term> parameters;
  private final Map<String, Draft> own = new LinkedHashMap<>();
  private @Nullable Goal goal;

  QueryReader(Program program, boolean owner, Map<String, Term> parameters) {
    this.parameters = parameters;
    this.program = program;
    this.owner = owner;
  }

  /** It needs no rules, unlike the rest of the reading. */
  Goal readGoal(String text) {
    Span end = StatementParser.read(text, Strictness.NEW_TEXT, this::statement);
    if (goal == null) {
      throw new InvalidException(
          "no_goal", end, "the query asks nothing", "end it with a goal, as in `?- item(X).`");
    }
    if (goal.columns().size() > LanguageLimits.ANSWER_COLUMNS) {
      throw LanguageLimits.exceeded(
          goal.columns().get(LanguageLimits.ANSWER_COLUMNS).span(),
          LanguageLimits.ANSWER_COLUMNS,
          "columns in this query's answer",
          "start the names of those that you don't need with `_`");
    }
    return goal;
  }

  Query read(String text) {
    Goal goal = readGoal(text);
    var tests =
        new BuiltInTests(
            name -> own.containsKey(name) || program.relation(name) != null, Strictness.NEW_TEXT);
    for (Draft draft : own.values()) {
      draft.rules.replaceAll(tests::resolve);
      draft.rules.forEach(rule -> Safety.check(rule, Modes.ANY, this::modesOf));
    }
    List<Literal> body = tests.resolve(goal.body());
    Safety.checkGoal(body, this::modesOf);
    List<Relation> relations = new ArrayList<>();
    for (Draft draft : own.values()) {
      draft.rules.forEach(rule -> resolve(rule.body()));
      relations.add(draft.finish(new ArrayList<>()));
    }
    resolve(body);
    Kinds kinds =
        program
            .kinds()
            .forQuery(
                name -> program.relation(name) instanceof Relation relation && visible(relation));
    // The peer's rules can't name the query's, so no cycle passes through both.
    Stratification.check(relations).forEach(kinds::add);
    kinds.checkGoal(body);
    return new Query(List.copyOf(relations), body, goal.columns(), goal.ordering());
  }

  private void statement(StatementContext statement) {
    if (goal != null) {
      throw new InvalidException(
          "misplaced",
          Tokens.span(statement),
          "the query goes on after its goal",
          "put rules before the `?-`, and ask one goal at a time");
    }
    if (statement.goal() != null) {
      goal = ClauseReader.goal(statement.goal(), parameters);
    } else if (statement.clause() != null) {
      define(ClauseReader.rule(statement.clause(), parameters));
    } else {
      throw new InvalidException(
          "misplaced",
          Tokens.span(statement),
          "a query can't declare, index, export or set a mode",
          "move this to the peer's rules");
    }
  }

  private void define(Rule rule) {
    Atom head = rule.head();
    RowSizes.check(rule);
    if (program.relation(head.relation()) != null) {
      throw new InvalidException(
          "name_clash",
          head.span(),
          "the name `%s` is taken at this peer".formatted(head.relation()),
          "a query can't add to the peer's relations: choose another name, or to ask about it,"
              + " put `?-` in front");
    }
    int arity = head.arguments().size();
    Draft draft = own.computeIfAbsent(head.relation(), name -> new Draft(name, arity));
    Draft.checkArity(draft.name, draft.arity, arity, head.span());
    draft.rules.add(rule);
  }

  private void resolve(List<Literal> body) {
    for (Use use : Use.in(body)) {
      Atom atom = use.atom();
      Draft draft = own.get(atom.relation());
      Relation relation = program.relation(atom.relation());
      if (draft != null) {
        Draft.checkArity(draft.name, draft.arity, atom.arguments().size(), atom.span());
      } else if (relation == null) {
        throw Draft.unknown(
            atom.relation(),
            atom.span(),
            Stream.concat(
                own.keySet().stream(),
                program.relations().stream().filter(this::visible).map(Relation::name)),
            "define it before the `?-`, or name the peer that has it, as in `%s@acme(…)`"
                .formatted(atom.relation()));
      } else if (visible(relation)) {
        Draft.checkArity(relation.name(), relation.arity(), atom.arguments().size(), atom.span());
      }
    }
  }

  /** The modes of a relation that the asker may not see are left for the engine to enforce. */
  private Modes modesOf(Atom atom) {
    return program.relation(atom.relation()) instanceof Relation relation
            && visible(relation)
            && relation.arity() == atom.arguments().size()
        ? relation.modes()
        : Modes.ANY;
  }

  private boolean visible(Relation relation) {
    return owner || relation.export() instanceof Export.Public;
  }
}
