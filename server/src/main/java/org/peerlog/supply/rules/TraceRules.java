package org.peerlog.supply.rules;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Export;
import org.peerlog.datalog.language.ast.Expression;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.plan.Functions;
import org.peerlog.datalog.value.Value;

/**
 * Derives the walks of {@code recalls} and {@code screen}, and the record that each fetches of a
 * lot or a part. A record's second column says what the next six are:
 *
 * <pre>
 * 0  three packs, and the part's basis. A pack that is too large is the number of its rows
 * 1  a row of the first: a line that no input matches, as (part, supplier, maker)
 * 2  of the second: an input, as (part, supplier, maker, lot's key, lot, 1 if it is on the bill)
 * 3  of the third: a notice, as (id, part, maker, lot's key, kind), or else a declaration, as
 *    (maker, value's key, value, until)
 * </pre>
 *
 * <p>Invariant: they are exported only to those who may read the part's bill and its evidence. So a
 * member that has narrowed those need do nothing more.
 */
public final class TraceRules {
  /** The basis of every part whose maker's rules lack the tables. */
  public static final String NOT_UPGRADED = "not upgraded";

  /** The note of such a peer's parts, whose bills are followed but not accounted for. */
  public static final String MUST_UPGRADE = "its maker must run `peerlog rules upgrade`";

  /** The peer's own relations that each exported one shows. */
  static final Map<String, List<String>> SHOWN =
      Map.of(
          "form__lots", List.of("source", "lot_input"),
          "form__lot", List.of("component", "lot_input", "notice"),
          "form__parts", List.of("source", "lot_input"),
          "form__declared", List.of("component", "lot_input", "declaration"),
          "form__holds", List.of("component", "lot_input"),
          "form__notice", List.of("component", "notice"),
          "form__declaration", List.of("component", "declaration"),
          "form__declares", List.of("component", "declaration"),
          "form__basis", List.of("evidence"));

  static final Map<String, List<Integer>> PACK_WIDTHS =
      Map.of("form__lot", List.of(3, 6, 5), "form__declared", List.of(3, 6, 4));

  private static final Map<String, Integer> LOT_COLUMNS =
      Map.of("form__lots", 1, "form__lot", 8, "form__holds", 1, "form__notice", 1);

  private static final String ADDED = "form__own_source";
  private static final List<String> TABLES =
      List.of("lot_input", "lot_spelling", "notice", "declaration");

  /**
   * All that a lot contains directly. {@code Is} is 2 for a line that no input matches, 1 for an
   * input that is on the bill, and 0 for another. Rules share the call only if they use every
   * column.
   */
  private static final String CONTENT =
      "form__content(P, L, C, S, M, K, W, Is), C = C, S = S, M = M, K = K, W = W, Is = Is";

  /**
   * A key never begins with a space, so a lot that does stands for a start, and leads only to
   * itself. The walk then visits each start as it does any lot, and no table has to work out its
   * record.
   *
   * <p>Each {@code max} stands for the packing fold, as in {@link DossierRules}. {@code
   * form__ever_input} is two skip scans, so its cost does not grow with the part's lots.
   */
  private static final Program RULES =
      FormRelations.parseForFree(
          """
          form__lots(P, L, C, K, M) :- form__step(P, L, C, K, M).
          form__lots(P, L, X, Y, Z) :- form__step(P, L, C, K, M), form__lots@M(C, K, X, Y, Z).
          form__parts(P, C, M) :- form__step(P, "*", C, _, M).
          form__parts(P, X, Z) :- form__step(P, "*", C, _, M), form__parts@M(C, X, Z).
          form__step(P, L, P, K, self) :- starts_with(L, " "), K = trim(L).
          form__step(P, L, C, K, M) :- not starts_with(L, " "), CONTENT.
          form__holds(P, L, C, S, K) :- CONTENT.

          form__bill_line(P, C, S, M) :- component(P, C, M, _, S).
          form__bill_line(P, C, M, M) :- form__own_source(P, C, M).
          form__own_source(P, C, M) :- source(P, C, M).
          form__content(P, "*", C, S, M, "*", "*", 2) :- form__bill_line(P, C, S, M).
          form__content(P, L, C, S, M, "*", "*", 2) :-
              L != "*", form__bill_line(P, C, S, M), not form__recorded(P, L, C, S, _).
          form__content(P, L, C, S, M, K, W, Is) :-
              L != "*", form__recorded(P, L, C, S, W), form__answers_for(S, M), form__is_line(P, C, S, Is),
              K = upper(trim(W)).
          form__content(P, L, C, S, M, "*", "*", 0) :-
              form__has_no_inputs(P, L), form__ever_input(P, C, S), not form__bill_line(P, C, S, _),
              form__answers_for(S, M).
          form__is_line(P, C, S, 1) :- form__bill_line(P, C, S, _).
          form__is_line(P, C, S, 0) :- not form__bill_line(P, C, S, _).
          form__has_no_inputs(_P, "*").
          form__has_no_inputs(P, L) :- L != "*", not form__has_inputs(P, L).
          form__has_inputs(P, L) :- form__recorded(P, L, C, S, W), C = C, S = S, W = W.
          form__untraced(P, L, C, S, M) :- CONTENT, Is > 1.
          form__marked_input(P, L, C, S, M, K, W, Is) :- CONTENT, Is < 2.
          form__recorded(P, L, C, S, W) :- lot_input(P, L, C, S, W).
          form__recorded(P, L, C, S, W) :- lot_spelling(P, L, Written), lot_input(P, Written, C, S, W).
          form__ever_input(P, C, S) :- lot_input(P, _, C, _, _), lot_input(P, _, C, S, _).
          form__answers_for(S, self) :- outside(S).
          form__answers_for(S, S) :- not outside(S).

          form__basis(P, B) :- basis(P, B), not form__is_outdated(P).
          form__basis(P, outdated) :- form__is_outdated(P).
          form__is_outdated(P) :- bill_changes(P, Day), Day <= today.

          form__notice(P, L, Id, P, M, K, Kind) :-
              form__current(P, M, Id, K, Kind), form__answers_for(M, self), form__may_be(L, K).
          form__notice(P, L, Id, C, Maker, Key, Kind) :-
              CONTENT, form__current(C, Maker, Id, Key, Kind), form__names(S, Maker), form__may_be(K, Key).
          form__names(S, Maker) :- Maker = S.
          form__names(S, self) :- outside(S).
          form__current(P, M, Id, K, Kind) :- notice(Id, P, M, Lot, Kind, Day), Day <= today, K = upper(trim(Lot)).
          form__may_be(L, K) :- L = K.
          form__may_be("*", _K).
          form__may_be(_L, "*").

          form__declaration(P, T, M, K, V, U) :- form__stated(P, T, M, K, V, U).
          form__declaration(P, T, M, K, V, U) :-
              form__lacks_own(P, T), form__supplier(P, M), not form__stated(P, T, M, _, _, _),
              form__stated("*", T, M, K, V, U).
          form__lacks_own(P, T) :- not form__stated(P, T, self, _, _, _).
          form__declares(P, T, M) :- form__declaration(P, T, M, _, _, U), U >= today.
          form__stated(P, T, M, K, V, U) :-
              declaration(P, M, Topic, V, U, _), T = upper(trim(Topic)), K = upper(trim(V)).
          form__supplier(_P, self).
          form__supplier(P, S) :- bom(_, P, S, _), outside(S).
          form__supplier(P, S) :- lot_input(_, _, P, S, _), outside(S).

          form__contents(P, L, Lines, Inputs) :-
              Lines = max { C, S, M : form__untraced(P, L, C, S, M) },
              Inputs = max { C2, S2, M2, K, W, B : form__marked_input(P, L, C2, S2, M2, K, W, B) }.
          form__lot_packs(P, L, A, B, N) :-
              form__contents(P, L, A, B), N = max { Id, C, M, K, Kind : form__notice(P, L, Id, C, M, K, Kind) }.
          form__lot(P, 0, A, B, N, Basis, "", "", L) :- form__lot_packs(P, L, A, B, N), form__basis(P, Basis).
          form__lot(P, 1, C, S, M, "", "", "", L) :-
              form__lot_packs(P, L, A, B, N), A != text(A), B = B, N = N, form__untraced(P, L, C, S, M).
          form__lot(P, 2, C, S, M, K, W, Is, L) :-
              form__lot_packs(P, L, A, B, N), B != text(B), A = A, N = N, form__marked_input(P, L, C, S, M, K, W, Is).
          form__lot(P, 3, Id, C, M, K, Kind, "", L) :-
              form__lot_packs(P, L, A, B, N), N != text(N), A = A, B = B, form__notice(P, L, Id, C, M, K, Kind).
          form__part_packs(P, T, A, B, N) :-
              form__contents(P, "*", A, B), N = max { M, K, V, U : form__declaration(P, T, M, K, V, U) }.
          form__declared(P, 0, A, B, N, Basis, "", "", T) :- form__part_packs(P, T, A, B, N), form__basis(P, Basis).
          form__declared(P, 1, C, S, M, "", "", "", T) :-
              form__part_packs(P, T, A, B, N), A != text(A), B = B, N = N, form__untraced(P, "*", C, S, M).
          form__declared(P, 2, C, S, M, K, W, Is, T) :-
              form__part_packs(P, T, A, B, N), B != text(B), A = A, N = N,
              form__marked_input(P, "*", C, S, M, K, W, Is).
          form__declared(P, 3, M, K, V, U, "", "", T) :-
              form__part_packs(P, T, A, B, N), N != text(N), A = A, B = B, form__declaration(P, T, M, K, V, U).

          .mode form__lots(+, +, ?, ?, ?).
          .mode form__parts(+, ?, ?).
          .mode form__step(+, +, ?, ?, ?).
          .mode form__holds(+, +, ?, ?, ?).
          .mode form__bill_line(+, ?, ?, ?).
          .mode form__own_source(+, ?, ?).
          .mode form__untraced(+, +, ?, ?, ?).
          .mode form__content(+, +, ?, ?, ?, ?, ?, ?).
          .mode form__is_line(+, +, +, ?).
          .mode form__has_no_inputs(+, +).
          .mode form__names(+, +).
          .mode form__marked_input(+, +, ?, ?, ?, ?, ?, ?).
          .mode form__answers_for(+, ?).
          .mode form__basis(+, ?).
          .mode form__is_outdated(+).
          .mode form__notice(+, +, ?, ?, ?, ?, ?).
          .mode form__may_be(+, +).
          .mode form__declaration(+, +, ?, ?, ?, ?).
          .mode form__lacks_own(+, +).
          .mode form__declares(+, +, ?).
          .mode form__supplier(+, ?).
          .mode form__contents(+, +, ?, ?).
          .mode form__lot_packs(+, +, ?, ?, ?).
          .mode form__part_packs(+, +, ?, ?, ?).
          .mode form__lot(+, ?, ?, ?, ?, ?, ?, ?, +).
          .mode form__declared(+, ?, ?, ?, ?, ?, ?, ?, +).

          .decl source(a: text, p: text, m: text).
          .decl component(a: text, p: text, m: text, q: decimal, s: text).
          .decl evidence(p: text, s: text, b: text, n: int, c: text, f: date, u: date).
          .decl bom(a: text, p: text, s: text, q: decimal).
          .decl outside(s: text).
          .decl basis(p: text, b: text).
          .decl bill_changes(p: text, d: date).
          .decl lot_input(part: text, lot: text, input: text, maker: text, input_lot: text).
          .decl lot_spelling(part: text, key: text, lot: text).
          .decl notice(id: text, part: text, maker: text, lot: text, kind: text, day: date).
          .decl declaration(part: text, maker: text, topic: text, value: text, until: date, document: text).
          """
              .replace("CONTENT", CONTENT));

  private static final List<Rule> WITHOUT_TABLES =
      requireNonNull(
              FormRelations.parseForFree(
                      "form__basis(_P, \"%s\"). .mode form__basis(+, ?).".formatted(NOT_UPGRADED))
                  .relation("form__basis"))
          .rules();

  private TraceRules() {}

  /** What a lot, a topic or a value is compared by. The rules above work out the same. */
  public static Value keyOf(Value text) {
    Value trimmed = Functions.apply(Expression.Function.TRIM, text, text);
    return Functions.apply(Expression.Function.UPPER, trimmed, trimmed);
  }

  /** The column in which a caller names a lot, or -1. */
  public static int lotColumn(String relation) {
    return LOT_COLUMNS.getOrDefault(relation, -1);
  }

  /** Whether the rules have the tables of recalls and screening, and all that those need. */
  public static boolean areIn(Program program) {
    return program.attachment(Tables.class, _ -> new Tables(findTables(program))).areThere;
  }

  private record Tables(boolean areThere) {}

  private static boolean findTables(Program program) {
    return TABLES.stream()
            .allMatch(
                table ->
                    StandardRelease.declares(
                        program,
                        table,
                        requireNonNull(stub(table).declaration()).columns().toString()))
        && RULES.relations().stream()
            .allMatch(each -> each.declaration() == null || has(program, each.name()));
  }

  static boolean derives(String name) {
    return FormRelations.mayHave(name) && RULES.relation(name) != null;
  }

  static int mostRelations() {
    return RULES.relations().size();
  }

  /** None if the peer has no standard bills. */
  static List<Relation> of(Program program) {
    List<Relation> derived = new ArrayList<>();
    if (!Stream.of("source", "component", "evidence").allMatch(name -> has(program, name))) {
      return derived;
    }
    Export export = narrowestExport(program);
    boolean hasTables = areIn(program);
    for (Relation each : RULES.relations()) {
      if (each.declaration() == null) {
        derived.add(
            new Relation(
                each.name(),
                each.arity(),
                null,
                rulesOf(each, program, hasTables),
                SHOWN.containsKey(each.name()) ? export : new Export.Private(),
                each.modes()));
      }
    }
    return derived;
  }

  /** Without the tables, the walk still follows the bills, so that deeper makers are heard. */
  private static List<Rule> rulesOf(Relation derived, Program program, boolean hasTables) {
    if (derived.name().equals(ADDED)
        && program.relation("source") instanceof Relation source
        && source.declaration() == null) {
      return AddedSources.rules(source, ADDED);
    }
    if (!hasTables && derived.name().equals("form__basis")) {
      return WITHOUT_TABLES;
    }
    Set<String> readable = Set.of("source", "component");
    return derived.rules().stream()
        .filter(
            rule ->
                hasTables
                    || rule.body().stream()
                        .flatMap(Literal::atoms)
                        .map(Literal.Atom::relation)
                        .allMatch(name -> derives(name) || readable.contains(name)))
        .map(DossierRules::packing)
        .toList();
  }

  private static Export narrowestExport(Program program) {
    Export narrowest = new Export.Public();
    for (String name : List.of("source", "component", "evidence")) {
      Relation shown = requireNonNull(program.relation(name));
      if (!shown.modes().accept(column -> column == 0)) {
        return new Export.Private();
      }
      narrowest = narrowest.intersection(shown.export());
    }
    return narrowest;
  }

  private static boolean has(Program program, String name) {
    return program.relation(name) instanceof Relation own && own.arity() == stub(name).arity();
  }

  private static Relation stub(String name) {
    return requireNonNull(RULES.relation(name));
  }
}
