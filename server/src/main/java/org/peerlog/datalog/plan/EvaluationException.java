package org.peerlog.datalog.plan;

/**
 * Overflow, division by zero, or a value of the wrong kind. The message holds no values, which may
 * be private.
 */
public final class EvaluationException extends RuntimeException {
  public EvaluationException(String problem) {
    super(problem, null, false, false);
  }
}
