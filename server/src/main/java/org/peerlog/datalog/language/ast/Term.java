package org.peerlog.datalog.language.ast;

import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.value.Value;

/** An argument of an atom. */
public sealed interface Term extends Expression {
  /**
   * In a checked rule, the same name means the same variable: each lone {@code _}, and each
   * variable local to an aggregate, has a name of its own with a {@code #} in it.
   */
  record Variable(String name, Span span) implements Term {
    /** Whether it was written as a lone {@code _}. */
    public boolean isAnonymous() {
      return isAnonymous(name);
    }

    public static boolean isAnonymous(String name) {
      return name.startsWith("_#");
    }

    /** The name as it stands in the text. */
    public String written() {
      int mark = name.indexOf('#');
      return mark < 0 ? name : name.substring(0, mark);
    }
  }

  record Constant(Value value) implements Term {}

  /** The name of the peer that owns the rule. */
  record Self() implements Term {}

  /** In a query's shape: a text that is given only when the query is run. */
  record Subject() implements Term {}

  /** The date of the query, which is the same at every peer. */
  record Today() implements Term {}
}
