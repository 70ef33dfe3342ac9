package org.peerlog.datalog.language.error;

/** Refuses rules, a query or facts. Nothing has changed when it is thrown. */
public final class InvalidException extends RuntimeException {
  private final transient Diagnostic diagnostic;

  public InvalidException(Diagnostic diagnostic) {
    super(diagnostic.message(), null, false, false);
    this.diagnostic = diagnostic;
  }

  public InvalidException(String code, Span span, String problem, String fix) {
    this(new Diagnostic(code, span, problem, fix));
  }

  public Diagnostic diagnostic() {
    return diagnostic;
  }
}
