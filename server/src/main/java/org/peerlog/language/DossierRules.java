package org.peerlog.language;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerlog.language.ast.Export;
import org.peerlog.language.ast.Literal;
import org.peerlog.language.ast.Literal.Aggregate;
import org.peerlog.language.ast.Modes;
import org.peerlog.language.ast.Relation;
import org.peerlog.language.ast.Rule;
import org.peerlog.value.Pack;

/**
 * Derives the relations that give a form all that it needs of a part in one tuple, its
 * <i>dossier</i>. The first column is the part, and the second says what the other six are:
 *
 * <pre>
 * 0  the {@link Pack}s of its evidence, of its lines, and for an outlook of its maker's standards
 * 1  a row of evidence, if those did not fit in a pack, which is then their number
 * 2  a line, likewise
 * 3  nothing: the part has a bill, for which the origin must ask by itself
 * 4  nothing: it has none
 * </pre>
 *
 * <p>Invariant: a dossier has the export of {@code evidence}, and holds another relation's rows only
 * if that relation is open to all the same callers. Otherwise {@link #SPARSE} answers in its place,
 * with the evidence alone and a row of kind 3 or 4.
 */
final class DossierRules {
  static final String DOSSIER = "form__dossier";

  /** For a form that looks ahead. A peer whose rules are dated gives the sparse one. */
  static final String OUTLOOK = "form__outlook";

  static final String SPARSE = "form__evidence";

  /** The peer's own relations that each dossier shows. */
  static final Map<String, List<String>> SHOWN =
      Map.of(
          SPARSE, List.of("evidence"),
          DOSSIER, List.of("evidence", "component"),
          OUTLOOK, List.of("evidence", "component", "accepted"));

  private static final Modes GIVEN_A_PART = new Modes(List.of(1L));

  /**
   * Each {@code max} stands for the packing fold, which has no name in the language. Like any
   * aggregate, it has a value only once all that it ranges over is known. Rules share a call only if
   * they use the same columns of it, hence {@code L = L}.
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

          form__outlook(P, 0, E, L, A, "", "", "") :- form__packs(P, E, L), A = max { S : accepted(S) }.
          form__outlook(P, 1, S, B, N, C, F, U) :-
              form__packs(P, E, L), E != text(E), L = L, evidence(P, S, B, N, C, F, U).
          form__outlook(P, 2, C, M, S, "", "", "") :-
              form__packs(P, E, L), L != text(L), E = E, component(P, C, M, _, S).
          form__outlook(_P, 4, "", "", "", "", "", "") :- A = max { S : accepted(S) }, A != text(A).

          form__evidence(P, 0, E, -1, -1, "", "", "") :- form__packed_evidence(P, E).
          form__evidence(P, 1, S, B, N, C, F, U) :-
              form__packed_evidence(P, E), E != text(E), evidence(P, S, B, N, C, F, U).
          form__evidence(P, 3, "", "", "", "", "", "") :- form__has_bill(P).
          form__evidence(P, 4, "", "", "", "", "", "") :- not form__has_bill(P).
          form__has_bill(P) :- evidence(P, _, B, _, _, _, _), B != raw, B != unknown.

          .mode form__packed_evidence(+, ?).
          .mode form__packs(+, ?, ?).
          .mode form__dossier(+, ?, ?, ?, ?, ?, ?, ?).
          .mode form__outlook(+, ?, ?, ?, ?, ?, ?, ?).
          .mode form__evidence(+, ?, ?, ?, ?, ?, ?, ?).
          .decl evidence(p: text, s: text, b: text, n: int, c: text, f: date, u: date).
          .decl component(a: text, p: text, m: text, q: decimal, s: text).
          .decl accepted(s: text).
          """);

  private DossierRules() {}

  /** At least as many as {@link #of} gives. */
  static int mostRelations() {
    return RULES.relations().size();
  }

  /** Whether whoever may ask for a part's evidence may also ask for all that the dossier shows. */
  static boolean isOpen(String dossier, Program program) {
    return program.relation("evidence") instanceof Relation evidence
        && requireNonNull(SHOWN.get(dossier)).stream()
            .allMatch(
                name ->
                    program.relation(name) instanceof Relation shown
                        && hasStandardArity(shown)
                        && shown.modes().accept(column -> column == 0 && !name.equals("accepted"))
                        && shown.export().includes(evidence.export()));
  }

  /**
   * @param open the dossiers that are to have rules
   */
  static List<Relation> of(Program program, Set<String> open) {
    if (!(program.relation("evidence") instanceof Relation evidence)
        || !hasStandardArity(evidence)) {
      return List.of();
    }
    return RULES.relations().stream()
        .filter(each -> FormRelations.mayHave(each.name()))
        .map(
            each -> {
              boolean isDossier = SHOWN.containsKey(each.name());
              return new Relation(
                  each.name(),
                  each.arity(),
                  null,
                  isDossier && !open.contains(each.name())
                      ? List.<Rule>of()
                      : each.rules().stream().map(DossierRules::packing).toList(),
                  isDossier ? evidence.export() : new Export.Private(),
                  open.contains(SPARSE) ? GIVEN_A_PART : Modes.NONE);
            })
        .toList();
  }

  private static boolean hasStandardArity(Relation relation) {
    return relation.arity() == requireNonNull(RULES.relation(relation.name())).arity();
  }

  private static Rule packing(Rule rule) {
    return new Rule(rule.head(), rule.body().stream().map(DossierRules::packing).toList());
  }

  private static Literal packing(Literal literal) {
    return literal
            instanceof Aggregate(var result, var _, var terms, var body, var groups, var span)
        ? new Aggregate(result, Aggregate.Fold.PACK, terms, body, groups, span)
        : literal;
  }
}
