package org.peerlog.engine.wire;

/** Ends a site's attempt: the origin decides what happens next. */
public final class FaultException extends RuntimeException {
  private final Message.Fault.Cause kind;
  private final int subject;

  public FaultException(Message.Fault.Cause kind, int subject) {
    super(kind.name(), null, false, false);
    this.kind = kind;
    this.subject = subject;
  }

  public Message.Fault.Cause kind() {
    return kind;
  }

  public int subject() {
    return subject;
  }
}
