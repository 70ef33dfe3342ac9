package org.peerlog.datalog.language.error;

import org.jspecify.annotations.Nullable;

/**
 * Why some input was refused: where, what, and how to fix it.
 *
 * @param code stable, for tests and tools
 */
public record Diagnostic(String code, @Nullable Span span, String problem, String fix) {
  public String message() {
    return problem + "; " + fix;
  }
}
