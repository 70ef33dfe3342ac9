package org.peerlog.form;

import org.jspecify.annotations.Nullable;
import org.peerlog.value.Value;

/**
 * Extends a query whose rows are parts and their makers, so that it also fetches each one's
 * evidence and the standards that the origin accepts. The first column says which a row is.
 *
 * <p>A part has a row of its own, apart from its evidence. So a maker's rules can't hide a part by
 * saying nothing, and no negation across peers is needed to notice the silence.
 *
 * @param part the variable of {@code body} that names a part, as {@code maker} names its maker
 * @param root a part of the origin's own that has a row too
 */
record EvidenceQuery(String rules, String body, String part, String maker, @Nullable Value root) {
  static final long EVIDENCE = 1;
  static final long ACCEPTED = 2;

  /** The origin is named by a variable, so that it may lack {@code evidence} as any maker may. */
  private static final String ROW_RULES =
      """
      form_row(0, %2$s, %3$s, "", "", "", "", "", "") :- %1$s.
      form_row(1, %2$s, %3$s, _S, _B, _N, _C, _F, _U) :- %1$s,
          evidence@%3$s(%2$s, _S, _B, _N, _C, _F, _U).
      """;

  private static final String REST =
      """
      form_row(2, "", "", "", "", N, S, "", "") :- accepted(S), N = count { T : accepted(T) }.
      ?- form_row(Kind, Part, Maker, Status, Basis, Count, Standard, From, Until).\
      """;

  String text() {
    String ofRoot =
        root == null
            ? ""
            : ROW_RULES.formatted("P = " + Form.constant(root) + ", M = self", "P", "M");
    return rules + ROW_RULES.formatted(body, part, maker) + ofRoot + REST;
  }
}
