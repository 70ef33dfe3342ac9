package org.peerlog.supply.form;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;

/** The products from one name to just before another. A null end is open. */
record ProductRange(@Nullable Value from, @Nullable Value before) {
  static final ProductRange ALL = new ProductRange(null, null);

  /** The tests, each after a comma, that hold a variable of a rule to this range. */
  String testsOf(String variable) {
    return (from == null ? "" : ", " + variable + " >= " + QueryText.constant(from))
        + (before == null ? "" : ", " + variable + " < " + QueryText.constant(before));
  }
}
