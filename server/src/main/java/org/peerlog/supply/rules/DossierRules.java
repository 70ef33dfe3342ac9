package org.peerlog.supply.rules;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Rewrite;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Literal.Aggregate;
import org.peerlog.datalog.language.ast.Modes;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.value.Pack;
import org.peerlog.datalog.value.Value;

/**
 * Derives the relations that give a form all that it needs of a part in one tuple, its
 * <i>dossier</i>. The first column is the part, and the second says what the other six are:
 *
 * <pre>
 * 0  the {@link Pack}s of its evidence, of its lines, and for an outlook of its maker's standards
 * 1  a row of evidence, if those did not fit in a pack, which is then their number
 * 2  a line, likewise
 * 3  the {@link AddedSources.Kind}: the part has a bill, for which the origin must ask by itself
 * 4  nothing: it has none
 * </pre>
 *
 * <p>Where the evidence rests on another peer, {@link #RECALL} also gives each line by itself, with
 * the maker's name as its kind. So the lines can be climbed even if that peer is silent.
 *
 * <p>Invariant: a dossier has the export of {@code evidence}, and holds another relation's rows
 * only if that relation is open to all the same callers. Otherwise {@link #SPARSE} answers in its
 * place, with the evidence alone and a row of kind 3 or 4.
 */
final class DossierRules {
  static final String DOSSIER = "form__dossier";

  /**
   * For where-used and the portfolio, which climb the lines. The usual dossier answers for it, or
   * the sparse one if the peer has rules of its own for {@code source}, which no line shows.
   */
  static final String RECALL = "form__recall";

  /**
   * For a form that looks ahead. A peer gives the sparse one if its rules are dated, or as for
   * {@link #RECALL}.
   */
  static final String OUTLOOK = "form__outlook";

  /**
   * For totals. Its evidence is only the bases, and its lines have quantities. Its third pack, and
   * its rows of kind 1, are their units.
   */
  private static final String BILL = "form__bill";

  /**
   * The units of a part's lines. The row with 0 for its part and supplier has the unit that the
   * bill is for.
   */
  private static final String UNIT = "form__unit";

  /** What a peer's own rules for {@code source} put into a part, beside its lines. */
  private static final String ADDED_SOURCE = "form__added_source";

  private static final String SPARSE = "form__evidence";

  /** The walk for totals: like {@code source}, but by the lines alone, whatever that hides. */
  private static final String INSIDE = "form__inside";

  /** Answers in its place where the lines are not as open as {@code source}. */
  private static final String SOURCE = "form__source";

  /** The peer's own relations that each shows. It has the export of the first. */
  static final Map<String, List<String>> SHOWN =
      Map.of(
          SOURCE, List.of("source"),
          INSIDE, List.of("source", "component", "makes"),
          UNIT, List.of("component"),
          ADDED_SOURCE, List.of("source"),
          SPARSE, List.of("evidence"),
          DOSSIER, List.of("evidence", "component"),
          RECALL, List.of("evidence", "component"),
          BILL, List.of("evidence", "component", "makes"),
          OUTLOOK, List.of("evidence", "component", "accepted"));

  private static final Modes GIVEN_A_PART = new Modes(List.of(1L));

  /**
   * Each {@code max} stands for the packing fold, which has no name in the language. Like any
   * aggregate, it has a value only once all that it ranges over is known. Rules share a call only
   * if they use the same columns of it, hence {@code L = L}.
   */
  private static final Program RULES =
      FormRelations.parseForFree(
          """
          form__packed_evidence(P, E) :- E = max { S, B, N, C, F, U : evidence(P, S, B, N, C, F, U) }.
          form__packs(P, E, L) :-
              E = max { S, B, N, C, F, U : evidence(P, S, B, N, C, F, U) },
              L = max { Part, Maker, Supplier : component(P, Part, Maker, _, Supplier) }.

          form__dossier(P, 0, E, L, "", "", "", "") :- form__packs(P, E, L).
          form__dossier(P, 1, S, B, N, C, F, U) :-
              form__packs(P, E, L), E != text(E), L = L, evidence(P, S, B, N, C, F, U).
          form__dossier(P, 2, C, M, S, "", "", "") :-
              form__packs(P, E, L), L != text(L), E = E, component(P, C, M, _, S).

          form__recall(P, K, A, B, C, D, E, F) :- form__dossier(P, K, A, B, C, D, E, F).
          form__recall(P, self, C, M, S, "", "", "") :- component(P, C, M, _, S).

          form__outlook(P, 0, E, L, A, "", "", "") :- form__packs(P, E, L), A = max { S : accepted(S) }.
          form__outlook(P, 1, S, B, N, C, F, U) :-
              form__packs(P, E, L), E != text(E), L = L, evidence(P, S, B, N, C, F, U).
          form__outlook(P, 2, C, M, S, "", "", "") :-
              form__packs(P, E, L), L != text(L), E = E, component(P, C, M, _, S).
          form__outlook(_P, 4, "", "", "", "", "", "") :- A = max { S : accepted(S) }, A != text(A).

          form__bill(P, 0, E, L, N, "", "", "") :-
              form__packed_lines(P, L, N), E = max { B : evidence(P, _, B, _, _, _, _) }.
          form__bill(P, 2, C, M, Q, S, "", "") :-
              form__packed_lines(P, L, N), L != text(L), N = N, form__line(P, C, M, Q, S).
          form__bill(P, 1, C, S, U, "", "", "") :-
              form__packed_lines(P, L, N), N != text(N), L = L, form__unit(P, C, S, U).
          form__packed_lines(P, L, N) :-
              L = max { C, M, Q, S : form__line(P, C, M, Q, S) },
              N = max { Part, Supplier, U : form__unit(P, Part, Supplier, U) }.
          form__unit(P, C, S, U) :- bom_unit(P, C, S, U), component(P, C, _, _, S).
          form__unit(P, 0, 0, U) :- bill_unit(P, U), component(P, _, _, _, _).
          form__unit(P, C, 1, D) :- bom_divisor(P, C, D), component(P, C, _, _, _).
          form__line(P, C, M, Q, S) :- component(P, C, M, Q, S), S = M.
          form__line(P, C, M, Q, S) :- component(P, C, M, Q, S), S != M, not makes(C).
          form__line(P, C, Other, Q, S) :-
              component(P, C, M, Q, S), S != M, makes(C), Other = concat("non-member ", S).

          form__inside(A, P, M) :- form__followed(A, P, M).
          form__inside(A, P, M) :- form__followed(A, C, S), form__inside@S(C, P, M).
          form__followed(P, C, M) :- component(P, C, M, _, S), S = M.
          form__followed(P, C, M) :- component(P, C, M, _, S), S != M, not makes(C).
          form__added_source(A, P, M) :- source(A, P, M).
          form__source(A, P, M) :- source(A, P, M).

          form__evidence(P, 0, E, -1, -1, "", "", "") :- form__packed_evidence(P, E).
          form__evidence(P, 1, S, B, N, C, F, U) :-
              form__packed_evidence(P, E), E != text(E), evidence(P, S, B, N, C, F, U).
          form__evidence(P, 3, "", "", "", "", "", "") :- form__has_bill(P).
          form__evidence(P, 4, "", "", "", "", "", "") :- not form__has_bill(P).
          form__has_bill(P) :- evidence(P, _, B, _, _, _, _), B != raw, B != unknown.
          form__has_bill(P) :- component(P, _, _, _, _).

          .mode form__packed_evidence(+, ?).
          .mode form__packs(+, ?, ?).
          .mode form__dossier(+, ?, ?, ?, ?, ?, ?, ?).
          .mode form__recall(+, ?, ?, ?, ?, ?, ?, ?).
          .mode form__outlook(+, ?, ?, ?, ?, ?, ?, ?).
          .mode form__evidence(+, ?, ?, ?, ?, ?, ?, ?).
          .mode form__bill(+, ?, ?, ?, ?, ?, ?, ?).
          .mode form__packed_lines(+, ?, ?).
          .decl source(a: text, p: text, m: text).
          .decl bom_unit(assembly: text, part: text, supplier: text, unit: text).
          .decl bill_unit(part: text, unit: text).
          .decl bom_divisor(assembly: text, part: text, divisor: decimal).
          .decl makes(p: text).
          .decl evidence(p: text, s: text, b: text, n: int, c: text, f: date, u: date).
          .decl component(a: text, p: text, m: text, q: decimal, s: text).
          .decl accepted(s: text).
          """);

  private DossierRules() {}

  /** At least as many as {@link #of} gives. */
  static int mostRelations() {
    return RULES.relations().size();
  }

  /** What answers in place of a relation that is not {@linkplain #isOpen open}. */
  static String fallbackOf(String name) {
    return switch (name) {
      case INSIDE, SOURCE, ADDED_SOURCE -> SOURCE;
      case UNIT -> UNIT;
      default -> SPARSE;
    };
  }

  /** Whether whoever may ask for the first relation that it shows may ask for them all. */
  static boolean isOpen(String name, Program program) {
    List<String> all = requireNonNull(SHOWN.get(name));
    return standard(all.getFirst(), program) instanceof Relation first
        && all.stream()
            .allMatch(
                each ->
                    standard(each, program) instanceof Relation shown
                        && shown.modes().accept(column -> column == 0 && !each.equals("accepted"))
                        && shown.export().includes(first.export()));
  }

  /**
   * @param open those of {@link #SHOWN} that are to have rules
   */
  static List<Relation> of(Program program, Set<String> open) {
    List<Relation> derived = new ArrayList<>();
    for (Relation each : RULES.relations()) {
      String name = each.name();
      List<Rule> rules = rulesOf(each, program);
      if (!(SHOWN.get(name) instanceof List<String> shown)) {
        if (FormRelations.mayHave(name)) {
          derived.add(
              new Relation(name, each.arity(), null, rules, new Export.Private(), GIVEN_A_PART));
        }
      } else if (standard(shown.getFirst(), program) instanceof Relation first) {
        derived.add(
            new Relation(
                name,
                each.arity(),
                null,
                open.contains(name) ? rules : List.of(),
                first.export(),
                open.contains(fallbackOf(name)) ? GIVEN_A_PART : Modes.NONE));
      }
    }
    return derived;
  }

  private static List<Rule> rulesOf(Relation derived, Program program) {
    if (derived.name().equals(UNIT)) {
      return derived.rules().stream().filter(rule -> storesTableOf(rule, program)).toList();
    }
    if (derived.name().equals(ADDED_SOURCE)
        && standard("source", program) instanceof Relation source) {
      return AddedSources.rules(source, ADDED_SOURCE, kindOfSources(program));
    }
    boolean mayReadLines =
        derived.name().equals(RECALL) ? givesLinesApart(program) : isOpen(DOSSIER, program);
    return derived.rules().stream()
        .filter(rule -> mayReadLines || !isOfLinesApart(rule))
        .map(rule -> derived.name().equals(SPARSE) ? withKindOfSources(rule, program) : rule)
        .map(DossierRules::packing)
        .toList();
  }

  private static AddedSources.Kind kindOfSources(Program program) {
    return standard("source", program) instanceof Relation source
        ? AddedSources.kindOf(source, isOpen(INSIDE, program))
        : AddedSources.Kind.FOLLOWED;
  }

  /** It goes in a column that release 0.4.0 leaves blank, and does not read. */
  private static Rule withKindOfSources(Rule rule, Program program) {
    Literal.Atom head = rule.head();
    List<Term> row = new ArrayList<>(head.arguments());
    if (row.get(1) instanceof Term.Constant kind && kind.value().equals(Value.of(3))) {
      row.set(2, new Term.Constant(kindOfSources(program).mark()));
    }
    return new Rule(new Literal.Atom(head.relation(), null, row, head.span()), rule.body());
  }

  /** Whether a part's lines are open, and its evidence may have to wait for another peer. */
  static boolean givesLinesApart(Program program) {
    return program.attachment(LinesApart.class, LinesApart::new).isSo;
  }

  private record LinesApart(boolean isSo) {
    LinesApart(Program program) {
      this(isOpen(RECALL, program) && asksOthers("evidence", program));
    }
  }

  private static boolean asksOthers(String start, Program program) {
    Set<String> seen = new HashSet<>();
    Deque<Literal.Atom> next = new ArrayDeque<>();
    var noting =
        new Rewrite(
            UnaryOperator.identity(),
            atom -> {
              next.add(atom);
              return atom;
            },
            List.of());
    next.add(new Literal.Atom(start, null, List.of(), new Span(0, 0)));
    while (next.poll() instanceof Literal.Atom call) {
      if (call.peer() != null) {
        return true;
      }
      if (seen.add(call.relation())
          && program.relation(call.relation()) instanceof Relation called) {
        called.rules().forEach(noting::of);
      }
    }
    return false;
  }

  /** The rules by which a dossier shows something of the lines before the evidence has come. */
  private static boolean isOfLinesApart(Rule rule) {
    return Set.of(RECALL, "form__has_bill").contains(rule.head().relation())
        && ((Literal.Atom) rule.body().getFirst()).relation().equals("component");
  }

  /** A supplier's rules are its own, and need not have the table that the rule reads first. */
  private static boolean storesTableOf(Rule rule, Program program) {
    String table = ((Literal.Atom) rule.body().getFirst()).relation();
    var declared = requireNonNull(requireNonNull(RULES.relation(table)).declaration());
    return StandardRelease.storesUnits(program)
        && StandardRelease.declares(program, table, declared.columns().toString());
  }

  /** The peer's relation of that name, if it has as many columns as the standard one. */
  private static @Nullable Relation standard(String name, Program program) {
    return program.relation(name) instanceof Relation own
            && own.arity() == requireNonNull(RULES.relation(name)).arity()
        ? own
        : null;
  }

  static Rule packing(Rule rule) {
    return new Rule(rule.head(), rule.body().stream().map(DossierRules::packing).toList());
  }

  private static Literal packing(Literal literal) {
    return literal
            instanceof Aggregate(var result, var _, var terms, var body, var groups, var span)
        ? new Aggregate(result, Aggregate.Fold.PACK, terms, body, groups, span)
        : literal;
  }
}
