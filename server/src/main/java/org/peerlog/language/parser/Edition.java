package org.peerlog.language.parser;

/**
 * A version of the rule language. Rules are stored as text together with their edition, so that
 * rules installed long ago still load, and keep their meaning, when the language has changed.
 */
public enum Edition {
  /**
   * Before there were dates. The word {@code today} is a name like any other, {@code 1000-50-25} is
   * a subtraction because no such day exists, and kinds are checked only while a query runs.
   */
  FIRST,

  /** Has dates and {@code today}, and refuses rules that visibly mix kinds. */
  SECOND;

  /** The edition of all new rules and queries. */
  public static final Edition CURRENT = SECOND;
}
