package org.peerlog.form;

import org.jspecify.annotations.Nullable;
import org.peerlog.value.Value;

/**
 * Extends a query whose rows are parts and their makers, so that it also fetches each one's
 * evidence and the standards that the origin accepts. The first column says which a row is.
 *
 * <p>A part has a row of its own, which comes to the origin and not by way of its maker. So a maker
 * can't hide a part by saying nothing, or by failing.
 *
 * <p>Whatever is fetched from a maker is also counted: evidence by its node, and the rest by the
 * origin. An aggregate has a value only once all that it ranges over is known, so the count tells
 * whole evidence from partial evidence in an incomplete answer, whatever rules the maker runs.
 *
 * @param part the variable of {@code body} that names a part, as {@code maker} names its maker
 * @param root a part of the origin's own that has a row too. The query is then an audit of that
 *     product, and so the lines of each part's bill are fetched from its maker.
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
    @Nullable String roots,
    @Nullable String covered,
    @Nullable Long withinDays) {
  static final int EVIDENCE = 1;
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

  private static final String EVIDENCE_RULES =
      """
      form_row(0, P, M, "", "", "", "", "", "", "") :- form_part(P, M).
      form_row(2, "", "", "", "", N, S, "", "", "") :- accepted(S), N = count { T : accepted(T) }.
      """;

  private static final String LINE_RULES =
      """
      form_row(4, P, M, C, S, Supplier, "", "", "", "") :-
          form_part(P, M), form__has_bill@M(P), component@M(P, C, S, _, Supplier).
      form_row(5, P, M, Rows, "", "", "", "", "", "") :-
          form_part(P, M), form__has_bill@M(P),
          Rows = count { C, S, Supplier : component@M(P, C, S, _, Supplier) }.
      """;

  private static final String WAIVER_RULES =
      """
      form_row(13, P, M, Reason, By, Until, "", "", "", "") :-
          waived(P, M, Reason, By, Until), Until >= today.
      form_row(14, "", "", Rows, "", "", "", "", "", "") :-
          Rows = count { P, M, Reason, By, Until : waived(P, M, Reason, By, Until), Until >= today }.
      """;

  /** Rules that want the same columns share a call. Without {@code P = P} these would not. */
  private static final String STANDARD_RULES =
      """
      form_row(6, "", M, S, "", "", "", "", "", "") :-
          form_part(P, M), P = P, accepted@M(S).
      form_row(7, "", M, Rows, "", "", "", "", "", "") :-
          form_part(P, M), P = P, Rows = count { S : accepted@M(S) }.
      """;

  /** A part whose last day is the period's last is due, so the day after that is asked too. */
  private static final String LATER_RULES =
      """
      form_row(8, "", M, Dated, "", "", "", "", "", "") :- M = self, form__is_dated@M(Dated).
      form_row(8, "", M, Dated, "", "", "", "", "", "") :-
          form_part(P, M), P = P, form__is_dated@M(Dated).
      form_day(today).
      form_day(D) :- form_day(E), form_days(N), E < 9999-12-31, E - today <= N, D = E + 1.
      form_row(9, P, M, S, B, N, C, F, U, D) :- form_part(P, M), form__is_dated@M(K), K != 0,
          form_day(D), D > today, form__on_day__evidence@M(P, S, B, N, C, F, U, D).
      form_row(11, "", M, S, "", "", "", "", "", D) :- M = self, form__is_dated@M(K), K != 0,
          form_day(D), D > today, form__on_day__accepted@M(S, D).
      """;

  /** Where a part's lines can't tell what an audit would reach from it, its sources are asked. */
  private static final String LATER_LINE_RULES =
      """
      form_row(10, P, M, C, S, Supplier, "", "", "", D) :-
          form_part(P, M), form__has_bill@M(P), form__is_dated@M(K), K != 0,
          form_day(D), D > today, form__on_day__component@M(P, C, S, _, Supplier, D).
      form_row(12, P, M, C, S, "", "", "", "", D) :-
          form_part(P, M), form__is_dated@M(K), K = 2, not form__has_bill@M(P),
          form_day(D), form__on_day__source@M(P, C, S, D).
      form_row(12, P, M, C, S, "", "", "", "", D) :-
          form_part(P, M), form__is_dated@M(K), K = 3,
          form_day(D), form__on_day__source@M(P, C, S, D).
      """;

  /**
   * It comes first and repeats the body, so that it is the query's continuation: a part goes
   * straight to its maker, and the origin keeps no table of it. The maker chooses the last column,
   * but never the first.
   */
  private static final String ASK_MAKER =
      """
      form_row(1, %1$s, %2$s, Form_S, Form_B, Form_N, Form_C, Form_F, Form_U, Form_Counts) :- %3$s,
          form__evidence@%2$s(%1$s, Form_S, Form_B, Form_N, Form_C, Form_F, Form_U, Form_Counts).
      """;

  /** Whether each part's bill is fetched and checked. */
  boolean followsBills() {
    return root != null || roots != null;
  }

  /**
   * @param hasWaivers whether the origin's rules offer any to its auditors
   */
  String text(boolean hasWaivers) {
    return rules
        + ASK_MAKER.formatted(part, maker, body)
        + (root == null
            ? ""
            : ASK_MAKER.formatted("P", "M", "P = " + Form.constant(root) + ", M = self"))
        + (roots == null ? "" : ASK_MAKER.formatted("P", "M", roots + "(P, M, _)"))
        + "form_part(%s, %s) :- %s.\n".formatted(part, maker, body)
        + (root == null ? "" : "form_part(" + Form.constant(root) + ", self).\n")
        + (roots == null ? "" : rootRules(roots))
        + (covered == null ? "" : coveredRule(covered))
        + EVIDENCE_RULES
        + (hasWaivers ? WAIVER_RULES : "")
        + (followsBills() ? LINE_RULES : "")
        + (withinDays == null
            ? ""
            : "form_days(" + withinDays + ").\n" + STANDARD_RULES + LATER_RULES)
        + (withinDays == null || !followsBills() ? "" : LATER_LINE_RULES)
        + "?- form_row(Kind, Part, Maker, Status, Basis, Count, Standard, From, Until, Counts).";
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
