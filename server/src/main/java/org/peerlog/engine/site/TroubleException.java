package org.peerlog.engine.site;

import org.peerlog.engine.wire.Message;

/** Ends a site's attempt: the origin decides what happens next. */
public final class TroubleException extends RuntimeException {
  private final Message.Trouble.Cause trouble;
  private final int subject;

  TroubleException(Message.Trouble.Cause trouble, int subject) {
    super(trouble.name(), null, false, false);
    this.trouble = trouble;
    this.subject = subject;
  }

  public Message.Trouble.Cause trouble() {
    return trouble;
  }

  public int subject() {
    return subject;
  }
}
