package org.peerlog.datalog.language.check;

import org.peerlog.datalog.language.ast.Rule;
import org.peerlog.datalog.language.ast.Term;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;

/**
 * Refuses a fact, or a rule's head, whose constants alone are more than a row may hold. Stored
 * rules are not checked, since an earlier release accepted such facts.
 */
public final class RowSizes {
  private RowSizes() {}

  public static void check(Rule rule) {
    Value[] constants =
        rule.head().arguments().stream()
            .filter(Term.Constant.class::isInstance)
            .map(term -> ((Term.Constant) term).value())
            .toArray(Value[]::new);
    if (SizeLimits.textBytes(constants, constants.length) > SizeLimits.ROW_TEXT_BYTES) {
      throw new InvalidException(
          "too_large",
          rule.head().span(),
          "this fact of `%s` is too long".formatted(rule.head().relation()),
          SizeLimits.LONG_ROW);
    }
  }
}
