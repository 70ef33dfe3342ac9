package org.peerlog.engine.site;

import org.peerlog.engine.wire.Message;

/** Ends a site's attempt: the origin decides what happens next. */
public final class FaultException extends RuntimeException {
  private final Message.Fault.Cause trouble;
  private final int subject;

  FaultException(Message.Fault.Cause trouble, int subject) {
    super(trouble.name(), null, false, false);
    this.trouble = trouble;
    this.subject = subject;
  }

  public Message.Fault.Cause trouble() {
    return trouble;
  }

  public int subject() {
    return subject;
  }
}
