package org.peerlog.supply.form;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.StandardRelease;

/**
 * Extends a query whose rows are parts and their makers, so that it also fetches each one's dossier
 * and the standards that the origin accepts. The first column says which a row is.
 *
 * <p>It is one walk, and the call for the dossier is its continuation. A part has a row of its own
 * too, so a maker can't hide a part by saying nothing.
 *
 * <p>A maker may give a sparse dossier, which has only the evidence. The origin then asks for the
 * rest by itself, and counts it. An aggregate has a value only once all that it ranges over is
 * known, so a pack or a count tells whole from partial in an incomplete answer.
 *
 * @param part the variable of {@code body} that names a part, as {@code maker} names its maker
 * @param root a part of the origin's own that has a row too. The query is then an audit of that
 *     product, and so the lines of each part's bill are fetched from its maker.
 * @param rootTerm what stands for that part in the text
 * @param roots in place of one root: a relation of {@code rules}, whose rows are parts, their
 *     makers and their kinds
 * @param covered a relation of {@code rules}, whose rows are the members whose parts are roots
 * @param withinDays null unless the form looks ahead. Then the standards that each maker accepts
 *     are fetched too, and all that the {@link Outlook} needs.
 */
record EvidenceQuery(
    String rules,
    String body,
    String part,
    String maker,
    @Nullable Value root,
    String rootTerm,
    @Nullable String roots,
    @Nullable String covered,
    @Nullable Long withinDays) {
  static final int PART = 0;
  static final int DOSSIER = 1;
  static final int ACCEPTED = 2;
  static final int LINE = 4;
  static final int LINE_COUNT = 5;
  static final int MAKERS_STANDARD = 6;
  static final int MAKERS_STANDARD_COUNT = 7;
  static final int IS_DATED = 8;
  static final int LATER_EVIDENCE = 9;
  static final int LATER_LINE = 10;
  static final int LATER_ACCEPTED = 11;
  static final int LATER_SOURCE = 12;
  static final int WAIVER = 13;
  static final int WAIVER_COUNT = 14;
  static final int ROOT = 15;
  static final int COVERED = 16;
  static final int ADDED_SOURCE = 17;
  static final int LATER_WAIVER = 18;
  static final int SOURCE_COUNT = 19;
  static final int OWN_SUPPLIER = 20;
  static final int OWN_SUPPLIER_COUNT = 21;

  static final String GOAL = "?- form_row(Kind, Part, Maker, C1, C2, C3, C4, C5, C6, C7).";

  /** The first two rules must come first, and in this order, to be a continuation. */
  private static final String WALK_RULES =
      """
      form_row(0, P, M, "", "", "", "", "", "", "") :- form_part(P, M).
      form_row(1, P, M, Kind, V1, V2, V3, V4, V5, V6) :- DOSSIER.
      """;

  private static final String ACCEPTED_RULE =
      """
      form_row(2, "", "", "", "", N, S, "", "", "") :- accepted(S), N = count { T : accepted(T) }.
      """;

  /**
   * Goes on only from a sparse dossier's row of kind 3 (a bill) or 4 (none). The rule must share
   * the walk's call, so it uses every column of that, and its first test also needs {@code M},
   * which keeps the planner from moving the tests into the call.
   */
  private static final String IF_SPARSE =
      "DOSSIER, Kind != M, Kind != 0, Kind != 1, Kind != 2,"
          + " V1 = V1, V2 = V2, V3 = V3, V4 = V4, V5 = V5, V6 = V6";

  private static final String LINE_RULES =
      """
      form_row(4, P, M, C, S, Supplier, "", "", "", "") :- SPARSE,
          Kind != 4, component@M(P, C, S, _, Supplier).
      form_row(5, P, M, Rows, "", "", "", "", "", "") :- SPARSE,
          Kind != 4, Rows = count { C, S, Supplier : component@M(P, C, S, _, Supplier) }.
      """;

  /** No lines are fetched for a part that is said to have no bill, so its sources are. */
  private static final String ADDED_SOURCE_RULES =
      """
      form_row(17, P, M, C, K, "", "", "", "", "") :- SPARSE, Kind != 4, form__added_source@M(P, C, K).
      form_row(17, P, M, C, K, all, "", "", "", "") :- SPARSE, Kind != 3, source@M(P, C, K).
      """;

  /** See {@link #waiverRules} for {@code SCOPE}, {@code SHOWN} and {@code WIDTH}. */
  private static final String WAIVER_RULES =
      """
      form_row(13, P, M, SHOWN, Reason, By, Until, "", "") :-
          waived(P, M, Reason, By, Until SCOPE), Until >= today.
      form_row(14, "", "", Rows, WIDTH, "", "", "", "", "") :- Rows = count {
          P, M, Reason, By, Until SCOPE : waived(P, M, Reason, By, Until SCOPE), Until >= today }.
      """;

  /** Only if the origin's own rules make its waivers depend on the day. */
  private static final String LATER_WAIVER_RULE =
      """
      form_row(18, P, M, SHOWN, "", "", "", "", D) :- O = self, form__is_dated@O(K), K != 0,
          form__steady__waived@O(0), form_day(D),
          form__on_day__waived@O(P, M, _, _, Until SCOPE, D), Until >= D.
      """;

  private static final String OWN_SUPPLIER_RULES =
      """
      form_row(20, P, M, S, "", "", "", "", "", "") :- form_part(P, M), M = self,
          uses(P, M, A), component(A, P, M, _, S), S != M.
      form_row(21, P, M, Rows, "", "", "", "", "", "") :- form_part(P, M), M = self,
          Rows = count { S : uses(P, M, A), component(A, P, M, _, S), S != M }.
      """;

  private static final String STANDARD_RULES =
      """
      form_row(6, "", M, S, "", "", "", "", "", "") :- SPARSE, accepted@M(S).
      form_row(7, "", M, Rows, "", "", "", "", "", "") :- SPARSE, Rows = count { S : accepted@M(S) }.
      """;

  /** A part whose last day is the period's last is due, so the day after that is asked too. */
  private static final String LATER_RULES =
      """
      form_row(8, "", M, Dated, "", "", "", "", "", "") :- M = self, form__is_dated@M(Dated).
      form_row(8, "", M, Dated, "", "", "", "", "", "") :- SPARSE, form__is_dated@M(Dated).
      form_day(today).
      form_day(D) :- form_day(E), form_days(N), E < 9999-12-31, E - today <= N, D = E + 1.
      form_row(9, P, M, S, B, N, C, F, U, D) :- SPARSE, form__is_dated@M(K), K != 0,
          form_day(D), D > today, form__on_day__evidence@M(P, S, B, N, C, F, U, D).
      form_row(11, "", M, S, "", "", "", "", "", D) :- M = self, form__is_dated@M(K), K != 0,
          form_day(D), D > today, form__on_day__accepted@M(S, D).
      """;

  /** Where a part's lines can't tell what an audit would reach from it, its sources are asked. */
  private static final String LATER_LINE_RULES =
      """
      form_row(10, P, M, C, S, Supplier, "", "", "", D) :- SPARSE,
          Kind != 4, form__is_dated@M(K), K != 0,
          form_day(D), D > today, form__on_day__component@M(P, C, S, _, Supplier, D).
      form_row(12, P, M, C, S, "", "", "", "", D) :- SPARSE,
          Kind != 3, form__is_dated@M(K), K = 2, form_day(D), form__on_day__source@M(P, C, S, D).
      form_row(12, P, M, C, S, "", "", "", "", D) :- SPARSE,
          form__is_dated@M(K), K = 3, form_day(D), form__on_day__source@M(P, C, S, D).
      """;

  static EvidenceQuery of(SavedQuery saved) {
    return of(saved, saved::constantOf);
  }

  /**
   * @param term what stands for each parameter
   */
  static EvidenceQuery of(SavedQuery saved, UnaryOperator<String> term) {
    List<String> halves = saved.halves(term);
    JsonNode judge = saved.at("/judge");
    String root = judge.has("root") ? judge.path("root").asText() : null;
    return new EvidenceQuery(
        halves.get(0),
        halves.get(1),
        judge.path("part").asText(),
        judge.path("maker").asText(),
        root == null ? null : saved.value(root),
        root == null ? "" : term.apply(root),
        judge.path("roots").textValue(),
        saved.at("/recall/covers").textValue(),
        judge.has("days") ? saved.days(judge.path("days").asText()) : null);
  }

  /**
   * Has that text of such a query also fetch the suppliers in {@code outside} of the origin's own
   * parts, if its copy alone can't tell them. See {@link JoinedSuppliers}.
   */
  static String withOwnSuppliers(String text, Program origin) {
    return StandardRelease.showsSuppliersThatRestOnOthers(origin) && text.endsWith(GOAL)
        ? text.substring(0, text.length() - GOAL.length()) + OWN_SUPPLIER_RULES + GOAL
        : text;
  }

  /** The same query, with its one root as the only one of many. */
  EvidenceQuery withRootAsProduct() {
    String rule = "form_root(%s, self, product).\n".formatted(rootTerm);
    return new EvidenceQuery(
        rules + rule, body, part, maker, null, "", "form_root", covered, withinDays);
  }

  /** Whether each part's bill is fetched and checked. */
  boolean followsBills() {
    return root != null || roots != null;
  }

  /**
   * @param waiverColumns see {@link Waivers#columnsIn}
   * @param isRecall whether the form is where-used
   */
  String text(int waiverColumns, boolean isRecall) {
    return text(waiverColumns, isRecall, "");
  }

  /**
   * @param moreRules see {@link #walk}
   */
  String text(int waiverColumns, boolean isRecall, String moreRules) {
    boolean climbsBills = roots != null || isRecall;
    String rows =
        ACCEPTED_RULE
            + (waiverColumns == 0 ? "" : waiverRules(waiverColumns))
            + (followsBills() ? LINE_RULES : "")
            + (withinDays == null ? "" : STANDARD_RULES + LATER_RULES)
            + (withinDays == null || !followsBills() ? "" : LATER_LINE_RULES)
            + (climbsBills ? ADDED_SOURCE_RULES : "")
            + moreRules;
    String usual = climbsBills ? "form__recall" : "form__dossier";
    String dossier = withinDays == null ? usual : "form__outlook";
    return rules
        + walk(dossier, rows)
        + "form_part(%s, %s) :- %s.\n".formatted(part, maker, body)
        + (root == null ? "" : "form_part(" + rootTerm + ", self).\n")
        + (roots == null ? "" : rootRules(roots))
        + (covered == null ? "" : coveredRule(covered))
        + (withinDays == null ? "" : "form_days(" + withinDays + ").\n")
        + GOAL;
  }

  /**
   * The rules that fetch that dossier for each row of {@code form_part}.
   *
   * @param more other rules. A body that begins with {@code SPARSE} goes on from a sparse dossier.
   */
  static String walk(String dossier, String more) {
    return (WALK_RULES + more)
        .replace("SPARSE", IF_SPARSE)
        .replace("DOSSIER", "form_part(P, M), " + dossier + "@M(P, Kind, V1, V2, V3, V4, V5, V6)");
  }

  private String waiverRules(int columns) {
    boolean hasScope = columns == Waivers.COLUMNS;
    return (WAIVER_RULES + (withinDays == null ? "" : LATER_WAIVER_RULE))
        .replace(" SCOPE", hasScope ? ", Product, Reasons" : "")
        .replace("SHOWN", hasScope ? "Product, Reasons" : "\"\", \"\"")
        .replace("WIDTH", Integer.toString(columns));
  }

  private static String rootRules(String roots) {
    return """
    form_part(P, M) :- %1$s(P, M, _).
    form_row(15, P, M, Kind, "", "", "", "", "", "") :- %1$s(P, M, Kind).
    """
        .formatted(roots);
  }

  private static String coveredRule(String covered) {
    return """
    form_row(16, "", M, "", "", "", "", "", "", "") :- %s(M).
    """
        .formatted(covered);
  }
}
