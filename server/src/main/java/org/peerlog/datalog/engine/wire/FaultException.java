package org.peerlog.datalog.engine.wire;

/** Ends a site's attempt: the origin decides what happens next. */
public final class FaultException extends RuntimeException {
  private final transient FaultCause fault;

  public FaultException(FaultCause fault) {
    super(fault.toString(), null, false, false);
    this.fault = fault;
  }

  public FaultCause fault() {
    return fault;
  }
}
