package org.peerlog.language;

import java.util.List;
import org.peerlog.language.ast.Modes;
import org.peerlog.language.ast.Relation;
import org.peerlog.language.ast.Rule;

/**
 * Derives the relations with which a maker counts its own {@code evidence}, so that an audit's
 * origin need not keep every part's rows in order to count them.
 *
 * <p>Invariant: they have the export and modes of {@code evidence}, and tell nothing else.
 */
final class EvidenceRules {
  private static final int COLUMNS = 7;

  /** An aggregate has a value only once all that it ranges over is known. */
  private static final Program RULES =
      FormRelations.parseForFree(
          """
          form__evidence(P, S, B, N, C, F, U, 0) :- evidence(P, S, B, N, C, F, U).
          form__evidence(P, Rows, "", "", "", "", "", 1) :-
              Rows = count { S, B, N, C, F, U : evidence(P, S, B, N, C, F, U) }.
          form__has_bill(P) :- evidence(P, _, B, _, _, _, _), B != raw, B != unknown.
          .mode form__evidence(+, ?, ?, ?, ?, ?, ?, ?).
          .decl evidence(p: text, s: text, b: text, n: int, c: text, f: date, u: date).
          """);

  private EvidenceRules() {}

  static List<Relation> of(Program program) {
    if (!(program.relation("evidence") instanceof Relation evidence)
        || evidence.arity() != COLUMNS) {
      return List.of();
    }
    Modes givenPart = new Modes(List.of(1L));
    boolean answersAboutAPart = evidence.modes().accept(column -> column == 0);
    return RULES.relations().stream()
        .filter(each -> FormRelations.mayHave(each.name()))
        .map(
            each ->
                new Relation(
                    each.name(),
                    each.arity(),
                    null,
                    answersAboutAPart ? each.rules() : List.<Rule>of(),
                    evidence.export(),
                    answersAboutAPart ? givenPart : Modes.NONE))
        .toList();
  }
}
